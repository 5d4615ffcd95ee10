//! A file that a database can be opened and repaired on, while its bytes stay as they are.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

/// Reads from the file, and keeps what is written in memory. It suits a few writes.
#[derive(Debug)]
pub(crate) struct Overlay {
    file: File,
    file_length: u64,
    length: AtomicU64,
    /// Each write's offset and bytes, oldest first.
    writes: Mutex<Vec<(u64, Vec<u8>)>>,
}

impl Overlay {
    pub(crate) fn on(file: File) -> io::Result<Self> {
        let file_length = file.metadata()?.len();
        Ok(Self { file, file_length, length: file_length.into(), writes: Mutex::default() })
    }
}

impl StorageBackend for Overlay {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.length.load(SeqCst))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let end = offset + out.len() as u64;
        let (in_file, beyond) =
            out.split_at_mut(self.file_length.clamp(offset, end).abs_diff(offset) as usize);
        self.file.read_exact_at(in_file, offset)?;
        beyond.fill(0);
        for (at, bytes) in self.writes.lock().iter() {
            let (first, last) = (offset.max(*at), end.min(at + bytes.len() as u64));
            if first < last {
                let from = |start: u64| (first - start) as usize..(last - start) as usize;
                out[from(offset)].copy_from_slice(&bytes[from(*at)]);
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.length.store(length, SeqCst);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.writes.lock().push((offset, data.to_vec()));
        Ok(())
    }
}
