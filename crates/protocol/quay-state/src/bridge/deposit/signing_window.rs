//! How many Sweep plans are signed at once. It is TCP's congestion window, with plans for packets.
//!
//! Signers that are short of CPU would otherwise be given a queue in which every plan lapses just
//! before its end, and is signed again. Deposits wait instead: a few in Quay's state, and the rest on
//! Keelchain, where they cost no node anything. See `journal/no-cliff.md`.

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint};
use params::KeelHeight;
use tx_graph::{RosterId, SweptDeposit};

use super::pooling::{Pass, Pool, Share};
use crate::State;
use crate::bridge::{Deposit, Step, SweepPlanId};

/// While the window is full, Quay reads no more deposits once it has this many Sweeps' worth waiting.
const QUEUED_SWEEPS: usize = 4;
/// How many stored plans a pool of old addresses has with no pause between them. The fee has reached
/// its ceiling by the last of these.
const PROMPT_PLANS: usize = 4;
/// The longest pause between such a pool's later plans is a deposit's timeout divided by this.
const PAUSES_PER_TIMEOUT: u32 = 16;
/// The most failed plans that such a pool's value can excuse: three that it shares with a cheat's
/// deposit before it is split, and one for each cheating coordinator.
const EXCUSED_PLANS_MAX: u64 = 6;

/// A plan's place in the order in which signers work: the block of its oldest deposit, then its number.
pub type SigningPlace = (KeelHeight, SweepPlanId);

impl State {
    /// Where a plan stands among those being signed. One that is made again keeps its place.
    pub fn signing_place(&self, id: SweepPlanId) -> SigningPlace {
        let deposits = self.plans.get(&id).map_or(&[][..], |plan| &plan.sweep.deposits);
        (self.oldest_height(deposits), id)
    }

    pub(super) fn oldest_height(&self, deposits: &[SweptDeposit]) -> KeelHeight {
        let first = deposits.first().and_then(|it| self.deposits.get(&it.coin.outpoint));
        first.and_then(|it| it.mined).unwrap_or(self.tip())
    }

    /// Whether the window has room for `pool` once the plans of newer deposits are left out. A lapse
    /// narrows the window, and it is the newest deposits that should wait for that.
    pub(super) fn is_within_the_window(&self, pool: &Pool) -> bool {
        let mined = self.oldest_height(&pool.deposits);
        let ahead = self.signing_plans().filter(|id| self.signing_place(*id).0 <= mined);
        ahead.count() < self.usable_window()
    }

    /// While Quay catches up, signing would take the CPU that it needs, and plans would miss their
    /// deadlines waiting for its blocks.
    fn usable_window(&self) -> usize {
        if self.is_behind_keelchain() { 1 } else { self.signing_window() }
    }

    fn signing_window(&self) -> usize {
        let most = self.settings().signing_plans_max;
        self.signing_window.get(&()).map_or(most, |window| *window) as usize
    }

    /// The window's floor: enough plans that they can't all be held by cheating coordinators.
    fn window_floor(&self) -> usize {
        (self.cheats_max() + 2).min(self.settings().signing_plans_max as usize)
    }

    /// Whether another plan may be ordered. Below its floor the window counts only the plans of this
    /// Keelchain block, so a coordinator that sits on one holds up the others for a block at most.
    pub(super) fn has_room_to_sign(&self) -> bool {
        let plans = self.signing_plans().filter_map(|id| self.plans.get(&id));
        let new = plans.filter(|plan| plan.ordered == self.tip() && plan.migration.is_none());
        let window = self.usable_window();
        self.plans_being_signed() < window.max(self.window_floor()) && new.count() < window
    }

    /// Whether a pool that has failed before must leave its place to other deposits for now.
    ///
    /// An old address may be under cheats' keys alone, or under a seal that one absent sequencer
    /// denies. Its plans can then use all of their time with nobody to blame, and the oldest deposits
    /// are served first. So such pools have only a [`Share`] of the window, and pause twice as long
    /// each time.
    pub(super) fn must_give_way(&self, pool: &Pool, pass: &mut Pass) -> bool {
        let Pass { failing, shares, .. } = pass;
        let first = pool.deposits.first().map(|it| it.coin.outpoint);
        let Some((first, share)) = first.zip(self.share_of(&pool.deposits, failing)) else {
            return false;
        };
        let earlier = self.deposits.get(&first).map_or(&[][..], |it| &it.plans);
        let Some(last) = earlier.last().and_then(|id| self.plans.get(id)) else { return false };
        let pause_max = u32::from(self.params().refund_blocks) / PAUSES_PER_TIMEOUT;
        let doublings = earlier.len().checked_sub(PROMPT_PLANS);
        let pause = doublings.map_or(0, |it| 2u32.saturating_pow(it as u32).min(pause_max));
        let rivals = self.signing_plans().filter(|id| {
            let share_of = || self.share_of(&self.plans.get(id)?.sweep.deposits, failing);
            *shares.entry(*id).or_insert_with(share_of) == Some(share)
        });
        let excused = self.excused_plans(pool.value);
        self.tip() < last.ordered + pause
            || (earlier.len() as u64 > excused
                && rivals.count() >= (self.signing_window() / 4).max(1))
            || (share == Share::Failing
                && excused == 0
                && self.is_offshoot(first, earlier)
                && self.has_planned_an_offshoot())
    }

    fn share_of(&self, deposits: &[SweptDeposit], failing: &BTreeSet<RosterId>) -> Option<Share> {
        let is_failing = || deposits.iter().all(|it| failing.contains(&it.roster));
        self.are_all_old(deposits).then(|| if is_failing() { Share::Failing } else { Share::Old })
    }

    /// Whether a pool that starts with `first` was split from the back of those `earlier` plans. It
    /// then shares no stake outputs with them, but takes its own.
    fn is_offshoot(&self, first: OutPoint, earlier: &[SweepPlanId]) -> bool {
        let last = earlier.last().and_then(|id| self.plans.get(id));
        last.is_some_and(|plan| plan.first_deposit() != Some(first))
    }

    /// Whether an offshoot has had a plan at this Keelchain height. A poor one then waits for the
    /// next, or cheats could turn one Sweep of least deposits into hundreds of lots within hours.
    fn has_planned_an_offshoot(&self) -> bool {
        let mut plans = self.plans.iter().rev().take_while(|(_, plan)| plan.ordered >= self.tip());
        plans.any(|(id, plan)| {
            let first = plan.first_deposit().and_then(|it| Some((it, self.deposits.get(&it)?)));
            first.is_some_and(|(first, Deposit { plans, .. })| {
                self.is_offshoot(first, &plans[..plans.partition_point(|it| it < id)])
            })
        })
    }

    /// After how many failed plans a pool may still have any place in the window. A stream of least
    /// deposits can keep a share full, so a pool earns one for each half of a full Sweep of
    /// those that it is worth. Such Sweeps, which never give way, would cost an attacker no more.
    fn excused_plans(&self, value: Amount) -> u64 {
        let settings = self.settings();
        let leasts = value.to_sat() / settings.deposit_min.to_sat().max(1);
        (leasts / u64::from(settings.deposits_per_sweep).div_ceil(2)).min(EXCUSED_PLANS_MAX)
    }

    /// Whether none of these deposits is at an address that all the present members guard.
    fn are_all_old(&self, deposits: &[SweptDeposit]) -> bool {
        tracing::trace!(deposits = deposits.len(), "looking for a present address");
        !deposits.iter().any(|it| self.needs_every_member(it.roster, self.roster_id()))
    }

    /// The first Keelchain block whose deposits Quay has yet to read.
    pub fn first_unread(&self) -> KeelHeight {
        let first = self.unread.get(&()).copied().unwrap_or(self.tip() + 1u32);
        first.max(self.first_needed_block())
    }

    /// What [`Self::first_unread`] will be after facts that end at `tip`: as many blocks further as they
    /// bring, and at least one, unless signers have enough to go on with.
    pub(crate) fn next_unread(&self, tip: KeelHeight) -> KeelHeight {
        let enough = QUEUED_SWEEPS * self.settings().deposits_per_sweep as usize;
        // Deposits that wait for fees to fall are no work for signers, and anyone can make many.
        let is_swamped = self.unplanned.len().saturating_sub(self.over_fee_cap.len()) >= enough
            && (!self.has_room_to_sign() || self.work_budget().is_some());
        let blocks = if is_swamped { 0 } else { tip.since(self.tip()).max(1) };
        (self.first_unread() + blocks).min(tip + 1u32)
    }
}

impl Step<'_> {
    /// Advances [`Self::first_unread`](State::first_unread) past the deposits in this block's
    /// facts, which end at `tip`.
    pub(crate) fn read_deposits(&mut self, tip: KeelHeight) {
        let first = self.next_unread(tip);
        if first <= tip {
            self.unread.insert((), first);
        } else if self.unread.contains(&()) {
            self.unread.remove(&());
        }
    }

    /// Shrinks the window to one plan, once the sequencers' lists have stopped all signing. The signers that
    /// are let back may be the cheats that stopped it, and everyone would sign the whole queue in
    /// vain.
    pub(crate) fn close_signing_window(&mut self) {
        self.set_signing_window(1);
    }

    /// Resizes the window when a plan whose deadline was `until_ms` is signed or has missed it.
    /// Call this while the plan still counts as being signed.
    ///
    /// A prompt plan widens the window by one, and a slow one makes it one less than the plans in
    /// progress, so honest coordinators outweigh the cheats. Below the floor, any signed plan
    /// widens it.
    pub(super) fn resize_signing_window(&mut self, until_ms: u64) {
        let (left_ms, window) = (until_ms.saturating_sub(self.slot.time_ms), self.signing_window());
        if left_ms > self.settings().signing_ms / 2 {
            return self.set_signing_window(window + 1);
        }
        let least = self.window_floor().min(window + usize::from(left_ms > 0));
        self.set_signing_window(window.min(self.plans_being_signed()).saturating_sub(1).max(least));
    }

    fn set_signing_window(&mut self, window: usize) {
        if window < self.settings().signing_plans_max as usize {
            self.signing_window.insert((), window as u32);
        } else if self.signing_window.contains(&()) {
            self.signing_window.remove(&());
        }
    }
}
