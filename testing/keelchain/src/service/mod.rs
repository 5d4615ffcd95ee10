//! The ledger as threads share it, and which step holds which lock.
//!
//! Rayon's threads check signatures and never touch a lock, so a holder may wait for them.

mod cache;
mod pace;
mod peering;
mod quirks;
mod script_cache;
mod store;

pub use pace::Spacing;
pub(crate) use pace::{BlockPace, Schedule};
pub(crate) use quirks::{Quirks, ScanSlot};
pub(crate) use store::Store;

use crate::chain::{Block, Change, Touch};
use crate::gossip::Relayed;
use crate::{Candidate, Ledger, NodeError, Rejection, Submission, Verified};
use bitcoin::{Amount, BlockHash, Transaction, Txid};
use cache::Cache;
use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;
use script_cache::ScriptCache;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{SystemTime, UNIX_EPOCH};
use tokio::sync::{mpsc, watch};

/// Waking other threads for this few signatures costs about as much as checking them.
const UNSHARED_INPUTS_MAX: usize = 16;
/// More packages than this that wait for one peer are not relayed until they are sent again.
const OUTBOX_PACKAGES_MAX: usize = 100_000;

/// What waits to be sent to one node that this one follows.
pub(crate) type Outbox = mpsc::Receiver<Relayed>;

/// What the control `setlink` takes: a fault between this node and all those that it follows.
#[derive(Debug, Clone, Copy, Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Link {
    pub is_cut: bool,
    pub lag_blocks: u32,
}

/// Results that are the same on every node, so that those in one process can share them.
#[derive(Default)]
pub(crate) struct Caches {
    /// Only a node that follows others uses it.
    scripts: ScriptCache,
    pub blocks: Cache<BlockHash>,
    /// What a block's inputs and outputs at these places did.
    pub activity: Cache<(BlockHash, BTreeSet<Touch>)>,
}

pub(crate) struct Service {
    pub ledger: RwLock<Ledger>,
    pub tip: watch::Sender<Arc<Block>>,
    pub pace: watch::Sender<BlockPace>,
    pub link: watch::Sender<Link>,
    /// Whether it has been level with a peer since it started, or follows none.
    pub has_caught_up: AtomicBool,
    pub quirks: RwLock<Quirks>,
    pub scan_slot: ScanSlot,
    pub caches: Arc<Caches>,
    /// Held from planning a change to applying it, so that no plan goes stale.
    store: Mutex<Option<Store>>,
    /// Held while one peer's news is taken.
    hearing: Mutex<()>,
    outboxes: Vec<mpsc::Sender<Relayed>>,
    /// Tells this start of the node from others.
    life: u64,
}

impl Service {
    pub fn new(ledger: Ledger, store: Option<Store>, pace: BlockPace) -> Self {
        Self {
            tip: watch::Sender::new(ledger.chain().tip().clone()),
            pace: watch::Sender::new(pace),
            ledger: RwLock::new(ledger),
            store: Mutex::new(store),
            quirks: RwLock::default(),
            scan_slot: ScanSlot::default(),
            caches: Arc::default(),
            link: watch::Sender::default(),
            has_caught_up: true.into(),
            hearing: Mutex::default(),
            outboxes: Vec::new(),
            life: bitcoin::secp256k1::rand::random(),
        }
    }

    /// Prepares to follow one more node.
    pub fn add_peer(&mut self) -> Outbox {
        let (sender, outbox) = mpsc::channel(OUTBOX_PACKAGES_MAX);
        self.outboxes.push(sender);
        self.has_caught_up = false.into();
        self.ledger.get_mut().become_follower();
        outbox
    }

    /// Sends a package to the nodes that this one follows. One that is sent again is relayed again,
    /// since they may have lost it.
    pub fn relay(&self, package: &[Arc<Verified>]) {
        for outbox in self.outboxes.iter().filter(|_| !package.is_empty()) {
            let _maybe_full = outbox.try_send(package.to_vec());
        }
    }

    pub fn mine(&self) -> Result<BlockHash, NodeError> {
        let (change, _) =
            self.advance(|ledger, now_ms| Ok::<_, NodeError>(ledger.plan_block(now_ms)))?;
        Ok(change.blocks()[0].hash)
    }

    /// Plans a change, saves it, and only then lets it be seen. Returns it with the blocks that it
    /// orphaned. Nobody waits on the ledger while the disk is written.
    pub fn advance<E: From<NodeError>>(
        &self,
        plan: impl FnOnce(&Ledger, u64) -> Result<Change, E>,
    ) -> Result<(Change, Vec<Arc<Block>>), E> {
        let mut store = self.store.lock();
        let change = {
            let ledger = self.ledger.read();
            plan(&ledger, now_ms())?
        };
        if let Some(store) = store.as_mut() {
            store.append(&change).map_err(NodeError::from)?;
        }
        let mut ledger = self.ledger.write();
        let lost = ledger.apply(&change);
        self.tip.send_replace(ledger.chain().tip().clone());
        Ok((change, lost))
    }

    /// Checks signatures on every core, with no lock held. Later ones may spend from earlier ones.
    pub fn verify(&self, transactions: Vec<Transaction>) -> Vec<Submission> {
        let inputs: usize = transactions.iter().map(|it| it.input.len()).sum();
        let per_task = if inputs <= UNSHARED_INPUTS_MAX { transactions.len() } else { 1 };
        let candidates =
            transactions.into_par_iter().with_min_len(per_task).map(Candidate::new).collect();
        let prepared = self.ledger.read().prepare(candidates);
        if !self.outboxes.is_empty() {
            return self.caches.scripts.verify(prepared);
        }
        prepared.into_par_iter().with_min_len(per_task).map(|prepared| prepared?.verify()).collect()
    }

    /// Submits each transaction on its own, in order. Also returns how much the mempool's fees grew,
    /// so one that was known counts for nothing, and a replacement only for what it adds.
    pub fn submit(&self, transactions: Vec<Transaction>) -> (Vec<Result<Txid, Rejection>>, Amount) {
        let submissions = self.verify(transactions);
        let mut ledger = self.ledger.write();
        let before = ledger.mempool().fees();
        let admit = |submission: Submission| {
            let verified = submission?;
            ledger.admit(&verified)?;
            self.relay(std::slice::from_ref(&verified));
            Ok(verified.txid)
        };
        let outcomes = submissions.into_iter().map(admit).collect();
        (outcomes, ledger.mempool().fees().checked_sub(before).unwrap_or(Amount::ZERO))
    }
}

fn now_ms() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    u64::try_from(elapsed.as_millis()).unwrap_or(u64::MAX)
}
