//! Finished crossings, from a client whose nodes are indexers or operators. None can misstate a crossing, and
//! Quay's count of an account's crossings shows if one is left out.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use params::KeelHeight;
use parking_lot::Mutex;
use quay_proof::ProvenRead;
use quay_state::bridge::{
    Archive, CrossingId, Cursor, Finished, FinishedCounts, Keelchain, Stretch,
};
use quay_state::{AccountId, Blob, QuayHeight, codec};
use serde::de::DeserializeOwned;

use crate::error::Failure;
use crate::shared::Core;
use crate::wire::{
    Code, CopyHistory, FillGap, GapEnds, ListDeposits, ListGapEnds, Problem, Search,
};
use crate::{Client, Error};

/// How often a node that is behind is asked for one crossing. It may catch up, or another may share its URL.
const TRIES: usize = 16;
const TRY_GAP: Duration = Duration::from_millis(25);

/// What indexers have of one crossing.
#[derive(Debug)]
pub enum Lookup {
    /// One of them proves how it ended.
    Proven(Box<Finished>),
    /// Every one of them has reached the block that was asked about, and lacks it.
    Lacked,
    /// None gave it, but one is behind or silent, for this reason.
    Unknown(String),
}

/// What indexers have proved of finished crossings.
#[derive(Debug, Default)]
pub struct Found {
    /// Newest first.
    pub crossings: Vec<Finished>,
    /// Of a list, whether it is proven to be all of the account's crossings of its kind. That one
    /// crossing is not in the archive rests on the indexer's word.
    pub is_whole: bool,
    /// How long the whole list is.
    pub total: u64,
}

/// One answer to a [`Search`].
struct Page {
    found: Found,
    /// Each crossing's number in the archive.
    indexes: Vec<u64>,
    /// How many leaves the archive had when the list was counted.
    leaves: u64,
    /// Whether Quay had then seen the Keelchain block that the caller asks for.
    is_recent: bool,
    /// The block that the node had reached.
    height: QuayHeight,
}

impl Client {
    /// Up to [`Search::FOUND_MAX`] of the finished crossings that `search` asks for. Each is final, so
    /// any header that is still believed may prove it. A list is whole as of that header.
    #[tasks::boxed]
    pub async fn finished(&self, search: &Search) -> Result<Found, Error> {
        Ok(self.page(search, KeelHeight(0)).await?.found)
    }

    /// A crossing that was not in Quay's state at `height`.
    #[tasks::boxed]
    pub async fn look_up(&self, id: CrossingId, height: QuayHeight) -> Result<Lookup, Error> {
        let (core, search) = (&self.core, Search::One(id));
        if let Some(crossing) = self.finished(&search).await?.crossings.pop() {
            return Ok(Lookup::Proven(crossing.into()));
        }
        let ask = |node| {
            tokio::time::timeout(core.options.timeout, core.look_up_at(node, &search, height))
        };
        let mut answers = FuturesUnordered::from_iter((0..core.transport.nodes()).map(ask));
        let mut lookup = Lookup::Lacked;
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Ok(Some(crossing))) => return Ok(Lookup::Proven(crossing.into())),
                Ok(Ok(None)) => {}
                Ok(Err(failure)) => lookup = Lookup::Unknown(failure.to_string()),
                Err(_) => lookup = Lookup::Unknown("it gave no answer".into()),
            }
        }
        Ok(lookup)
    }

    /// An account's finished crossings of the kind of `from`. It reads them all if there are at most
    /// `whole_max`, and otherwise at least `wanted`. They are whole only as of a header by which
    /// Quay had seen Keelchain's block at `since`.
    #[tasks::boxed]
    pub async fn finished_of(
        &self,
        (account, from): (AccountId, Cursor),
        (wanted, whole_max): (usize, u64),
        since: KeelHeight,
    ) -> Result<Found, Error> {
        let mut page = self.page(&Search::OfAccount { account, from }, since).await?;
        let (total, leaves, is_recent) = (page.found.total, page.leaves, page.is_recent);
        let (mut crossings, mut counted) = (Vec::new(), 0);
        loop {
            let is_full = page.indexes.len() == Search::FOUND_MAX;
            let goes_on =
                is_full && (total <= whole_max || crossings.len() + Search::FOUND_MAX < wanted);
            // The last of a full page is the first of the next.
            let next = goes_on.then(|| page.found.crossings.pop()).flatten();
            let taken = &page.indexes[..page.found.crossings.len()];
            counted += taken.iter().filter(|index| **index < leaves).count() as u64;
            crossings.extend(page.found.crossings);
            let Some(next) = next else { break };
            page = self.page(&Search::OfAccount { account, from: next.cursor() }, since).await?;
        }
        Ok(Found { crossings, is_whole: is_recent && counted == total, total })
    }

    /// The first answer that doesn't show itself to lack something, or else the longest.
    async fn page(&self, search: &Search, since: KeelHeight) -> Result<Page, Error> {
        let longest = Mutex::new(None::<Page>);
        let ask = async |node| {
            let (page, is_lacking) = self.core.search_at(node, search, since).await?;
            if !is_lacking {
                return Ok(page);
            }
            let mut longest = longest.lock();
            if longest.as_ref().is_none_or(|it| it.indexes.len() < page.indexes.len()) {
                *longest = Some(page);
            }
            Err(Failure::Refused(Problem::new(Code::NotFound, "its archive is not whole")))
        };
        match self.core.race_to_read(ask).await {
            Err(error @ (Error::Refused(_) | Error::Unavailable(_))) => {
                longest.into_inner().ok_or(error)
            }
            ended => ended,
        }
    }

    /// Up to [`ListDeposits::FOUND_MAX`] of an account's deposits that are in the state, on one node's word.
    #[tasks::boxed]
    pub async fn deposits_of(&self, account: AccountId) -> Result<Vec<Cursor>, Error> {
        let call = ListDeposits { account, min_height: self.floor() };
        let ask = async |node| {
            let found = self.core.transport.call(node, &call).await?.only().await?;
            let fits = found.len() <= ListDeposits::FOUND_MAX;
            fits.then_some(found).ok_or_else(|| Failure::lied("too many deposits"))
        };
        self.core.race_to_read(ask).await
    }

    /// Some of the leaves that `whole` has after those of `prefix`.
    #[tasks::boxed]
    pub async fn stretch(&self, prefix: &Archive, whole: &Archive) -> Result<Stretch, Error> {
        let call = FillGap { first: prefix.leaves, end: whole.leaves };
        let ask = async |node| {
            let stretch = self.core.transport.call(node, &call).await?.only().await?;
            match stretch.lies_between(prefix, whole) {
                true => Ok(stretch),
                false => Err(Failure::lied("leaves that don't lead to the peaks")),
            }
        };
        self.core.race_to_read(ask).await
    }

    /// The first leaves between `prefix` and `whole`, or else the first that a node has after a gap of
    /// its own. They come with the range that they follow.
    #[tasks::boxed]
    pub async fn first_stretch(
        &self,
        prefix: &Archive,
        whole: &Archive,
    ) -> Result<(Archive, Stretch), Error> {
        let why = match self.stretch(prefix, whole).await {
            Ok(stretch) => return Ok((prefix.clone(), stretch)),
            Err(why) => why,
        };
        // One try for each node, so that a liar's list wastes little time.
        let within = |end: &Archive| (prefix.leaves + 1..whole.leaves).contains(&end.leaves);
        let lists = self.gap_ends().await.into_iter();
        let mut starts =
            Vec::from_iter(lists.filter_map(|ends| ends.archives.into_iter().find(within)));
        starts.sort_by_key(|start| start.leaves);
        starts.dedup();
        for start in starts {
            if let Ok(stretch) = self.stretch(&start, whole).await {
                return Ok((start, stretch));
            }
        }
        Err(why)
    }

    /// Where the gaps of each node that answers end.
    #[tasks::boxed]
    pub async fn gap_ends(&self) -> Vec<GapEnds> {
        let core = &self.core;
        let call = async |node| core.transport.call(node, &ListGapEnds).await?.only().await;
        let ask = |node| tokio::time::timeout(core.options.timeout, call(node));
        let answers = futures::future::join_all((0..core.transport.nodes()).map(ask)).await;
        answers.into_iter().flatten().flatten().collect()
    }

    /// Some of the history after `cursor`, on the word of the first node that has it.
    #[tasks::boxed]
    pub async fn history_after(&self, cursor: String) -> Result<Blob, Error> {
        let call = CopyHistory { network: self.network().id, cursor };
        let ask = async |node| self.core.transport.call(node, &call).await?.only().await;
        self.core.race_to_read(ask).await
    }
}

impl Core {
    async fn look_up_at(
        &self,
        node: usize,
        search: &Search,
        height: QuayHeight,
    ) -> Result<Option<Finished>, Failure> {
        for _ in 0..TRIES {
            let (mut page, _) = self.search_at(node, search, KeelHeight(0)).await?;
            if page.height >= height || !page.found.crossings.is_empty() {
                return Ok(page.found.crossings.pop());
            }
            tokio::time::sleep(TRY_GAP).await;
        }
        Err(Failure::Refused(Problem::new(
            Code::NotFound,
            format!("it has not reached block {height}"),
        )))
    }

    /// A node's answer, and whether another node may have a better one.
    async fn search_at(
        &self,
        node: usize,
        search: &Search,
        since: KeelHeight,
    ) -> Result<(Page, bool), Failure> {
        let answer = self.transport.call(node, search).await?.only().await?;
        self.keep_up(node, &answer.peaks.head).await?;
        let prove = |read: &ProvenRead, keys: &[Blob]| {
            self.evidence(node, &read.head, QuayHeight::GENESIS)?;
            read.verify_proofs(keys).map_err(Failure::lied)
        };
        let keys = search.keys();
        let rows = prove(&answer.peaks, &keys)?;
        let mut ranges = vec![row_at::<Archive>(&rows, 0)?.unwrap_or_default()];
        for earlier in &answer.earlier {
            ranges.extend(row_at(&prove(earlier, &keys[..1])?, 0)?);
        }
        let proven = answer.leaves.iter().map(|leaf| {
            ranges.iter().any(|range| range.proves(leaf)).then(|| Finished::of(&leaf.entry))?
        });
        let found: Option<Vec<_>> = proven.collect();
        let found = found.ok_or_else(|| Failure::lied("a crossing that is not in the archive"))?;
        if !found.iter().all(|it| search.admits(it))
            || !found.is_sorted_by(|newer, older| newer.cursor() > older.cursor())
        {
            return Err(Failure::lied("crossings that were not asked for"));
        }
        let (leaves, indexes) =
            (ranges[0].leaves, Vec::from_iter(answer.leaves.iter().map(|it| it.index)));
        let is_recent = row_at::<Keelchain>(&rows, 2)?.is_none_or(|it| it.tip.height >= since);
        let (total, is_whole, is_lacking) = match *search {
            Search::One(_) => {
                let is_whole = answer.is_whole || !found.is_empty();
                (found.len() as u64, is_whole, !is_whole)
            }
            Search::OfAccount { from, .. } => {
                let total = row_at::<FinishedCounts>(&rows, 1)?.unwrap_or_default().of(from);
                let is_whole = indexes.iter().filter(|it| **it < leaves).count() as u64 == total;
                let is_first = [Cursor::WITHDRAWALS, Cursor::deposits()].contains(&from);
                let may_be_part =
                    answer.is_whole && (!is_first || found.len() == Search::FOUND_MAX);
                (total, is_whole, !is_recent || !(is_whole || may_be_part))
            }
        };
        let found = Found { crossings: found, is_whole, total };
        let height = answer.peaks.head.header.height;
        Ok((Page { found, indexes, leaves, is_recent, height }, is_lacking))
    }
}

fn row_at<T: DeserializeOwned>(rows: &[Option<Blob>], nth: usize) -> Result<Option<T>, Failure> {
    let row = rows.get(nth).and_then(Option::as_deref);
    row.map(codec::decode).transpose().map_err(Failure::lied)
}
