//! Following the best chain, one block at a time.
//!
//! The order is always the same: in a reorg every lost block is disconnected, newest first, and
//! then the new ones are connected, oldest first. A connected block's parent is the cursor, and a
//! disconnected block is the cursor. So the cursor is a follower's whole state: save it with what
//! you made of the event, and either side can restart with nothing missed or seen twice.

use crate::{Activity, BlockId, Client, Error};
use bitcoin::block::Header;
use bitcoin::{ScriptBuf, Transaction};
use futures::stream::BoxStream;
use std::collections::VecDeque;
use std::time::Duration;

/// How long Keelchain holds a request when nothing happens. A dead link is noticed after this and
/// the client's timeout.
const LONG_POLL: Duration = Duration::from_secs(10);
const FIRST_RETRY: Duration = Duration::from_millis(20);
/// Well under a block even at a test's pace, so a restart costs followers no block.
const LONGEST_RETRY: Duration = Duration::from_millis(500);
/// How many whole blocks a follower that is behind fetches at once. One by one, each costs four
/// round trips, and a restarted sequencer can't vote until it has some fifty of them.
const READ_AHEAD_BLOCKS: usize = 16;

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
        block: BlockId,
        /// The block before it, which is the new cursor.
        parent: BlockId,
    },
}

/// A new block, with as much of it as the mode asks for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Connected {
    /// The block, which is the new cursor.
    pub id: BlockId,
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
    pub fn cursor(&self) -> BlockId {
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
    cursor: BlockId,
    mode: Mode,
    /// The blocks after the cursor that are already here.
    ahead: VecDeque<Connected>,
    /// Whether the last event was a disconnect, after which reading ahead is likely wasted.
    is_in_reorg: bool,
}

impl Follower {
    /// `cursor` is the last block that the caller has dealt with. It may since have been orphaned.
    pub fn new(client: Client, cursor: BlockId, mode: Mode) -> Self {
        Self { client, cursor, mode, ahead: VecDeque::new(), is_in_reorg: false }
    }

    /// The last block given out and not taken back.
    pub fn cursor(&self) -> BlockId {
        self.cursor
    }

    /// Changes what is taken of later blocks. For a new script's past, scan or follow again.
    pub fn set_mode(&mut self, mode: Mode) {
        self.mode = mode;
        self.ahead.clear();
    }

    /// Waits for the next event, through any outage. The only error is `Error::UnknownCursor`:
    /// this is another chain, or one that lost its disk, and no waiting mends that.
    ///
    /// Dropping the future loses no event, but does lose a download under way; in a busy `select!`
    /// use `into_stream`.
    pub async fn next(&mut self) -> Result<Event, Error> {
        let mut pause = FIRST_RETRY;
        loop {
            match self.poll(LONG_POLL).await {
                Ok(Some(event)) => return Ok(event),
                Ok(None) => pause = FIRST_RETRY,
                Err(error @ Error::UnknownCursor(_)) => return Err(error),
                Err(error) => {
                    if pause == FIRST_RETRY {
                        tracing::warn!(%error, height = self.cursor.height, "retrying Keelchain");
                    }
                    tokio::time::sleep(pause).await;
                    pause = LONGEST_RETRY.min(pause * 2);
                }
            }
        }
    }

    /// The results of `next`, ending after an error.
    pub fn into_stream(self) -> BoxStream<'static, Result<Event, Error>> {
        Box::pin(futures::stream::try_unfold(self, |mut follower| async move {
            Ok(Some((follower.next().await?, follower)))
        }))
    }

    /// One attempt, for a caller that wants to know of outages. `None` means that the cursor was
    /// still the tip after `wait`.
    pub async fn poll(&mut self, wait: Duration) -> Result<Option<Event>, Error> {
        let event = match self.ahead.pop_front() {
            Some(block) => Event::Connected(block),
            None => {
                let tip = self.client.wait_for_tip(self.cursor.hash, wait).await?;
                if tip == self.cursor {
                    return Ok(None);
                }
                if self.mode == Mode::Full && !self.is_in_reorg {
                    self.ahead = self.read_ahead(tip).await;
                }
                match self.ahead.pop_front() {
                    Some(block) => Event::Connected(block),
                    None => self.step_towards(tip).await?,
                }
            }
        };
        (self.cursor, self.is_in_reorg) =
            (event.cursor(), matches!(event, Event::Disconnected { .. }));
        Ok(Some(event))
    }

    /// The whole blocks after the cursor, up to the first that fails to come or is of another branch.
    async fn read_ahead(&self, tip: BlockId) -> VecDeque<Connected> {
        let fetch = async |height| {
            let id = if height == tip.height {
                tip
            } else {
                self.client.block_at(height).await.ok()??
            };
            let bitcoin::Block { header, txdata } = self.client.block(id.hash).await.ok()?;
            Some(Connected {
                id,
                header,
                transactions: txdata,
                activity: Vec::new(),
                is_tip: id == tip,
            })
        };
        let heights = (self.cursor.height..=tip.height).skip(1).take(READ_AHEAD_BLOCKS);
        let blocks = futures::future::join_all(heights.map(fetch)).await.into_iter();
        let mut parent = self.cursor;
        let follows = |block: &Connected| {
            block.header.prev_blockhash == std::mem::replace(&mut parent, block.id).hash
        };
        blocks.map_while(|block| block).take_while(follows).collect()
    }

    async fn step_towards(&self, tip: BlockId) -> Result<Event, Error> {
        let cursor = self.cursor;
        // Nearly always the tip is the cursor's child, and its header shows it.
        if tip.height.checked_sub(1) == Some(cursor.height) {
            let header = self.client.header(tip.hash).await?;
            if header.prev_blockhash == cursor.hash {
                return self.connect(tip, header, true).await;
            }
        }
        let info = self.client.header_info(cursor.hash).await?;
        let info = info.filter(|info| info.id == cursor).ok_or(Error::UnknownCursor(cursor))?;
        match (info.next, info.confirmations, info.parent.zip(cursor.height.checked_sub(1))) {
            (Some(hash), ..) => {
                let next = BlockId { height: cursor.height + 1, hash };
                self.connect(next, self.client.header(hash).await?, next == tip).await
            }
            (None, None, Some((hash, height))) => {
                Ok(Event::Disconnected { block: cursor, parent: BlockId { height, hash } })
            }
            _ => Err(Error::malformed("the cursor is and is not the tip")),
        }
    }

    async fn connect(&self, id: BlockId, header: Header, is_tip: bool) -> Result<Event, Error> {
        let (mut transactions, mut activity) = (Vec::new(), Vec::new());
        if let Mode::Activity(scripts) | Mode::Transactions(scripts) = &self.mode {
            activity = self.client.activity(&[id.hash], scripts, false).await?;
        }
        match self.mode {
            Mode::Headers | Mode::Activity(_) => {}
            Mode::Transactions(_) => {
                let mut txids = Vec::from_iter(activity.iter().map(Activity::txid));
                txids.dedup();
                transactions = self.client.transactions_in(id.hash, &txids).await?;
            }
            Mode::Full => transactions = self.client.block(id.hash).await?.txdata,
        }
        Ok(Event::Connected(Connected { id, header, transactions, activity, is_tip }))
    }
}
