//! The confirmed blocks, in order and on disk.

use std::sync::Arc;

use commonware_actor::Feedback;
use commonware_consensus::Reporter;
use commonware_consensus::marshal::Update;
use commonware_consensus::types::Height;
use commonware_utils::Acknowledgement;
use tokio::sync::watch;

use crate::stores::Marshal;
use crate::{Block, Committee, Evidence, Finality, Seat};

/// What a sequencer knows of the network.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// The view that it is in.
    pub view: u64,
    /// Who leads that view.
    pub leader: Option<Seat>,
    /// The view that peers proved when this node started, once enough of them have answered.
    pub frontier: Option<u64>,
    /// The height of the newest block that it knows to be confirmed. It may lack earlier ones.
    pub tip_height: u64,
    /// The view of that block.
    pub tip_view: u64,
    /// How many times its timeouts have been doubled, and not yet halved again.
    pub backoff: u32,
    /// Equivocation that it has seen.
    pub evidence: Arc<Vec<Evidence>>,
}

impl Status {
    /// Whether the tip was confirmed after this node started, so that it can't be stale.
    pub fn has_rejoined(&self) -> bool {
        self.frontier.is_some_and(|frontier| self.tip_view > frontier)
    }
}

/// The confirmed blocks that the engine holds. Clones share them.
#[derive(Clone)]
pub struct Chain {
    committee: Committee,
    marshal: Marshal,
    newest: watch::Receiver<Option<Block>>,
    status: watch::Receiver<Status>,
}

impl Chain {
    pub(crate) fn new(
        committee: Committee,
        marshal: Marshal,
        status: &watch::Sender<Status>,
    ) -> (Self, Deliveries) {
        let newest = watch::Sender::new(None);
        let chain =
            Self { committee, marshal, newest: newest.subscribe(), status: status.subscribe() };
        (chain, Deliveries { newest, status: status.clone() })
    }

    /// The node's view of the network, as it changes.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.status.clone()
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
        self.committee.export(&self.marshal.get_finalization(Height::new(height)).await?)
    }

    /// The height up to which no block is missing, apart from those pruned or skipped.
    pub async fn stored_height(&self) -> u64 {
        self.marshal.get_processed().await.map_or(0, |processed| processed.height().get())
    }

    /// Stops fetching the blocks before a confirmed one, whose state came in a snapshot. The caller
    /// must have checked `finality`.
    pub fn skip_to(&self, finality: &Finality) {
        let finalization = self.committee.import(finality).expect("checked votes are well formed");
        self.marshal.set_floor(finalization);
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
}

impl Reporter for Deliveries {
    type Activity = Update<Block>;

    fn report(&mut self, update: Update<Block>) -> Feedback {
        match update {
            Update::Tip(round, height, _) => self.status.send_modify(|status| {
                (status.tip_height, status.tip_view) = (height.get(), round.view().get());
            }),
            Update::Block(block, saved) => {
                self.newest.send_replace(Some(block.inner().clone()));
                saved.acknowledge();
            }
        }
        Feedback::Ok
    }
}
