//! Checks one certified row of Quay's state against the books at its height.

use bitcoin::{Amount, OutPoint};
use quay_state::bridge::{Deposit, DepositStatus, Withdrawal, WithdrawalId, WithdrawalStatus};
use quay_state::{AccountId, QuayHeight};

use crate::books::{Books, Holding};
use crate::chain::Kind;
use crate::findings::{Promise, Violations};
use crate::{rows::Row, units::signed};

pub fn check_row(books: &Books, at: QuayHeight, row: &Row, found: &mut Violations) {
    let mut report = |promise, text| found.add(promise, format!("after Quay block {at}, {text}"));
    match row {
        Row::Account(id, row) => {
            let balance = row.as_ref().map_or(Amount::ZERO, |account| account.balance);
            if let Err((promise, text)) = check_balance(books, at, id, balance) {
                report(promise, text);
            }
        }
        Row::Deposit(id, Some(row)) => {
            if let Err(what) = check_deposit(books, at, id, row) {
                report(Promise::MintedOnce, format!("deposit {id} {what}: {:?}", row.status));
            }
        }
        Row::Withdrawal(id, row) => {
            if let Err(what) = check_withdrawal(books, at, *id, row.as_ref()) {
                report(Promise::Paid, format!("withdrawal {id} {what}"));
            }
        }
        Row::Lock(id, row) => {
            if let Err(what) = books.locks.check(id, row.as_ref(), at) {
                report(Promise::Backed, format!("lock {id} {what}"));
            }
        }
        _ => {}
    }
}

/// Coins beyond the books came from nowhere. Coins short of them mean that something was undone.
fn check_balance(
    books: &Books,
    at: QuayHeight,
    id: &AccountId,
    shown: Amount,
) -> Result<(), (Promise, String)> {
    let Holding { balance, due } = books.accounts.at(id, at);
    let repaid = || books.stakes_repaid_to(books.accounts.find(id));
    let (promise, expected) = match signed(shown) {
        shown if shown > balance + due && shown > balance + due + repaid() => {
            (Promise::Backed, balance + due)
        }
        shown if shown < balance => (Promise::Final, balance),
        _ => return Ok(()),
    };
    let (shown, expected) = (shown.to_sat(), expected.to_sat());
    Err((promise, format!("account {id} shows {shown} units, where its history gives {expected}")))
}

fn check_deposit(
    books: &Books,
    at: QuayHeight,
    id: &OutPoint,
    row: &Deposit,
) -> Result<(), &'static str> {
    let chain = books.chain;
    let advance = books.advances.get(id).filter(|advance| advance.at <= at);
    if row.advance.map(|it| (it.lender, it.paid)) != advance.map(|it| (it.lender, it.paid)) {
        return Err("shows the wrong advance");
    }
    match (row.status, books.mints.get(id).filter(|mint| mint.at <= at)) {
        (DepositStatus::Minted { amount, sweep, .. }, Some(mint)) => {
            let is_right = (amount, sweep) == (mint.amount, chain[mint.sweep].txid);
            is_right.then_some(()).ok_or("is minted for the wrong Sweep or amount")
        }
        (DepositStatus::Minted { .. }, None) => Err("is minted with no buried Sweep"),
        (_, Some(_)) => Err("has a buried Sweep, and is not minted"),
        (DepositStatus::Refunded { .. }, None) => {
            let is_right = chain.spend_of(id).is_some_and(|(by, _)| {
                matches!(chain[by].kind, Kind::Refund | Kind::OverdueSweep(_))
            });
            is_right.then_some(()).ok_or("is written off with no Refund")
        }
        (DepositStatus::Lost { .. }, None) => {
            let is_right = chain.spend_of(id).is_some_and(|(by, _)| {
                !matches!(chain[by].kind, Kind::Refund | Kind::OverdueSweep(_))
            });
            is_right.then_some(()).ok_or("is shown as lost, though nobody took it")
        }
        _ => Ok(()),
    }
}

fn check_withdrawal(
    books: &Books,
    at: QuayHeight,
    id: WithdrawalId,
    row: Option<&Withdrawal>,
) -> Result<(), &'static str> {
    let part = books.withdrawals.get(id).filter(|part| part.escrowed_at <= at);
    let Some(part) = part else { return row.map_or(Ok(()), |_| Err("was never asked for")) };
    let by_now = |height: Option<QuayHeight>| height.is_some_and(|height| height <= at);
    let (is_settled, is_asked_back) = (by_now(part.settled_at), by_now(part.asked_back_at));
    let Some(row) = row else {
        return (is_settled || is_asked_back).then_some(()).ok_or("is gone, and was never paid");
    };
    let terms =
        (books.accounts.find(&row.account), books.chain.script(&row.script), row.amount, row.fee);
    if terms != (Some(part.account), part.script, part.amount, part.fee) {
        return Err("is not what its owner asked for");
    }
    let payout = part.payout.filter(|_| is_settled).map(|payout| books.chain[payout].txid);
    match row.status {
        WithdrawalStatus::Paid(by) if Some(by.txid) == payout => Ok(()),
        WithdrawalStatus::Paid(_) => Err("is marked paid by a transaction that doesn't pay it"),
        _ if is_settled => Err("has a buried payout, and is not marked paid"),
        WithdrawalStatus::Reclaimed(_) if !is_asked_back => Err("is sent back unasked"),
        _ => Ok(()),
    }
}
