//! Keeps [`Liquidity`] up to date as withdrawals, reports and blocks come.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Amount;
use params::KeelHeight;
use tx_graph::OperatorId;

use super::{backlog::clearing_blocks, floats::TAKE_TO_PAYOUT_BLOCKS, liquidity::sum};
use crate::State;
use crate::bridge::{Batch, Liquidity, LotStatus, Payer};

impl State {
    /// Operators' coins, as of the last block.
    pub fn liquid(&self) -> Liquidity {
        self.liquidity.get(&()).cloned().unwrap_or_default()
    }

    pub(super) fn add_to_owed(&mut self, amount: Amount) {
        let part = amount / self.settings().part_count(amount).max(1);
        self.liquidity.upsert((), |liquidity| {
            (liquidity.owed, liquidity.largest) =
                (liquidity.owed + amount, liquidity.largest.max(part));
        });
    }

    /// Finds the largest withdrawal that is owed. That reads them all, so only a Keelchain block does.
    pub(crate) fn find_largest_owed(&mut self) {
        let in_time = self.unpaid_batches().filter(|batch| self.has_a_deadline_to_meet(batch));
        let batched = in_time.flat_map(|batch| batch.withdrawals.iter());
        let owed = batched.chain(self.queued.iter().map(|(id, _)| id));
        let largest = owed.filter_map(|id| self.withdrawals.get(id)).map(|row| row.amount).max();
        self.set_liquidity(Liquidity { largest: largest.unwrap_or_default(), ..self.liquid() });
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
