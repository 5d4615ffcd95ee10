//! What each entry did to balances. An account's movements add up to its balance. No I/O.

use quay_state::{AccountAddress, AccountId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{DepositStep, Direction, Entry, Kind, Record, Term, WithdrawalStep};

/// What changed a balance. `fee` is that of a request which moved nothing else.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is as its name says")]
pub enum Cause {
    Transfer,
    Advance,
    Mint,
    Withdrawal,
    Reclaim,
    Fee,
    Adjustment,
}

/// Coins that came into one account, or went out of it.
pub(super) struct Movement {
    pub(super) account: AccountId,
    pub(super) cause: Cause,
    /// The key of the list that has it.
    pub(super) term: Term,
    /// Whether it is that of a transfer's sender or a deposit's lender.
    pub(super) is_payers: bool,
    /// Negative if they went out.
    pub(super) units: i128,
}

impl Term {
    /// The list of an account's movements of one kind and direction.
    ///
    /// A deposit or a withdrawal is in its account's own list from its first entry on, and its credit
    /// comes in a later one. So those credits have lists to themselves. A lock has no movements, so its
    /// list of them is one that stays empty.
    pub fn movements(account: AccountId, kind: Kind, direction: Direction) -> Self {
        match (kind, direction) {
            (Kind::Deposit | Kind::Withdrawal, Direction::In) | (Kind::Lock, _) => {
                Self::Credit(account, kind)
            }
            _ => Self::Account(account, kind, direction),
        }
    }
}

impl Entry {
    /// Its credits and debits, fees included.
    pub(super) fn movements(&self) -> Vec<Movement> {
        use Direction::{In, Out};
        let mut all = Vec::new();
        let mut add = |cause, who: AccountAddress, direction, parts: &[u64]| {
            let (account, sum) = (who.id(), parts.iter().copied().map(i128::from).sum::<i128>());
            let term = Term::movements(account, self.record.kind(), direction);
            let units = if direction == In { sum } else { -sum };
            let is_payers = match (&self.record, cause) {
                (Record::Deposit(deposit), Cause::Mint) => deposit.lender.is_some(),
                (_, Cause::Transfer | Cause::Advance) => direction == Out,
                _ => false,
            };
            all.push(Movement { account, cause, term, is_payers, units });
        };
        match &self.record {
            Record::Transfer(it) => {
                add(Cause::Transfer, it.from, Out, &[it.amount, it.fee]);
                add(Cause::Transfer, it.to, In, &[it.amount]);
            }
            Record::Deposit(it) => {
                // Later entries name the lender too, but only this one puts the deposit in its list.
                let is_new = |lender: &AccountAddress| {
                    let list = Term::Account(lender.id(), Kind::Deposit, Out);
                    self.indexed_terms().any(|term| term == list)
                };
                // What an Unsweep returns has a lender, who paid for the deposit that it came from.
                let paid = it.advanced.filter(|paid| *paid > 0);
                if let Some((lender, paid)) = it.lender.filter(is_new).zip(paid) {
                    add(Cause::Advance, lender, Out, &[paid]);
                    add(Cause::Advance, it.account, In, &[paid]);
                }
                if let (DepositStep::Minted, Some(minted)) = (it.state, it.minted) {
                    add(Cause::Mint, it.lender.unwrap_or(it.account), In, &[minted]);
                }
            }
            Record::Withdrawal(it) => {
                // Only a withdrawal's first entry has its request.
                if it.request.is_some() {
                    let parts = [it.amount, it.fee, it.request_fee.unwrap_or(0)];
                    add(Cause::Withdrawal, it.account, Out, &parts);
                }
                if it.state == WithdrawalStep::Reclaimed {
                    add(Cause::Reclaim, it.account, In, &[it.amount, it.fee]);
                }
            }
            Record::Request(it) if it.fee > 0 => add(Cause::Fee, it.account, Out, &[it.fee]),
            Record::Adjustment(it) => {
                add(Cause::Adjustment, it.account, it.direction, &[it.amount])
            }
            _ => {}
        }
        all
    }
}
