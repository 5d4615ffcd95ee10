//! The files in which earlier releases kept a replica, and how to read them.

mod checkpoint;
mod log;

use std::{fs, io::ErrorKind, path::Path};

use quay_proof::CertifiedHeader;
use replica::CarriedBlock;
use store::Store;
use tempfile::TempDir;

pub(crate) use self::log::whole_block;
use crate::{Error, FINAL_STATE_FILE, FinalState, OldFormat};

/// A stopped replica's old files. They are read from copies, since opening a store may write to it.
pub(crate) struct OldFolder<'a> {
    format: OldFormat,
    folder: &'a Path,
    copies: TempDir,
}

impl<'a> OldFolder<'a> {
    /// The copies go under `scratch`.
    pub(crate) fn new(format: OldFormat, folder: &'a Path, scratch: &Path) -> Result<Self, Error> {
        Ok(Self { format, folder, copies: tempfile::tempdir_in(scratch)? })
    }

    /// A file that is missing opens as an empty store.
    fn open(&self, name: &str) -> Result<Store, Error> {
        let copy = self.copies.path().join(name);
        match fs::copy(self.folder.join(name), &copy) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(Store::open(&copy)?),
        }
    }

    /// The newest state that the replica saved whole. If it made no block since an earlier upgrade,
    /// that is the earlier upgrade's final state.
    pub(crate) fn saved_state(&self) -> Result<Option<FinalState>, Error> {
        let [_, first, copy, _] = self.format.files();
        for name in [first, copy] {
            if let Some(saved) = checkpoint::read(self.format, &self.open(&name)?)? {
                return Ok(Some(saved));
            }
        }
        Ok(FinalState::read(&self.folder.join(FINAL_STATE_FILE)).unwrap_or_default())
    }

    /// Moves the copy that [`OldFolder::log`] read to `file`.
    pub(crate) fn move_log_to(&self, file: &Path) -> Result<(), Error> {
        let [name, ..] = self.format.files();
        Ok(fs::rename(self.copies.path().join(name), file)?)
    }

    /// The log's handovers and blocks, oldest first.
    pub(crate) fn log(&self) -> Result<(Vec<CertifiedHeader>, Vec<CarriedBlock>), Error> {
        let [name, ..] = self.format.files();
        let store = self.open(&name)?;
        Ok((log::handovers(&store)?, log::blocks(self.format, &store)?))
    }
}
