//! Keeps [`Liquidity`] up to date as withdrawals, reports and blocks come.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{Amount, Txid};
use params::KeelHeight;
use tx_graph::OperatorId;

use super::{
    backlog::clearing_blocks,
    floats::TAKE_TO_PAYOUT_BLOCKS,
    liquidity::{less, sum},
};
use crate::State;
use crate::bridge::{Batch, BatchId, Liquidity, LotStatus, Payer};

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
            let mined = self.parts_of(*id).iter().map(|part| part.by).chain(batch.mined);
            let unreported = mined.filter_map(|by| {
                let (payer, amount) = self.fronted(*id, by.txid)?;
                (by.height > floats.get(&payer)?.as_of).then_some((payer, amount))
            });
            for (payer, amount) in unreported.chain(self.offered_beside_owed(*id, batch)) {
                wallets.entry(payer).and_modify(|coins| *coins = less(*coins, amount));
            }
        }
        self.set_liquidity(Liquidity { wallets: wallets.into(), ..self.liquid() });
    }

    /// Who fronts an approved Payout, and how much.
    fn fronted(&self, id: BatchId, txid: Txid) -> Option<(OperatorId, Amount)> {
        let Payer::Operator(operator, offer) = &self.attempts.get(&(id, txid))?.payer else {
            return None;
        };
        let rest = self.remainders.get(&(id, txid)).map_or(Amount::ZERO, |rest| rest.amount);
        Some((*operator, less(self.payable_from(id, offer.baton)?.amount, rest)))
    }

    /// The most that each operator has offered, in Payouts that can still be mined, for a batch that
    /// doesn't count as owed.
    pub(super) fn offered_beside_owed(
        &self,
        id: BatchId,
        batch: &Batch,
    ) -> BTreeMap<OperatorId, Amount> {
        let mut offered = BTreeMap::<OperatorId, Amount>::new();
        if batch.mined.is_some() || self.attempts_at(id).next().is_none() || self.is_owed(id, batch)
        {
            return offered;
        }
        let open = self.attempts_at(id);
        let open = open.filter(|(_, it)| self.spender(&it.payer.baton().outpoint).is_none());
        for (operator, amount) in open.filter_map(|(txid, _)| self.fronted(id, txid)) {
            let most = offered.entry(operator).or_default();
            *most = amount.max(*most);
        }
        offered
    }

    /// Takes an offer off its operator's wallet at once, so that the block's later requests see it.
    pub(super) fn take_from_wallet(&mut self, operator: OperatorId, amount: Amount) {
        let mut liquidity = self.liquid();
        let wallets = Arc::make_mut(&mut liquidity.wallets);
        wallets.entry(operator).and_modify(|coins| *coins = less(*coins, amount));
        self.set_liquidity(liquidity);
    }

    /// An idle block writes nothing.
    fn set_liquidity(&mut self, liquidity: Liquidity) {
        if liquidity != self.liquid() {
            self.liquidity.insert((), liquidity);
        }
    }

    /// The batches that operators have yet to pay, less any parts that are mined.
    pub(super) fn unpaid_batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().filter_map(|(id, batch)| self.unpaid_part(*id, batch))
    }

    fn unpaid_part<'a>(&'a self, id: BatchId, batch: &'a Batch) -> Option<&'a Batch> {
        let is_payable = batch.mined.is_none() && !batch.is_reclaimed && !batch.is_from_vault();
        let rest = || self.remainders.get(&(id, self.parts_of(id).last()?.by.txid));
        is_payable.then(|| rest().unwrap_or(batch))
    }

    /// Whether what is left of a batch counts in [`Liquidity::owed`].
    pub(super) fn is_owed(&self, id: BatchId, batch: &Batch) -> bool {
        self.unpaid_part(id, batch).is_some_and(|rest| self.has_a_deadline_to_meet(rest))
    }

    /// Whether any of its withdrawals is in time. Operators that are short pay other batches last.
    /// The youngest speaks for all, unless a split has mixed in some that have no deadline.
    pub(super) fn has_a_deadline_to_meet(&self, batch: &Batch) -> bool {
        let judged = if batch.is_split() { batch.withdrawals.len() } else { 1 };
        batch.withdrawals.iter().rev().take(judged).any(|id| self.is_in_time(id))
    }
}
