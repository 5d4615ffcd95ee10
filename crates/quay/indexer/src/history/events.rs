//! The events that an entry gives each account, for webhooks. Each change of a balance is in exactly
//! one event, and only such an event has a type that calls for a credit. No I/O.

use quay_state::AccountAddress;

use super::{Cause, DepositStep, Entry, Record};

/// What one entry means to one of its parties.
#[derive(Debug, Clone, PartialEq)]
pub struct AccountEvent {
    /// The party.
    pub account: AccountAddress,
    /// Whether the party is a transfer's sender, a lock's payer or a deposit's lender. An entry has at most one event
    /// with each value.
    pub is_payers: bool,
    /// Its type, such as `deposit.minted`.
    pub name: String,
    /// The units that it added to the party's balance, fees included.
    pub change: i64,
}

impl Entry {
    /// Its events, with the payer's last.
    pub fn events(&self) -> Vec<AccountEvent> {
        let movements = self.movements();
        let event = |account, is_payers, name: &str| {
            let own = movements.iter().filter(|movement| movement.is_payers == is_payers);
            let change = own.map(|movement| movement.units).sum::<i128>() as i64;
            AccountEvent { account, is_payers, name: name.to_owned(), change }
        };
        let kind: &str = self.record.kind().into();
        let name = &self.record.state().map_or(kind.to_owned(), |state| format!("{kind}.{state}"));
        match &self.record {
            Record::Transfer(transfer) => {
                let sides =
                    [event(transfer.to, false, name), event(transfer.from, true, "transfer.sent")];
                sides.into_iter().filter(|side| side.change != 0).collect()
            }
            Record::Deposit(deposit) => {
                // The mint of an advanced deposit pays the lender, so the depositor is told no `minted`.
                let is_settled = deposit.lender.is_some() && deposit.state == DepositStep::Minted;
                let name = if is_settled { "deposit.settled" } else { name };
                let lenders = movements.iter().rfind(|movement| movement.is_payers);
                let lenders = lenders.zip(deposit.lender).map(|(movement, lender)| {
                    let is_repaid = movement.cause == Cause::Mint;
                    event(lender, true, if is_repaid { "advance.repaid" } else { "advance.paid" })
                });
                [event(deposit.account, false, name)].into_iter().chain(lenders).collect()
            }
            Record::Lock(lock) => vec![event(lock.to, false, name), event(lock.from, true, name)],
            Record::Withdrawal(withdrawal) => vec![event(withdrawal.account, false, name)],
            Record::Request(request) => vec![event(request.account, false, name)],
            Record::Adjustment(adjustment) => vec![event(adjustment.account, false, name)],
            Record::Claim(_)
            | Record::Challenge(_)
            | Record::Block(_)
            | Record::KeelchainBlock(_) => Vec::new(),
        }
    }
}
