//! Following the best chain, one block at a time.
//!
//! The order is always the same: in a reorg every lost block is disconnected, newest first, and
//! then the new ones are connected, oldest first. A connected block's parent is the cursor, and a
//! disconnected block is the cursor. So the cursor is a follower's whole state: save it with what
//! you made of the event, and either side can restart with nothing missed or seen twice.

use crate::client::DOUBLINGS_MAX;
use crate::{Activity, BlockTaker, Client, Error, RpcBlockId};
use backon::{ExponentialBuilder, Retryable, RetryableWithContext};
use bitcoin::block::Header;
use bitcoin::{Block, BlockHash, ScriptBuf, Transaction, Txid};
use futures::future::try_join_all;
use std::collections::{HashSet, VecDeque};
use std::time::Duration;
use tokio::sync::watch;

/// How long Keelchain holds a request when nothing happens. A dead link is noticed after this and
/// the client's timeout.
const LONG_POLL: Duration = Duration::from_secs(10);
const FIRST_RETRY: Duration = Duration::from_millis(20);
/// Well under a block even at a test's pace, so a restart costs followers no block.
const LONGEST_RETRY: Duration = Duration::from_millis(500);
const BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(FIRST_RETRY)
    .with_max_delay(LONGEST_RETRY)
    .without_max_times();
/// How many blocks a follower that is behind takes at once. One by one, a follower on a slow link
/// would fall behind for good.
const BLOCKS_AHEAD: usize = 128;
/// Fewer if they are whole, since each may be megabytes.
const WHOLE_BLOCKS_AHEAD: usize = 16;
/// A block that did more than this to a follower's scripts is crowded. A busy node serves a long
/// batch a little at a time, so such a block is fetched whole, which is one call.
const CROWDED_ACTIVITY: usize = 256;
/// How many blocks a follower can take back by itself, after a move to a node that never had them.
const TRAIL_BLOCKS: u32 = 288;

/// How much of each block a follower takes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Mode {
    /// The header alone.
    Headers,
    /// What was paid to and spent from these scripts.
    Activity(Vec<ScriptBuf>),
    /// That, and the whole transactions that did it.
    Transactions(Vec<ScriptBuf>),
    /// Every transaction.
    Full,
}

/// One step of the best chain.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// A block was added on top of the cursor.
    Connected(Connected),
    /// The cursor's block was lost to a reorg.
    Disconnected {
        /// The lost block.
        block: RpcBlockId,
        /// The block before it, which is the new cursor.
        parent: RpcBlockId,
    },
}

/// A new block, with as much of it as the mode asks for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Connected {
    /// The block, which is the new cursor.
    pub id: RpcBlockId,
    /// Its header.
    pub header: Header,
    /// In the block's order. In full mode the coinbase is first.
    pub transactions: Vec<Transaction>,
    /// In the block's order; empty unless the mode names scripts.
    pub activity: Vec<Activity>,
    /// Whether it was the tip when it was asked for. If not, more events follow at once.
    pub is_tip: bool,
}

impl Event {
    /// Where a follower stands after this event.
    pub fn cursor(&self) -> RpcBlockId {
        match self {
            Self::Connected(connected) => connected.id,
            Self::Disconnected { parent, .. } => *parent,
        }
    }
}

/// Follows Keelchain's best chain from a cursor.
#[derive(Debug, Clone)]
pub struct Follower {
    client: Client,
    cursor: RpcBlockId,
    /// The last blocks below the cursor that it has stood on, oldest first.
    trail: VecDeque<RpcBlockId>,
    mode: Mode,
    /// The events after the cursor that are already known.
    ahead: VecDeque<Event>,
    /// Whether the last reading failed or met a crowded block. The next then takes few blocks, each
    /// in requests of its own, so that they wait at a busy node side by side.
    is_strained: bool,
    /// Heavy readings that failed though the node answers, less those that have since succeeded.
    /// Each halves the blocks of the next, and doubles its patience.
    failures: u32,
    /// Keelchain's tip, if a task of its own waits for that.
    tips: Option<watch::Receiver<RpcBlockId>>,
    taker: Option<BlockTaker>,
}

impl Follower {
    /// `cursor` is the last block that the caller has dealt with. It may since have been orphaned.
    pub fn new(client: Client, cursor: RpcBlockId, mode: Mode) -> Self {
        Self {
            client,
            cursor,
            trail: VecDeque::new(),
            mode,
            ahead: VecDeque::new(),
            is_strained: false,
            failures: 0,
            tips: None,
            taker: None,
        }
    }

    /// Waits for the next block while it fetches the last, over a second connection. That halves
    /// the round trips a block, so it keeps level where one takes as long as a block. An outage
    /// then shows in the log, and to `poll` as no news.
    pub fn pipelined(self) -> Self {
        let (sender, tips) = watch::channel(self.cursor);
        tasks::spawn(watch_tip(self.client.clone(), sender));
        Self { tips: Some(tips), ..self }
    }

    /// Fetches only the whole blocks that another follower doesn't give it in time.
    pub fn taking_from(self, taker: BlockTaker) -> Self {
        Self { taker: Some(taker), ..self }
    }

    /// The last block given out and not taken back.
    pub fn cursor(&self) -> RpcBlockId {
        self.cursor
    }

    /// Waits for the next event, through any outage. The only error is `Error::UnknownCursor`:
    /// this is another chain, or one that lost its disk, and no waiting mends that.
    ///
    /// Dropping the future loses no event, but does lose a download under way.
    #[tasks::boxed]
    pub async fn next(&mut self) -> Result<Event, Error> {
        self.next_noting(|_| Some(())).await
    }

    /// The same, and `note` hears how each attempt ends.
    pub async fn next_noting(
        &mut self,
        note: impl Fn(Result<(), &Error>) -> Option<()>,
    ) -> Result<Event, Error> {
        loop {
            let mut warn = warn_once(self.cursor);
            let poll = RetryableWithContext::retry(Self::poll_long, BACKOFF).context(&mut *self);
            let poll = poll.when(|error| !matches!(error, Error::UnknownCursor(_)));
            let poll = poll.notify(|error, pause| {
                note(Err(error));
                warn(error, pause);
            });
            let event = poll.await.1?;
            note(Ok(()));
            if let Some(event) = event {
                return Ok(event);
            }
        }
    }

    /// Hands `self` back, so that it can be lent to the next attempt.
    async fn poll_long(&mut self) -> (&mut Self, Result<Option<Event>, Error>) {
        let polled = self.poll(LONG_POLL).await;
        (self, polled)
    }

    /// One attempt, for a caller that wants to know of outages. `None` means that the cursor was
    /// still the tip after `wait`.
    #[tasks::boxed]
    pub async fn poll(&mut self, wait: Duration) -> Result<Option<Event>, Error> {
        while self.ahead.is_empty() {
            let tip = self.next_tip(wait).await?;
            if tip == self.cursor {
                return Ok(None);
            }
            // A reorg can also make the reading fail, by taking a block that was asked about.
            let (was_heavy, read) = (self.is_heavy(), self.read_ahead(tip).await);
            self.is_strained = read
                .as_ref()
                .map_or(true, |blocks| blocks.iter().any(|it| is_crowded(&it.activity)));
            if !read.as_ref().is_ok_and(|blocks| !blocks.is_empty()) {
                self.ahead = self.find_lost(tip).await?;
            }
            if self.ahead.is_empty() {
                self.failures = match read {
                    Err(Error::Unreachable(_)) if was_heavy => DOUBLINGS_MAX.min(self.failures + 1),
                    _ => self.failures.saturating_sub(1),
                };
                self.ahead = read?.into_iter().map(Event::Connected).collect();
            }
        }
        let event = self.ahead.pop_front();
        if let Some(event) = &event {
            self.step_to(event.cursor());
        }
        Ok(event)
    }

    fn step_to(&mut self, next: RpcBlockId) {
        self.trail.push_back(std::mem::replace(&mut self.cursor, next));
        let kept = next.height.saturating_sub(TRAIL_BLOCKS)..next.height;
        self.trail.retain(|block| kept.contains(&block.height));
    }

    async fn next_tip(&mut self, wait: Duration) -> Result<RpcBlockId, Error> {
        let cursor = self.cursor;
        let Some(tips) = &mut self.tips else {
            return self.client.wait_for_tip(cursor.hash, wait).await;
        };
        let news = tokio::time::timeout(wait, tips.wait_for(|tip| *tip != cursor)).await;
        Ok(news.ok().and_then(Result::ok).map_or(cursor, |tip| *tip))
    }

    fn is_heavy(&self) -> bool {
        self.mode == Mode::Full || self.is_strained
    }

    /// The next blocks towards `tip`, in a number of round trips that doesn't grow with how many
    /// they are. There are none if the cursor is on another branch.
    async fn read_ahead(&self, tip: RpcBlockId) -> Result<VecDeque<Connected>, Error> {
        // A reading of many blocks keeps its deadline, which bounds its size if they are crowded.
        let (most, reader) = match self.is_heavy() {
            true => {
                ((WHOLE_BLOCKS_AHEAD >> self.failures).max(1), self.client.patient(self.failures))
            }
            false => (BLOCKS_AHEAD, self.client.clone()),
        };
        let heights = Vec::from_iter((self.cursor.height..=tip.height).skip(1).take(most));
        let ids = if heights == [tip.height] {
            vec![tip]
        } else {
            self.client.blocks_at(&heights).await?
        };
        let hashes = Vec::from_iter(ids.iter().map(|id| id.hash));
        let (headers, contents): (Vec<_>, Vec<_>) = match &self.mode {
            Mode::Headers => (reader.headers(&hashes).await?, vec![Default::default(); ids.len()]),
            Mode::Activity(scripts) | Mode::Transactions(scripts) => {
                let groups = hashes.chunks(if self.is_strained { 1 } else { most });
                let read = try_join_all(groups.map(|it| self.filtered(&reader, it, scripts)));
                let (headers, read) = futures::try_join!(reader.headers(&hashes), read)?;
                (headers, read.into_iter().flatten().collect())
            }
            Mode::Full => {
                let read = try_join_all(hashes.iter().map(|it| self.whole(&reader, *it))).await?;
                read.into_iter().map(|it| (it.header, (it.txdata, Vec::new()))).unzip()
            }
        };
        let blocks = ids.into_iter().zip(headers).zip(contents).map(
            |((id, header), (transactions, activity))| Connected {
                id,
                header,
                transactions,
                activity,
                is_tip: id == tip,
            },
        );
        let mut parent = self.cursor;
        let follows = |block: &Connected| {
            block.header.prev_blockhash == std::mem::replace(&mut parent, block.id).hash
        };
        Ok(blocks.take_while(follows).collect())
    }

    async fn whole(&self, reader: &Client, hash: BlockHash) -> Result<Block, Error> {
        if let Some(taker) = &self.taker
            && let Some(block) = taker.take(self.cursor.hash, hash).await
        {
            return Ok(block);
        }
        reader.block(hash).await
    }

    async fn filtered(
        &self,
        reader: &Client,
        blocks: &[BlockHash],
        scripts: &[ScriptBuf],
    ) -> Result<Vec<(Vec<Transaction>, Vec<Activity>)>, Error> {
        let activity = reader.activity_by_block(blocks, scripts).await?;
        let is_wanted = matches!(self.mode, Mode::Transactions(_));
        let (mut sparse, mut crowded) = (Vec::new(), Vec::new());
        for (place, (hash, activity)) in blocks.iter().zip(&activity).enumerate() {
            let mut txids =
                Vec::from_iter(activity.iter().filter(|_| is_wanted).map(Activity::txid));
            txids.dedup();
            if is_wanted && is_crowded(activity) {
                crowded.push((place, *hash, HashSet::<Txid>::from_iter(txids.drain(..))));
            }
            sparse.push((*hash, txids));
        }
        let mut transactions = reader.transactions_in(&sparse).await?;
        for some in crowded.chunks(WHOLE_BLOCKS_AHEAD) {
            let whole = try_join_all(some.iter().map(|(_, hash, _)| reader.block(*hash)));
            for ((place, _, txids), mut block) in some.iter().zip(whole.await?) {
                block.txdata.retain(|it| txids.contains(&it.compute_txid()));
                transactions[*place] = block.txdata;
            }
        }
        Ok(transactions.into_iter().zip(activity).collect())
    }

    /// Every block from the cursor back that a reorg has taken, newest first.
    async fn find_lost(&self, tip: RpcBlockId) -> Result<VecDeque<Event>, Error> {
        let (mut lost, mut block) = (VecDeque::new(), self.cursor);
        loop {
            let info = self.client.header_info(block.hash).await?;
            let parent = match info.filter(|info| info.id == block) {
                None => self.parent_of_unknown(block, tip)?,
                Some(it) => match (it.confirmations, it.parent.zip(block.height.checked_sub(1))) {
                    (None, Some((hash, height))) => RpcBlockId { height, hash },
                    _ => return Ok(lost),
                },
            };
            lost.push_back(Event::Disconnected { block, parent });
            block = parent;
        }
    }

    /// The parent of a block that came from another of the client's nodes. The block is lost only if
    /// this one's chain, which ends at `tip`, is the longer: until then it may just be behind.
    fn parent_of_unknown(&self, block: RpcBlockId, tip: RpcBlockId) -> Result<RpcBlockId, Error> {
        let has_several = self.client.transport.nodes.are_several();
        if has_several && tip.height <= self.cursor.height {
            return Err(Error::Unreachable(format!("it has only reached block {}", tip.height)));
        }
        let parent = self.trail.iter().find(|it| has_several && it.height + 1 == block.height);
        parent.copied().ok_or(Error::UnknownCursor(block))
    }
}

fn is_crowded(activity: &[Activity]) -> bool {
    activity.len() > CROWDED_ACTIVITY
}

/// Keeps `tips` at Keelchain's tip, until no follower is left to look.
async fn watch_tip(client: Client, tips: watch::Sender<RpcBlockId>) {
    while !tips.is_closed() {
        let known = *tips.borrow();
        let wait = (|| client.wait_for_tip(known.hash, LONG_POLL)).retry(BACKOFF);
        if let Ok(tip) = wait.when(|_| !tips.is_closed()).notify(warn_once(known)).await {
            tips.send_replace(tip);
        }
    }
}

/// Logs the first failure of an outage.
fn warn_once(at: RpcBlockId) -> impl FnMut(&Error, Duration) {
    move |error, pause| {
        if pause == FIRST_RETRY {
            tracing::warn!(%error, height = at.height, "retrying Keelchain");
        }
    }
}
