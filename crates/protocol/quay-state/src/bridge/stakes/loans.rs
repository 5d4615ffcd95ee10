//! Repaying the operators that give Quay more stake outputs than the vault's value calls for.
//!
//! Anyone can make small lots for next to nothing, and each takes one of Quay's stake outputs. So
//! once Quay has had its share, an operator's donation is a *stake loan*. While one is unpaid, the
//! deposits of each small Sweep are minted less a *stake fee*, which goes to the oldest loan's donor.
//! Their lot holds those coins, so the vault backs them. See `journal/bugs/N120-tiny-lots-cost-operators.md`.

use bitcoin::Amount;
use tx_graph::{Claimant, Coin, StakeTree, Sweep};

use super::LOT_PER_LARGE;
use crate::State;
use crate::bridge::{BridgeEvent, Row, Step, SweepPlan, Tallied};

/// A loan is of this many stake outputs at most, and is made only while Quay has fewer. Otherwise a
/// cheat could lend what nobody needs, to make small deposits dear.
const LENT_MAX: u32 = StakeTree::COUNTS[1];
/// Deposits that are too small for the whole stake fee get this many turns before they time out.
const TURNS_PER_TIMEOUT: u32 = 4;

impl State {
    /// Whether Quay has been given enough stake outputs for the value in its vault.
    pub fn has_had_its_share(&self) -> bool {
        let fresh = self.stake_trees.range(self.first_fresh_tree()..);
        let trees = fresh.filter(|(_, tree)| tree.owner == Claimant::Quay);
        let given: u64 = trees.map(|(_, tree)| u64::from(tree.count)).sum();
        let vault: Amount = self.lots.iter().map(|(_, lot)| lot.output.value).sum();
        let full_lots = vault.to_sat() / self.params().lot_max.to_sat();
        given >= LOT_PER_LARGE * (full_lots + u64::from(self.settings().stake_stock_min))
    }

    /// Whether an operator that donates this root is to be repaid.
    pub(crate) fn would_borrow(&self, root: Coin) -> bool {
        self.stake_donation_at(root).is_some_and(|tree| tree.count <= LENT_MAX)
            && self.fresh_quay_stake_outputs(LENT_MAX.into()) < LENT_MAX.into()
            && self.has_had_its_share()
    }

    /// What a Sweep of deposits worth `value` owes the oldest loan.
    fn stake_fee_due(&self, value: Amount) -> Amount {
        let is_small = value < self.params().lot_max / LOT_PER_LARGE;
        let oldest = self.stake_loans.iter().next().filter(|_| is_small);
        oldest.map_or(Amount::ZERO, |(_, loan)| loan.owed.min(self.params().stake_fee()))
    }

    /// What it pays of that.
    pub(crate) fn stake_fee(&self, value: Amount) -> Amount {
        self.stake_fee_due(value).min(value * 3 / 4)
    }

    /// Whether this Sweep would pay a stake fee if it were buried now. One that spends coins of the
    /// vault never does.
    pub(crate) fn owes_stake_fee(&self, sweep: &Sweep) -> bool {
        sweep.vault_coins().next().is_none()
            && self.stake_fee_due(sweep.lots.iter().copied().sum()) > Amount::ZERO
    }

    /// Whether deposits worth `value` must wait for others, since they can't pay the stake fee.
    /// Their turn goes by the height and not by their age, as an address can be opened late.
    pub(crate) fn lacks_stake_fee(&self, value: Amount) -> bool {
        let period = (u32::from(self.params().refund_blocks) / TURNS_PER_TIMEOUT).max(1);
        self.stake_fee(value) < self.stake_fee_due(value) && !self.tip().0.is_multiple_of(period)
    }
}

impl Step<'_> {
    /// Pays the oldest loan a buried Sweep's stake fee, and returns each deposit's part of that, in
    /// proportion to its mint. One that was advanced pays nothing, since its price has been set.
    pub(crate) fn collect_stake_fee(&mut self, plan: &SweepPlan) -> Vec<Amount> {
        let mints = Vec::from_iter(plan.sweep.deposits.iter().map(|it| {
            let is_advanced = self.deposits.get(&it.coin.outpoint).and_then(|it| it.advance);
            let mint = it.coin.value.checked_sub(plan.fee_each).filter(|_| is_advanced.is_none());
            mint.unwrap_or_default()
        }));
        let total: Amount = mints.iter().copied().sum();
        let oldest = self.stake_loans.iter().next().map(|(tree, loan)| (*tree, *loan));
        let is_due = total > Amount::ZERO && self.owes_stake_fee(&plan.sweep);
        let Some((tree, loan)) = oldest.filter(|_| is_due) else {
            return vec![Amount::ZERO; mints.len()];
        };
        let fee = u128::from(self.stake_fee(total).to_sat());
        let part =
            |mint: &Amount| (fee * u128::from(mint.to_sat())).div_ceil(total.to_sat().into());
        let parts = Vec::from_iter(mints.iter().map(|mint| Amount::from_sat(part(mint) as u64)));
        let amount: Amount = parts.iter().copied().sum();
        match loan.owed > amount {
            true => _ = self.stake_loans.update(&tree, |loan| loan.owed -= amount),
            false => _ = self.stake_loans.remove(&tree),
        }
        let operator = self.rotated_to(loan.donor);
        match self.operators.get(&operator).map(|row| row.account) {
            Some(account) => {
                self.credit(account, amount);
                self.add_to_tally(account, Tallied::StakeLoansRepaid, amount);
                self.emit(BridgeEvent::StakeLoanRepaid { operator, account, amount });
            }
            None => self.miss(Row::Operator(operator)),
        }
        parts
    }
}
