//! Whether operators have the coins to pay a withdrawal within its 2 hours.
//!
//! This goes by their own reports (`floats`). One that reports too little takes away only its own
//! share, and one that reports too much leaves the lanes' limit (`backlog`) to decide. A withdrawal
//! with no deadline needs neither, so no report closes the timeout path. See `journal/quotes.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bitcoin::Amount;
use params::KeelHeight;
use serde::{Deserialize, Serialize};
use tx_graph::OperatorId;

use super::{backlog::clearing_blocks, floats::TAKE_TO_PAYOUT_BLOCKS};
use crate::State;
use crate::bridge::{Batch, LotStatus, Payer, Settings};

/// Operators' coins, and the withdrawals with a deadline that wait for them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Liquidity {
    /// What each operator can front early enough to pay again after the deepest reorg. If none that
    /// is likely to pay has reported, this is empty and sets no limit.
    wallets: Arc<[Amount]>,
    /// What the withdrawals that can still be paid in time add up to, until they are mined.
    owed: Amount,
}

impl Liquidity {
    /// Whether operators could pay this withdrawal in time, after those that wait.
    pub fn covers(&self, settings: &Settings, amount: Amount) -> bool {
        self.covers_parts(amount, settings.part_count(amount))
    }

    /// The same for `parts` payments of one size, each of which needs one operator that can afford it.
    ///
    /// Quay can't choose whose coins pay what is owed, so it takes the worst case. A wallet can
    /// afford one part fewer once it has spent its odd coins, and then one fewer for each part's worth.
    pub(super) fn covers_parts(&self, amount: Amount, parts: u64) -> bool {
        let each = Amount::from_sat(amount.to_sat().div_ceil(parts.max(1)).max(1));
        let able = || self.wallets.iter().filter(|coins| **coins >= each);
        let affordable = able().map(|it| it.to_sat() / each.to_sat()).fold(0, u64::saturating_add);
        let Some(spare_parts) = affordable.checked_sub(parts) else {
            return self.wallets.is_empty();
        };
        let mut odd_coins = Vec::from_iter(able().map(|coins| *coins % each.to_sat()));
        odd_coins.sort_unstable();
        let too_many = spare_parts.saturating_add(1);
        odd_coins.truncate(too_many.try_into().unwrap_or(usize::MAX));
        let whole = each.checked_mul(too_many - odd_coins.len() as u64).unwrap_or(Amount::MAX);
        self.owed <= sum(odd_coins.into_iter().chain([whole]))
    }

    /// The most that one request could withdraw in time, as could any smaller one.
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

impl State {
    /// Operators' coins, as of the last block.
    pub fn liquid(&self) -> Liquidity {
        self.liquidity.get(&()).cloned().unwrap_or_default()
    }

    pub(super) fn add_to_owed(&mut self, amount: Amount) {
        self.liquidity.upsert((), |liquidity| liquidity.owed += amount);
    }

    /// Recomputes what is owed, given the amount that is `queued`.
    pub(super) fn count_owed(&mut self, queued: Amount) {
        let in_time = self.unpaid_batches().filter(|batch| self.has_a_deadline_to_meet(batch));
        let owed = queued + in_time.map(|batch| batch.amount).sum();
        self.set_liquidity(Liquidity { owed, ..self.liquid() });
    }

    /// Recomputes what each operator can front in time. Every block does, since a report, an offer
    /// or a list of absentees can change that.
    pub(crate) fn count_wallets(&mut self) {
        let last = self.tip() + clearing_blocks(self.params());
        let is_in_time =
            |taken: KeelHeight| taken.0 <= last.0.saturating_sub(TAKE_TO_PAYOUT_BLOCKS);
        let floats = BTreeMap::from_iter(self.reported_floats());
        let mut wallets = BTreeMap::from_iter(floats.iter().map(|(id, float)| {
            let takes = float.takes.iter().filter(|(height, _)| is_in_time(*height));
            (*id, sum(takes.map(|(_, amount)| *amount).chain([float.coins])))
        }));
        for (_, lot) in self.vault().claimed() {
            if let LotStatus::Reserved(held) = &lot.status
                && let Some(coins) = wallets.get_mut(&held.operator)
                && is_in_time(self.expected_take(held, floats[&held.operator]))
            {
                *coins = sum([*coins, lot.output.value]);
            }
        }
        for (id, batch) in self.batches.iter() {
            // A report follows the block that it tells of, and counts the coins of unmined Payouts.
            let is_spent = |operator: &OperatorId, txid| match batch.mined {
                Some(by) => by.txid == txid && by.height > floats[operator].as_of,
                None => !self.has_a_deadline_to_meet(batch),
            };
            let payers = self.attempts_at(*id).filter_map(|(txid, attempt)| match &attempt.payer {
                Payer::Operator(by, _) if floats.contains_key(by) && is_spent(by, txid) => {
                    Some(*by)
                }
                _ => None,
            });
            for payer in BTreeSet::from_iter(payers) {
                let coins = wallets.entry(payer).or_default();
                *coins = coins.checked_sub(batch.amount).unwrap_or_default();
            }
        }
        self.set_liquidity(Liquidity { wallets: wallets.into_values().collect(), ..self.liquid() });
    }

    /// An idle block writes nothing.
    fn set_liquidity(&mut self, liquidity: Liquidity) {
        if liquidity != self.liquid() {
            self.liquidity.insert((), liquidity);
        }
    }

    /// The batches that operators have yet to pay, less any parts that are mined.
    pub(super) fn unpaid_batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().filter_map(|(id, batch)| {
            let is_payable = batch.mined.is_none() && !batch.is_reclaimed && !batch.is_from_vault();
            let rest = || self.remainders.get(&(*id, self.parts_of(*id).last()?.by.txid));
            is_payable.then(|| rest().unwrap_or(batch))
        })
    }

    /// Whether its youngest withdrawal is in time. Operators that are short pay other batches last.
    pub(super) fn has_a_deadline_to_meet(&self, batch: &Batch) -> bool {
        batch.withdrawals.last().is_some_and(|youngest| self.is_in_time(youngest))
    }
}

/// Operators can report any amounts.
pub(super) fn sum(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    amounts.into_iter().fold(Amount::ZERO, |total, it| total.checked_add(it).unwrap_or(Amount::MAX))
}
