//! Where the engine saves its votes: one sync for each vote, and none for anything else.
//!
//! The engine keeps a file for each view, and syncs it after every entry. On a file system that is
//! eight syncs a view, one after another: three to create the file, two for votes, two for
//! certificates and one to delete it. Here its files are in memory, and their changes are appended to
//! one commonware journal. A change that follows no signature waits for the next that does. So a crash
//! loses only certificates that came after the last vote, as it would if they had been slow to arrive.
//! See `journal/syncs-in-a-row.md`.

mod earlier;
mod files;
mod found_size;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::RangeCfg;
use commonware_runtime::{Metrics, ReadOptions, Storage};
use commonware_storage::journal::Error;
use commonware_storage::journal::segmented::variable::{Config, Journal};

pub use self::earlier::copy_earlier_votes;
use self::found_size::FoundSize;
use crate::rejoin::{LogEnd, Memory};
use crate::scheme::UnsavedVote;
use crate::stores::{BUFFER_BYTES, PAGE_BYTES, Stores};

/// The name of a [`VoteLog`]'s one partition.
pub(crate) const VIEWS: &str = "views";
/// The journal starts a new file at this size, which is about 300 views.
const SECTION_BYTES: u64 = 4 << 20;
/// Changes are saved without a vote once this much waits, as at a node that is catching up.
const UNSAVED_BYTES_MAX: u64 = 3 * PAGE_BYTES as u64;

/// A file's name and all of its bytes, or `None` once it is deleted.
type Entry = (Bytes, Option<Bytes>);

/// The votes of one epoch, as a [`Storage`] with one partition. Clones share it.
pub(crate) struct VoteLog<E: Storage + Metrics>(Arc<tokio::sync::Mutex<Log<E>>>);

impl<E: Storage + Metrics> Clone for VoteLog<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

struct Log<E: Storage + Metrics> {
    epoch: u64,
    /// `None` once a write has failed.
    journal: Option<Journal<E, Entry>>,
    files: BTreeMap<Bytes, Vec<u8>>,
    /// The section of the journal that holds each file's newest entry.
    sections: BTreeMap<Bytes, u64>,
    /// The files that have changed or gone since the last sync.
    unsaved: BTreeSet<Bytes>,
    unsaved_vote: UnsavedVote,
    memory: Memory,
    /// Kept while the log is known to have lost votes, so that a restart finds that out again.
    damaged_from: Option<FoundSize<E>>,
}

impl<E: Storage + Metrics> VoteLog<E> {
    /// Opens the log of `epoch`, and tells `memory` if votes are lost. They are if the log ends short of
    /// what `memory` has noted, or if damage has cut off more than a crash can tear. Only the second
    /// shows in a folder whose last notes a power cut took.
    pub async fn open(
        context: E,
        stores: &Stores,
        epoch: u64,
        unsaved_vote: UnsavedVote,
        memory: Memory,
    ) -> Result<Self, Error> {
        let [partition, _] = stores.vote_logs(epoch);
        let now_bytes = size_bytes(&context, &partition).await?;
        let found = FoundSize::note(context.child("found"), &partition, now_bytes).await?;
        let config = Config {
            partition,
            compression: None,
            codec_config: (RangeCfg::from(..), RangeCfg::from(..)),
            page_cache: stores.page_cache.clone(),
            write_buffer: BUFFER_BYTES,
        };
        let journal = Journal::<_, Entry>::init(context.child("journal"), config).await?;
        let (mut files, mut sections) = (BTreeMap::new(), BTreeMap::new());
        let mut section_ends = BTreeMap::new();
        let mut replay = journal.replay(0, 0, BUFFER_BYTES, ReadOptions::default()).await?;
        while let Some(entry) = replay.next().await {
            let (section, offset, size, (name, bytes)) = entry?;
            section_ends.insert(section, offset + u64::from(size));
            if let Some(bytes) = bytes {
                sections.insert(name.clone(), section);
                files.insert(name, bytes.to_vec());
            } else {
                sections.remove(&name);
                files.remove(&name);
            }
        }
        let page_holds_bytes = u64::from(stores.page_cache.page_size().get());
        let pages: u64 = section_ends.values().map(|end| end.div_ceil(page_holds_bytes)).sum();
        let cut_bytes = found.bytes.saturating_sub(pages * u64::from(PAGE_BYTES));

        let journal = replay.finish()?;
        let (end, saved) = (end_of(&journal, epoch)?, memory.watch().borrow().saved);
        let mut damaged_from = None;
        if cut_bytes > torn_bytes_max(stores.sequencers) || (saved.epoch == epoch && end < saved) {
            tracing::warn!(
                "its log of votes is damaged, so it waits for peers that have kept theirs"
            );
            memory.lose();
            damaged_from = Some(found);
        } else {
            found.forget().await?;
        }

        let (journal, unsaved) = (Some(journal), BTreeSet::new());
        let log =
            Log { epoch, journal, files, sections, unsaved, unsaved_vote, memory, damaged_from };
        Ok(Self(Arc::new(log.into())))
    }
}

fn end_of(journal: &Journal<impl Storage + Metrics, Entry>, epoch: u64) -> Result<LogEnd, Error> {
    let file = journal.newest_section().unwrap_or(0);
    Ok(LogEnd { epoch, file, size_bytes: journal.size(file)? })
}

/// The most that one sync writes: what may wait, a view's three certificates, and the pages they straddle.
fn torn_bytes_max(sequencers: usize) -> u64 {
    const SIGNATURE_BYTES: u64 = 64;
    UNSAVED_BYTES_MAX + 3 * SIGNATURE_BYTES * sequencers as u64 + 3 * u64::from(PAGE_BYTES)
}

async fn names_in(disk: &impl Storage, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
    match disk.scan(partition).await {
        Err(commonware_runtime::Error::PartitionMissing(_)) => Ok(Vec::new()),
        names => Ok(names?),
    }
}

async fn size_bytes(disk: &impl Storage, partition: &str) -> Result<u64, Error> {
    let mut size_bytes = 0;
    for name in names_in(disk, partition).await? {
        size_bytes += disk.open(partition, &name).await?.1;
    }
    Ok(size_bytes)
}

impl<E: Storage + Metrics> Log<E> {
    fn change(&mut self, name: &Bytes) -> &mut Vec<u8> {
        self.unsaved.insert(name.clone());
        self.files.entry(name.clone()).or_default()
    }

    /// Stands for a sync of the file `name`. The engine signs a vote, writes it, syncs, and only then
    /// sends it.
    async fn sync(&mut self, name: &Bytes) -> Result<(), Error> {
        let has_vote = self.unsaved.contains(name) && self.unsaved_vote.take();
        if has_vote { self.save().await } else { self.save_if_full().await }
    }

    async fn save_if_full(&mut self) -> Result<(), Error> {
        // A name is counted twice, for the lengths around it.
        let size = |name: &Bytes| 2 * name.len() + self.files.get(name).map_or(0, Vec::len);
        let is_full = self.unsaved.iter().map(size).sum::<usize>() as u64 >= UNSAVED_BYTES_MAX;
        if is_full { self.save().await } else { Ok(()) }
    }

    /// Makes every change durable, with one sync.
    async fn save(&mut self) -> Result<(), Error> {
        if let Some(found) = self.damaged_from.take_if(|_| self.memory.is_intact()) {
            found.forget().await?;
        }
        let mut journal = self.journal.take().ok_or(commonware_runtime::Error::WriteFailed)?;
        let newest = journal.newest_section().unwrap_or(0);
        let section = newest + u64::from(journal.size(newest)? >= SECTION_BYTES);
        for name in std::mem::take(&mut self.unsaved) {
            let bytes = self.files.get(&name).map(|it| Bytes::copy_from_slice(it));
            match bytes {
                Some(_) => self.sections.insert(name.clone(), section),
                None => self.sections.remove(&name),
            };
            (journal, ..) = journal.append(section, &(name, bytes)).await?;
        }
        let oldest = self.sections.values().copied().min().unwrap_or(section);
        let journal = journal.sync(section).await?.prune(oldest).await?.0;
        self.memory.note_saved(end_of(&journal, self.epoch)?);
        self.journal = Some(journal);
        Ok(())
    }
}
