//! Deleting empty accounts. See `journal/empty-accounts.md`.
//!
//! A balance falls only by its account's own requests, so each request that leaves its account
//! empty queues it, and no step has to look for empty accounts.

use std::collections::BTreeSet;

use bitcoin::Amount;

use crate::{Account, AccountId, Day, MAX_LIFETIME, State, bridge::DepositStatus};

/// How many queued accounts a block looks at. They cost less than as many transfers.
const REVIEWED_MAX: usize = 2_048;

impl Account {
    /// If it is empty, a day by whose start all that it ever executed has expired.
    pub(crate) fn idle_from(&self) -> Option<Day> {
        (self.balance == Amount::ZERO).then(|| Day::after(self.nonces.latest_expiry()))
    }
}

impl State {
    pub(crate) fn queue_for_deletion(&mut self, id: AccountId, idle_from: Day) {
        if !self.emptied.contains(&(idle_from, id)) {
            self.emptied.insert((idle_from, id), ());
        }
    }

    /// Deletes accounts that are empty, and whose requests all expired [`MAX_LIFETIME`] ago. Until
    /// then their senders may want proofs, and a request that one of them replaced may be unexpired.
    pub(crate) fn delete_empty_accounts(&mut self) {
        let lifetime_ms = MAX_LIFETIME.as_secs() * 1_000;
        let Some(due) = self.time_ms.checked_sub(lifetime_ms).map(Day::of) else { return };
        let queue = self.emptied.iter().map(|(key, _)| *key).take_while(|(day, _)| *day <= due);
        let reviewed = Vec::from_iter(queue.take(REVIEWED_MAX));
        if reviewed.is_empty() {
            return;
        }
        let depositors = self.depositors_among(&reviewed.iter().map(|(_, id)| *id).collect());
        for key @ (_, id) in reviewed {
            self.emptied.remove(&key);
            // One that was used since has a later place in the queue, if it is empty again.
            let account = self.accounts.get(&id).filter(|it| !it.nonces.has_unkeyed_payouts());
            let idle_from = account.and_then(|it| it.idle_from());
            let Some(day) = idle_from.filter(|day| *day <= due && !self.policies.contains(&id))
            else {
                continue;
            };
            if self.newest_withdrawals.contains(&id) || depositors.contains(&id) {
                self.queue_for_deletion(id, Day::after(due.start()));
            } else {
                self.accounts.remove(&id);
                self.deleted_accounts.upsert((), |known| *known = day.start().max(*known));
            }
        }
    }

    /// Those of `accounts` that wait for a mint. Deposits have no index by account: every deposit
    /// would pay for one, and only the few blocks a day that delete accounts would read it.
    fn depositors_among(&self, accounts: &BTreeSet<AccountId>) -> BTreeSet<AccountId> {
        let waiting = self.deposits.iter().filter(|(_, it)| it.status == DepositStatus::Waiting);
        waiting.map(|(_, it)| it.account()).filter(|id| accounts.contains(id)).collect()
    }
}
