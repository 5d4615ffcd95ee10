//! A wallet on disk. Only the mnemonic, its account and an outside signer's descriptor can't be replaced.

use std::{
    collections::BTreeMap,
    fs::File,
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use bip39::Mnemonic;
use node_runtime::Passphrase;
use params::formats::{Stamp, WALLET_FILE};
use quay_state::{AccountId, NetworkId};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::memory::Memory;
use crate::{Descriptor, Keys};

/// What releases up to 0.3.0 wrote. They can't read what this one saves, and say so only by its version.
const FIRST_VERSION: u32 = 1;

/// The file's contents. Only its owner can read it.
#[derive(Serialize, Deserialize)]
pub struct WalletFile {
    version: u32,
    #[serde(flatten)]
    words: Words,
    /// The descriptor of the outside wallet that has the Keelchain key, if one does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    signer: Option<String>,
    /// The account that it acts for, if that is not the one whose id is its key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    account: Option<AccountId>,
    /// Which of the words' accounts it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    number: Option<u32>,
    #[serde(default)]
    pub(super) networks: BTreeMap<NetworkId, Memory>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Words {
    Mnemonic(String),
    /// An armored age file, which `age -d` opens too.
    EncryptedMnemonic(String),
}

impl Words {
    fn new(mnemonic: &Mnemonic, passphrase: Option<&Passphrase>) -> Self {
        let words = mnemonic.to_string();
        match passphrase {
            Some(passphrase) => Self::EncryptedMnemonic(passphrase.encrypt(words.as_bytes())),
            None => Self::Mnemonic(words),
        }
    }
}

impl WalletFile {
    /// Writes a new wallet with no passphrase.
    pub fn create(path: &Path, mnemonic: &Mnemonic) -> anyhow::Result<Keys> {
        Self::create_with(path, mnemonic, None, (None, None))
    }

    /// Writes a new wallet. An existing file is never replaced: it may hold the only copy of a key.
    pub(super) fn create_with(
        path: &Path,
        mnemonic: &Mnemonic,
        passphrase: Option<&Passphrase>,
        (signer, account): (Option<Descriptor>, Option<AccountId>),
    ) -> anyhow::Result<Keys> {
        let (words, signer) = (Words::new(mnemonic, passphrase), signer.map(|it| it.to_string()));
        let wallet = Self {
            version: WALLET_FILE.version,
            words,
            signer,
            account,
            number: None,
            networks: BTreeMap::new(),
        };
        wallet.write_new(path)?;
        wallet.keys(mnemonic)
    }

    /// Writes a wallet for another account of the words of this one, which is at `own_path`.
    pub(super) fn create_sibling(
        &self,
        own_path: &Path,
        number: u32,
        path: &Path,
    ) -> anyhow::Result<Keys> {
        ensure!(
            self.signer.is_none() && self.account.is_none(),
            "words that were made with --signer or --account have only the one account"
        );
        let sibling = Self {
            version: WALLET_FILE.version,
            words: self.words.clone(),
            signer: None,
            account: None,
            number: Some(number).filter(|number| *number > 0),
            networks: BTreeMap::new(),
        };
        let keys = sibling.keys(&self.mnemonic(own_path)?)?;
        sibling.write_new(path).map(|()| keys)
    }

    fn write_new(&self, path: &Path) -> anyhow::Result<()> {
        std::fs::create_dir_all(folder_of(path)).with_context(|| unwritable(path))?;
        let _lock = Self::lock_name(path)?;
        Self::check_absent(path)?;
        self.write_beside(path)?.persist_noclobber(path)?;
        Ok(File::open(folder_of(path))?.sync_all()?)
    }

    pub(super) fn check_absent(path: &Path) -> anyhow::Result<()> {
        ensure!(
            !path.exists(),
            "{} exists already; name another file with --wallet",
            path.display()
        );
        Ok(())
    }

    /// Reads a wallet and derives its keys, [finding](Passphrase::find) its passphrase if it has one.
    pub fn load(path: &Path) -> anyhow::Result<(Self, Keys)> {
        let wallet = Self::read(path)?;
        let keys = wallet.keys(&wallet.mnemonic(path)?).with_context(|| damaged(path))?;
        Ok((wallet, keys))
    }

    /// Reads a wallet, and leaves its words locked.
    pub(super) fn read(path: &Path) -> anyhow::Result<Self> {
        let text = node_runtime::read_text(path).with_context(|| {
            format!("can't read the wallet {}; make one with `ferry wallet new`", path.display())
        })?;
        let Stamp { version } = serde_json::from_str(&text).with_context(|| damaged(path))?;
        if version != FIRST_VERSION {
            WALLET_FILE.check(version).with_context(|| format!("can't use {}", path.display()))?;
        }
        let mut file: Self = serde_json::from_str(&text).with_context(|| damaged(path))?;
        file.version = WALLET_FILE.version;
        super::old_requests::rename(&mut file.networks, text.as_bytes())
            .with_context(|| damaged(path))?;
        Ok(file)
    }

    pub(super) fn mnemonic(&self, path: &Path) -> anyhow::Result<Mnemonic> {
        let parse = |words: &str| words.parse().with_context(|| damaged(path));
        match &self.words {
            Words::Mnemonic(words) => parse(words),
            Words::EncryptedMnemonic(file) => {
                let words =
                    Passphrase::find(path)?.decrypt(file.as_bytes()).with_context(|| {
                        format!(
                            "can't open {}: the passphrase is wrong, or it is damaged",
                            path.display()
                        )
                    })?;
                parse(&String::from_utf8_lossy(&words))
            }
        }
    }

    pub(super) fn is_encrypted(&self) -> bool {
        matches!(self.words, Words::EncryptedMnemonic(_))
    }

    pub(super) fn set_mnemonic(&mut self, mnemonic: &Mnemonic, passphrase: Option<&Passphrase>) {
        self.words = Words::new(mnemonic, passphrase);
    }

    fn keys(&self, mnemonic: &Mnemonic) -> anyhow::Result<Keys> {
        let keys = Keys::from_mnemonic(mnemonic).sibling(self.number.unwrap_or(0));
        let mut keys = keys.context("no account has its number")?;
        if let Some(account) = self.account {
            keys.account = keys.account.acting_for(account);
        }
        Ok(match &self.signer {
            Some(signer) => keys.with_signer(signer.parse()?),
            None => keys,
        })
    }

    /// Keeps other commands from the wallet until the result is dropped. Where no lock can be made,
    /// no wallet can be written either, and `refund` still works.
    pub(super) fn lock(path: &Path) -> anyhow::Result<Option<File>> {
        if path.exists() { Self::lock_name(&resolved(path)) } else { Ok(None) }
    }

    fn lock_name(path: &Path) -> anyhow::Result<Option<File>> {
        let path = path.with_added_extension("lock");
        // Another user's file can't be written, but it can be locked.
        let lock = match File::create(&path).or_else(|_| File::open(&path)) {
            Err(_) if path.symlink_metadata().is_err() => return Ok(None),
            lock => lock.with_context(|| format!("can't open {}", path.display()))?,
        };
        if lock.try_lock().is_err() {
            eprintln!("Waiting for another command that is using this wallet.");
            lock.lock()?;
        }
        Ok(Some(lock))
    }

    pub(super) fn save(&self, path: &Path) -> anyhow::Result<()> {
        let path = &resolved(path);
        self.write_beside(path)?.persist(path)?;
        Ok(File::open(folder_of(path))?.sync_all()?)
    }

    /// Every draft has one name, which the lock guards. So a draft that an interrupted command
    /// left, with the words in it, is gone after the next save.
    fn write_beside(&self, path: &Path) -> anyhow::Result<NamedTempFile> {
        let write = || {
            let draft = path.with_added_extension("draft");
            // If it stays, the next line fails: that makes a new file, which only its owner can read.
            let _is_gone = std::fs::remove_file(&draft);
            let name = draft.file_name().context("it names no file")?;
            let mut file =
                tempfile::Builder::new().prefix(name).rand_bytes(0).tempfile_in(folder_of(path))?;
            file.write_all(&serde_json::to_vec_pretty(self)?)?;
            file.as_file().sync_all()?;
            anyhow::Ok(file)
        };
        write().with_context(|| unwritable(path))
    }
}

/// The file that a symbolic link names. Saving over the link would leave that file as it was.
pub(super) fn resolved(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| path.into())
}

fn unwritable(path: &Path) -> String {
    format!("can't write the wallet {}", path.display())
}

fn damaged(path: &Path) -> String {
    format!("{} is damaged; use `ferry wallet restore`", path.display())
}

pub(super) fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_released_file_opens_and_is_saved_with_a_version_that_its_release_refuses() {
        let folder = tempfile::tempdir().unwrap();
        let (path, words) = (folder.path().join("wallet"), Keys::new_mnemonic());
        let released = serde_json::json!({ "version": 1, "mnemonic": words.to_string() });
        std::fs::write(&path, released.to_string()).unwrap();
        WalletFile::read(&path).unwrap().save(&path).unwrap();
        let Stamp { version } = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        assert_eq!(version, 2);
        assert_eq!(WalletFile::read(&path).unwrap().mnemonic(&path).unwrap(), words);
    }

    #[test]
    fn a_lock_that_cannot_be_written_is_still_held() {
        let folder = tempfile::tempdir().unwrap();
        // Not even root can open a folder for writing.
        let lock = folder.path().join("wallet.lock");
        std::fs::create_dir(&lock).unwrap();
        let _held = WalletFile::lock_name(&folder.path().join("wallet")).unwrap();
        assert!(File::open(lock).unwrap().try_lock().is_err());
    }
}
