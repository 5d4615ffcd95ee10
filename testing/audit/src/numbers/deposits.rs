//! How each honest deposit ended, and how long it waited.

use std::collections::BTreeMap;

use bitcoin::OutPoint;

use super::{Numbers, wait_blocks};
use crate::books::Books;
use crate::chain::{Chain, Kind, TransactionIndex};
use crate::record::Deposit;

/// A deposit on the final chain, and the height of its block.
type Mined = (OutPoint, u32);

impl Numbers {
    /// Returns Keelchain's height at each mint.
    pub(super) fn add_deposits(&mut self, books: &Books) -> Vec<u32> {
        let chain = books.chain;
        let mut versions = BTreeMap::<_, Vec<&Deposit>>::new();
        for deposit in books.notes.deposits.iter().filter(|deposit| !deposit.hostile) {
            versions.entry(deposit.funding).or_default().push(deposit);
        }
        let (mut payments, mut mining_waits) = (Vec::new(), Vec::new());
        for (funding, versions) in &versions {
            let mut outpoints = versions.iter().map(|version| version.coin.outpoint);
            let mined = outpoints.find_map(|it| Some((it, chain.height_making(&it)?)));
            let is_double_spent = mined.is_none() && chain.spend_of(funding).is_some();
            if !is_double_spent {
                let due_ms =
                    versions.iter().map(|version| version.due_ms).min().unwrap_or_default();
                mining_waits.push(wait_blocks(chain.height_at(due_ms), mined.map(|(_, at)| at)));
                payments.push((*funding, mined));
            }
        }
        self.set_count("deposits_offered", versions.len());
        self.set_count("deposits_double_spent", versions.len() - payments.len());
        self.set_waits("deposit_mining_wait_blocks", mining_waits, &[99]);
        let backlog = backlog_max(chain, payments.iter().filter_map(|(_, mined)| *mined));
        self.set("signing_backlog_max", backlog as f64);
        self.add_deposit_endings(books, &payments)
    }

    /// Each payment comes after the coin that funds it. Returns Keelchain's height at each mint.
    fn add_deposit_endings(
        &mut self,
        books: &Books,
        payments: &[(OutPoint, Option<Mined>)],
    ) -> Vec<u32> {
        let (chain, notes) = (books.chain, books.notes);
        let (mut minted, mut refunded) = (Vec::new(), 0);
        let (mut waits, mut refund_waits) = (Vec::new(), Vec::new());
        let (mut spendable_waits, mut fast_waits) = (Vec::new(), Vec::new());
        for &(funding, mined) in payments {
            let Some((outpoint, height)) = mined else {
                waits.push(f64::INFINITY);
                spendable_waits.push(f64::INFINITY);
                self.leave_unfinished(format!("the deposit from {funding} is not mined"));
                continue;
            };
            let spend = chain.spend_of(&outpoint);
            let refund_due = notes.refunds_due_ms.get(&outpoint).map(|it| chain.height_at(*it));
            let tip_at = |at| chain.height_at(notes.confirmed_ms(at));
            let advanced = books.advances.get(&outpoint).map(|advance| tip_at(advance.at) + 1);
            if let Some(mint) = books.mints.get(&outpoint) {
                let tip = tip_at(mint.at);
                minted.push(tip);
                waits.push(wait_blocks(height, Some(tip + 1)));
                let spendable = wait_blocks(height, advanced.or(Some(tip + 1)));
                spendable_waits.push(spendable);
                let is_fast = chain.deposit(&outpoint).is_some_and(|(terms, _)| terms.fast);
                fast_waits.extend(is_fast.then_some(spendable));
            } else if let Some(spent) = spend.and_then(|it| returned_at(chain, it)) {
                refunded += 1;
                refund_waits.extend(refund_due.map(|due| wait_blocks(due, Some(spent))));
            } else {
                waits.push(f64::INFINITY);
                spendable_waits.push(wait_blocks(height, advanced));
                refund_waits.extend(refund_due.map(|_| f64::INFINITY));
                let state = if spend.is_some() { "swept and not minted" } else { "not swept" };
                self.leave_unfinished(format!("deposit {outpoint}, in block {height}, is {state}"));
            }
        }
        self.set_count("deposits_fast", fast_waits.len());
        self.set("deposit_fast_wait_blocks_mean", mean(&fast_waits));
        self.set_count("deposits_minted", minted.len());
        self.set_count("deposits_refunded", refunded);
        self.set_waits("deposit_wait_blocks", waits, &[50, 99, 100]);
        self.set("deposit_spendable_wait_blocks_mean", mean(&spendable_waits));
        self.set_waits("deposit_spendable_wait_blocks", spendable_waits, &[50, 99]);
        self.set_waits("refund_wait_blocks", refund_waits, &[100]);
        minted
    }
}

fn mean(waits: &[f64]) -> f64 {
    waits.iter().fold(0.0, |sum, it| sum + it) / waits.len().max(1) as f64
}

/// When a deposit that was spent so went back to its depositor.
fn returned_at(chain: &Chain, (spender, height): (TransactionIndex, u32)) -> Option<u32> {
    match chain[spender].kind {
        Kind::Refund => Some(height),
        Kind::OverdueSweep(_) => chain.unswept_at(spender),
        _ => None,
    }
}

/// The most deposits that were mined and unspent after any one block.
fn backlog_max(chain: &Chain, deposits: impl Iterator<Item = Mined>) -> i64 {
    let mut changes = vec![0i64; chain.height() as usize + 1];
    for (outpoint, height) in deposits {
        changes[height as usize] += 1;
        if let Some((_, spent)) = chain.spend_of(&outpoint) {
            changes[spent as usize] -= 1;
        }
    }
    let backlogs = changes.iter().scan(0, |backlog, change| {
        *backlog += change;
        Some(*backlog)
    });
    backlogs.max().unwrap_or_default()
}
