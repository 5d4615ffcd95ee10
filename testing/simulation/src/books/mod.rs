//! The promises, checked after every block of either ledger.
//!
//! The books take what Quay *did* (its balances and events) and check it against what users asked
//! for and what Keelchain shows. They never take Quay's word for what the vault holds, what is
//! buried, who paid what or who is owed.

mod accounts;
mod asked;
mod chain;
mod closed_lots;
mod custody;
mod deadlines;
mod ending;
mod figures;
mod locks;
mod paths;
mod statements;
mod unsweeps;

use bitcoin::{Amount, BlockHash};

use self::{
    accounts::Accounts,
    chain::{Move, Reading},
    deadlines::Deadlines,
};
use crate::{Scenario, Violation, roles::Users, stage::SimulationStage};

pub(crate) struct Books {
    /// Keelchain as the bridge was founded on it.
    founding: Reading,
    /// Keelchain up to its newest buried block.
    buried: Reading,
    /// Keelchain up to its tip.
    newest: Reading,
    tip: Option<BlockHash>,
    accounts: Accounts,
    deadlines: Deadlines,
    /// The height of the last Quay block entered.
    entered: usize,
    is_liquid: bool,
    must_repay: bool,
    lenders: usize,
}

impl Books {
    pub(crate) fn new(scenario: &Scenario, stage: &SimulationStage) -> Self {
        let buried = Reading::new(scenario, stage);
        Self {
            founding: buried.clone(),
            newest: buried.clone(),
            buried,
            tip: None,
            accounts: Accounts::new(scenario, &stage.quay.state()),
            deadlines: Deadlines::new(scenario),
            entered: 0,
            is_liquid: scenario.is_liquid(),
            must_repay: scenario.must_repay,
            lenders: scenario.lenders.len(),
        }
    }

    pub(crate) fn check(
        &mut self,
        stage: &mut SimulationStage,
        users: &Users,
    ) -> Result<(), Violation> {
        stage.signed.check()?;
        let tip = stage.keel.chain().tip().hash;
        if self.tip.replace(tip) != Some(tip) {
            let moves = self.buried.read_buried(stage, users);
            self.newest = self.buried.clone();
            let shallow = self.newest.read_shallow(stage, users);
            for it in &moves {
                paths::note_move(stage, it);
                match *it {
                    Move::Sweep { txid, .. } => custody::check_lots(stage, txid)?,
                    Move::Unsweep(Err(deposit)) => {
                        let reason = "was swept too late, and not given back";
                        return Err(Violation::Deposit { deposit, reason });
                    }
                    _ => {}
                }
            }
            custody::check_spending(stage, &self.newest)?;
            self.deadlines.check_deposits(stage, users)?;
            Deadlines::check_refunds(stage, users)?;
            self.deadlines.check(stage, (&self.accounts, &self.newest), &shallow)?;
            self.check_sums()?;
        }
        while self.entered < stage.quay.height() {
            self.entered += 1;
            paths::note_block(stage, self.entered);
            self.deadlines.check_stake_outputs(stage, self.entered)?;
            self.accounts.enter(stage, &stage.quay.log[self.entered], (&self.buried, users))?;
            self.check_sums()?;
            stage.quay.log[self.entered].state.check_invariants()?;
        }
        Ok(())
    }

    /// Promises 1, 3 and 4, as sums over the branch that Keelchain is on now.
    fn check_sums(&self) -> Result<(), Violation> {
        let (accounts, chain) = (&self.accounts, &self.newest);
        let mut repaid = Amount::ZERO;
        for operator in accounts.operators() {
            let (earned, got) = self.standing(operator);
            if got > earned {
                return Err(Violation::Overpaid { operator, earned, got });
            }
            repaid += got;
        }
        for (nth, asked) in accounts.withdrawals.iter() {
            let got = chain.paid(*nth) + asked.reclaimed();
            if got > asked.amount() {
                return Err(Violation::PaidTwice { withdrawal: *nth, asked: asked.amount(), got });
            }
        }
        let from_escape_output = chain.payments.iter().filter(|it| it.operator.is_none());
        let escrow =
            from_escape_output.map(|it| it.amount + accounts.fee_of(it.withdrawal, it.amount));
        let owed = accounts.owed().checked_sub(repaid + escrow.sum()).unwrap_or_default();
        if owed > chain.backing {
            return Err(Violation::Insolvent { owed, vault: chain.backing });
        }
        Ok(())
    }

    /// What an operator has earned by its payouts, and what it has had back on either ledger.
    fn standing(&self, operator: tx_graph::OperatorId) -> (Amount, Amount) {
        let keys = self.accounts.keys_of(operator);
        let payments = self.newest.payments.iter();
        let fronted = payments.filter(|it| it.operator.is_some_and(|id| keys.contains(&id)));
        let earned =
            fronted.map(|it| it.amount + self.accounts.fee_of(it.withdrawal, it.amount)).sum();
        let cashed = keys.iter().map(|id| self.accounts.cashed_by(*id)).sum();
        let charged = keys.iter().filter_map(|id| self.accounts.charged.get(id)).copied().sum();
        (earned, self.newest.taken_by(&keys) + cashed + charged)
    }
}
