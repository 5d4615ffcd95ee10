//! The one secret that a node must never lose.
//!
//! A key file is an [age](https://age-encryption.org) file under a passphrase, so `age -d` can read
//! a backup without this program. One that holds its secret in the clear is a *test key*, which
//! only a devnet accepts.

mod error;
mod passphrase;

use std::fmt;

use std::path::Path;

pub use error::SecretError;
pub use passphrase::Passphrase;
use zeroize::Zeroizing;

use crate::file::create_file;

/// How an age file begins, armored and binary.
const AGE_HEADERS: [&[u8]; 2] = [b"-----BEGIN AGE ENCRYPTED FILE-----", b"age-encryption.org/"];

/// 32 random bytes from which a node derives all of its keys, so that one backup restores them all.
#[derive(Clone)]
pub struct Secret(Zeroizing<[u8; 32]>);

impl Secret {
    /// Draws a secret from the operating system.
    pub fn generate() -> Self {
        let mut bytes = Zeroizing::new([0; 32]);
        getrandom::fill(bytes.as_mut()).expect("the operating system has a source of randomness");
        Self(bytes)
    }

    /// Wraps given bytes, for networks that must be the same on every run.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    /// Reads a key file, [finding](Passphrase::find) its passphrase if it has one.
    pub fn unlock(path: &Path, is_devnet: bool) -> Result<Self, SecretError> {
        let file = read(path)?;
        if AGE_HEADERS.iter().any(|header| file.starts_with(header)) {
            return Self::decrypt(path, &Passphrase::find(path)?);
        }
        let secret = Self::parse(path, &file)?;
        if is_devnet { Ok(secret) } else { Err(SecretError::TestKey(path.into())) }
    }

    /// Whether `path` holds a secret in the clear.
    pub fn is_test_key(path: &Path) -> bool {
        read(path).is_ok_and(|file| Self::parse(path, &file).is_ok())
    }

    /// Reads an encrypted key file.
    pub fn decrypt(path: &Path, passphrase: &Passphrase) -> Result<Self, SecretError> {
        let text = passphrase.decrypt(&read(path)?);
        Self::parse(path, &text.ok_or_else(|| SecretError::Locked(path.into()))?)
    }

    /// Writes an encrypted key file. An existing file is never replaced: it may be the only copy of
    /// another key.
    pub fn save(&self, path: &Path, passphrase: &Passphrase) -> Result<(), SecretError> {
        create(path, passphrase.encrypt(self.text().as_bytes()).as_bytes())
    }

    /// As [`Secret::save`], but in the clear.
    pub fn save_as_test_key(&self, path: &Path) -> Result<(), SecretError> {
        create(path, self.text().as_bytes())
    }

    /// The seed of the key for one `purpose`, such as `"quay account"`. Seeds for different
    /// purposes reveal nothing about each other.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(&format!("ferrybridge key: {purpose}"), self.0.as_ref())
    }

    fn text(&self) -> Zeroizing<String> {
        Zeroizing::new(const_hex::encode(self.0.as_slice()))
    }

    fn parse(path: &Path, text: &[u8]) -> Result<Self, SecretError> {
        let mut bytes = Zeroizing::new([0; 32]);
        const_hex::decode_to_slice(text.trim_ascii(), bytes.as_mut())
            .map_err(|_| SecretError::Malformed(path.into()))?;
        Ok(Self(bytes))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(hidden)")
    }
}

fn read(path: &Path) -> Result<Zeroizing<Vec<u8>>, SecretError> {
    let file = std::fs::read(path).map_err(|error| SecretError::Io(path.into(), error))?;
    let file = Zeroizing::new(file);
    // An age file may be binary, so it can't be read as text.
    let unmarked = file.strip_prefix(user_files::BYTE_ORDER_MARK.as_bytes()).unwrap_or(&file);
    Ok(Zeroizing::new(unmarked.to_vec()))
}

/// Only its owner can read it.
fn create(path: &Path, contents: &[u8]) -> Result<(), SecretError> {
    create_file(path, contents, 0o600).map_err(|error| SecretError::Io(path.into(), error))
}
