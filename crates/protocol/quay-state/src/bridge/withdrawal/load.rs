//! Keeps [`Backlog`], [`LanePace`] and [`Traffic`] up to date as withdrawals and blocks come.

use bitcoin::{Amount, Script};

use super::{
    BLOCK_BATCHES,
    backlog::{LONE_BLOCKS_A_ROUND, PACE_BLOCKS, UNPROVEN_LANES, clearing_blocks, floor},
    rows::{BATCH_WITHDRAWALS, ESCAPE_LANE, USER_BYTES_MAX},
    splits::{BACKDATED_BLOCKS, LATE_BLOCKS},
    traffic::BLOCKS_AVERAGED,
};
use crate::{
    State,
    bridge::{Backlog, Batch, BatchId, Lane, LanePace, Traffic},
};

impl State {
    /// The batches that wait for the lanes.
    pub fn waiting(&self) -> Backlog {
        self.backlog.get(&()).copied().unwrap_or_default()
    }

    /// The blocks that a lone operator needs for the backlog, after its first round.
    pub fn queue_blocks(&self) -> u32 {
        let Backlog { batches, ceiling, .. } = self.waiting();
        let rounds = batches.min(ceiling).saturating_sub(1) / self.operators_lanes().count().max(1);
        rounds as u32 * u32::from(LONE_BLOCKS_A_ROUND)
    }

    pub(super) fn add_to_backlog(&mut self, script: &Script, amount: Amount) {
        self.backlog.insert((), self.waiting().with(self.settings(), script, amount));
        self.add_to_owed(amount);
    }

    /// Notes how the lanes fared in a new block. Operators that come back get a fresh record.
    pub(crate) fn note_pace(&mut self) {
        let round = self.operators_lanes().count();
        let kept_up = self.operators_lanes().filter(|lane| self.keeps_up(lane)).count();
        self.pace.upsert((), |pace| {
            let was_silent = pace.is_silent(round);
            pace.kept_up.insert(0, kept_up);
            let is_paying = !pace.is_silent(round);
            pace.kept_up.truncate(if was_silent && is_paying { 1 } else { PACE_BLOCKS });
        });
    }

    /// Closes or opens the backlog when a lag begins or ends with no new tip.
    pub(crate) fn note_lag(&mut self) {
        if self.waiting().is_lagging != self.is_lagging() {
            self.count_backlog();
        }
    }

    /// Recomputes the backlog and its limit. This is seldom needed between Keelchain blocks, when
    /// nothing is mined and cutting a full batch changes no count.
    pub(crate) fn count_backlog(&mut self) {
        let round = self.operators_lanes().count();
        let blocks = clearing_blocks(self.params());
        let rounds = usize::from(blocks / LONE_BLOCKS_A_ROUND);
        let ceiling = round.min(BLOCK_BATCHES) * rounds;
        let unrecorded = LanePace::default();
        let pace = self.pace.get(&()).unwrap_or(&unrecorded);
        let paid = self.paid_while_behind();
        // Operators that pay and are short of coins will go on at their pace. If none pays, one may
        // yet come back with coins, and clear the usual least.
        let unproven = match paid {
            Some(1..) if self.has_unaffordable_batch() => UNPROVEN_LANES,
            Some(0) if self.has_unaffordable_batch() => floor(UNPROVEN_LANES),
            _ => UNPROVEN_LANES * rounds,
        };
        let (cleared, floor) = (pace.cleared(round, blocks.into()), floor(round).min(unproven));
        let proven = paid.map(|paid| paid.max(unproven));
        let cleared = cleared.map(|cleared| cleared.min(proven.unwrap_or(usize::MAX)));
        let (batches, is_lagging) = (self.batches_in_the_way(), self.is_lagging());
        let mut backlog =
            Backlog { batches, cleared, ceiling, floor, is_lagging, ..Backlog::default() };
        let mut queued = Amount::ZERO;
        for withdrawal in self.queued.iter().filter_map(|(id, _)| self.withdrawals.get(id)) {
            if backlog.batches > ceiling {
                break;
            }
            backlog = backlog.with(self.settings(), &withdrawal.script, withdrawal.amount);
            queued += withdrawal.amount;
        }
        self.count_owed(queued);
        if backlog.batches >= backlog.limit()
            && let Some((spare, spare_bytes)) = self.room_past_unaffordable(backlog)
            && (backlog.batches > backlog.limit() || spare > backlog.spare)
        {
            backlog = Backlog { batches: backlog.limit(), spare, spare_bytes, ..backlog };
        }
        self.backlog.insert((), backlog);
    }

    /// The amount and the bytes that still fit in a backlog that is full only of what nobody offers
    /// to pay.
    ///
    /// Operators that are short of coins pay small withdrawals first, so large ones aren't in their
    /// way. All that pass may add up to half of what has found no payer. So the room shrinks if
    /// they find none either, as when operators are away.
    fn room_past_unaffordable(&self, backlog: Backlog) -> Option<(Amount, usize)> {
        let unmined = self.operators_lanes().flat_map(|lane| self.unmined_batches(lane));
        let (unoffered, others): (Vec<_>, Vec<_>) =
            unmined.partition(|(id, it)| self.has_found_no_payer(*id, it));
        let is_crowded = others.len() >= backlog.limit()
            || self.queued.len() > backlog.ceiling + BATCH_WITHDRAWALS;
        let means = unoffered.iter().map(|(_, it)| it.amount / it.withdrawals.len() as u64);
        let most = means.min().filter(|_| !is_crowded)? / 2;
        let queued = self.queued.iter().filter_map(|(id, _)| self.withdrawals.get(id));
        let bytes = USER_BYTES_MAX * self.free_lanes().len().clamp(1, UNPROVEN_LANES);
        queued.filter(|it| it.amount <= most).try_fold((most, bytes), |(amount, bytes), it| {
            Some((amount.checked_sub(it.amount)?, bytes.checked_sub(it.output().size())?))
        })
    }

    /// Whether operators have had the time to offer for a batch, and none has. One that was split off
    /// for an operator is backdated, so its time counts from the split.
    fn has_found_no_payer(&self, id: BatchId, batch: &Batch) -> bool {
        let is_split_off = batch.is_split() && batch.assigned.is_some();
        let cut = batch.made + if is_split_off { BACKDATED_BLOCKS } else { 0 };
        !batch.withdrawals.is_empty()
            && self.tip().since(cut) > LONE_BLOCKS_A_ROUND.into()
            && self.attempts_at(id).next().is_none()
            && self.baton_for(id).is_some()
    }

    /// The unmined batches that a new withdrawal may have to wait for. The ceiling counts on
    /// [`BLOCK_BATCHES`] lanes, so the others can hold batches that nobody waits in, at no cost.
    fn batches_in_the_way(&self) -> usize {
        let lanes = Vec::from_iter(self.operators_lanes().map(|lane| self.unmined_batches(lane)));
        let unawaited =
            lanes.iter().filter(|it| matches!(it[..], [(_, only)] if only.withdrawals.is_empty()));
        let spare_lanes = lanes.len().saturating_sub(BLOCK_BATCHES);
        lanes.iter().map(Vec::len).sum::<usize>() - unawaited.count().min(spare_lanes)
    }

    /// How many batches were paid in the blocks that aren't buried, if more are overdue than one of
    /// those blocks paid. Operators then lack coins or time, so idle lanes say nothing of the pace.
    fn paid_while_behind(&self) -> Option<usize> {
        let paid = self.batches.iter().filter(|(id, _)| self.mined_payout(**id).is_some()).count();
        let overdue = self.batches.iter().filter(|(_, it)| self.is_overdue_batch(it));
        (overdue.count() * usize::from(self.params().burial_blocks) > paid).then_some(paid)
    }

    /// Whether a batch has had no offer, a whole block after every operator that can afford it would
    /// have made one. Free lanes then add nothing to what can be paid in time.
    fn has_unaffordable_batch(&self) -> bool {
        self.batches.iter().any(|(id, batch)| {
            self.tip().since(batch.made) > LATE_BLOCKS
                && self.has_found_no_payer(*id, batch)
                && !batch.is_from_vault()
        })
    }

    fn is_overdue_batch(&self, batch: &Batch) -> bool {
        batch.mined.is_none() && self.tip().since(batch.made) > LONE_BLOCKS_A_ROUND.into()
    }

    pub(super) fn operators_lanes(&self) -> impl Iterator<Item = &Lane> {
        self.lanes.iter().filter(|(id, _)| **id != ESCAPE_LANE).map(|(_, lane)| lane)
    }

    /// Whether a lane is free and its last batch was paid, or this block paid one of its batches,
    /// as when it redoes them after a reorg. A lane that a Void has freed doesn't count, since that
    /// doesn't show that operators are paying.
    fn keeps_up(&self, lane: &Lane) -> bool {
        let mut payouts = lane.batches.iter().filter_map(|id| self.mined_payout(*id));
        let is_paid_up = lane.batches.last().is_none_or(|id| self.mined_payout(*id).is_some());
        (is_paid_up && self.is_free(lane)) || payouts.any(|by| by.height == self.tip())
    }

    /// The withdrawals of recent Keelchain blocks.
    pub fn traffic(&self) -> Traffic {
        self.traffic.get(&()).copied().unwrap_or_default()
    }

    pub(super) fn add_traffic(&mut self, withdrawals: usize) {
        self.traffic.upsert((), |it| it.so_far += withdrawals as u64);
    }

    /// Notes that an operator's Payout to users is buried.
    pub(super) fn note_paid_traffic(&mut self) {
        self.traffic.upsert((), |it| it.unpaid_blocks = 0);
    }

    /// Notes that a higher Keelchain block has come.
    pub(crate) fn age_traffic(&mut self) {
        self.traffic.upsert((), |it| {
            it.unpaid_blocks += u32::from(it.unpaid_blocks > 0 || it.so_far > 0);
            it.recent = it.recent - it.recent / BLOCKS_AVERAGED + std::mem::take(&mut it.so_far);
        });
    }
}
