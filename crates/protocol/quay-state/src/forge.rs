//! Lets tests edit a state by hand, as a captured Quay could.
//!
//! `scripts/check-dependencies` fails if anything but a test names these traits. A Cargo feature would
//! hide them too, but then tests would compile every crate above this one a second time.

use bitcoin::Amount;

use crate::{AccountId, AccountTable, Holder, Refusal, State, Table};

/// Edits a table's rows, with no regard for the rules.
pub trait Forge<K, V> {
    /// Sets the value under `key`, and returns the one it replaces.
    fn insert(&mut self, key: K, value: V) -> Option<V>;

    /// Removes and returns the value under `key`.
    fn remove(&mut self, key: &K) -> Option<V>;

    /// Changes the value under `key` in place, if there is one.
    fn update<T>(&mut self, key: &K, change: impl FnOnce(&mut V) -> T) -> Option<T>;
}

impl<K: Ord + Clone, V: Clone, S: Holder<V>> Forge<K, V> for Table<K, V, S> {
    fn insert(&mut self, key: K, value: V) -> Option<V> {
        Table::insert(self, key, value)
    }

    fn remove(&mut self, key: &K) -> Option<V> {
        Table::remove(self, key)
    }

    fn update<T>(&mut self, key: &K, change: impl FnOnce(&mut V) -> T) -> Option<T> {
        Table::update(self, key, change)
    }
}

impl<V: Clone, const PREFIX: u8> Forge<AccountId, V> for AccountTable<V, PREFIX> {
    fn insert(&mut self, id: AccountId, value: V) -> Option<V> {
        AccountTable::insert(self, id, value)
    }

    fn remove(&mut self, id: &AccountId) -> Option<V> {
        AccountTable::remove(self, id)
    }

    fn update<T>(&mut self, id: &AccountId, change: impl FnOnce(&mut V) -> T) -> Option<T> {
        AccountTable::update(self, id, change)
    }
}

/// Makes and destroys coins on Quay.
pub trait ForgeCoins {
    /// Adds coins to an account.
    fn credit(&mut self, account: AccountId, amount: Amount);

    /// Takes coins from an account, or changes nothing.
    fn debit(&mut self, account: AccountId, amount: Amount) -> Result<(), Refusal>;
}

impl ForgeCoins for State {
    fn credit(&mut self, account: AccountId, amount: Amount) {
        State::credit(self, account, amount);
    }

    fn debit(&mut self, account: AccountId, amount: Amount) -> Result<(), Refusal> {
        State::debit(self, account, amount)
    }
}

impl crate::State {
    /// How many rows this thread has read from any table, for tests that work doesn't grow with one.
    pub fn rows_visited() -> u64 {
        crate::table::ROWS_VISITED.get()
    }
}
