//! What memory holds of the block log: where each request landed, and the newest blocks whole.

use std::{
    collections::{HashMap, VecDeque},
    hash::{BuildHasher, RandomState},
    ops::Range,
    sync::Arc,
};

use quay_state::{Digest, QuayHeight, RequestId};

use crate::log::Record;

/// Enough for the blocks that followers and waiting clients ask for: seconds' worth at the bridge's peak.
const MAX_RECENT_BYTES: u64 = 4 << 20;
/// The outcomes of so many blocks stay however large they are. Each client that waits for one that has
/// gone has it decoded and its outcomes hashed again.
const RECENT_OUTCOMES_MIN: usize = 4;

struct Summary {
    height: QuayHeight,
    digest: Digest,
    size_bytes: u64,
    fingerprints: Box<[u64]>,
}

pub(crate) struct History {
    /// The heights from the last snapshot or pruning to the head.
    unbroken: Range<u64>,
    /// One for each of those blocks, after one for each that is left from before a snapshot.
    summaries: VecDeque<Summary>,
    total_bytes: u64,
    /// The block that holds each request, by a 64-bit fingerprint of its id. The hash has a secret
    /// key, so nobody can make one request collide with another.
    heights: HashMap<u64, QuayHeight>,
    hasher: RandomState,
    /// The newest blocks, up to the head, with their sizes.
    recent: VecDeque<(Record, u64)>,
    recent_bytes: u64,
    /// The blocks just before those, without the requests and events that take most of a block's room.
    outcomes_only: VecDeque<Record>,
}

impl History {
    /// An empty history whose first block will be at `oldest`.
    pub(crate) fn starting_at(oldest: QuayHeight) -> Self {
        Self {
            unbroken: oldest.0..oldest.0,
            summaries: VecDeque::new(),
            total_bytes: 0,
            heights: HashMap::new(),
            hasher: RandomState::new(),
            recent: VecDeque::new(),
            recent_bytes: 0,
            outcomes_only: VecDeque::new(),
        }
    }

    /// The height from which every block is kept.
    pub(crate) fn oldest(&self) -> QuayHeight {
        QuayHeight(self.unbroken.start)
    }

    /// The height below which no block is kept.
    pub(crate) fn first(&self) -> QuayHeight {
        self.summaries.front().map_or(self.end(), |it| it.height)
    }

    /// The height of the next block to be pushed.
    pub(crate) fn end(&self) -> QuayHeight {
        QuayHeight(self.unbroken.end)
    }

    /// Goes on at `end`. The blocks before the gap are kept only for their outcomes.
    pub(crate) fn skip_to(&mut self, end: QuayHeight) {
        if end > self.end() {
            (self.unbroken, self.recent, self.recent_bytes) = (end.0..end.0, VecDeque::new(), 0);
        }
    }

    pub(crate) fn heights(&self) -> Range<u64> {
        self.unbroken.clone()
    }

    pub(crate) fn digest(&self, height: QuayHeight) -> Option<Digest> {
        let position = self.summaries.binary_search_by_key(&height, |it| it.height).ok()?;
        Some(self.summaries[position].digest)
    }

    /// The size of the blocks above `height`, as far as the one that passes `max_bytes`.
    pub(crate) fn bytes_after(&self, height: QuayHeight, max_bytes: u64) -> u64 {
        let skipped = self.summaries.partition_point(|it| it.height <= height);
        let mut total = 0;
        for summary in self.summaries.iter().skip(skipped) {
            total += summary.size_bytes;
            if total >= max_bytes {
                break;
            }
        }
        total
    }

    /// The block that almost certainly holds the request, if any does.
    pub(crate) fn height_of(&self, id: &RequestId) -> Option<QuayHeight> {
        self.heights.get(&self.hasher.hash_one(id)).copied()
    }

    pub(crate) fn recent(&self, height: QuayHeight) -> Option<Record> {
        let first = self.recent.front()?.0.header().height;
        let position = usize::try_from(height.0.checked_sub(first.0)?).ok()?;
        Some(self.recent.get(position)?.0.clone())
    }

    /// A block that is no longer [recent](Self::recent), for its header, certificate and outcomes alone.
    pub(crate) fn outcomes_only(&self, height: QuayHeight) -> Option<Record> {
        self.outcomes_only.iter().find(|it| it.header().height == height).cloned()
    }

    pub(crate) fn push(&mut self, record: Record, size_bytes: u64) {
        let height = record.header().height;
        assert_eq!(height, self.end(), "only a snapshot leaves a gap");
        self.unbroken.end += 1;
        let ids = record.applied.outcomes.iter().map(|(id, _)| id);
        let fingerprints: Box<[u64]> = ids.map(|id| self.hasher.hash_one(id)).collect();
        // A request that spends no nonce can land again much later. Its first outcome stands.
        for &fingerprint in &fingerprints {
            self.heights.entry(fingerprint).or_insert(height);
        }
        let digest = record.header().digest();
        self.summaries.push_back(Summary { height, digest, size_bytes, fingerprints });
        self.total_bytes += size_bytes;
        self.recent.push_back((record, size_bytes));
        self.recent_bytes += size_bytes;
    }

    /// Lets go of whole blocks that can be read back from the log, which has all up to `logged`.
    pub(crate) fn shed(&mut self, logged: QuayHeight) {
        while self.recent_bytes > MAX_RECENT_BYTES
            && self.recent.len() > 1
            && let Some((record, size_bytes)) =
                self.recent.pop_front_if(|(record, _)| record.header().height <= logged)
        {
            self.recent_bytes -= size_bytes;
            if self.recent.len() < RECENT_OUTCOMES_MIN {
                let applied = Arc::new(record.applied.outcomes_only());
                self.outcomes_only.push_back(Record { applied, light: None, ..record });
            }
        }
        let wanted = RECENT_OUTCOMES_MIN.saturating_sub(self.recent.len());
        self.outcomes_only.drain(..self.outcomes_only.len().saturating_sub(wanted));
    }

    /// The heights of the oldest blocks, which must go for the rest to fit. None is after `checkpoint`.
    pub(crate) fn excess(&self, max_bytes: u64, checkpoint: QuayHeight) -> Range<u64> {
        let (mut end, mut left_bytes) = (self.first().0, self.total_bytes);
        for summary in &self.summaries {
            if left_bytes <= max_bytes || summary.height > checkpoint {
                break;
            }
            (end, left_bytes) = (summary.height.0 + 1, left_bytes - summary.size_bytes);
        }
        self.first().0..end
    }

    /// Forgets the blocks below `oldest`.
    pub(crate) fn prune(&mut self, oldest: QuayHeight) {
        while let Some(summary) = self.summaries.pop_front_if(|it| it.height < oldest) {
            for fingerprint in &summary.fingerprints {
                self.heights.remove(fingerprint);
            }
            self.total_bytes -= summary.size_bytes;
            self.unbroken.start = self.unbroken.start.max(summary.height.0 + 1);
        }
    }
}
