//! The size that a log of votes had before it was opened.
//!
//! Opening a log cuts it at the first damaged page, and what is left looks whole. The folder's mark
//! is removed only after that. So the size is saved first, and a crash in between hides no loss.

use commonware_runtime::{Blob, Error, ReadOptions, Storage, WriteOptions};

const NAME: &[u8] = b"size";

/// A saved size, in a partition beside its log.
pub(super) struct FoundSize<E> {
    disk: E,
    partition: String,
    /// The size of the log before this start, or before an earlier one that found damage or crashed.
    pub bytes: u64,
}

impl<E: Storage> FoundSize<E> {
    /// Saves `now_bytes` as the size of `log`, unless an earlier start left a greater size.
    pub async fn note(disk: E, log: &str, now_bytes: u64) -> Result<Self, Error> {
        let partition = format!("{log}-found");
        let (file, file_bytes) = disk.open(&partition, NAME).await?;
        let saved = file.read_at(0, file_bytes as usize, ReadOptions::default()).await?.coalesce();
        let bytes = saved.as_ref().try_into().map_or(0, u64::from_le_bytes).max(now_bytes);
        file.write_at(0, bytes.to_le_bytes().to_vec(), WriteOptions::SYNC).await?;
        Ok(Self { disk, partition, bytes })
    }

    /// Deletes the saved size. The log shrinks in ordinary use, which must not pass for damage.
    pub async fn forget(self) -> Result<(), Error> {
        self.disk.remove(&self.partition, None).await
    }
}
