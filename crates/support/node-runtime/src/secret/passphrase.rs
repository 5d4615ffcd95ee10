//! Where a key file's passphrase comes from. It is never an argument or a variable's value, since
//! those show in process lists and logs.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use age::secrecy::{ExposeSecret, SecretString};
use user_files::BYTE_ORDER_MARK;
use zeroize::Zeroizing;

use super::SecretError;

const FILE_VARIABLE: &str = "FERRY_PASSPHRASE_FILE";
const CHARACTERS_MIN: usize = 12;
/// Each guess at the passphrase costs 256 MiB and about a second. It is fixed, and not timed on the
/// spot, so that a file made on a fast machine opens on a slow one.
const SCRYPT_LOG_N: u8 = 18;
/// What `age -p` may choose on a very fast machine.
const SCRYPT_LOG_N_MAX: u8 = 22;

/// What a key file or a wallet is encrypted under.
pub struct Passphrase(SecretString);

impl Passphrase {
    /// Reads the file that `FERRY_PASSPHRASE_FILE` names, or else asks on the terminal.
    pub fn find(key_file: &Path) -> Result<Self, SecretError> {
        match named_file() {
            Some(file) => Self::read(&file),
            None => Self::ask(&format!("Passphrase for {}: ", key_file.display())),
        }
    }

    /// As [`Passphrase::find`], for a new key file: it asks twice, and refuses a short one.
    pub fn choose(key_file: &Path) -> Result<Self, SecretError> {
        let passphrase = Self::find(key_file)?;
        let text = passphrase.0.expose_secret();
        if text.chars().count() < CHARACTERS_MIN {
            let reason = format!("it must have at least {CHARACTERS_MIN} characters");
            return Err(SecretError::NoPassphrase(reason));
        }
        if named_file().is_none() && Self::ask("The same again: ")?.0.expose_secret() != text {
            return Err(SecretError::NoPassphrase("the two differ".to_owned()));
        }
        Ok(passphrase)
    }

    /// Whether [`Passphrase::find`] would read a file, and not ask.
    pub fn is_in_a_file() -> bool {
        named_file().is_some()
    }

    /// The first line of a file.
    pub fn read(file: &Path) -> Result<Self, SecretError> {
        let text = user_files::read_text(file).map(Zeroizing::new).map_err(|error| {
            SecretError::NoPassphrase(format!("can't read {}: {error}", file.display()))
        })?;
        Ok(Self(text.lines().next().unwrap_or_default().into()))
    }

    /// An armored age file that holds `plain`.
    pub fn encrypt(&self, plain: &[u8]) -> String {
        let mut recipient = age::scrypt::Recipient::new(self.0.clone());
        recipient.set_work_factor(SCRYPT_LOG_N);
        age::encrypt_and_armor(&recipient, plain)
            .expect("it is encrypted in memory, to one recipient")
    }

    /// What an age file holds, unless the passphrase is wrong or the file is damaged.
    pub fn decrypt(&self, file: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let open = |passphrase| {
            let mut identity = age::scrypt::Identity::new(passphrase);
            identity.set_max_work_factor(SCRYPT_LOG_N_MAX);
            age::decrypt(&identity, file).ok().map(Zeroizing::new)
        };
        // Releases up to b1c5baa3 kept the mark in the passphrase.
        open(self.0.clone())
            .or_else(|| open(format!("{BYTE_ORDER_MARK}{}", self.0.expose_secret()).into()))
    }

    fn ask(prompt: &str) -> Result<Self, SecretError> {
        if !std::io::stdin().is_terminal() {
            let reason = format!("there is no terminal to ask on, so set {FILE_VARIABLE}");
            return Err(SecretError::NoPassphrase(reason));
        }
        let typed = rpassword::prompt_password(prompt);
        Ok(Self(typed.map_err(|error| SecretError::NoPassphrase(error.to_string()))?.into()))
    }
}

fn named_file() -> Option<PathBuf> {
    std::env::var_os(FILE_VARIABLE).map(user_files::typed_path)
}
