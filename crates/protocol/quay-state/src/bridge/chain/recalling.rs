//! Extending the record of what Quay settled back over blocks that it buried under rules 2, which kept none.
//!
//! It is done only once a deep reorg has taken those blocks, from the sequencers' orphaned copies.
//! See `journal/resuming-after-a-reorg.md`.

use std::collections::HashSet;

use bitcoin::{Block, Transaction};
use params::KeelHeight;
use tx_graph::Claimant;

use super::reburial::SETTLED_BLOCKS_MAX;
use crate::bridge::{
    BridgeRefusal, DepositStatus, KeelBlockId, Recollection, Settled, Step, Subject,
};
use crate::{Digest, SequencerIndex, State};

impl State {
    /// The oldest block of the record, if the record may be extended to its parent.
    pub fn block_to_recall(&self) -> Option<KeelBlockId> {
        let known = self.keelchain();
        let first =
            self.settled.iter().next().map(|(&height, it)| KeelBlockId { height, hash: it.hash });
        Some(first.unwrap_or(known.buried)).filter(|it| {
            it.height > known.founded && known.buried.height.since(it.height) < SETTLED_BLOCKS_MAX
        })
    }

    /// What Quay relies on in `block`: whatever made an output that it counts on or led to a mint, and
    /// whatever pays an operator first, as a Take does. What those descend from is mined if they are.
    pub fn recollection_of(&self, block: &Block) -> Recollection {
        let watched = self.watches.iter().filter(|(_, it)| it.subject != Subject::Deposit);
        let trees = self.stake_trees.iter().filter(|(_, it)| it.owner == Claimant::Quay);
        let mut relied_on = HashSet::<_>::from_iter(watched.map(|(outpoint, _)| outpoint.txid));
        relied_on.extend(trees.map(|(_, it)| it.root.txid));
        relied_on.extend(self.deposits.iter().filter_map(|(_, it)| match it.status {
            DepositStatus::Minted { sweep, .. } => Some(sweep),
            _ => None,
        }));
        let wallets =
            self.operators.iter().filter_map(|(id, _)| self.latest_context().wallet(*id).ok());
        let wallets = HashSet::<_>::from_iter(wallets.map(|it| it.script_pubkey()));
        let pays_an_operator = |it: &Transaction| {
            it.output.first().is_some_and(|it| wallets.contains(&*it.script_pubkey))
        };
        let txids = block.txdata.iter().filter(|it| !it.is_coinbase()).filter_map(|it| {
            Some(it.compute_txid()).filter(|txid| relied_on.contains(txid) || pays_an_operator(it))
        });
        let block_row = Settled { hash: block.block_hash(), txids: txids.collect() };
        Recollection { block: block_row, parent: block.header.prev_blockhash }
    }

    /// Checks that a deep reorg has stopped Quay, and that a report is news about [`State::block_to_recall`].
    pub fn may_recall(
        &self,
        by: SequencerIndex,
        report: &Recollection,
    ) -> Result<(), BridgeRefusal> {
        if !self.has_deep_reorg()
            || self.block_to_recall().is_none_or(|it| it.hash != report.block.hash)
        {
            return Err(BridgeRefusal::Outdated);
        }
        let is_news = self.recollections.get(&by) != Some(&digest(report));
        is_news.then_some(()).ok_or(BridgeRefusal::AlreadyDone)
    }
}

fn digest(report: &Recollection) -> Digest {
    Digest::of("bridge/recollection", report)
}

impl Step<'_> {
    /// Extends the record by one block, once a quorum reports the same.
    pub(crate) fn recall_settled(&mut self, by: SequencerIndex, report: &Recollection) {
        let digest = digest(report);
        self.recollections.insert(by, digest);
        let agreed = self.recollections.iter().filter(|(_, it)| **it == digest).count();
        let Some(block) = self.block_to_recall().filter(|_| agreed >= self.quorum()) else {
            return;
        };
        let mut row = report.block.clone();
        row.txids.extend(self.settled.get(&block.height).into_iter().flat_map(|it| &it.txids));
        self.settled.insert(block.height, row);
        let parent = Settled { hash: report.parent, txids: Default::default() };
        self.settled.insert(KeelHeight(block.height.0 - 1), parent);
        for seat in Vec::from_iter(self.recollections.iter().map(|(seat, _)| *seat)) {
            self.recollections.remove(&seat);
        }
    }
}
