//! The ledger as threads share it, and which step holds which lock.
//!
//! Rayon's threads check signatures and never touch a lock, so a holder may wait for them.

mod cache;
mod pace;
mod quirks;
mod store;

pub use pace::Spacing;
pub(crate) use pace::{BlockPace, Schedule};
pub(crate) use quirks::{Quirks, ScanSlot};
pub(crate) use store::Store;

use crate::chain::{Block, Change, Touch};
use crate::{Candidate, Ledger, NodeError, Rejection, Submission};
use bitcoin::{Amount, BlockHash, Transaction, Txid};
use cache::Cache;
use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};
use tokio::sync::watch;

/// Waking other threads for this few signatures costs about as much as checking them.
const UNSHARED_INPUTS_MAX: usize = 16;

pub(crate) struct Service {
    pub ledger: RwLock<Ledger>,
    pub tip: watch::Sender<Arc<Block>>,
    pub pace: watch::Sender<BlockPace>,
    pub quirks: RwLock<Quirks>,
    pub scan_slot: ScanSlot,
    pub blocks: Cache<BlockHash>,
    /// What a block's inputs and outputs at these places did.
    pub activity: Cache<(BlockHash, BTreeSet<Touch>)>,
    /// Held from planning a change to applying it, so that no plan goes stale.
    store: Mutex<Option<Store>>,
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
            blocks: Cache::new(),
            activity: Cache::new(),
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
            ledger.admit(&verified).map(|_| verified.txid)
        };
        let outcomes = submissions.into_iter().map(admit).collect();
        (outcomes, ledger.mempool().fees().checked_sub(before).unwrap_or(Amount::ZERO))
    }
}

fn now_ms() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    u64::try_from(elapsed.as_millis()).unwrap_or(u64::MAX)
}
