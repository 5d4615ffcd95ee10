//! Payouts that pay only the smallest withdrawals of a late batch.
//!
//! A partial Payout spends the same baton as its rivals, so it needs nothing of an offer that was
//! never sent. The rest of the batch is payable from the baton that it makes. A txid fixes its
//! ancestors, so no branch of Keelchain pays anyone twice. See `journal/partial-payouts.md`.
//!
//! It is padded to the size of the whole Payout. Rivals compete by fee rate, so a smaller one could
//! keep a dearer one out.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, TxOut, Txid};
use tx_graph::{Coin, Payout};

use super::splits::LATE_BLOCKS;
use crate::State;
use crate::bridge::{
    Batch, BatchId, BridgeRefusal, Mined, MinedPart, Step, WithdrawalId, WithdrawalStatus,
};

impl State {
    /// What a spend of `baton` has to settle: the batch, or the rest of it if a partial Payout made
    /// that baton.
    pub fn payable_from(&self, id: BatchId, baton: Coin) -> Option<&Batch> {
        self.remainders.get(&(id, baton.outpoint.txid)).or_else(|| self.batches.get(&id))
    }

    /// What an approved attempt settles, as a batch of its own.
    pub fn settled_by(&self, id: BatchId, txid: Txid) -> Option<Batch> {
        let open = self.payable_from(id, self.attempts.get(&(id, txid))?.payer.baton())?;
        Some(match self.remainders.get(&(id, txid)) {
            Some(rest) => self.subset(open, |it| !rest.withdrawals.contains(it)),
            None => open.clone(),
        })
    }

    /// The transaction that pays a withdrawal, once one is mined.
    pub fn payout_of(&self, id: WithdrawalId, status: WithdrawalStatus) -> Option<Mined> {
        match status {
            WithdrawalStatus::Paid(by) => Some(by),
            WithdrawalStatus::Batched(batch) => {
                let part = self.parts_of(batch).iter().find(|it| it.withdrawals.contains(&id));
                part.map(|it| it.by).or_else(|| self.mined_payout(batch))
            }
            _ => None,
        }
    }

    /// A batch's withdrawals in the order that partial Payouts take them.
    pub fn smallest_first(&self, batch: &Batch) -> Vec<WithdrawalId> {
        let mut ids = batch.withdrawals.to_vec();
        ids.sort_by_cached_key(|id| (self.withdrawals.get(id).map(|it| it.amount), *id));
        ids
    }

    /// What a partial Payout of `count` withdrawals from `baton` would pay, and what it would leave.
    pub fn divide(
        &self,
        id: BatchId,
        baton: Coin,
        count: u16,
    ) -> Result<(Batch, Batch), BridgeRefusal> {
        let open = self.payable_from(id, baton).ok_or(BridgeRefusal::Unknown)?;
        if !open.is_split() {
            self.wait_for(open.made + LATE_BLOCKS)?;
        }
        if self.batches.get(&id).is_some_and(|it| it.is_reclaimed) {
            // Each part would put the Void off by a block.
            return Err(BridgeRefusal::AlreadyDone);
        }
        let count = usize::from(count);
        if !(1..open.withdrawals.len()).contains(&count) {
            return Err(BridgeRefusal::Unbuildable);
        }
        let paid = &self.smallest_first(open)[..count];
        let rest = self.remainder(open, |it| !paid.contains(it));
        Ok((self.subset(open, |it| paid.contains(it)), rest))
    }

    /// What a Payout of the others leaves of `open`, to be paid from the baton that it makes.
    pub(super) fn remainder(&self, open: &Batch, is_owed: impl Fn(&WithdrawalId) -> bool) -> Batch {
        Batch { baton_roster: open.roster, mined: None, ..self.subset(open, is_owed) }
    }

    /// What a Payout of `part` from `baton` has in place of the withdrawals that it leaves.
    pub(super) fn padding(&self, part: &Batch, baton: Coin) -> Option<TxOut> {
        let first = self.withdrawals.get(part.withdrawals.first()?)?;
        let WithdrawalStatus::Batched(id) = first.status else { return None };
        let open = self.payable_from(id, baton)?;
        (part.withdrawals.len() < open.withdrawals.len()).then(|| {
            let left = open.withdrawals.iter().filter(|it| !part.withdrawals.contains(it));
            let rows = left.filter_map(|it| self.withdrawals.get(it));
            Payout::padding(rows.map(|it| it.output().size()).sum())
        })
    }

    /// The baton that is left once the batch's mined partial Payouts have followed `baton`.
    pub(super) fn after_parts(&self, id: BatchId, mut baton: Coin) -> Coin {
        while let Some(by) = self.spender(&baton.outpoint)
            && self.remainders.contains(&(id, by.txid))
            && let Some(part) = self.attempts.get(&(id, by.txid))
        {
            baton = part.next_baton;
        }
        baton
    }

    /// `batons`, and all that the batch's approved partial Payouts could make of them.
    pub(super) fn batons_from(
        &self,
        id: BatchId,
        mut batons: BTreeSet<OutPoint>,
    ) -> BTreeSet<OutPoint> {
        let parts = self.attempts_at(id).filter(|(txid, _)| self.remainders.contains(&(id, *txid)));
        let steps = parts.map(|(_, it)| (it.payer.baton().outpoint, it.next_baton.outpoint));
        let (steps, mut unfollowed) = (Vec::from_iter(steps), batons.clone());
        while !unfollowed.is_empty() {
            let next = steps.iter().filter(|(spent, _)| unfollowed.contains(spent));
            unfollowed = next.map(|(_, made)| *made).collect();
            batons.extend(&unfollowed);
        }
        batons
    }

    pub(crate) fn parts_of(&self, id: BatchId) -> &[MinedPart] {
        self.mined_parts.get(&id).map_or(&[], |parts| parts)
    }

    pub(super) fn subset(&self, batch: &Batch, is_kept: impl Fn(&WithdrawalId) -> bool) -> Batch {
        let withdrawals = Vec::from_iter(batch.withdrawals.iter().copied().filter(is_kept));
        let (amount, fees) = self.amount_and_fees(&withdrawals);
        Batch { withdrawals: withdrawals.into(), amount, fees, ..batch.clone() }
    }
}

impl Step<'_> {
    /// Notes that a baton's spender changed from `old` to `new`, either of which may be a partial
    /// Payout of this batch.
    pub(super) fn see_part(&mut self, id: BatchId, old: Option<Mined>, new: Option<Mined>) {
        if self.parts_of(id).iter().any(|part| Some(part.by) == old) {
            self.mined_parts.update(&id, |parts| parts.retain(|part| Some(part.by) != old));
        }
        if let Some(by) = new.filter(|by| self.remainders.contains(&(id, by.txid)))
            && let Some(Batch { withdrawals, .. }) = self.settled_by(id, by.txid)
        {
            self.mined_parts.upsert(id, |parts| parts.push(MinedPart { by, withdrawals }));
        }
    }

    /// Makes `rest` the whole batch, now that the partial Payout that left it is buried and has
    /// made `baton`. The attempts that descend from that Payout still stand.
    pub(super) fn keep_remainder(&mut self, id: BatchId, rest: Batch, baton: Coin) {
        let live = self.batons_from(id, [baton.outpoint].into());
        self.drop_attempts(id, |payer| !live.contains(&payer.baton().outpoint));
        self.batches.update(&id, |batch| {
            *batch = Batch { is_reclaimed: batch.is_reclaimed, mined: batch.mined, ..rest };
        });
    }
}
