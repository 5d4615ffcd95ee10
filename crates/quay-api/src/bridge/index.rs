//! Deposits by account. Quay's state has no such table, because execution has no use for one.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use bitcoin::OutPoint;
use ledger::bridge::Deposit;
use ledger::{AccountId, State, Table};

/// A deposit's place in its account's history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DepositCursor {
    /// One that a reorg took will be mined later than any other, if ever.
    mined_height: u32,
    pub(crate) outpoint: OutPoint,
}

impl fmt::Display for DepositCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.mined_height, self.outpoint)
    }
}

impl FromStr for DepositCursor {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (height, outpoint) = text.split_once('-').ok_or(())?;
        let mined_height = height.parse().map_err(drop)?;
        Ok(Self { mined_height, outpoint: outpoint.parse().map_err(drop)? })
    }
}

/// Catches up when it is asked, by the difference between the table as it was and as it is.
#[derive(Default)]
pub(crate) struct DepositIndex {
    indexed: Table<OutPoint, Deposit, Arc<Deposit>>,
    places: BTreeSet<(AccountId, DepositCursor)>,
}

impl DepositIndex {
    /// An account's deposits, newest first, starting at `from`.
    pub(crate) fn deposits_of(
        &mut self,
        state: &State,
        account: AccountId,
        from: Option<DepositCursor>,
    ) -> impl Iterator<Item = DepositCursor> {
        for (outpoint, old, new) in state.deposits.changes_since(&self.indexed) {
            let place = |deposit: &Deposit| {
                let mined_height = deposit.mined.map_or(u32::MAX, |height| height.0);
                (deposit.account(), DepositCursor { mined_height, outpoint: *outpoint })
            };
            old.map(|old| self.places.remove(&place(old)));
            self.places.extend(new.map(place));
        }
        self.indexed = state.deposits.clone();
        let from = from.unwrap_or_else(DepositCursor::newest);
        let older = self.places.range(..=(account, from)).rev();
        older.take_while(move |(owner, _)| *owner == account).map(|(_, cursor)| *cursor)
    }
}

impl DepositCursor {
    fn newest() -> Self {
        let txid = bitcoin::hashes::Hash::from_byte_array([u8::MAX; 32]);
        Self { mined_height: u32::MAX, outpoint: OutPoint::new(txid, u32::MAX) }
    }
}
