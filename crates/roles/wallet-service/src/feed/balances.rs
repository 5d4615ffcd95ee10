//! Checking that a list of changes leads from one certified balance to the next. No I/O.

use std::collections::HashSet;

use anyhow::{Context, ensure};
use bitcoin::Amount;
use indexer::history::AdjustmentReason;
use quay_state::Digest;

use super::checkpoint::Checkpoint;
use crate::history::{Change, Subject};

/// An indexer lists the credit that the first release didn't itemise, such as a balance from the genesis,
/// at the upgrade. It may have been spent long before, so it goes first here.
pub(super) fn bring_forward_old_credit(changes: &mut [Change]) {
    if let Some(place) = changes.iter().position(is_old_credit) {
        (changes[place].height, changes[place].time_ms) = (changes[0].height, changes[0].time_ms);
        changes[..=place].rotate_right(1);
    }
}

pub(super) fn is_old_credit(it: &Change) -> bool {
    matches!(it.subject, Subject::Adjustment { reason: Some(AdjustmentReason::BeforeUpgrade) })
        && it.change > 0
}

/// An indexer lists a block's changes by kind, so a debit may come before the credit that paid for it.
/// Such a block's credits go first here. Any other keeps its order, and so its entries' numbers.
pub(super) fn put_needed_credits_first(opening: u64, changes: &mut [Change]) {
    let mut balance = i128::from(opening);
    for block in changes.chunk_by_mut(|one, other| one.height == other.height) {
        let mut is_overdrawn = false;
        for change in &*block {
            balance += i128::from(change.change);
            is_overdrawn |= balance < 0;
        }
        if is_overdrawn {
            block.sort_by_key(|it| it.change < 0);
        }
    }
}

/// Follows a list from one checkpoint to another, a part at a time.
pub(super) struct Tally<'a> {
    pub balance: u64,
    time_ms: u64,
    seen: HashSet<Digest>,
    to: &'a Checkpoint,
}

impl<'a> Tally<'a> {
    pub fn new(from: &Checkpoint, to: &'a Checkpoint) -> Self {
        Self { balance: from.balance, time_ms: from.time_ms, seen: HashSet::new(), to }
    }

    /// The balance after each change. It fails unless they are in order of time, with none listed twice.
    pub fn add(&mut self, changes: &[Change]) -> anyhow::Result<Vec<u64>> {
        let mut balances = Vec::new();
        for change in changes {
            let is_in_order = (self.time_ms..=self.to.time_ms).contains(&change.time_ms);
            ensure!(is_in_order, "its times are out of order");
            for (cause, id) in change.payments() {
                let name = Digest::of("wallet/change", &(cause as u8, id));
                ensure!(self.seen.insert(name), "it lists a change twice");
            }
            let next = self.balance.checked_add_signed(change.change);
            let next = next.filter(|it| *it <= Amount::MAX_MONEY.to_sat());
            (self.balance, self.time_ms) =
                (next.context("its list gives an impossible balance")?, change.time_ms);
            balances.push(self.balance);
        }
        Ok(balances)
    }

    /// Fails unless the list has led to the certified balance.
    pub fn finish(self) -> anyhow::Result<()> {
        let (balance, proven) = (self.balance, self.to.balance);
        ensure!(balance == proven, "its list adds up to {balance} units, and Quay proves {proven}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn running_balances(
        from: &Checkpoint,
        changes: &[Change],
        to: &Checkpoint,
    ) -> anyhow::Result<Vec<u64>> {
        let mut tally = Tally::new(from, to);
        let balances = tally.add(changes)?;
        tally.finish().map(|()| balances)
    }

    #[test]
    fn a_debit_follows_the_credit_in_its_block_only_if_it_needs_that() {
        let balances_from = |balance| {
            let listed = [-3, 3].map(|change| {
                json!({ "cursor": "2-1", "height": 2, "time_ms": 0, "change": change,
                        "cause": "adjustment", "kind": "adjustment" })
            });
            let mut changes: Vec<Change> = serde_json::from_value(json!(listed)).unwrap();
            let mut ends = Checkpoint::default();
            ends.balance = balance;
            put_needed_credits_first(balance, &mut changes);
            running_balances(&ends, &changes, &ends).unwrap()
        };
        assert_eq!([2, 3].map(balances_from), [[5, 2], [0, 3]]);
    }

    #[test]
    fn a_balance_from_before_the_upgrade_is_credited_before_it_is_spent() {
        let mut changes: Vec<Change> = serde_json::from_value(json!([
            { "cursor": "2-1", "height": 2, "time_ms": 0, "change": -3,
              "cause": "withdrawal", "kind": "withdrawal", "id": 0 },
            { "cursor": "9-1", "height": 9, "time_ms": 0, "change": 3,
              "cause": "adjustment", "kind": "adjustment", "reason": "before_upgrade" },
        ]))
        .unwrap();
        let empty = &Checkpoint::default();
        assert!(running_balances(empty, &changes, empty).is_err());
        bring_forward_old_credit(&mut changes);
        assert_eq!(running_balances(empty, &changes, empty).unwrap(), [3, 0]);
    }
}
