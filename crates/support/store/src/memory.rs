//! A file's bytes in memory, which outlast the database that is opened on them.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use redb::backends::InMemoryBackend;
use redb::{BackendError, StorageBackend};

use crate::Fault;

const CHUNK_BYTES: u64 = 64 << 10;

/// Clones share the bytes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Memory(Arc<InMemoryBackend>);

fn chunks(length: u64) -> impl Iterator<Item = (u64, Vec<u8>)> {
    let chunk = move |offset| (offset, vec![0; CHUNK_BYTES.min(length - offset) as usize]);
    (0..length).step_by(CHUNK_BYTES as usize).map(chunk)
}

impl Memory {
    /// The copy, and the offsets of the chunks that can't be read. Those stay zero, and so show as
    /// damage.
    pub fn copy_of(file: &File) -> Result<(Self, Vec<u64>), Fault> {
        let (memory, length, mut unread) = (Self::default(), file.metadata()?.len(), Vec::new());
        memory.set_len(length)?;
        for (offset, mut chunk) in chunks(length) {
            match file.read_exact_at(&mut chunk, offset) {
                Ok(()) => memory.write(offset, &chunk)?,
                Err(_) => unread.push(offset),
            }
        }
        Ok((memory, unread))
    }

    /// Leaves holes for zeroes, as redb's own files have.
    pub fn copy_to(&self, file: &File) -> Result<(), Fault> {
        file.set_len(self.len()?)?;
        for (offset, mut chunk) in chunks(self.len()?) {
            self.read(offset, &mut chunk)?;
            if chunk.iter().any(|byte| *byte != 0) {
                file.write_all_at(&chunk, offset)?;
            }
        }
        Ok(file.sync_all()?)
    }
}

impl StorageBackend for Memory {
    fn len(&self) -> Result<u64, BackendError> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.0.read(offset, out)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.0.set_len(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.0.write(offset, data)
    }
}
