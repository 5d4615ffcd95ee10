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
    /// How much of the file shows. What was cut off stays hidden if the overlay grows again.
    file_length: AtomicU64,
    length: AtomicU64,
    /// Each write's offset and bytes, oldest first.
    writes: Mutex<Vec<(u64, Vec<u8>)>>,
}

impl Overlay {
    pub(crate) fn on(file: File) -> io::Result<Self> {
        let file_length = file.metadata()?.len();
        Ok(Self {
            file,
            file_length: file_length.into(),
            length: file_length.into(),
            writes: Mutex::default(),
        })
    }
}

impl StorageBackend for Overlay {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.length.load(SeqCst))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let end = offset + out.len() as u64;
        if end > self.length.load(SeqCst) {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        let file_length = self.file_length.load(SeqCst);
        let (in_file, beyond) =
            out.split_at_mut(file_length.clamp(offset, end).abs_diff(offset) as usize);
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
        self.file_length.fetch_min(length, SeqCst);
        for (at, bytes) in self.writes.lock().iter_mut() {
            bytes.truncate(length.saturating_sub(*at) as usize);
        }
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

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn overlay_on(bytes: &[u8]) -> Overlay {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(bytes).unwrap();
        Overlay::on(file).unwrap()
    }

    #[test]
    fn a_range_that_is_cut_and_regrown_reads_as_zeros() {
        let overlay = overlay_on(&[1; 8]);
        overlay.write(2, &[2; 3]).unwrap();
        overlay.write(6, &[3]).unwrap();
        overlay.set_len(3).unwrap();
        overlay.set_len(10).unwrap();
        let mut bytes = [9; 10];
        overlay.read(0, &mut bytes).unwrap();
        assert_eq!(bytes, [1, 1, 2, 0, 0, 0, 0, 0, 0, 0]);
    }

    #[test]
    fn a_read_past_the_end_is_an_error() {
        let overlay = overlay_on(&[1; 8]);
        assert!(overlay.read(4, &mut [0; 4]).is_ok());
        assert!(overlay.read(5, &mut [0; 4]).is_err());
    }
}
