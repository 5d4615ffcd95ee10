//! What the old bridge owes each account, by rank.

use std::collections::BTreeMap;

use bitcoin::{Amount, Txid};
use quay_state::AccountId;

/// Units by account. The sums are wide, so that no certified row can overflow them.
pub(super) type Column = BTreeMap<AccountId, u128>;

/// The debts, in the order in which they are paid.
#[derive(Default)]
pub(super) struct Books {
    /// Balances, escrow, and the credit that some user's escrow backs.
    pub balances: Column,
    pub bonds: Column,
    /// What operators fronted on another side of a fork, for users who had spent it on this one.
    pub unbacked_credit: Column,
    /// The crossings that these books end otherwise than the kept state shows.
    pub crossings: Vec<Crossing>,
    /// Payouts of withdrawals that no state has, with the credit for those. Nobody can be charged.
    pub unattributed: Vec<(Txid, Amount)>,
}

/// A change of a balance that neither bridge's history has.
#[derive(Clone, serde::Serialize)]
pub(crate) struct Crossing {
    #[serde(skip)]
    pub account: AccountId,
    /// `deposit_minted`, `fee_returned`, `mint_undone` or `withdrawal_returned`.
    pub ending: &'static str,
    /// A deposit's outpoint, or a withdrawal's number on the old bridge.
    pub id: String,
    pub amount: Amount,
}

pub(super) fn add(column: &mut Column, account: AccountId, amount: Amount) {
    *column.entry(account).or_default() += u128::from(amount.to_sat());
}

/// Takes as much of `amount` as is there, and returns the rest.
pub(super) fn take(column: &mut Column, account: AccountId, amount: Amount) -> Amount {
    let held = column.entry(account).or_default();
    let taken = amount.to_sat().min(u64::try_from(*held).unwrap_or(u64::MAX));
    *held -= u128::from(taken);
    amount - Amount::from_sat(taken)
}

impl Books {
    /// Charges an account for coins that it got from the vault, against all that it is owed.
    pub fn charge(&mut self, account: AccountId, amount: Amount) {
        let columns = [&mut self.balances, &mut self.bonds, &mut self.unbacked_credit];
        columns.into_iter().fold(amount, |rest, column| take(column, account, rest));
    }
}
