//! Whether deposits and withdrawals are moving, so that a quote can warn of a bridge that has
//! stopped.
//!
//! Nothing here moves money, though a lasting lag has withdrawals refused. Sequencers list an
//! operator that misses their heartbeats, so even an idle Quay knows when all are down. That one
//! which answers doesn't pay, it learns only when a user has had to wait.

use params::KeelHeight;

use super::rows::STALLED_BLOCKS;
use crate::State;
use crate::bridge::{Delays, LastMined, Member, Payer, Step, SweepPlan};

/// A gap between Keelchain blocks of this many times the usual one counts as a stop. By chance, one
/// gap in 3,000 is that long.
const USUAL_GAPS_MAX: u64 = 8;
/// Test chains mine in bursts, so no shorter gap counts as a stop.
const GAP_MS_MIN: u64 = 30_000;
/// The usual gap is the mean of about this many.
const GAPS_AVERAGED: u64 = 32;
/// Work that was mined in this many newest blocks shows that the operators are at work.
const RECENT_BLOCKS: u32 = 6;
/// Quay is far behind once it knows of this many Keelchain blocks that it has yet to act on.
const FAR_BEHIND_BLOCKS: u32 = 2;
/// After a mere stall, Quay catches up in less than this. If it doesn't, it can't keep up.
const CATCHING_UP_MS_MAX: u64 = 4_000;

impl State {
    /// How long each kind of work has stood still.
    pub fn delays(&self) -> Delays {
        self.delays.get(&()).copied().unwrap_or_default()
    }

    /// When a Payout and a Sweep were last mined.
    pub fn last_mined(&self) -> LastMined {
        self.last_mined.get(&()).copied().unwrap_or_default()
    }

    /// Whether operators are paying withdrawals, if Quay can tell.
    pub fn are_operators_paying(&self) -> Option<bool> {
        let is_stalled = self.owes_a_payout() && !self.are_withdrawals_moving();
        self.judge_work(is_stalled, self.last_mined().payout)
    }

    /// Whether operators are signing for deposits, if Quay can tell.
    pub fn are_operators_signing(&self) -> Option<bool> {
        let is_stalled = self.awaits_a_sweep() && !self.are_deposits_moving();
        self.judge_work(is_stalled, self.last_mined().sweep)
    }

    /// On an idle bridge a cheat can do all that an honest operator does, so only recent work, or
    /// work that waits now, shows anything.
    fn judge_work(&self, is_stalled: bool, last_mined: Option<KeelHeight>) -> Option<bool> {
        if is_stalled || self.delays().absent_blocks >= STALLED_BLOCKS || self.has_deep_reorg() {
            return Some(false);
        }
        last_mined
            .is_some_and(|at| self.keelchain_height().since(at) < RECENT_BLOCKS)
            .then_some(true)
    }

    /// Whether some withdrawal waits for its Payout to be mined.
    pub fn owes_a_payout(&self) -> bool {
        !self.queued.is_empty()
            || self.batches.iter().any(|(_, it)| it.mined.is_none() && !it.withdrawals.is_empty())
    }

    /// Whether some deposit waits for signers, or for its Sweep to be mined. A migration doesn't count:
    /// operators may refuse one, and still sign for deposits.
    pub fn awaits_a_sweep(&self) -> bool {
        let can_coordinate =
            |seat| !self.is_away(Member::Sequencer(seat)) && self.signers_for(seat).is_some();
        self.open_sweeps().any(|plan| plan.migration.is_none() && self.mined_sweep(plan).is_none())
            || (!self.unplanned.is_empty() && !self.sequencers().any(can_coordinate))
    }

    fn open_sweeps(&self) -> impl Iterator<Item = &SweepPlan> {
        self.open_plans.iter().filter_map(|(id, _)| Some(&**self.plans.get(id)?))
    }

    /// See [`Delays::are_withdrawals_moving`].
    pub fn are_withdrawals_moving(&self) -> bool {
        self.delays().are_withdrawals_moving(&self.waiting())
    }

    /// See [`Delays::are_deposits_moving`].
    pub fn are_deposits_moving(&self) -> bool {
        self.delays().are_deposits_moving()
    }

    /// False if Quay is catching up with Keelchain, has had no block of it for far too long, or can
    /// take no more after a deep reorg.
    pub fn is_following_keelchain(&self, now_ms: u64) -> bool {
        let Delays { tip_ms, usual_gap_ms, gaps_seen, .. } = self.delays();
        let gap_ms_max = usual_gap_ms.saturating_mul(USUAL_GAPS_MAX).max(GAP_MS_MIN);
        let is_overdue = tip_ms.is_some_and(|at_ms| now_ms.saturating_sub(at_ms) > gap_ms_max);
        let has_stopped = (gaps_seen > 0 && is_overdue) || self.is_stalled();
        self.blocks_behind() < STALLED_BLOCKS && !has_stopped && !self.has_deep_reorg()
    }

    /// Quay's time when it last learnt of a higher Keelchain block.
    pub fn tip_time_ms(&self) -> Option<u64> {
        self.delays().tip_ms
    }

    /// How many Keelchain blocks Quay knows that it has yet to act on.
    pub fn blocks_behind(&self) -> u32 {
        self.keelchain_height().since(self.tip())
    }

    fn are_all_operators_unavailable(&self) -> bool {
        let mut operators = self.sitting_operators().peekable();
        operators.peek().is_some() && operators.all(|id| self.is_unavailable(Member::Operator(id)))
    }

    /// Whether Quay has stayed far behind Keelchain. It then frees lanes and cuts batches late,
    /// while a withdrawal's 2 hours run on.
    pub(crate) fn is_lagging(&self) -> bool {
        let Delays { behind_since_ms, tip_ms, .. } = self.delays();
        let lasted_ms = behind_since_ms.zip(tip_ms).map(|(since, now)| now.saturating_sub(since));
        lasted_ms >= Some(CATCHING_UP_MS_MAX) || self.is_stalled()
    }
}

impl Step<'_> {
    /// Updates the delays when Keelchain's tip rises.
    pub(crate) fn note_delays(&mut self) {
        let (mut delays, tip, now_ms) = (self.delays(), self.tip(), self.slot.time_ms);
        let (is_absent, risen) = (self.are_all_operators_unavailable(), self.stride().last);
        delays.absent_blocks =
            if is_absent { delays.absent_blocks.saturating_add(risen) } else { 0 };
        // A return takes back only the wait that the absence explains, and only once nobody waits.
        // An operator that was there and did nothing gains nothing by going and coming.
        let count = |(blocks, in_absence): (u32, u32), has_moved: bool, is_awaited: bool| match (
            has_moved, is_awaited,
        ) {
            (true, _) => (0, 0),
            (_, true) => (
                blocks.saturating_add(risen),
                in_absence.saturating_add(risen * u32::from(is_absent)),
            ),
            _ if is_absent => (blocks, in_absence),
            _ => (blocks.saturating_sub(in_absence), 0),
        };

        let is_paid = self.batches.iter().any(|(id, batch)| {
            let mined = self.parts_of(*id).iter().map(|part| part.by).chain(batch.mined);
            let new = mined.filter(|by| self.is_in_last_stride(by.height));
            let mut attempts = new.filter_map(|by| self.attempts.get(&(*id, by.txid)));
            attempts.any(|it| matches!(it.payer, Payer::Operator(..)))
        });
        let is_owed = self.owes_a_payout();
        (delays.unpaid_blocks, delays.unpaid_in_absence) =
            count((delays.unpaid_blocks, delays.unpaid_in_absence), is_paid, is_owed);

        let is_swept = (self.open_sweeps().filter_map(|plan| self.mined_sweep(plan)))
            .any(|by| self.is_in_last_stride(by.height));
        let is_awaited = self.awaits_a_sweep();
        (delays.unswept_blocks, delays.unswept_in_absence) =
            count((delays.unswept_blocks, delays.unswept_in_absence), is_swept, is_awaited);

        if is_paid || is_swept {
            self.last_mined.upsert((), |last| {
                last.payout = is_paid.then_some(tip).or(last.payout);
                last.sweep = is_swept.then_some(tip).or(last.sweep);
            });
        }

        if let Some(last_ms) = delays.tip_ms.replace(now_ms).filter(|_| self.blocks_behind() == 0) {
            delays.gaps_seen = GAPS_AVERAGED.min(delays.gaps_seen + 1);
            let share = |ms: u64| ms / delays.gaps_seen;
            delays.usual_gap_ms = delays.usual_gap_ms - share(delays.usual_gap_ms)
                + share(now_ms.saturating_sub(last_ms));
        }
        let is_far_behind = self.blocks_behind() >= FAR_BEHIND_BLOCKS;
        delays.behind_since_ms = is_far_behind.then(|| delays.behind_since_ms.unwrap_or(now_ms));
        self.delays.insert((), delays);
    }
}
