//! Whether operators have the coins to pay a withdrawal within its 2 hours.
//!
//! This goes by their own reports (`floats`). One that reports too little takes away only its own
//! share, and one that reports too much leaves the lanes' limit (`backlog`) to decide. A withdrawal
//! with no deadline needs neither, so no report closes the timeout path. See `journal/quotes.md`.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::Amount;
use serde::{Deserialize, Serialize};
use tx_graph::OperatorId;

use crate::bridge::Settings;

/// Operators' coins, and the withdrawals with a deadline that wait for them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Liquidity {
    /// What each operator can front early enough to pay again after the deepest reorg. If none that
    /// is likely to pay has reported, this is empty and sets no limit.
    pub(super) wallets: Arc<BTreeMap<OperatorId, Amount>>,
    /// What the withdrawals that can still be paid in time add up to, until they are mined.
    pub(super) owed: Amount,
    /// The largest of them since the last Keelchain block.
    pub(super) largest: Amount,
}

impl Liquidity {
    /// Whether operators could pay this withdrawal in time, after those that wait.
    pub fn covers(&self, settings: &Settings, amount: Amount) -> bool {
        self.covers_parts(amount, settings.part_count(amount))
    }

    /// The same for `parts` payments of one size, each of which needs one operator that can afford it.
    ///
    /// Small payments get ahead of a large one that waits for a Take. So they must also leave a
    /// wallet that can afford the largest, if there is one now.
    pub(super) fn covers_parts(&self, amount: Amount, parts: u64) -> bool {
        let each = Amount::from_sat(amount.to_sat().div_ceil(parts.max(1)).max(1));
        let could_displace =
            each < self.largest && self.wallets.values().any(|coins| *coins >= self.largest);
        let beside_largest = sum([self.owed, amount]).checked_sub(self.largest).unwrap_or_default();
        self.afford(parts, each, self.owed)
            && (!could_displace || self.afford(1, self.largest, beside_largest))
    }

    /// Whether the wallets can afford `parts` payments of `each`, after they have paid `others`.
    ///
    /// Quay can't choose whose coins pay those, so it takes the worst case. A wallet can afford one
    /// part fewer once it has spent its odd coins, and then one fewer for each part's worth.
    fn afford(&self, parts: u64, each: Amount, others: Amount) -> bool {
        let able = || self.wallets.values().filter(|coins| **coins >= each);
        let affordable = able().map(|it| it.to_sat() / each.to_sat()).fold(0, u64::saturating_add);
        let Some(spare_parts) = affordable.checked_sub(parts) else {
            return self.wallets.is_empty();
        };
        let mut odd_coins = Vec::from_iter(able().map(|coins| *coins % each.to_sat()));
        odd_coins.sort_unstable();
        let too_many = spare_parts.saturating_add(1);
        odd_coins.truncate(too_many.try_into().unwrap_or(usize::MAX));
        let whole = each.checked_mul(too_many - odd_coins.len() as u64).unwrap_or(Amount::MAX);
        others <= sum(odd_coins.into_iter().chain([whole]))
    }

    /// The most that `operator` can pay to others, and still leave a wallet that can afford the
    /// largest withdrawal that is owed, whoever pays the rest. This is [`Self::afford`] for one part.
    /// There is no limit for an operator whose coins that doesn't count on.
    pub(super) fn spare(&self, operator: OperatorId) -> Option<Amount> {
        let largest = Some(self.largest.min(self.owed)).filter(|it| *it > Amount::ZERO)?;
        let own = self.wallets.get(&operator)?.checked_sub(largest)?;
        let others = self.wallets.iter().filter(|(id, _)| **id != operator);
        let others = Vec::from_iter(others.filter_map(|(_, coins)| coins.checked_sub(largest)));
        let (is_alone, theirs, rest) = (others.is_empty(), sum(others), self.owed - largest);
        let spare = sum([own, theirs]).checked_sub(rest).unwrap_or_default();
        (is_alone || theirs < rest).then_some(spare)
    }

    /// The most that one request could withdraw in time, in one part or in full ones.
    pub fn withdrawal_room(&self, settings: &Settings) -> Amount {
        let in_full_parts = |units: u64| match settings.batch_max.to_sat() {
            full if units > full => Amount::from_sat(units - units % full),
            _ => Amount::from_sat(units),
        };
        let (mut covered, mut too_much) = (0, Amount::MAX_MONEY.to_sat());
        while covered + 1 < too_much {
            let middle = covered.midpoint(too_much);
            match self.covers(settings, in_full_parts(middle)) {
                true => covered = middle,
                false => too_much = middle,
            }
        }
        in_full_parts(covered)
    }
}

/// Operators can report any amounts.
pub(super) fn sum(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    amounts.into_iter().fold(Amount::ZERO, |total, it| total.checked_add(it).unwrap_or(Amount::MAX))
}

/// A wallet can be asked for more than its operator reported.
pub(super) fn less(coins: Amount, spent: Amount) -> Amount {
    coins.checked_sub(spent).unwrap_or_default()
}
