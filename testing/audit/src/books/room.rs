//! Withdrawals that were refused because the lanes were full. The books have no lanes, so they take
//! Quay's word for it, but only while enough withdrawals wait for that to be possible, or Quay has
//! stayed far behind Keelchain, or operators have said that they are short of coins.

use bitcoin::Amount;
use quay_state::bridge::{Facts, WithdrawalId};
use quay_state::{AccountId, QuayHeight, RequestId, SequencerIndex};

use super::{Books, tariff::BATCH_WITHDRAWALS};
use crate::findings::{Promise, Violations};

/// Lanes past this many add nothing to the room that there always is.
const ROUND_MAX: u64 = 31;
/// Quay may refuse every withdrawal once it has been this many Keelchain blocks behind,
const FAR_BEHIND_BLOCKS: u32 = 2;
/// for this long by its own clock.
const CATCHING_UP_MS: u64 = 4_000;

impl Books<'_> {
    /// Notes a block's time, its facts and its reports of a stall.
    pub(super) fn enter_lag(&mut self, now_ms: u64, facts: Option<&Facts>) {
        self.enter_tip(now_ms, facts);
        self.enter_stalls(now_ms);
    }

    /// A lag in facts counts only if Keelchain really was that far ahead.
    fn enter_tip(&mut self, now_ms: u64, facts: Option<&Facts>) {
        let lag = &mut self.lag;
        lag.was_lasting = lag.is_lasting || lag.is_stalled;
        let Some(facts) = facts else { return };
        lag.reached = lag.reached.max(facts.reached.unwrap_or_default().0);
        if !facts.is_partial && facts.tip.height.0 > lag.learnt {
            lag.learnt = facts.tip.height.0;
            let real = self.chain.height_at(self.notes.confirmed_ms(self.height));
            let is_far_behind = lag.reached.min(real) >= lag.learnt + FAR_BEHIND_BLOCKS;
            lag.behind_since_ms = is_far_behind.then(|| lag.behind_since_ms.unwrap_or(now_ms));
            lag.is_lasting =
                lag.behind_since_ms.is_some_and(|it| now_ms.saturating_sub(it) >= CATCHING_UP_MS);
        }
    }

    /// Likewise for reports of a stall, which also count if Keelchain was down while they stood.
    /// No sequencer can tell that from being cut off.
    fn enter_stalls(&mut self, now_ms: u64) {
        let lag = &mut self.lag;
        let near = lag.learnt + FAR_BEHIND_BLOCKS;
        lag.stalls.retain(|_, (reached, _)| *reached > near);
        for &(account, reached) in self.notes.stalls.get(&self.height).into_iter().flatten() {
            if let Some(seat) = self.committee.seat(account) {
                match reached.filter(|it| it.0 > near) {
                    Some(reached) => lag.stalls.entry(seat).or_insert((0, now_ms)).0 = reached.0,
                    None => _ = lag.stalls.remove(&seat),
                }
            }
        }
        let lasting =
            lag.stalls.values().filter(|(_, since_ms)| since_ms + CATCHING_UP_MS <= now_ms);
        let seats = (0..).map_while(|seat| self.committee.key(SequencerIndex(seat))).count();
        lag.is_stalled = lasting.count() > seats - params::quorum(seats) && {
            let confirmed_ms = self.notes.confirmed_ms(self.height);
            let standing_ms = confirmed_ms.saturating_sub(CATCHING_UP_MS)..=confirmed_ms;
            self.chain.height_at(confirmed_ms) >= near
                || self.notes.faults.was_keelchain_away(standing_ms)
        };
    }

    /// Whether Quay refused a withdrawal of these parts for want of room. If no client heard the
    /// outcome, the row with the next number tells.
    pub(super) fn had_no_room(
        &self,
        (id, account): (RequestId, AccountId),
        parts: &[(Amount, Amount)],
        found: &mut Violations,
    ) -> bool {
        let is_behind = self.lag.is_lasting || self.lag.was_lasting || self.lag.is_stalled;
        let is_crowded = self.could_be_full(parts) || is_behind || self.could_lack_coins(parts);
        let Some(&had_no_room) = self.notes.had_no_room.get(&id) else {
            let next = WithdrawalId(self.withdrawals.parts.len() as u64);
            let is_anothers = match self.notes.withdrawers.range(next..).next() {
                Some((id, row)) => *id == next && *row != (account, parts[0].0),
                None => true,
            };
            return is_crowded && is_anothers && self.notes.ran_out_of_room;
        };
        if had_no_room && !is_crowded {
            let text = format!("withdrawal request {id} was told of no room, with the lanes idle");
            found.add(Promise::Paid, text);
        }
        had_no_room
    }

    /// Notes the last block's reports of coins, which count from this one.
    pub(super) fn enter_floats(&mut self) {
        let reports = self.notes.floats.get(&QuayHeight(self.height.0.saturating_sub(1)));
        for (account, coins) in reports.into_iter().flatten() {
            let seat = self.seats.iter().find(|(_, seat)| seat.account == *account);
            self.floats.extend(seat.map(|(id, _)| (*id, *coins)));
        }
    }

    /// Quay may count on no operator that has left or met a fault. But one other that has reported
    /// enough for everything unsettled is enough for Quay.
    fn could_lack_coins(&self, parts: &[(Amount, Amount)]) -> bool {
        let needed = self.withdrawals.unsettled.1 + parts.iter().map(|(amount, _)| *amount).sum();
        let so_far_ms = 0..=self.notes.confirmed_ms(self.height);
        let suffices = |(id, coins): (&_, &Amount)| {
            *coins >= needed
                && self.seats[id].left.is_none()
                && self.notes.faults.is_sound(*id, so_far_ms.clone())
        };
        !self.floats.is_empty() && !self.floats.iter().any(suffices)
    }

    /// There is always room for a round and a half, of which one round may be batches that are
    /// empty or were cut early.
    fn could_be_full(&self, parts: &[(Amount, Amount)]) -> bool {
        let (settings, (waiting, amount)) = (&self.founding.settings, self.withdrawals.unsettled);
        let amount = amount + parts.iter().map(|(amount, _)| *amount).sum();
        let batches = (waiting + parts.len() as u64) / BATCH_WITHDRAWALS
            + 2 * amount.to_sat() / settings.batch_max.to_sat()
            + waiting.min(settings.params.burial_blocks.into());
        batches >= self.operators_lanes().min(ROUND_MAX) / 2
    }

    pub(super) fn operators_lanes(&self) -> u64 {
        self.founding.batons.len() as u64 - 1 + self.tariff.added_lanes
    }
}
