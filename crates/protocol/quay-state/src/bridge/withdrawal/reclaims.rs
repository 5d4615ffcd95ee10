//! The timeout path. It needs no operator, and none of the user's coins.
//!
//! A withdrawal in a batch leaves it only through a buried Void, which conflicts with every payout
//! of that batch, or once no approved payout of it could be mined on top of its lane's buried baton.
//! So it is never both paid and reclaimed.

use std::collections::BTreeSet;

use bitcoin::{Amount, FeeRate};
use params::{DUST_VALUE, scale};
use tx_graph::{Coin, Void};

use super::{lanes::Unmined, rows::ESCAPE_LANE};
use crate::bridge::{
    Batch, BatchId, BridgeEvent, BridgeRefusal, Lane, LaneId, Payer, ReclaimForm, Row, Step,
    WithdrawalId, WithdrawalStatus,
};
use crate::payment_counts::Counted;
use crate::{AccountId, State};

/// A Void's fee doubles each block up to 64 times the going rate, at which it outbids a Payout of
/// the largest size that is pinned in the mempool with the largest child.
const VOID_DOUBLINGS_MAX: usize = 6;
/// A Void leaves a full baton divided by this for the Void of each later batch in its lane.
const FULL_PER_LATER_VOID: u64 = 16;
/// A Void in the escape lane that no later batch pays for may cost at most the baton divided by
/// this.
const BATON_PER_ESCAPE_VOID: u64 = 8;
/// Nobody can pin a conflict of an escape payout or its announcement in the mempool, so their fees
/// double only enough to follow the market.
const ESCAPE_DOUBLINGS_MAX: usize = 2;
/// Quay's own attempts start a little above the going rate.
pub(crate) const FIRST_FEE_PERCENT: u64 = 125;
/// A Void that is still unmined after this long is priced out, or lacks its seal. Until then even a
/// batch with no offer waits for it, since only a Void rules out a Payout by the other side of a fork.
const VOID_WAIT_BLOCKS: u32 = 36;
/// Bounds the attempts kept for a batch that stays unmined while the going rate moves.
const OWN_ATTEMPTS_MAX: usize = 256;

impl State {
    pub(crate) fn may_reclaim(
        &self,
        from: AccountId,
        id: WithdrawalId,
        form: ReclaimForm,
    ) -> Result<(), BridgeRefusal> {
        let withdrawal = self.withdrawals.get(&id).ok_or(BridgeRefusal::Unknown)?;
        if withdrawal.account != from {
            return Err(BridgeRefusal::NotYours);
        }
        let is_open = match withdrawal.status {
            WithdrawalStatus::Queued | WithdrawalStatus::Escaping => {
                // A deep reorg may have undone the Void that let it out of a batch.
                self.check_no_deep_reorg()?;
                true
            }
            WithdrawalStatus::Batched(batch) => {
                self.batches.get(&batch).is_some_and(|batch| !batch.is_from_vault())
            }
            WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_) => false,
        };
        // The request is free, so only one change of mind is allowed: from the vault to Quay, which
        // is quicker.
        let is_new = withdrawal.reclaim.is_none()
            || (withdrawal.reclaim, form) == (Some(ReclaimForm::FromVault), ReclaimForm::OnQuay);
        if !is_open || !is_new {
            return Err(BridgeRefusal::AlreadyDone);
        }
        self.wait_for(withdrawal.requested + self.params().reclaim_blocks)
    }

    /// The lane's oldest unmined batch, and the transaction with which Quay itself would settle it.
    pub(crate) fn own_attempt(&self, lane: &Lane) -> Option<(BatchId, Payer)> {
        let unmined = self.unmined_batches(lane);
        let (id, batch) = *unmined.first()?;
        let baton = self.baton_for(id)?;
        let is_own = |payer: &Payer| !matches!(payer, Payer::Operator(..));
        let earlier = self.attempts_at(id).filter(|(_, attempt)| is_own(&attempt.payer)).count();
        let rate = |doublings_max: usize| {
            scale(self.keelchain().fee_rate, FIRST_FEE_PERCENT << earlier.min(doublings_max))
        };
        let least = self.outbidding_rate(id).filter(|_| earlier <= VOID_DOUBLINGS_MAX);
        let void_rate = |doublings_max| rate(doublings_max).max(least.unwrap_or(FeeRate::ZERO));
        let void = |fee_rate| Payer::Nobody(Void { baton, fee_rate });
        // Count only the attempts that spend this baton: a reorg may have given the batch a new
        // one.
        let rivals =
            self.attempts_at(id).filter(|(_, it)| is_own(&it.payer) && it.payer.baton() == baton);
        let is_priced_out =
            !batch.escape_outputs.is_empty() && self.is_priced_out(baton.value, &unmined[..1]);
        let is_overtaken = is_priced_out && unmined.iter().any(|(_, it)| it.awaits_announcement());
        let payer = if rivals.count() >= OWN_ATTEMPTS_MAX {
            None
        } else if batch.awaits_announcement() {
            let fee_max = self.lent_fee_max(baton.value, &unmined);
            self.capped(batch, void, void_rate(ESCAPE_DOUBLINGS_MAX), fee_max)
        } else if !batch.escape_outputs.is_empty() && !self.has_rogue_seal() && !is_overtaken {
            // Don't raise a payout's fee if it would still be too low: that would only make the
            // Void that replaces it cost more.
            (earlier == 0 || !is_priced_out).then_some(())?;
            let fee_max = self.escape_fee_max(baton.value, batch);
            self.capped(
                batch,
                |it| Payer::EscapeOutput(baton, it),
                rate(ESCAPE_DOUBLINGS_MAX),
                fee_max,
            )
        } else {
            // A later batch can be voided only after this one is settled.
            let fee_max = self.void_fee_max(baton, &unmined)?;
            unmined.iter().find(|(_, batch)| batch.is_reclaimed || batch.is_from_vault())?;
            self.capped(batch, void, void_rate(VOID_DOUBLINGS_MAX), fee_max)
        };
        Some((id, payer?))
    }

    /// The most that a Void may pay from `baton`: all but what the Voids of later batches need, and
    /// at least half. The escape lane has limits of its own.
    fn void_fee_max(&self, baton: Coin, unmined: &Unmined) -> Option<Amount> {
        let ((_, batch), later) = unmined.split_first()?;
        if batch.lane == ESCAPE_LANE {
            let paid_for =
                Some(self.lent_fee_max(baton.value, unmined)).filter(|it| *it > Amount::ZERO);
            return paid_for.or(Some(baton.value / BATON_PER_ESCAPE_VOID));
        }
        let kept = self.settings().baton_value / FULL_PER_LATER_VOID * later.len() as u64;
        baton.value.checked_sub(kept.min(baton.value / 2).max(DUST_VALUE))
    }

    /// The attempt at `fee_rate`, or at the highest rate that costs no more than `fee_max`. It is never
    /// too cheap to be relayed, or it would block its lane for good.
    fn capped(
        &self,
        batch: &Batch,
        attempt: impl Fn(FeeRate) -> Payer,
        fee_rate: FeeRate,
        fee_max: Amount,
    ) -> Option<Payer> {
        let vbytes = self.attempt_draft(batch, &attempt(FeeRate::ZERO)).ok()?.vbytes();
        let most = FeeRate::from_sat_per_kwu(fee_max.to_sat().checked_mul(250)? / vbytes);
        Some(attempt(fee_rate.min(most).max(FeeRate::BROADCAST_MIN)))
    }

    /// A rate a little above that of the batch's highest-paying Void. When fees fall, that is
    /// still what it takes to replace one that a small bribe holds back in the mempool.
    fn outbidding_rate(&self, id: BatchId) -> Option<FeeRate> {
        let rates = self.attempts_at(id).filter_map(|(_, attempt)| match &attempt.payer {
            Payer::Nobody(void) => Some(void.fee_rate),
            _ => None,
        });
        rates.max().map(|dearest| scale(dearest, FIRST_FEE_PERCENT))
    }
}

impl Step<'_> {
    pub(crate) fn reclaim(
        &mut self,
        id: WithdrawalId,
        form: ReclaimForm,
    ) -> Result<(), BridgeRefusal> {
        let status = self.withdrawals.update(&id, |withdrawal| {
            withdrawal.reclaim = Some(form);
            withdrawal.status
        });
        let status = status.ok_or(BridgeRefusal::Unknown)?;
        self.set_escaping(id, form == ReclaimForm::FromVault);
        match status {
            WithdrawalStatus::Batched(batch) => {
                self.batches.update(&batch, |batch| batch.is_reclaimed = true);
            }
            _ => self.leave_batch(id),
        }
        Ok(())
    }

    /// Approves Voids and escape payouts, again each block at a higher fee until one is mined.
    pub(crate) fn approve_own_attempts(&mut self) {
        self.time_voids();
        let due = self.lanes.iter().filter_map(|(_, lane)| self.own_attempt(lane));
        for (batch, payer) in due.collect::<Vec<_>>() {
            // If this one can't be built, the earlier attempts still stand.
            let _ = self.approve_attempt(batch, payer, None);
        }
    }

    /// Notes since when each reclaimed batch has awaited its Void. Once that is overdue, only an
    /// approved Payout keeps its users waiting.
    fn time_voids(&mut self) {
        let reclaimed = self
            .batches
            .iter()
            .filter(|(_, it)| it.is_reclaimed && it.mined.is_none() && !it.withdrawals.is_empty());
        let tip = self.tip();
        for (id, lane) in Vec::from_iter(reclaimed.map(|(id, it)| (*id, it.lane))) {
            match self.voiding_since.get(&id) {
                None => _ = self.voiding_since.insert(id, tip),
                Some(since) if tip.since(*since) >= VOID_WAIT_BLOCKS => {
                    self.empty_unpayable_batches(lane)
                }
                Some(_) => {}
            }
        }
    }

    pub(super) fn void_batch(&mut self, batch: &Batch) {
        for coin in &batch.escape_outputs {
            self.escape_outputs.update(&coin.outpoint, |escape_output| escape_output.batch = None);
        }
        batch.withdrawals.iter().for_each(|id| self.leave_batch(*id));
    }

    /// Lets the users out of each reclaimed batch in a lane that no approved Payout can pay any more.
    /// They need not then wait for each Void ahead of theirs, nor for one that can't be mined.
    /// The empty batch keeps its place, since a Void of it may be sealed or mined.
    pub(super) fn empty_unpayable_batches(&mut self, lane: LaneId) {
        let Some(Lane { baton, mut batches, .. }) = self.lanes.get(&lane).cloned() else { return };
        let is_due = |it: &Batch| it.is_reclaimed && !it.withdrawals.is_empty();
        while batches.pop_if(|id| !self.batches.get(id).is_some_and(is_due)).is_some() {}
        let mut batons = BTreeSet::from([baton.outpoint]);
        for id in batches.into_iter().filter(|_| lane != ESCAPE_LANE) {
            batons = self.batons_from(id, batons);
            let attempts = self.attempts_at(id).map(|(_, attempt)| attempt);
            let live =
                Vec::from_iter(attempts.filter(|it| batons.contains(&it.payer.baton().outpoint)));
            let is_payable = live.iter().any(|it| !matches!(it.payer, Payer::Nobody(_)));
            batons = live.iter().map(|it| it.next_baton.outpoint).collect();
            let batch = self.batches.get(&id).filter(|it| is_due(it) && !is_payable);
            let Some(withdrawals) = batch.map(|it| it.withdrawals.clone()) else { continue };
            self.drop_attempts(id, |payer| !matches!(payer, Payer::Nobody(_)));
            self.batches.update(&id, |batch| {
                (batch.amount, batch.fees, batch.withdrawals) = Default::default();
            });
            withdrawals.iter().for_each(|id| self.leave_batch(*id));
        }
    }

    /// Moves on a withdrawal that no payout can pay any more: back to the queue, or where its
    /// owner's reclaim asked.
    pub(super) fn leave_batch(&mut self, id: WithdrawalId) {
        let Some(withdrawal) = self.withdrawals.get(&id) else {
            return self.miss(Row::Withdrawal(id));
        };
        let (account, amount) = (withdrawal.account, withdrawal.amount + withdrawal.fee);
        let status = match withdrawal.reclaim {
            None => WithdrawalStatus::Queued,
            Some(ReclaimForm::FromVault) => WithdrawalStatus::Escaping,
            Some(ReclaimForm::OnQuay) => {
                self.credit_as(Counted::Crossings(1), account, amount);
                self.emit(BridgeEvent::Reclaimed { withdrawal: id, account, amount });
                WithdrawalStatus::Reclaimed(self.tip())
            }
        };
        self.set_withdrawal_status(id, status);
    }
}
