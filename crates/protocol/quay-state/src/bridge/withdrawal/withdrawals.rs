//! A withdrawal, from escrow to its one ending: paid on Keelchain, or back on Quay.

use bitcoin::Amount;
use params::KeelHeight;

use super::rows::Sighting;
use crate::bridge::{
    Asked, BridgeEvent, BridgeRefusal, CrossingId, Row, Step, Task, Withdrawal, WithdrawalId,
    WithdrawalStatus, Withdrawing,
};
use crate::budget::WRITE;
use crate::payment_counts::Counted;
use crate::{AccountId, Refusal, State, Table};

/// Quay's pace is compared with Keelchain's over at least this many blocks, since one timestamp says
/// little.
const PACED_BLOCKS_MIN: u32 = 6;

/// The most blocks by which timestamps can postpone a timeout, so that a wrong clock can't shut the
/// timeout path.
const REDATED_BLOCKS_MAX: u32 = 1_008;

impl State {
    /// What a withdrawal would put in escrow, and the amount and fee of each of its parts.
    pub(crate) fn escrow_for(
        &self,
        Withdrawing { script, amount, fee_max, has_deadline }: Withdrawing,
    ) -> Result<(Amount, Vec<(Amount, Amount)>), BridgeRefusal> {
        self.check_no_deep_reorg()?;
        let parts =
            self.settings().parts(self.keelchain().fee_rate, self.traffic(), script, amount)?;
        self.check_payee(script, amount)?;
        let fee = parts.iter().map(|(_, fee)| *fee).sum();
        if has_deadline {
            self.waiting().check_room(self.settings(), script, amount)?;
            if !self.liquid().covers(self.settings(), amount) {
                return Err(BridgeRefusal::NoRoom);
            }
        }
        if fee > fee_max {
            Err(BridgeRefusal::FeeOverCap { fee })
        } else {
            Ok((amount + fee, parts))
        }
    }
}

impl Step<'_> {
    pub(crate) fn withdraw(
        &mut self,
        account: AccountId,
        withdrawing: Withdrawing,
    ) -> Result<WithdrawalId, Refusal> {
        let Withdrawing { script, amount, has_deadline, .. } = withdrawing;
        let (escrow, parts) = self.escrow_for(withdrawing)?;
        self.debit_as(Counted::Crossings(parts.len() as u32), account, escrow)?;
        // The other kind has no limit, so it must take nobody's room and raise nobody's fee.
        if has_deadline {
            self.add_to_backlog(script, amount);
            self.add_traffic(parts.len());
        }
        let first = WithdrawalId(self.next_numbers().withdrawals);
        let (time_s, height) = (self.slot.time_ms / 1000, self.keelchain_height());
        let asked = Asked { time_s, height, paced_run: None };
        for (parts_after, (amount, fee)) in (0..parts.len() as u32).rev().zip(parts) {
            let id = WithdrawalId(self.next_number(|counters| &mut counters.withdrawals));
            let earlier = self.newest_withdrawals.insert(account, id);
            earlier.and_then(|earlier| self.withdrawals.update(&earlier, |it| it.later = Some(id)));
            let withdrawal = Withdrawal {
                account,
                script: script.into(),
                amount,
                fee,
                requested: asked.height,
                parts_after,
                earlier,
                later: None,
                reclaim: None,
                status: WithdrawalStatus::Queued,
            };
            self.withdrawals.insert(id, withdrawal);
            if !has_deadline {
                self.without_deadline.insert(id, ());
            }
            self.queue_of(id).insert(id, ());
            self.undated.insert(id, asked);
            let script = script.into();
            self.emit(BridgeEvent::Escrowed { withdrawal: id, account, script, amount, fee });
        }
        Ok(first)
    }

    /// Starts each new withdrawal's timeout just before the first Keelchain block that was made after
    /// it was asked for. Until that block comes, Quay can't tell a slow Keelchain from one that it doesn't see.
    pub(crate) fn date_withdrawals(&mut self) {
        let (tip, tip_time_s) = (self.tip(), self.tip_time_s.get(&()).copied().unwrap_or_default());
        let before = KeelHeight(tip.0.saturating_sub(1));
        let now = Sighting { height: tip, header_time_s: tip_time_s, at_ms: self.slot.time_ms };
        let date = |step: &mut Self, id| {
            let asked = *step.undated.get(&id)?;
            if step.withdrawals.get(&id).is_some_and(|it| it.requested < before) {
                step.withdrawals.update(&id, |it| it.requested = before);
            }
            let is_later = tip > asked.height && u64::from(tip_time_s) >= asked.time_s;
            if is_later || before.since(asked.height) >= REDATED_BLOCKS_MAX {
                step.undated.remove(&id);
            } else if tip > asked.paced_run.map_or(asked.height, |(_, last)| last.height) {
                // Each block must keep some pace, or one outage would pass for a slow run.
                let run = asked.paced_run.filter(|(_, last)| step.has_kept_pace(*last, now, 4));
                let first = run.map_or(now, |(first, _)| first);
                let is_long = tip.since(first.height) >= PACED_BLOCKS_MIN;
                if is_long && step.has_kept_pace(first, now, 2) {
                    step.undated.remove(&id);
                } else {
                    let first = if is_long { now } else { first };
                    step.undated.update(&id, |it| it.paced_run = Some((first, now)));
                }
            }
            Some(WRITE)
        };
        self.walk(Task::DateWithdrawals, |state| &state.undated, date);
    }

    /// Whether Quay lacks no block, and saw these come less than `times` as fast as their timestamps
    /// say. A backlog comes far faster. This compares only spans of time, so it holds however wrong
    /// Quay's clock is.
    fn has_kept_pace(&self, first: Sighting, last: Sighting, times: u64) -> bool {
        let made_ms = u64::from(last.header_time_s.saturating_sub(first.header_time_s)) * 1000;
        !self.is_behind_keelchain() && last.at_ms.saturating_sub(first.at_ms) > made_ms / times
    }

    pub(crate) fn forget_withdrawal(&mut self, id: WithdrawalId) {
        let Some(Withdrawal { account, earlier, later, .. }) = self.withdrawals.remove(&id) else {
            return;
        };
        earlier.and_then(|earlier| self.withdrawals.update(&earlier, |it| it.later = later));
        match (later, earlier) {
            (Some(later), _) => _ = self.withdrawals.update(&later, |it| it.earlier = earlier),
            (None, Some(earlier)) => _ = self.newest_withdrawals.insert(account, earlier),
            (None, None) => _ = self.newest_withdrawals.remove(&account),
        }
    }

    fn queue_of(&mut self, id: WithdrawalId) -> &mut Table<WithdrawalId, ()> {
        if self.without_deadline.contains(&id) { &mut self.standby } else { &mut self.queued }
    }

    pub(super) fn set_withdrawal_status(&mut self, id: WithdrawalId, status: WithdrawalStatus) {
        let set =
            |it: &mut Withdrawal| (std::mem::replace(&mut it.status, status), it.escape_rank());
        let Some((old, rank)) = self.withdrawals.update(&id, set) else {
            return self.miss(Row::Withdrawal(id));
        };
        if status == WithdrawalStatus::Escaping {
            self.escape_queue.insert((rank, id), ());
        } else if old == WithdrawalStatus::Escaping {
            self.escape_queue.remove(&(rank, id));
        }
        match status {
            WithdrawalStatus::Queued => _ = self.queue_of(id).insert(id, ()),
            WithdrawalStatus::Batched(_) | WithdrawalStatus::Escaping => {
                _ = self.queue_of(id).remove(&id)
            }
            WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_) => {
                self.queue_of(id).remove(&id);
                self.without_deadline.remove(&id);
                self.set_escaping(id, false);
                self.undated.remove(&id);
                self.add_to_archive(CrossingId::Withdrawal(id));
            }
        }
    }
}
