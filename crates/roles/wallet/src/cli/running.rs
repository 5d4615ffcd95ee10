//! Telling a payment whose command is still running from one whose command was interrupted.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::Context;

/// A lock on a file beside the wallet's, which is named after a payment. However its command ends,
/// the system releases it.
pub(super) struct Running {
    path: PathBuf,
    _lock: File,
}

impl Running {
    /// Marks the payment that was begun at `began_ms`. The caller holds the wallet's own lock.
    pub(super) fn mark(wallet: &Path, began_ms: u64) -> anyhow::Result<Self> {
        let path = path_of(wallet, began_ms);
        let lock = File::create(&path).and_then(|file| file.lock().map(|()| file));
        Ok(Self { _lock: lock.with_context(|| format!("can't lock {}", path.display()))?, path })
    }

    pub(super) fn is_marked(wallet: &Path, began_ms: u64) -> bool {
        let file = File::open(path_of(wallet, began_ms));
        file.is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _is_harmless_if_left = std::fs::remove_file(&self.path);
    }
}

fn path_of(wallet: &Path, began_ms: u64) -> PathBuf {
    super::file::resolved(wallet).with_added_extension(format!("{began_ms}.lock"))
}
