//! Checking that a list of changes leads from one certified balance to the next. No I/O.

use std::collections::HashSet;

use anyhow::{Context, ensure};
use bitcoin::Amount;
use indexer::history::AdjustmentReason;

use super::checkpoint::Checkpoint;
use crate::history::{Change, Subject};

/// An indexer lists the credit that the first release didn't itemise, such as a balance from the genesis,
/// at the upgrade. It may have been spent long before, so it goes first here.
pub(super) fn bring_forward_old_credit(changes: &mut [Change]) {
    let is_old = |it: &Change| {
        matches!(it.subject, Subject::Adjustment { reason: Some(AdjustmentReason::BeforeUpgrade) })
    };
    if let Some(place) = changes.iter().position(|it| is_old(it) && it.change > 0) {
        (changes[place].height, changes[place].time_ms) = (changes[0].height, changes[0].time_ms);
        changes[..=place].rotate_right(1);
    }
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

/// The balance after each change. It fails unless they lead from one checkpoint to the other, in
/// order of time, with none listed twice.
pub(super) fn running_balances(
    from: &Checkpoint,
    changes: &[Change],
    to: &Checkpoint,
) -> anyhow::Result<Vec<u64>> {
    let (mut balance, mut time_ms) = (from.balance, from.time_ms);
    let (mut balances, mut seen) = (Vec::new(), HashSet::with_capacity(changes.len()));
    for change in changes {
        ensure!((time_ms..=to.time_ms).contains(&change.time_ms), "its times are out of order");
        let id = change.subject.names().0;
        ensure!(id.is_none() || seen.insert((change.cause as u8, id)), "it lists a change twice");
        let next = balance.checked_add_signed(change.change);
        let next = next.filter(|it| *it <= Amount::MAX_MONEY.to_sat());
        (balance, time_ms) =
            (next.context("its list gives an impossible balance")?, change.time_ms);
        balances.push(balance);
    }
    let proven = to.balance;
    ensure!(balance == proven, "its list adds up to {balance} units, and Quay proves {proven}");
    Ok(balances)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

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
