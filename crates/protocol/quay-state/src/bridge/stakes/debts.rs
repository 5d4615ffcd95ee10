//! Repaying, out of withdrawals' fees, the operators that front Quay's stake trees. See
//! `journal/stakes-from-fees.md`.
//!
//! The last units of a tree's price name the operator that paid it. Quay owes that operator for each
//! stake output once it has a use for it, so one that buys too many gains no claim on others' fees.
//! While anything is owed, each buried Payout gives part of its fees to the oldest debt. Debts are paid
//! only in that way, so they are no claim on the vault.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint, Txid};
use tx_graph::{Claimant, OperatorId, StakeTree};

use crate::State;
use crate::bridge::{Batch, BridgeEvent, StakeDebt, Step, Tallied, TreeId};

/// What a root holds beyond its tree's price, to name operator 0. Each later one is a unit more.
const FIRST_NAME_UNITS: u64 = 1_000;
/// A Payout gives at most its fee for capital divided by this. Its fee for bytes is left whole.
const FEE_PER_SHARE: u64 = 2;
/// The most debts that one Payout pays into.
const DEBTS_PER_PAYOUT_MAX: usize = 4;

impl State {
    /// What `operator` pays to Quay's stake script, to front a tree of `count` stake outputs.
    pub fn fronting_price(&self, operator: OperatorId, count: u32) -> Option<Amount> {
        let (owner, stake_size) = (Claimant::Quay, self.params().quay_stake_size());
        let tree = StakeTree { owner, root: OutPoint::null(), stake_size, count };
        let name = Amount::from_sat(FIRST_NAME_UNITS + u64::from(operator.0));
        tree.root_value(self.donation_context()).ok()?.checked_add(name)
    }

    /// The operator that a root names by holding `surplus` beyond its price.
    pub(super) fn operator_named_by(&self, surplus: Amount) -> Option<OperatorId> {
        let id = OperatorId(surplus.to_sat().checked_sub(FIRST_NAME_UNITS)?.try_into().ok()?);
        self.operators.contains(&id).then_some(id)
    }

    /// What Quay owes an operator for stake outputs that it has a use for, and what the operator has
    /// fronted beyond those.
    pub fn owed_for_stakes(&self, operator: OperatorId) -> (Amount, Amount) {
        let own = self.stake_debts.iter().filter(|(_, debt)| debt.operator == operator);
        own.fold(Default::default(), |(due, later), (_, debt)| {
            (due + debt.due, later + debt.not_yet_due)
        })
    }

    /// Makes due the price of each fronted stake output that has been handed out, or is within the
    /// stock that Quay wants. A replaced committee's trees are counted apart, since they can't fill that.
    pub(crate) fn review_stake_debts(&mut self) {
        if self.stake_debts.iter().all(|(_, debt)| debt.not_yet_due == Amount::ZERO) {
            return;
        }
        let mut rooms = [self.quay_stake_outputs_wanted(); 2];
        let stocks = self.stake_stocks.get(&Claimant::Quay).into_iter().flatten();
        let spares = BTreeMap::from_iter(stocks.map(|stock| {
            let room = &mut rooms[usize::from(self.is_current(stock.next.tree))];
            let wanted = u64::from(stock.left).min(*room);
            *room -= wanted;
            (stock.next.tree, u64::from(stock.left) - wanted)
        }));
        let grown = Vec::from_iter(self.stake_debts.iter().filter_map(|(id, debt)| {
            let spare = debt.price_each * spares.get(id).copied().unwrap_or(0);
            let more = debt.not_yet_due.checked_sub(spare).filter(|more| *more > Amount::ZERO)?;
            Some((*id, StakeDebt { due: debt.due + more, not_yet_due: spare, ..*debt }))
        }));
        grown.into_iter().for_each(|(id, debt)| _ = self.stake_debts.insert(id, debt));
    }
}

impl Step<'_> {
    /// Pays the oldest debts out of the fees of `payer`'s buried Payout of `batch`, and returns how much
    /// less credit that leaves it. What it would pay to its own seat is only struck off.
    pub(crate) fn repay_stakes(
        &mut self,
        payer: OperatorId,
        batch: &Batch,
        payout: Txid,
    ) -> Amount {
        let for_capital = batch.amount * self.settings().fee_millionths.into() / 1_000_000;
        let (mut share, mut charged) = (for_capital.min(batch.fees) / FEE_PER_SHARE, Amount::ZERO);
        let due = self.stake_debts.iter().filter(|(_, debt)| debt.due > Amount::ZERO);
        let oldest: Vec<(TreeId, StakeDebt)> =
            due.take(DEBTS_PER_PAYOUT_MAX).map(|(id, debt)| (*id, *debt)).collect();
        for (id, debt) in oldest {
            let amount = debt.due.min(share);
            if amount == Amount::ZERO {
                break;
            }
            share -= amount;
            if amount == debt.due + debt.not_yet_due {
                self.stake_debts.remove(&id);
            } else {
                self.stake_debts.insert(id, StakeDebt { due: debt.due - amount, ..debt });
            }
            let operator = self.rotated_to(debt.operator);
            if self.pay_for_stakes(payer, operator, amount) {
                self.stake_shares.upsert(payout, |shares| shares.push((operator, amount)));
                charged += amount;
            }
        }
        charged
    }

    /// Returns whether the amount has moved.
    fn pay_for_stakes(&mut self, payer: OperatorId, operator: OperatorId, amount: Amount) -> bool {
        let accounts = self.operators.get(&payer).zip(self.operators.get(&operator));
        let accounts = accounts.map(|(from, to)| (from.account, to.account));
        let Some((from, to)) = accounts.filter(|_| self.rotated_to(payer) != operator) else {
            return false;
        };
        self.credit(to, amount);
        self.add_to_tally(from, Tallied::StakesCharged, amount);
        self.add_to_tally(to, Tallied::StakesRepaid, amount);
        self.emit(BridgeEvent::StakesRepaid { payer, operator, amount });
        true
    }
}
