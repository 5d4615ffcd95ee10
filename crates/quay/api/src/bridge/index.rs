//! An index of the state's deposits by account. The state has no such table, because execution has
//! no use for one.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::OutPoint;
use quay_state::bridge::{Cursor, Deposit};
use quay_state::{AccountId, State, Table};

/// The index, of the state that it was last updated to.
#[derive(Default)]
pub(crate) struct DepositIndex {
    indexed: Table<OutPoint, Deposit, Arc<Deposit>>,
    places: BTreeSet<(AccountId, Cursor)>,
}

impl DepositIndex {
    /// Takes in the rows of the deposits table that have changed since the last time.
    pub(crate) fn update(&mut self, state: &State) {
        for (outpoint, old, new) in state.deposits.changes_since(&self.indexed) {
            let place = |row: &Deposit| (row.account(), Cursor::of_deposit(*outpoint, row));
            old.map(|old| self.places.remove(&place(old)));
            self.places.extend(new.map(place));
        }
        self.indexed = state.deposits.clone();
    }

    /// An account's deposits, newest first, starting at `from`.
    pub(crate) fn deposits_of(
        &self,
        account: AccountId,
        from: Cursor,
    ) -> impl Iterator<Item = Cursor> {
        let older = self.places.range(..=(account, from)).rev();
        older.take_while(move |(owner, _)| *owner == account).map(|(_, cursor)| *cursor)
    }
}
