//! The changes of balances that a block's other entries don't account for. No I/O.

use std::collections::BTreeMap;

use quay_state::bridge::BridgeEvent;
use quay_state::{Account, AccountAddress, AccountId, Event};

use super::{Adjustment, AdjustmentReason, Direction, Entry, Executed};

impl Adjustment {
    /// One that adds `units` to the balance, unless that is none.
    pub(super) fn of(
        account: AccountAddress,
        reason: AdjustmentReason,
        units: i128,
    ) -> Option<Self> {
        let direction = if units > 0 { Direction::In } else { Direction::Out };
        (units != 0).then_some(Self {
            account,
            reason,
            direction,
            amount: units.unsigned_abs() as u64,
        })
    }
}

impl Executed<'_> {
    /// What `entries` leave out. The last of them come from comparing balances, so a rule that moves
    /// coins in a new way can't leave an account's history short of its balance.
    pub(super) fn adjustments(&self, entries: &[Entry]) -> Vec<Adjustment> {
        let Self { before, after, block, .. } = *self;
        let balance = |row: Option<&Account>| row.map_or(0, |it| i128::from(it.balance.to_sat()));
        let mut all = Vec::new();
        let mut add = |reason, account, units: i128| {
            all.extend(Adjustment::of(after.address_of(account), reason, units));
        };
        if block.header.height.0 == 1 {
            for (id, row) in before.accounts.iter() {
                add(AdjustmentReason::Genesis, *id, balance(Some(row)));
            }
        }
        let changed = after.accounts.changes_since(&before.accounts);
        let mut rest: BTreeMap<AccountId, i128> =
            changed.map(|(id, old, new)| (*id, balance(new) - balance(old))).collect();
        for movement in entries.iter().flat_map(Entry::movements) {
            *rest.entry(movement.account).or_default() -= movement.units;
        }
        for event in self.events {
            if let Event::Bridge(BridgeEvent::FeeReturned { account, lender, amount, .. }) = *event
            {
                let units = i128::from(amount.to_sat());
                for (id, units) in [(lender, -units), (account, units)] {
                    add(AdjustmentReason::FeeReturned, id, units);
                    *rest.entry(id).or_default() -= units;
                }
            }
        }
        let rules = before.rules();
        if let Some(&proposer) = rules.sequencers.get(usize::from(block.header.proposer.0)) {
            let kept = block.body.requests.iter().map(|it| it.fee - rules.burned_of(it));
            let fees = kept.map(|it| i128::from(it.to_sat())).sum();
            add(AdjustmentReason::Fees, proposer, fees);
            *rest.entry(proposer).or_default() -= fees;
        }
        rest.into_iter().for_each(|(id, units)| add(AdjustmentReason::Membership, id, units));
        all
    }
}
