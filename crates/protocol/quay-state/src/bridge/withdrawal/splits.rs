//! Splitting a batch that no operator can afford, so that a large withdrawal doesn't hold up small
//! ones. See `journal/splitting-a-batch.md`.
//!
//! A batch with no approved attempt is split at once. Nothing that pays it can have been sealed, so
//! its withdrawals can leave it with no Void. Any other is paid a part at a time: see `partial`.

use std::collections::BTreeSet;

use bitcoin::Amount;
use params::{KeelHeight, Params};
use tx_graph::OperatorId;

use super::LANES;
use super::rows::{BATCH_WITHDRAWALS, USER_BYTES_MAX};
use crate::State;
use crate::bridge::{Batch, BatchId, BridgeRefusal, LaneId, Step, WithdrawalId, WithdrawalStatus};
use crate::budget::{READ, WRITE};

/// By this age every operator that can afford a batch has made an offer, whatever its place in line.
pub(super) const LATE_BLOCKS: u32 = Params::PAYOUT_BLOCKS as u32 / 3;
/// A split's batches are made this old, a block short of late.
pub(super) const BACKDATED_BLOCKS: u32 = LATE_BLOCKS - 1;
/// A split looks this far down the queue.
const QUEUED_MAX: usize = 1_024;
/// It also looks at this many withdrawals of other late batches.
const OTHERS_MAX: usize = 1_024;
/// What a split costs at most. Small outputs put half as many again in a batch.
pub(crate) const SPLIT_COST: usize =
    3 * READ * (QUEUED_MAX + OTHERS_MAX) + 8 * WRITE * BATCH_WITHDRAWALS + 4 * WRITE * LANES;

impl State {
    /// Whether a batch is late and could be paid, but nobody has offered to, no Void is due, and
    /// no other follows it in its lane.
    pub fn is_unoffered(&self, id: BatchId, batch: &Batch) -> bool {
        self.tip() >= batch.made + LATE_BLOCKS
            && !batch.is_reclaimed
            && self.attempts_at(id).next().is_none()
            && self.baton_for(id).is_some()
            && self.lanes.get(&batch.lane).is_some_and(|lane| lane.batches.last() == Some(&id))
    }

    /// Whether a Payout in the next block would keep this withdrawal's 2 hours.
    pub fn is_in_time(&self, id: &WithdrawalId) -> bool {
        !self.without_deadline.contains(id)
            && self
                .withdrawals
                .get(id)
                .is_some_and(|it| self.tip() < it.requested + Params::PAYOUT_BLOCKS)
    }

    /// The withdrawals of the unoffered batches other than `id`. The newest batch comes first, since
    /// it is the likeliest to be in time.
    fn unoffered_beside(&self, id: BatchId) -> impl Iterator<Item = WithdrawalId> {
        let last = self.operators_lanes().filter_map(|lane| lane.batches.last().copied());
        let unoffered = |other| self.batches.get(&other).filter(|it| self.is_unoffered(other, it));
        let mut others = Vec::from_iter(last.filter(|other| *other != id).filter_map(unoffered));
        others.sort_by_key(|batch| batch.withdrawals.last());
        others.into_iter().rev().flat_map(|batch| batch.withdrawals.iter().copied())
    }

    /// The withdrawals that `operator` would get by splitting a batch: those that fit in `most`.
    /// They come from the batch, from other unoffered ones, since a coin funds only one Payout in a
    /// block, and from both queues, since unaffordable batches may be blocking every lane.
    ///
    /// The operator is short of coins, so they go where they meet the most deadlines: to
    /// withdrawals that are still in time, smallest first, and then to the late ones, oldest first.
    /// Those get no coins that others were promised.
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
        let queued =
            self.queued.iter().chain(self.standby.iter()).map(|(id, _)| *id).take(QUEUED_MAX);
        let others = self.unoffered_beside(id).take(OTHERS_MAX).chain(queued);
        let row = |id| Some((id, self.withdrawals.get(&id)?.amount));
        let mut waiting =
            Vec::from_iter(batch.withdrawals.iter().copied().chain(others).filter_map(row));
        waiting.sort_by_cached_key(|(id, amount)| match self.is_in_time(id) {
            true => (*amount, *id),
            false => (Amount::MAX, *id),
        });
        let (mut room, mut span) = (most, None::<(KeelHeight, KeelHeight)>);
        let mut spare = self.liquid().spare(operator).unwrap_or(Amount::MAX);
        let affordable = waiting.into_iter().filter_map(|(id, amount)| {
            let at = self.withdrawals.get(&id)?.requested;
            let (first, last) = span.map_or((at, at), |it| (it.0.min(at), it.1.max(at)));
            let left = if self.is_in_time(&id) { spare } else { spare.checked_sub(amount)? };
            room = room.checked_sub(amount).filter(|_| last <= self.last_peer(first))?;
            spare = left;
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
    /// back to the front of the queue.
    pub(crate) fn split_batch(
        &mut self,
        operator: OperatorId,
        id: BatchId,
        most: Amount,
    ) -> Result<(), BridgeRefusal> {
        let taken = self.split_of(operator, id, most)?;
        // A batch is owed whole if any of it is in time.
        let (timely, others): (Vec<_>, Vec<_>) = taken.iter().partition(|it| self.is_in_time(it));
        if !timely.is_empty() {
            let (amount, _) = self.amount_and_fees(&others);
            self.liquidity.upsert((), |liquidity| liquidity.owed += amount);
        }
        let sources = taken.iter().filter_map(|it| match self.withdrawals.get(it)?.status {
            WithdrawalStatus::Batched(source) if source != id => Some(source),
            _ => None,
        });
        for source in BTreeSet::from_iter(sources) {
            self.shrink_batch(source, &taken);
        }
        let free = self.free_lanes().first().copied();
        let batch = self.unmake_batch(id).ok_or(BridgeRefusal::Unknown)?;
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

    /// Takes the sorted withdrawals `taken` out of an unoffered batch. It keeps its number, so that
    /// an offer that is on its way pays the rest, and a cheat's splits can't keep offers out.
    fn shrink_batch(&mut self, id: BatchId, taken: &[WithdrawalId]) {
        let is_left = |it: &WithdrawalId| taken.binary_search(it).is_err();
        let rest = self.batches.get(&id).map(|batch| self.subset(batch, is_left));
        match rest.filter(|it| !it.withdrawals.is_empty()) {
            Some(rest) => _ = self.batches.insert(id, rest),
            None => _ = self.unmake_batch(id),
        }
    }

    /// Leaves an unoffered batch's lane as it was before the batch was made.
    fn unmake_batch(&mut self, id: BatchId) -> Option<Batch> {
        let batch = self.remove_batch(id)?;
        self.lanes.update(&batch.lane, |lane| lane.roster = batch.baton_roster);
        Some(batch)
    }

    /// Makes a batch that is backdated, so that any operator may pay it at once, but nobody may
    /// split it before the next block. A part of it may be paid at once too, or a cheat could keep
    /// a small withdrawal beside a large one by being the first to split them in every block.
    fn make_late_batch(
        &mut self,
        lane: LaneId,
        withdrawals: Vec<WithdrawalId>,
        assigned: Option<OperatorId>,
    ) {
        let id = self.make_batch(lane, withdrawals);
        let made = KeelHeight(self.tip().0.saturating_sub(BACKDATED_BLOCKS));
        self.batches.update(&id, |batch| {
            (batch.made, batch.assigned, batch.passes) = (made, assigned, Batch::SPLIT_PASSES);
        });
    }
}
