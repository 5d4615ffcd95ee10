//! Crossings that have left the state, from an indexer's index or an operator's archive.

use std::sync::Arc;
use std::time::Duration;

use indexer::{Index, LeafStore};
use quay_client::wire::{
    Code, CopyHistory, FillGap, GapEnds, ListDeposits, ListGapEnds, ProvenFinished, Search,
};
use quay_proof::ProvenRead;
use quay_state::bridge::{Archive, Archived, Cursor, Stretch};
use quay_state::{Blob, QuayHeight, codec, keys};
use replica::Head;

use crate::error::ApiError;
use crate::service::Service;

/// An operator whose archive takes longer answers as if it had none, and the caller asks another.
const LEAF_STORE_PATIENCE: Duration = Duration::from_secs(2);

/// Reads an operator's archive once that has caught up with `head`. A failure counts as finding nothing.
async fn read_store<T: Default>(
    store: &LeafStore,
    head: &Head,
    read: impl Future<Output = Result<T, indexer::Error>>,
) -> T {
    let reading = Box::pin(async {
        // A disk that takes no writes may still have the older leaves.
        let _failures_raise_the_writers_alarm = store.absorb(head.state()).await;
        read.await
    });
    let answer = tokio::time::timeout(LEAF_STORE_PATIENCE, reading).await;
    answer.ok().and_then(Result::ok).unwrap_or_default()
}

impl Service {
    /// Up to `most` of the leaves that `search` asks for, with their paths to `head`'s peaks. With a
    /// `proof`, it adds any earlier peaks that paths lead to, and leaves out what no client would believe.
    pub(crate) async fn archived(
        &self,
        head: &Head,
        search: &Search,
        most: usize,
        proof: bool,
    ) -> Result<(Vec<Archived>, Vec<ProvenRead>), ApiError> {
        if let Some(store) = &self.leaf_store {
            let range = head.state().archive();
            let read = async {
                match *search {
                    Search::One(id) => store.find(range, id).await.map(Vec::from_iter),
                    Search::OfAccount { account, from } => {
                        store.list(range, account, from, most).await
                    }
                }
            };
            return Ok((read_store(store, head, read).await, Vec::new()));
        }
        let Some(index) = &self.index else { return Ok(<_>::default()) };
        let (mut ranges, mut earlier) = (vec![head.state().archive().clone()], Vec::new());
        let mut leaves = match *search {
            Search::One(id) => Vec::from_iter(index.find(&ranges[0], id).await?),
            Search::OfAccount { account, from } => {
                index.list(&ranges[0], account, from, most).await?
            }
        };
        let is_proven = |ranges: &[Archive], leaf: &_| ranges.iter().any(|it| it.proves(leaf));
        if proof && !leaves.iter().all(|leaf| is_proven(&ranges, leaf)) {
            for (_, saved) in index.proven_peaks().await? {
                let Some((range, read)) = self.believed_peaks(&saved) else { continue };
                if leaves.iter().any(|leaf| range.proves(leaf) && !is_proven(&ranges, leaf)) {
                    ranges.push(range);
                    earlier.push(read);
                }
            }
            leaves.retain(|leaf| is_proven(&ranges, leaf));
        }
        Ok((leaves, earlier))
    }

    /// The peaks in a proof that the index saved, unless that is damaged or its signers have retired.
    fn believed_peaks(&self, saved: &[u8]) -> Option<(Archive, ProvenRead)> {
        let (read, succession) =
            (codec::decode::<ProvenRead>(saved).ok()?, self.replica.succession());
        (read.head.header.height >= succession.believed_from()).then_some(())?;
        let row =
            read.verify(&*succession, &[keys::archive(&()).bytes().clone()]).ok()?.pop()??;
        Some((codec::decode(&row).ok()?, read))
    }

    /// Whether it has every crossing that had ended by `head`, and can find as many as Quay counts in
    /// the list that `search` reads.
    pub(crate) async fn has_archive(&self, head: &Head, search: &Search) -> Result<bool, ApiError> {
        let (state, range) = (head.state(), head.state().archive());
        let total = |account, from| state.finished_counts.get(account).map_or(0, |it| it.of(from));
        if let Some(store) = &self.leaf_store {
            let read = async {
                Ok(match search {
                    Search::One(_) => store.gaps(range.leaves).await?.is_empty(),
                    // A gap that holds none of the account's crossings doesn't matter.
                    Search::OfAccount { account, from } => {
                        store.count(range, *account, *from).await? == total(account, *from)
                    }
                })
            };
            return Ok(read_store(store, head, read).await);
        }
        let Some(index) = &self.index else { return Ok(false) };
        if let Search::OfAccount { account, from } = search
            && index.count(range, *account, *from).await? != total(account, *from)
        {
            return Ok(false);
        }
        Ok(index.covers(range).await?)
    }

    pub(crate) async fn search(
        self: Arc<Self>,
        search: Search,
    ) -> Result<ProvenFinished, ApiError> {
        if self.leaf_store.is_none() {
            self.index()?;
        }
        self.reach(QuayHeight::GENESIS).await?;
        self.with_tries(|| self.search_once(&search)).await
    }

    async fn search_once(&self, search: &Search) -> Result<ProvenFinished, ApiError> {
        let mut seat = self.history_worker.sit(&self.replica).await;
        if let Search::OfAccount { account, .. } = search {
            seat.head = self.with_lists_of(&seat.head, *account).await?;
        }
        let is_whole = self.has_archive(&seat.head, search).await?;
        let (leaves, earlier) = self.archived(&seat.head, search, Search::FOUND_MAX, true).await?;
        let keys = search.keys();
        let peaks = match seat.head.state().is_light() {
            true => Some(self.prove(&seat.head, keys).await?),
            false => seat.work(move |head, _| head.read(&keys)).await?,
        };
        Ok(ProvenFinished {
            peaks: peaks.ok_or_else(|| self.behind(QuayHeight::GENESIS))?,
            earlier,
            leaves,
            is_whole,
        })
    }

    pub(crate) async fn list_deposits(
        self: Arc<Self>,
        ListDeposits { account, min_height }: ListDeposits,
    ) -> Result<Vec<Cursor>, ApiError> {
        self.reach(min_height).await?;
        let seat = self.history_worker.sit(&self.replica).await;
        let found = seat.work(move |_, index| {
            let all = index.deposits_of(account, Cursor::deposits());
            all.take(ListDeposits::FOUND_MAX).collect()
        });
        found.await
    }

    pub(crate) async fn fill_gap(self: Arc<Self>, gap: FillGap) -> Result<Stretch, ApiError> {
        let (seat, gap) = (self.history_worker.sit(&self.replica).await, gap.first..gap.end);
        let stretch = match &self.leaf_store {
            Some(store) => {
                read_store(store, &seat.head, store.stretch(gap, Stretch::LEAVES_MAX)).await
            }
            None => self.index()?.stretch(gap, Stretch::LEAVES_MAX).await?,
        };
        stretch.ok_or_else(|| ApiError::new(Code::NotFound, "this node lacks those leaves too"))
    }

    pub(crate) async fn copy_history(self: Arc<Self>, call: CopyHistory) -> Result<Blob, ApiError> {
        let lacking = || ApiError::new(Code::NotFound, "this indexer lacks those blocks too");
        (call.network == self.replica.network().id).then_some(()).ok_or_else(lacking)?;
        let place = call.cursor.parse().map_err(|why| ApiError::new(Code::Malformed, why))?;
        let (index, _seat) = (self.index()?, self.history_worker.sit(&self.replica).await);
        Ok(codec::encode(&index.portion_after(place).await?.ok_or_else(lacking)?).into())
    }

    pub(crate) async fn gap_ends(self: Arc<Self>, _: ListGapEnds) -> Result<GapEnds, ApiError> {
        let seat = self.history_worker.sit(&self.replica).await;
        if let Some(store) = &self.leaf_store {
            let read = async {
                let (gaps, mut archives) = (store.gaps(u64::MAX).await?, Vec::new());
                for gap in gaps.iter().rev().filter(|gap| gap.end < u64::MAX).take(GapEnds::MAX) {
                    archives.extend(store.archive_of(gap.end).await?);
                }
                Ok(archives)
            };
            let archives = read_store(store, &seat.head, read).await;
            return Ok(GapEnds { heights: Vec::new(), archives });
        }
        let index = self.index()?;
        let (blocks, leaves) = (index.coverage().await?.gaps, index.archive_gaps().await?);
        Ok(GapEnds {
            heights: blocks.iter().rev().take(GapEnds::MAX).map(|it| it.last_height + 1).collect(),
            archives: leaves.into_iter().rev().take(GapEnds::MAX).map(|(_, end)| end).collect(),
        })
    }

    pub(crate) fn index(&self) -> Result<&Index, ApiError> {
        self.index.as_ref().ok_or_else(|| ApiError::new(Code::NotFound, "this node is no indexer"))
    }
}
