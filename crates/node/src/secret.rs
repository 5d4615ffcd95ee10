//! The one secret that a node must never lose.

use std::fmt;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use zeroize::Zeroizing;

/// 32 random bytes from which a node derives all of its keys, so that one backup restores them all.
#[derive(Clone)]
pub struct Secret(Zeroizing<[u8; 32]>);

/// Why a key file can't be read or written.
#[derive(Debug, thiserror::Error)]
pub enum SecretError {
    /// The file system refused.
    #[error("can't use the key file {0}: {1}")]
    Io(PathBuf, std::io::Error),
    /// The file holds something else.
    #[error("the key file {} must hold 64 hexadecimal digits", .0.display())]
    Malformed(PathBuf),
}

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

    /// Reads a key file.
    pub fn load(path: &Path) -> Result<Self, SecretError> {
        let text =
            std::fs::read_to_string(path).map_err(|error| SecretError::Io(path.into(), error))?;
        let mut bytes = Zeroizing::new([0; 32]);
        hex::decode_to_slice(Zeroizing::new(text).trim(), bytes.as_mut())
            .map_err(|_| SecretError::Malformed(path.into()))?;
        Ok(Self(bytes))
    }

    /// Writes a key file that only its owner can read. An existing file is never replaced: it may
    /// be the only copy of another key.
    pub fn save(&self, path: &Path) -> Result<(), SecretError> {
        let write = || {
            let mut file =
                std::fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
            writeln!(file, "{}", *Zeroizing::new(hex::encode(self.0.as_ref())))?;
            file.sync_all()
        };
        write().map_err(|error| SecretError::Io(path.into(), error))
    }

    /// The seed of the key for one `purpose`, such as `"quay account"`. Seeds for different
    /// purposes reveal nothing about each other.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(&format!("ferrybridge key: {purpose}"), self.0.as_ref())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(hidden)")
    }
}
