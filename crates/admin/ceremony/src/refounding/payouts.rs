//! Settling each withdrawal once. Whatever pays one spends a baton, on any side of a fork, so
//! following the batons finds every payment that the kept state has not settled.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use bitcoin::{Amount, OutPoint, Transaction, TxOut, Txid};
use quay_state::bridge::{Withdrawal, WithdrawalStatus};
use quay_state::{AccountId, State};
use tx_graph::Payout;

use super::books::{Books, Column, Crossing, add, take};
use super::chain::Chain;
use super::old_bridge::{OldBridge, account_of};

/// The spends of batons on which Keelchain and the kept state differ.
pub(super) struct Payouts<'a> {
    old: &'a OldBridge,
    undone: &'a [&'a Transaction],
    /// In the order of their blocks.
    unsettled: BTreeMap<(u32, Txid), Transaction>,
}

/// The operator that fronted a Payout, and the credit that the Payout states.
pub(super) fn fronted(old: &OldBridge, payout: &Transaction) -> Option<(AccountId, Amount)> {
    let script = |vout: u32| Some(&payout.output.get(vout as usize)?.script_pubkey);
    old.baton_scripts.get(script(Payout::BATON_VOUT)?)?;
    let operator = old.operator_scripts.get(script(Payout::RECEIPT_VOUT)?)?;
    Some((*operator, Payout::credit_stated_by(payout)?))
}

/// The withdrawals that `state` knows each transaction to pay.
fn paid_by(state: &State) -> BTreeMap<Txid, Vec<&Withdrawal>> {
    let mut paid = BTreeMap::<_, Vec<_>>::new();
    for (&(id, txid), attempt) in state.attempts.iter() {
        if !matches!(attempt.payer, quay_state::bridge::Payer::Nobody(_))
            && let Some(batch) = state.settled_by(id, txid)
        {
            paid.insert(
                txid,
                batch.withdrawals.iter().filter_map(|it| state.withdrawals.get(it)).collect(),
            );
        }
    }
    for (_, row) in state.withdrawals.iter() {
        if let WithdrawalStatus::Paid(by) = row.status {
            paid.entry(by.txid).or_default().push(row);
        }
    }
    paid
}

impl<'a> Payouts<'a> {
    pub async fn find(
        old: &'a OldBridge,
        undone: &'a [&'a Transaction],
        chain: &impl Chain,
    ) -> anyhow::Result<Self> {
        let mut batons =
            BTreeSet::from_iter(old.kept().lanes.iter().map(|(_, it)| it.baton.outpoint));
        batons.extend(undone.iter().filter_map(|it| Some(it.input.first()?.previous_output)));
        let mut unsettled = BTreeMap::new();
        while let Some(baton) = batons.pop_first() {
            let is_baton = |it: &TxOut| old.baton_scripts.contains(&it.script_pubkey);
            if chain.output(baton).await?.is_some_and(|it| is_baton(&it))
                && let Some((height, spender)) = chain.spender(baton).await?
            {
                let (txid, outputs) = (spender.compute_txid(), (0..).zip(&spender.output));
                batons.extend(
                    outputs.filter(|it| is_baton(it.1)).map(|it| OutPoint::new(txid, it.0)),
                );
                unsettled.insert((height, txid), spender);
            }
        }
        Ok(Self { old, undone, unsettled })
    }

    /// The kept state's withdrawals that no Payout which it settled, and which still stands, has paid.
    fn open(&self) -> impl Iterator<Item = &'a Withdrawal> {
        let undone = BTreeSet::from_iter(self.undone.iter().map(|it| it.compute_txid()));
        self.old.kept().withdrawals.iter().map(|(_, row)| row).filter(move |row| match row.status {
            WithdrawalStatus::Paid(by) => undone.contains(&by.txid),
            WithdrawalStatus::Reclaimed(_) => false,
            _ => true,
        })
    }

    /// Returns every open withdrawal to its account, and takes back what undone Payouts earned: their
    /// shares for stakes from those that were repaid, and the rest from their operators.
    pub fn return_escrow(
        &self,
        books: &mut Books,
        charges: &mut Vec<(AccountId, Amount)>,
    ) -> anyhow::Result<()> {
        self.open().for_each(|it| add(&mut books.balances, it.account, it.amount + it.fee));
        // A depositor can dress its Refund up as a Payout, so only one that paid a withdrawal counts.
        let (kept, known) = (self.old.kept(), paid_by(self.old.kept()));
        for payout in self.undone.iter().filter(|it| known.contains_key(&it.compute_txid())) {
            let Some((payer, mut credit)) = fronted(self.old, payout) else { continue };
            let shares = kept.stake_shares.get(&payout.compute_txid());
            for &(repaid, share) in shares.into_iter().flatten() {
                charges.push((account_of(kept, repaid)?, share));
                credit = credit.checked_sub(share).context("a share exceeds its Payout")?;
            }
            charges.push((payer, credit));
        }
        Ok(())
    }

    /// Charges each payment to the account that asked for it, and gives its operator what that yields.
    /// The kept side's own go first, since it had set their escrow aside.
    /// The others get nothing of what their accounts owe the vault for `taken` lots.
    pub fn settle(&self, books: &mut Books, taken: &Column) {
        let mut arrears = Vec::new();
        let known = Vec::from_iter(self.old.sides.iter().map(paid_by));
        let mut open = BTreeMap::<TxOut, Vec<&Withdrawal>>::new();
        // A reorg may have undone a Void, and let in the Payout that it had beaten.
        let rows = self.old.kept().withdrawals.iter().map(|(_, row)| row);
        let reclaimed = rows.filter(|it| matches!(it.status, WithdrawalStatus::Reclaimed(_)));
        self.open().chain(reclaimed).for_each(|it| open.entry(it.output()).or_default().push(it));
        let mut payouts = Vec::from_iter(&self.unsettled);
        payouts.sort_by_key(|((_, txid), _)| {
            known.iter().position(|it| it.contains_key(txid)).unwrap_or(known.len())
        });
        for ((_, txid), payout) in payouts {
            let mut close = |output: &TxOut, account: Option<AccountId>| {
                let same = open.get_mut(output)?;
                let place =
                    same.iter().position(|it| account.is_none_or(|own| own == it.account))?;
                Some(same.remove(place))
            };
            // No side knows a rival Payout that won after a deep reorg, so its outputs say whom it paid.
            let paid = match known.iter().find_map(|it| it.get(txid)) {
                Some(paid) => {
                    paid.iter().for_each(|it| _ = close(&it.output(), Some(it.account)));
                    paid.clone()
                }
                None => payout.output.iter().skip(1).filter_map(|it| close(it, None)).collect(),
            };
            let (operator, mut credit) = fronted(self.old, payout).unzip();
            operator.zip(credit).inspect(|it| add(&mut books.unbacked_credit, it.0, it.1));
            for row in paid {
                let debt = row.amount + row.fee;
                let earned = credit.unwrap_or_default().min(debt);
                credit = credit.map(|it| it - earned);
                let kept_units = taken.get(&row.account).filter(|_| !known[0].contains_key(txid));
                let mut due = Due {
                    account: row.account,
                    kept_units: kept_units.copied().unwrap_or_default(),
                    debt,
                    earned: operator.map(|it| (it, earned)),
                };
                due.collect(books);
                arrears.push(due);
            }
            books.unattributed.extend(credit.filter(|it| *it > Amount::ZERO).map(|it| (*txid, it)));
        }
        // An operator may have earned its lots only after a withdrawal of its own.
        arrears.iter_mut().for_each(|due| due.collect(books));
        let unpaid = open
            .into_values()
            .flatten()
            .filter(|it| !matches!(it.status, WithdrawalStatus::Reclaimed(_)));
        let unpaid = BTreeSet::from_iter(unpaid.map(std::ptr::from_ref));
        let rows = self
            .old
            .kept()
            .withdrawals
            .iter()
            .filter(|(_, it)| unpaid.contains(&std::ptr::from_ref(*it)));
        books.crossings.extend(rows.map(|(id, it)| Crossing {
            account: it.account,
            ending: "withdrawal_returned",
            id: id.0.to_string(),
            amount: it.amount + it.fee,
        }));
    }
}

/// What an account has yet to pay for one withdrawal.
struct Due {
    account: AccountId,
    /// This much of its balance is not to be touched.
    kept_units: u128,
    debt: Amount,
    /// The operator that fronted it, and its credit for that which nothing backs yet.
    earned: Option<(AccountId, Amount)>,
}

impl Due {
    fn collect(&mut self, books: &mut Books) {
        let held = books.balances.get(&self.account).copied().unwrap_or_default();
        let spare = u64::try_from(held.saturating_sub(self.kept_units)).unwrap_or(u64::MAX);
        let recovered = self.debt.min(Amount::from_sat(spare));
        take(&mut books.balances, self.account, recovered);
        self.debt -= recovered;
        if let Some((operator, unbacked)) = &mut self.earned {
            let backed = recovered.min(*unbacked);
            *unbacked -= backed;
            take(&mut books.unbacked_credit, *operator, backed);
            add(&mut books.balances, *operator, backed);
        }
    }
}
