//! Going on after a deep reorg without a settled transaction that backs no balance.
//!
//! A Refund or a stake donation is its sender's to double-spend. Quay waits for it like the rest, so
//! that it is sent again, but a quorum can give it up. See `journal/resuming-after-a-reorg.md`.

use bitcoin::Txid;
use tx_graph::Claimant;

use crate::bridge::{BridgeRefusal, Facts, Spend, Step, Subject};
use crate::{SequencerIndex, State};

impl State {
    /// Whether Quay could go on without this settled transaction. It can't without the root of a stake
    /// tree for which an Escape is waiting.
    pub fn can_do_without(&self, txid: Txid) -> bool {
        let lots = self.escapes.iter().filter_map(|(id, _)| self.lots.get(id));
        let mut trees = lots.filter_map(|lot| self.stake_output_of(lot, Claimant::Quay).ok());
        self.dispensable.contains(&txid) && trees.all(|(tree, _)| tree.root.txid != txid)
    }

    /// Whether a spend takes only deposits, and is no Sweep that Quay has planned.
    fn backs_no_balance(&self, Spend { by, outpoints, .. }: &Spend) -> bool {
        let is_unminted = |outpoint: &_| {
            let plans = self.deposits.get(outpoint).into_iter().flat_map(|it| &it.plans);
            let mut overdue = self.overdue_plans_of(*outpoint).flat_map(|it| self.unsweeps_of(it));
            self.watches.get(outpoint).is_some_and(|it| it.subject == Subject::Deposit)
                && plans.filter_map(|id| self.plans.get(id)).all(|plan| plan.txid != by.txid)
                && overdue.all(|(_, it)| it.txid != by.txid)
        };
        outpoints.iter().all(is_unminted)
    }

    /// Checks that a deep reorg has stopped Quay, and that the vote is news.
    pub fn may_give_up(&self, by: SequencerIndex, txid: Txid) -> Result<(), BridgeRefusal> {
        if !self.has_deep_reorg() || !self.can_do_without(txid) {
            return Err(BridgeRefusal::Outdated);
        }
        let has_voted = self.dispensable.get(&txid).is_some_and(|seats| seats.contains(&by));
        if has_voted { Err(BridgeRefusal::AlreadyDone) } else { Ok(()) }
    }
}

impl Step<'_> {
    /// Notes the Refunds and donations that `facts` are about to settle. A Payout can hold a donation too.
    pub(super) fn note_dispensable(&mut self, facts: &Facts) {
        for txid in facts.donated_roots().map(|root| root.outpoint.txid) {
            self.dispensable.insert(txid, Default::default());
        }
        for spend in facts.spends.iter().filter(|it| it.by.height <= facts.buried.height) {
            if self.backs_no_balance(spend) {
                self.dispensable.insert(spend.by.txid, Default::default());
            } else if self.dispensable.contains(&spend.by.txid) {
                self.dispensable.remove(&spend.by.txid);
            }
        }
    }

    /// Counts a vote. With a quorum's, Quay forgets the transaction, and the stake trees that it paid for.
    pub(crate) fn give_up_settled(&mut self, by: SequencerIndex, txid: Txid) {
        self.dispensable.update(&txid, |seats| seats.insert(by));
        if self.dispensable.get(&txid).is_none_or(|seats| seats.len() < self.quorum()) {
            return;
        }
        self.dispensable.remove(&txid);
        let rows = self.settled.iter().filter(|(_, it)| it.txids.contains(&txid));
        for height in Vec::from_iter(rows.map(|(height, _)| *height)) {
            self.settled.update(&height, |it| it.txids.remove(&txid));
        }
        let trees = self
            .stake_trees
            .iter()
            .filter(|(_, it)| it.owner == Claimant::Quay && it.root.txid == txid);
        for id in Vec::from_iter(trees.map(|(id, _)| *id)) {
            self.lost_stake_trees.insert(id, ());
            self.write_off_stake_outputs();
        }
    }
}
