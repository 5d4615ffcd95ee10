//! Splitting a batch that no operator can afford, so that a large withdrawal doesn't hold up small
//! ones. See `journal/splitting-a-batch.md`.
//!
//! A batch with no approved attempt is split at once. Nothing that pays it can have been sealed, so
//! its withdrawals can leave it with no Void. Any other is voided first, and then split by size.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Amount;
use params::{KeelHeight, Params};
use tx_graph::OperatorId;

use super::rows::{BATCH_WITHDRAWALS, USER_BYTES_MAX};
use crate::State;
use crate::bridge::{Batch, BatchId, BridgeRefusal, LaneId, Step, WithdrawalId, WithdrawalStatus};
use crate::budget::{READ, WRITE};

/// By this age every operator that can afford a batch has made an offer, whatever its place in line.
const UNOFFERED_BLOCKS: u32 = Params::PAYOUT_BLOCKS as u32 / 3;
/// A split looks this far down the queue.
const QUEUED_MAX: usize = 1_024;
/// A voided batch is split wherever the sum of its withdrawals, smallest first, passes a power of
/// this. So an operator can pay at least this share of what it could afford.
const SIZE_STEP: u64 = 4;
/// What a split costs at most. Small outputs put half as many again in a batch.
pub(crate) const SPLIT_COST: usize = 3 * READ * QUEUED_MAX + 8 * WRITE * BATCH_WITHDRAWALS;

impl State {
    /// Whether a batch is late and could be paid, but nobody has offered to, and no Void is due.
    pub fn is_unoffered(&self, id: BatchId, batch: &Batch) -> bool {
        self.tip() >= batch.made + UNOFFERED_BLOCKS
            && !batch.is_reclaimed
            && self.attempts_at(id).next().is_none()
            && self.baton_for(id).is_some()
    }

    /// Whether a batch has offers, but has gone unpaid for as long as an unoffered one and past all
    /// its users' 2 hours. Quay can't tell an offer that will never be sent from an honest one. So
    /// no operator may have a batch voided sooner: a cheat could make its users late that way.
    pub fn is_stalled(&self, id: BatchId, batch: &Batch) -> bool {
        self.tip() >= batch.made + UNOFFERED_BLOCKS
            && !batch.is_reclaimed
            && batch.mined.is_none()
            && batch.withdrawals.len() > 1
            && self.attempts_at(id).next().is_some()
            && self.baton_for(id).is_some()
            && batch.withdrawals.last().is_some_and(|newest| !self.is_in_time(newest))
    }

    /// Whether a batch is to be voided only so that it can be split.
    pub fn is_voided_to_split(&self, batch: &Batch) -> bool {
        let mut rows = batch.withdrawals.iter().filter_map(|id| self.withdrawals.get(id));
        batch.is_reclaimed && !batch.withdrawals.is_empty() && rows.all(|it| it.reclaim.is_none())
    }

    /// Whether a Payout in the next block would keep this withdrawal's 2 hours.
    pub fn is_in_time(&self, id: &WithdrawalId) -> bool {
        self.withdrawals.get(id).is_some_and(|it| self.tip() < it.requested + Params::PAYOUT_BLOCKS)
    }

    /// The withdrawals that `operator` would get by splitting a batch: those that fit in `most`.
    /// They come from the batch and also from the queue, since unaffordable batches may be blocking
    /// every lane.
    ///
    /// The operator is short of coins, so they go where they meet the most deadlines: to
    /// withdrawals that are still in time, smallest first, and then to the late ones, oldest first.
    pub fn split_of(
        &self,
        operator: OperatorId,
        id: BatchId,
        most: Amount,
    ) -> Result<Vec<WithdrawalId>, BridgeRefusal> {
        let batch = self.batches.get(&id).ok_or(BridgeRefusal::Unknown)?;
        self.may_pay(operator, batch)?;
        if !self.is_unoffered(id, batch) || batch.amount <= most {
            return Err(BridgeRefusal::NotYours);
        }
        let queued = self.queued.iter().map(|(id, _)| *id).take(QUEUED_MAX);
        let row = |id| Some((id, self.withdrawals.get(&id)?.amount));
        let mut waiting =
            Vec::from_iter(batch.withdrawals.iter().copied().chain(queued).filter_map(row));
        waiting.sort_by_cached_key(|(id, amount)| match self.is_in_time(id) {
            true => (*amount, *id),
            false => (Amount::MAX, *id),
        });
        let (mut room, mut span) = (most, None::<(KeelHeight, KeelHeight)>);
        let affordable = waiting.into_iter().filter_map(|(id, amount)| {
            let at = self.withdrawals.get(&id)?.requested;
            let (first, last) = span.map_or((at, at), |it| (it.0.min(at), it.1.max(at)));
            room = room.checked_sub(amount).filter(|_| last <= self.last_peer(first))?;
            span = Some((first, last));
            Some(id)
        });
        let mut taken = self.fill(affordable, most, USER_BYTES_MAX);
        taken.sort_unstable();
        (!taken.is_empty()).then_some(taken).ok_or(BridgeRefusal::Unbuildable)
    }
}

impl Step<'_> {
    /// Splits a batch. What the operator can afford goes into a free lane, and the rest stays in
    /// the old one. With no lane free, the operator's part takes the old lane, and the rest goes
    /// back to the front of the queue. A batch that has stalled under offers is only marked for a Void.
    pub(crate) fn split_batch(
        &mut self,
        operator: OperatorId,
        id: BatchId,
        most: Amount,
    ) -> Result<(), BridgeRefusal> {
        if let Some(batch) = self.batches.get(&id).filter(|it| self.is_stalled(id, it)) {
            self.may_pay(operator, batch)?;
            self.batches.update(&id, |batch| batch.is_reclaimed = true);
            return Ok(());
        }
        let taken = self.split_of(operator, id, most)?;
        let free = self.free_lanes().first().copied();
        let batch = self.batches.remove(&id).ok_or(BridgeRefusal::Unknown)?;
        // A lane takes a batch only once the last is mined, so one with no attempt is its last.
        self.lanes.update(&batch.lane, |lane| {
            lane.batches.pop();
            lane.roster = batch.baton_roster;
        });
        let rest = batch.withdrawals.iter().copied().filter(|it| !taken.contains(it));
        let rest = Vec::from_iter(rest);
        match free {
            Some(_) => self.make_late_batch(batch.lane, rest, None),
            None => {
                rest.iter().for_each(|it| self.set_withdrawal_status(*it, WithdrawalStatus::Queued))
            }
        }
        self.make_late_batch(free.unwrap_or(batch.lane), taken, Some(operator));
        Ok(())
    }

    /// Puts a voided batch's queued withdrawals into batches of ever larger ones, in up to half of the
    /// free lanes. Nobody chooses the parts, or a cheat would choose first. The rest stay queued.
    pub(super) fn split_by_size(&mut self, withdrawals: &[WithdrawalId]) {
        let row = |id: &WithdrawalId| Some((self.withdrawals.get(id)?.amount, *id));
        let queued = withdrawals.iter().filter(|id| self.queued.contains(id));
        let (mut rows, mut sum) = (Vec::from_iter(queued.filter_map(row)), 0);
        rows.sort_unstable();
        let mut parts = BTreeMap::<_, BTreeSet<_>>::new();
        for (amount, id) in rows {
            sum += amount.to_sat();
            parts.entry(sum.checked_ilog(SIZE_STEP)).or_default().insert(id);
        }
        let free = self.free_lanes();
        for (lane, part) in free.iter().take(free.len().div_ceil(2)).zip(parts.into_values()) {
            self.make_late_batch(*lane, Vec::from_iter(part), None);
        }
    }

    /// Makes a batch that is backdated, so that any operator may pay it at once, but nobody may
    /// split it before the next block.
    fn make_late_batch(
        &mut self,
        lane: LaneId,
        withdrawals: Vec<WithdrawalId>,
        assigned: Option<OperatorId>,
    ) {
        let id = self.make_batch(lane, withdrawals);
        let made = KeelHeight(self.tip().0.saturating_sub(UNOFFERED_BLOCKS - 1));
        self.batches.update(&id, |batch| (batch.made, batch.assigned) = (made, assigned));
    }
}
