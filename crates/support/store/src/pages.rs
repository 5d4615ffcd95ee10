//! Keeps from redb a page that changes under an open database.
//!
//! redb checks its pages only on opening. A row's own checksum can't speak for a row that a changed
//! page hides, and redb's next write would give that page a good checksum. And a commit that meets a
//! malformed page can panic twice, which aborts the process.

use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

const PAGE_BYTES: usize = 4096;

/// What a store and its [`Watched`] file tell each other.
#[derive(Debug, Default)]
pub(crate) struct Damage {
    /// Changed pages are passed on, for the rows that are intact in them.
    pub(crate) is_salvaging: AtomicBool,
    /// A changed page was refused with an error, after which redb refuses every read.
    pub(crate) has_failed: AtomicBool,
}

/// A file that must be opened with redb's check, which reads every page that is in use.
#[derive(Debug)]
pub(crate) struct Watched {
    file: FileBackend,
    /// The checksum of each page, as it was last written or first read.
    sums: Mutex<Vec<Option<u32>>>,
    damage: Arc<Damage>,
}

impl Watched {
    pub(crate) fn new(file: FileBackend, damage: Arc<Damage>) -> Self {
        Self { file, sums: Mutex::default(), damage }
    }

    /// Visits the checksum that is kept for each page that `bytes` touch, with that of `bytes` if
    /// they fill the page.
    fn visit(
        &self,
        offset: u64,
        bytes: &[u8],
        mut visit: impl FnMut(&mut Option<u32>, Option<u32>),
    ) {
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        let sum = |page: usize| {
            let whole = bytes.get((page * PAGE_BYTES).checked_sub(start)?..)?.get(..PAGE_BYTES)?;
            Some(crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, whole) as u32)
        };
        let pages = start / PAGE_BYTES..end.div_ceil(PAGE_BYTES);
        let (new, mut sums) = (Vec::from_iter(pages.clone().map(sum)), self.sums.lock());
        let length = sums.len().max(pages.end);
        sums.resize(length, None);
        sums[pages].iter_mut().zip(new).for_each(|(kept, new)| visit(kept, new));
    }
}

impl StorageBackend for Watched {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)?;
        let mut is_changed = false;
        self.visit(offset, out, |kept, read| {
            is_changed |= read.is_some_and(|read| *kept.get_or_insert(read) != read);
        });
        if !is_changed || self.damage.is_salvaging.load(SeqCst) {
            return Ok(());
        }
        if !std::thread::panicking() {
            // The store catches this. Unlike an error, it leaves the database readable.
            std::panic::resume_unwind(Box::new(()));
        }
        self.damage.has_failed.store(true, SeqCst);
        Err(std::io::Error::other("a page has changed").into())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.visit(offset, data, |kept, written| *kept = written);
        self.file.write(offset, data)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.sums.lock().truncate(len as usize / PAGE_BYTES);
        self.file.set_len(len)
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.try_lock_range(start, end)
    }

    fn try_lock_shared_range(
        &self,
        start: Bound<u64>,
        end: Bound<u64>,
    ) -> Result<bool, BackendError> {
        self.file.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.query_lock_range(start, end)
    }
}
