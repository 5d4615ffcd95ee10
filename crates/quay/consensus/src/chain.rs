//! The confirmed blocks, in order and on disk.

use std::sync::Arc;

use commonware_actor::Feedback;
use commonware_consensus::Reporter;
use commonware_consensus::marshal::Update;
use commonware_consensus::types::Height;
use commonware_cryptography::Digested;
use commonware_utils::Acknowledgement;
use commonware_utils::acknowledgement::Exact;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::pace::{EnginePace, Rest};
use crate::stores::{FETCHES_AT_ONCE, Marshal};
use crate::{Block, Epochs, Evidence, Finality, Seat, Turn};

/// The store syncs a note of each batch of receipts, and serves nobody meanwhile. The note only spares
/// it from delivering those blocks again after a restart.
const RECEIPTS_A_BATCH: usize = FETCHES_AT_ONCE.get() / 2;

/// What a sequencer knows of the network.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// The newest epoch that it knows of. Views start again in each.
    pub epoch: u64,
    /// Whether its seat has gone to another.
    pub is_replaced: bool,
    /// The view that it is in.
    pub view: u64,
    /// Who leads that view.
    pub leader: Option<Seat>,
    /// The turn that the view is in.
    pub turn: Turn,
    /// The view that peers and witnesses proved the network had reached when this node entered the
    /// epoch, once they have answered.
    pub frontier: Option<u64>,
    /// The last epoch in which it saw a block confirmed at or after every vote that it may have forgotten.
    pub doubt_ended_in: Option<u64>,
    /// What keeps it from voting, apart from the want of a quorum.
    pub lack: Option<Lack>,
    /// The height of the newest block that it knows to be confirmed. It may lack earlier ones.
    pub tip_height: u64,
    /// The epoch and view of that block.
    pub tip_round: (u64, u64),
    /// How many times its timeouts have been doubled, and not yet halved again.
    pub backoff: u32,
    /// The round trip to the nearest quorum, as of this view.
    pub round_trip: std::time::Duration,
    /// Whether that round trip has been long for some seconds on end, as distance makes it and load doesn't.
    pub is_far: bool,
    /// Whether the leader has just said that it has nothing to do. If so, no block is overdue.
    pub is_resting: bool,
    /// The peers that it asks for no block or certificate just now. A change wakes no watcher.
    pub avoided: Vec<Seat>,
    /// Equivocation that it has seen.
    pub evidence: Arc<Vec<Evidence>>,
}

/// What a sequencer that has started waits for, with no time limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// A block that is proved to be confirmed, and that no peer has supplied.
    Block,
    /// Answers from enough peers with intact disks, since its own may be old or empty.
    IntactPeers,
    /// An answer from a node that would know if the sequencers had come back on old images of their disks.
    Witness,
    /// A comparison of its newest state with the base chain.
    Comparison,
    /// The block that approved a sealed spend which the base chain shows.
    Approval,
    /// The block at this height, which approved a commitment that the base chain shows.
    CommittedBlock(u64),
}

impl Status {
    /// How long to let work gather, if `usual` suits sequencers that are close together. Waiting saves
    /// CPU, but far apart the links have used up the time that a confirmation may take.
    pub fn gathering(&self, usual: std::time::Duration) -> std::time::Duration {
        if self.is_far { usual / 4 } else { usual }
    }

    /// Whether the block of the view just before `view`, in this epoch, is confirmed.
    pub(crate) fn is_confirmed_before(&self, view: u64) -> bool {
        view.checked_sub(1).is_some_and(|before| self.tip_round == (self.epoch, before))
    }

    /// Whether the tip was confirmed after this node started, so that it can't be stale.
    pub fn has_rejoined(&self) -> bool {
        self.frontier.is_some_and(|frontier| self.tip_round > (self.epoch, frontier))
    }

    /// Whether it has rejoined, and no vote that its disk may lack can matter any more.
    pub fn has_no_doubt(&self) -> bool {
        self.has_rejoined() && self.doubt_ended_in == Some(self.epoch)
    }
}

/// The confirmed blocks that the engine holds. Clones share them.
#[derive(Clone)]
pub struct Chain {
    epochs: Epochs,
    marshal: Marshal,
    newest: watch::Receiver<Option<Block>>,
    status: watch::Receiver<Status>,
    pace: EnginePace,
    rest: Rest,
}

impl Chain {
    pub(crate) fn new(
        epochs: Epochs,
        marshal: Marshal,
        status: &watch::Sender<Status>,
        (pace, rest): (EnginePace, Rest),
    ) -> (Self, Deliveries) {
        let newest = watch::Sender::new(None);
        let chain = Self {
            epochs,
            marshal,
            newest: newest.subscribe(),
            status: status.subscribe(),
            pace,
            rest,
        };
        (chain, Deliveries { newest, status: status.clone(), receipts: Arc::default() })
    }

    /// The committees. A handover that is added here ends the engine's epoch.
    pub fn epochs(&self) -> &Epochs {
        &self.epochs
    }

    /// The node's view of the network, as it changes.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }

    /// Votes to skip what is left of `turn`, if this node is in it, without waiting for a timeout.
    pub fn give_up(&self, turn: Turn) {
        if self.status.borrow().turn == turn {
            self.pace.give_up(turn);
        }
    }

    /// Asks the leader for new blocks, though it may have nothing to put in them.
    pub fn wake(&self) {
        self.rest.ask_to_wake();
    }

    /// Waits for the block at `height`. `None` if it was pruned or skipped.
    pub async fn block(&self, height: u64) -> Option<Block> {
        let mut newest = self.newest.clone();
        let held = newest.borrow().as_ref().map(|block| block.id.height);
        if held.is_none() && self.stored_height().await >= height {
            return self.stored(height).await;
        }
        let reached =
            |newest: &Option<Block>| newest.as_ref().is_some_and(|b| b.id.height >= height);
        let newest = newest.wait_for(reached).await.ok()?.clone();
        match newest.filter(|block| block.id.height == height) {
            Some(block) => Some(block),
            None => self.stored(height).await,
        }
    }

    /// The votes that confirmed the block at `height`, unless only a descendant's did.
    pub async fn finality(&self, height: u64) -> Option<Finality> {
        let finalization = self.marshal.get_finalization(Height::new(height)).await?;
        self.epochs.committee(finalization.round().epoch().get())?.export(&finalization)
    }

    /// A height up to which no block is missing, apart from those pruned or skipped. It may trail the
    /// newest by a few blocks.
    pub async fn stored_height(&self) -> u64 {
        self.marshal.get_processed().await.map_or(0, |processed| processed.height().get())
    }

    /// Stops fetching the blocks before a confirmed one, whose state came in a snapshot. The caller
    /// must have checked `finality`, and added the handovers before it.
    /// The engine goes on only once it has that block, and asks its peers unless it is `held` here.
    pub async fn skip_to(&self, finality: &Finality, held: Option<Block>) {
        let finalization = self.epochs.import(finality);
        let round = finalization.round();
        self.marshal.set_floor(finalization);
        if let Some(block) = held {
            let digest = block.id.digest.into();
            let _is_saved =
                self.marshal.verified(round, Digested::precomputed(block, digest)).await;
        }
    }

    /// Deletes the blocks below `height`, a file at a time.
    pub fn prune(&self, height: u64) {
        self.marshal.prune(Height::new(height));
    }

    async fn stored(&self, height: u64) -> Option<Block> {
        Some(self.marshal.get_block(Height::new(height)).await?.inner().clone())
    }
}

/// Tells a [`Chain`] what has been saved. The disk is the queue, so nothing waits in memory for a
/// slow reader, and a reader that restarts asks again from wherever it was.
#[derive(Clone)]
pub(crate) struct Deliveries {
    newest: watch::Sender<Option<Block>>,
    status: watch::Sender<Status>,
    receipts: Arc<Mutex<Vec<Exact>>>,
}

impl Reporter for Deliveries {
    type Activity = Update<Block>;

    fn report(&mut self, update: Update<Block>) -> Feedback {
        match update {
            Update::Tip(round, height, _) => self.status.send_modify(|status| {
                status.tip_height = height.get();
                status.tip_round = (round.epoch().get(), round.view().get());
            }),
            Update::Block(block, saved) => {
                self.newest.send_replace(Some(block.inner().clone()));
                let mut receipts = self.receipts.lock();
                receipts.push(saved);
                if receipts.len() >= RECEIPTS_A_BATCH || block.inner().id.ends_epoch {
                    receipts.drain(..).for_each(Exact::acknowledge);
                }
            }
        }
        Feedback::Ok
    }
}
