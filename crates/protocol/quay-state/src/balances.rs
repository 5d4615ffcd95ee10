//! Balances, and the only two ways to change one.

use bitcoin::Amount;

use crate::{Account, AccountId, Day, Nonces, Refusal, State, payment_counts::Counted};

impl State {
    /// Changes an account, creating it if need be. A new one may be a deleted one come back, so it
    /// claims to know only of requests that expire after all that deleted accounts executed, and
    /// to count only the payments since. One that is left empty is queued for deletion.
    pub(crate) fn change_account(&mut self, id: AccountId, change: impl FnOnce(&mut Account)) {
        let idle_from = self.accounts.upsert(id, |account| {
            if *account == Account::default()
                && let Some(&known_from) = self.deleted_accounts.get(&())
            {
                account.nonces = Nonces::none_from(known_from);
                account.counts.since = Day::of(known_from.time_ms());
            }
            change(account);
            account.idle_from()
        });
        if let Some(idle_from) = idle_from {
            self.queue_for_deletion(id, idle_from);
        }
    }

    /// An account's balance: zero if it doesn't exist.
    pub fn balance(&self, account: &AccountId) -> Amount {
        self.accounts.get(account).map_or(Amount::ZERO, |account| account.balance)
    }

    /// The sum of all balances, or the most that an amount can hold. It reads only the rows that no
    /// earlier call has.
    pub fn total_balance(&self) -> Amount {
        self.accounts.total_units().try_into().map_or(Amount::MAX, Amount::from_sat)
    }

    /// The fees that were burned since the genesis.
    pub fn total_burned(&self) -> Amount {
        self.burned.get(&()).copied().unwrap_or_default()
    }

    /// [`State::credit_as`], for coins that no transfer or crossing brings.
    pub(crate) fn credit(&mut self, account: AccountId, amount: Amount) {
        self.credit_as(Counted::Other, account, amount);
    }

    /// Adds coins to an account, creating it if need be. A credit of nothing is not counted.
    ///
    /// # Panics
    /// If the balance overflows. Coins only move, and the genesis' supply leaves room for all that
    /// Keelchain can hold, so that would mean that coins had been forged.
    pub(crate) fn credit_as(&mut self, counted: Counted, account: AccountId, amount: Amount) {
        if amount > Amount::ZERO {
            self.change_account(account, |account| {
                account.balance += amount;
                account.counts.add_credit(counted);
            });
        }
    }

    /// [`State::debit_as`], for coins that no transfer or crossing takes.
    pub(crate) fn debit(&mut self, account: AccountId, amount: Amount) -> Result<(), Refusal> {
        self.debit_as(Counted::Other, account, amount)
    }

    /// Takes coins from an account, or changes nothing.
    pub(crate) fn debit_as(
        &mut self,
        counted: Counted,
        account: AccountId,
        amount: Amount,
    ) -> Result<(), Refusal> {
        let debited = self.accounts.update(&account, |row| {
            row.balance = row.balance.checked_sub(amount)?;
            row.counts.add_debit(counted);
            Some(row.idle_from())
        });
        match debited.flatten() {
            Some(Some(idle_from)) => self.queue_for_deletion(account, idle_from),
            None if amount > Amount::ZERO => {
                return Err(Refusal::Overdraft { balance: self.balance(&account), amount });
            }
            _ => {}
        }
        Ok(())
    }
}
