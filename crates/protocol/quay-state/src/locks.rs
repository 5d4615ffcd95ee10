//! Quay's rules for locks. See `journal/conditional-payments.md`.
//!
//! Their coins are the balance of [`AccountId::LOCKS`], so every sum of balances counts them, and each
//! step is a [`Leg`] to or from that account.

use bitcoin::Amount;
use params::KeelHeight;

use crate::{
    AccountId, Action, Day, Event, Expiry, GRACE_BEATS, INHERITED_GRACE_BEATS, Invoice, Leg,
    LegRole, Lock, LockClock, LockDue, LockId, LockRefusal, LockState, LockTerms, MAX_LOCK_BLOCKS,
    MAX_LOCK_LIFETIME, Refusal, Request, RequestId, Secret, Slot, State, Timeout,
    payment_counts::Counted,
};

/// The most locks that a block returns. Each may rewrite an account of the largest size, and this many
/// of those fit in [`crate::budget::Budget::NONCE_RUNS`].
const RETURNED_MAX: usize = 256;
/// The most that it finds overdue by each kind of timeout, and the most that it deletes.
const REVIEWED_MAX: usize = 2_048;

impl State {
    /// Why a lock with these terms can't be made now, if it can't.
    pub(crate) fn check_lock(&self, terms: &LockTerms) -> Result<(), LockRefusal> {
        let (has_passed, is_too_far) = match terms.timeout {
            // A state that was read from its rows has no date, and only screens requests.
            Timeout::TimeS(time_s) => (
                time_s.has_passed(self.time_ms),
                self.time_ms > 0 && time_s > Expiry::after(self.time_ms, MAX_LOCK_LIFETIME),
            ),
            Timeout::KeelchainHeight(_) if !self.has_bridge() => Err(LockRefusal::NoKeelchain)?,
            Timeout::KeelchainHeight(height) => {
                (height <= self.tip(), height.since(self.tip()) > MAX_LOCK_BLOCKS)
            }
        };
        if has_passed {
            Err(LockRefusal::TimeoutPassed)
        } else if is_too_far {
            Err(LockRefusal::TooFarAhead)
        } else if Invoice::is_meant_by(&terms.memo) {
            Err(LockRefusal::NamesAnInvoice)
        } else {
            Ok(())
        }
    }

    /// A lock that still holds its coins.
    fn live_lock(&self, id: LockId) -> Result<&Lock, LockRefusal> {
        let lock = self.locks.get(&id).ok_or(LockRefusal::Unknown)?;
        match lock.state {
            LockState::Open | LockState::Overdue { .. } => Ok(lock),
            LockState::Unlocked { .. } => Err(LockRefusal::AlreadyUnlocked),
            LockState::Returned { .. } => Err(LockRefusal::AlreadyReturned),
        }
    }

    /// The lock that `secret` would unlock.
    pub(crate) fn unlockable(&self, id: LockId, secret: &Secret) -> Result<&Lock, LockRefusal> {
        let lock = self.live_lock(id)?;
        (lock.terms.hash == secret.hash()).then_some(lock).ok_or(LockRefusal::WrongSecret)
    }

    /// The lock that `by` may give back.
    pub(crate) fn declinable(&self, id: LockId, by: AccountId) -> Result<&Lock, LockRefusal> {
        let lock = self.live_lock(id)?;
        (lock.terms.to == by).then_some(lock).ok_or(LockRefusal::NotThePayee)
    }

    /// The account that an unlock or a decline would pay.
    pub(crate) fn paid_by_lock(&self, action: &Action) -> Option<AccountId> {
        match action {
            Action::Unlock { lock, .. } => Some(self.locks.get(lock)?.terms.to),
            Action::Decline { lock } => Some(self.locks.get(lock)?.payer),
            _ => None,
        }
    }

    pub(crate) fn lock(
        &mut self,
        request: &Request,
        terms: &LockTerms,
        events: &mut Vec<Event>,
    ) -> Result<(), Refusal> {
        self.check_lock(terms)?;
        let (source, from, amount) = (request.id(), request.account, terms.amount);
        self.debit_as(Counted::Transfers(1), from, amount)?;
        self.tally_sending(from, amount);
        let (role, to, memo) = (LegRole::Lock, AccountId::LOCKS, terms.memo.clone());
        self.deliver(Leg { source, role, from, to, amount, memo }, events);
        let (terms, state) = (terms.clone(), LockState::Open);
        self.put_lock(source, Lock { payer: from, terms, is_inherited: false, state });
        Ok(())
    }

    pub(crate) fn unlock(
        &mut self,
        id: LockId,
        secret: Secret,
        events: &mut Vec<Event>,
    ) -> Result<(), Refusal> {
        let lock = self.unlockable(id, &secret)?.clone();
        self.end_lock((id, lock), LockState::Unlocked { secret, time_ms: self.time_ms }, events)
    }

    pub(crate) fn decline(
        &mut self,
        id: LockId,
        by: AccountId,
        events: &mut Vec<Event>,
    ) -> Result<(), Refusal> {
        let lock = self.declinable(id, by)?.clone();
        self.end_lock(
            (id, lock),
            LockState::Returned { declined: true, time_ms: self.time_ms },
            events,
        )
    }

    /// Pays a live lock's coins out. A return has no memo, or its payer's books would take it for a
    /// payment of whatever the memo names.
    fn end_lock(
        &mut self,
        (source, lock): (LockId, Lock),
        state: LockState,
        events: &mut Vec<Event>,
    ) -> Result<(), Refusal> {
        let (role, to, memo) = match state {
            LockState::Unlocked { .. } => (LegRole::Unlock, lock.terms.to, lock.terms.memo.clone()),
            _ => (LegRole::Return, lock.payer, String::new()),
        };
        let (from, amount) = (AccountId::LOCKS, lock.terms.amount);
        self.debit_as(Counted::Transfers(1), from, amount)?;
        self.deliver(Leg { source, role, from, to, amount, memo }, events);
        self.put_lock(source, Lock { state, ..lock });
        Ok(())
    }

    /// Writes a lock's row, and moves it to its place in the agenda.
    fn put_lock(&mut self, id: LockId, lock: Lock) {
        if let Some(old) = self.locks.get(&id) {
            self.lock_agenda.remove(&(old.due(), id));
        }
        self.lock_agenda.insert((lock.due(), id), ());
        self.locks.insert(id, lock);
    }

    /// Up to `most` of the locks that are due from `first` to `last`.
    fn locks_due(&self, [first, last]: [LockDue; 2], most: usize) -> Vec<(LockId, Lock)> {
        let places = (first, RequestId([0; 32]))..=(last, RequestId([0xff; 32]));
        let due = self.lock_agenda.range(places).take(most);
        due.filter_map(|((_, id), ())| Some((*id, self.locks.get(id)?.clone()))).collect()
    }

    /// Ends a block, so an unlock in the same block comes first.
    pub(crate) fn tend_locks(&mut self, slot: Slot, events: &mut Vec<Event>) {
        if self.lock_agenda.is_empty() {
            return;
        }
        let now_s = Expiry((slot.time_ms / 1_000).try_into().unwrap_or(u32::MAX));
        let by_time = [Expiry(0), now_s].map(Timeout::TimeS);
        let tip = self.keelchain.get(&()).map(|keelchain| keelchain.tip.height);
        let by_height = tip.map(|tip| [KeelHeight(0), tip].map(Timeout::KeelchainHeight));
        for passed in [by_time].into_iter().chain(by_height) {
            for (id, lock) in self.locks_due(passed.map(LockDue::Timeout), REVIEWED_MAX) {
                let grace = if lock.is_inherited { INHERITED_GRACE_BEATS } else { GRACE_BEATS };
                // The beat that is under way may be nearly over, so it doesn't count.
                let state = LockState::Overdue { until_beat: self.beat() + 1 + grace };
                self.put_lock(id, Lock { state, ..lock });
            }
        }
        for due in self.locks_due([0, self.beat()].map(LockDue::Beat), RETURNED_MAX) {
            let returned = LockState::Returned { declined: false, time_ms: slot.time_ms };
            // Only a state that breaks `covers_its_locks` lacks the coins.
            _ = self.end_lock(due, returned, events);
        }
        if self.locks_due([0, u64::MAX].map(LockDue::Beat), 1).is_empty() {
            self.lock_clock.remove(&());
        } else {
            self.run_lock_clock(slot);
        }
        let days = [Day(0), Day::of(slot.time_ms)].map(LockDue::Day);
        for (id, lock) in self.locks_due(days, REVIEWED_MAX) {
            self.lock_agenda.remove(&(lock.due(), id));
            self.locks.remove(&id);
        }
    }

    /// What the live locks hold.
    pub fn locked(&self) -> Amount {
        let live = self.locks.iter().filter(|(_, lock)| lock.holds_coins());
        let add = |sum: u64, (_, lock): (_, &Lock)| sum.saturating_add(lock.terms.amount.to_sat());
        Amount::from_sat(live.fold(0, add))
    }

    /// Whether every live lock's coins are there, and every lock has its one place in the agenda.
    pub fn covers_its_locks(&self) -> bool {
        self.locked() <= self.balance(&AccountId::LOCKS)
            && self.locks.len() == self.lock_agenda.len()
            && self.locks.iter().all(|(id, lock)| self.lock_agenda.contains(&(lock.due(), *id)))
    }

    /// Takes over an earlier bridge's locks, once the accounts are funded. If that bridge fell short,
    /// each live lock bears the same share of the loss as a balance. Each grace starts again.
    pub(crate) fn inherit_locks(&mut self, earlier: &Self) {
        let units = |state: &Self| u128::from(state.balance(&AccountId::LOCKS).to_sat());
        let owed = units(earlier).max(earlier.locked().to_sat().into()).max(1);
        let paid = units(self).min(owed);
        for (id, lock) in earlier.locks.iter() {
            let mut lock = Lock { is_inherited: true, ..lock.clone() };
            if lock.holds_coins() {
                let share = u128::from(lock.terms.amount.to_sat()) * paid / owed;
                (lock.terms.amount, lock.state) = (Amount::from_sat(share as u64), LockState::Open);
            }
            if lock.terms.amount > Amount::ZERO {
                self.put_lock(*id, lock);
            }
        }
    }

    /// The current beat.
    fn beat(&self) -> u64 {
        self.lock_clock.get(&()).map_or(0, |clock| clock.beat)
    }

    /// Counts a block, and starts the clock if it isn't running.
    fn run_lock_clock(&mut self, slot: Slot) {
        let old = self.lock_clock.get(&());
        let clock = match old {
            Some(old) => old.clone().after(slot, self.cheats_max(), self.rules().turn_ms),
            None => LockClock::beginning(0, slot),
        };
        if old != Some(&clock) {
            self.lock_clock.insert((), clock);
        }
    }
}
