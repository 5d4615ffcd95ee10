//! The entries for what happened on Quay alone, from the tallies that it dates.

use std::{cmp::Reverse, collections::BTreeMap};

use quay_state::{AccountId, State, bridge::Tallied};

use crate::{Entry, Item, units};

/// An operator's or a lender's changes on Quay, newest first.
pub fn entries_on_quay(state: &State, account: AccountId) -> Vec<Entry> {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    for (tallied, block, (time_ms, amount)) in state.dated_tallies_of(account) {
        let (what, signs) = meaning(tallied);
        let changes = signs.iter().map(|&(item, sign)| (item, sign * units(amount)));
        parts.entry(Reverse((time_ms, block.0, what))).or_default().extend(changes);
    }
    let entry = |(Reverse((time_ms, block, what)), parts): (Reverse<(u64, _, _)>, _)| {
        Entry::new((block, (time_ms / 1_000).try_into().unwrap_or(u32::MAX)), None, what, parts)
    };
    parts.into_iter().map(entry).collect()
}

/// What a tally's entries are called, and the sign with which it adds to each item.
fn meaning(tallied: Tallied) -> (&'static str, &'static [(Item, i64)]) {
    use Item::*;
    match tallied {
        Tallied::Bounties => ("Bounty", &[(Balance, 1), (Bounties, 1)]),
        Tallied::BondLost => ("Bond lost", &[(Bond, -1), (BondLost, -1)]),
        Tallied::CreditForfeited => ("Credit forfeited", &[(Owed, -1), (CreditLost, -1)]),
        Tallied::Cashed => ("Repaid on Quay", &[(Owed, -1), (Balance, 1), (Cashed, 1)]),
        Tallied::OfferFees => ("The day's offers", &[(Balance, -1), (OfferFees, -1)]),
        Tallied::Advanced => ("The day's advances", &[(Balance, -1), (Lent, 1), (Advanced, 1)]),
        Tallied::AdvancesRepaid => ("The day's mints", &[(Lent, -1), (Earned, -1)]),
        Tallied::Minted => ("The day's mints", &[(Balance, 1), (Earned, 1), (Minted, 1)]),
        Tallied::WrittenOff => ("The day's losses", &[(Lent, -1), (WrittenOff, -1)]),
        Tallied::RequestFees => ("The day's fees", &[(Balance, -1), (RequestFees, -1)]),
        Tallied::Sent => ("Sent that day", &[(Balance, -1), (MovedOnQuay, -1)]),
        Tallied::Received => ("Received that day", &[(Balance, 1), (MovedOnQuay, 1)]),
        Tallied::StakesCharged => ("The day's shares of stakes", &[(Owed, -1), (StakeShares, -1)]),
        Tallied::StakesRepaid => ("The day's shares of stakes", &[(Balance, 1), (StakeShares, 1)]),
        // Each Payout has an entry of its own.
        Tallied::Credited => ("Payouts", &[]),
    }
}
