//! Operators, and what a false claim costs them.

use bitcoin::{Amount, Txid};
use tx_graph::{Claimant, OperatorId};

use crate::bridge::{
    BridgeEvent, BridgeRefusal, Change, FalseClaim, Lot, LotId, Operator, OperatorStatus, Step,
    Suspicion, Tallied,
};
use crate::{AccountId, State};

/// The reporter gets a tenth. A cheat that reports itself still loses the rest.
const BOND_PER_BOUNTY: u64 = 10;

impl State {
    /// The operator that signs with this account.
    pub fn operator_of(&self, account: AccountId) -> Result<OperatorId, BridgeRefusal> {
        let found = self.operators.iter().find(|(_, operator)| operator.account == account);
        found.map(|(id, _)| *id).ok_or(BridgeRefusal::NotAnOperator)
    }

    pub(crate) fn check_sitting(&self, id: OperatorId) -> Result<&Operator, BridgeRefusal> {
        Some(self.check_serving(id)?).filter(|it| it.is_sitting()).ok_or(BridgeRefusal::NotSitting)
    }

    /// The operator's row, if it sits or is exiting. An exiting key may be the only honest claimant
    /// of some lots, so it must still be able to claim.
    pub(crate) fn check_serving(&self, id: OperatorId) -> Result<&Operator, BridgeRefusal> {
        let operator = self.operators.get(&id).ok_or(BridgeRefusal::NotAnOperator)?;
        match operator.operator_status {
            _ if operator.ejected => Err(BridgeRefusal::Ejected),
            OperatorStatus::Sitting | OperatorStatus::Leaving => Ok(operator),
            OperatorStatus::Gone => Err(BridgeRefusal::NotSitting),
        }
    }

    /// Whether this is a Claim that Quay held against the operator when its lot's row went.
    pub(crate) fn outlasts_its_lot(&self, id: OperatorId, (lot, txid): (LotId, Txid)) -> bool {
        let suspicion = self.operators.get(&id).and_then(|it| it.suspicion.as_ref());
        suspicion.is_some_and(|it| (it.lot, it.txid) == (lot, txid)) && !self.lots.contains(&lot)
    }

    /// Drops the suspicion of each claim on `lot` that Quay has since approved. Call it as the lot's
    /// row goes, after which nothing else could show that.
    pub(super) fn clear_answered_suspicions(&mut self, lot: &Lot) {
        for claimant in &lot.answered {
            if let Claimant::Operator(id) = claimant
                && let Some(suspicion) = self.operators.get(id).and_then(|it| it.suspicion.as_ref())
                && suspicion.lot.0 == lot.output.number
            {
                self.operators.update(id, |operator| operator.suspicion = None);
            }
        }
    }

    /// Checks that the operator has a mined false claim that nobody has reported. A report counts
    /// only once Quay has seen the Claim, so guessing ahead wins nothing.
    pub(crate) fn may_report(&self, id: OperatorId) -> Result<(), BridgeRefusal> {
        match self.operators.get(&id).and_then(|operator| operator.suspicion.as_ref()) {
            None => Err(BridgeRefusal::Unknown),
            Some(Suspicion { reporter: Some(_), .. }) => Err(BridgeRefusal::AlreadyDone),
            Some(_) => Ok(()),
        }
    }
}

impl Step<'_> {
    pub(crate) fn report_claim(
        &mut self,
        id: OperatorId,
        reporter: AccountId,
    ) -> Result<(), BridgeRefusal> {
        let suspicion = self.operators.update(&id, |operator| {
            operator.suspicion.as_mut().map(|suspicion| suspicion.reporter = Some(reporter))
        });
        suspicion.flatten().ok_or(BridgeRefusal::Unknown)
    }

    /// Slashes and ejects each operator whose false claim is buried, and records the unburied ones
    /// as suspicions. `claims` has each serving operator's oldest false claim, if it has one.
    pub(crate) fn judge(&mut self, claims: &[FalseClaim]) {
        let sat: Vec<_> = self.sitting_operators().collect();
        for id in self.serving_operators().collect::<Vec<_>>() {
            if self.operators.get(&id).is_none_or(|operator| operator.ejected) {
                continue;
            }
            let claim = claims.iter().find(|claim| claim.operator == id);
            let old = self.operators.get(&id).and_then(|operator| operator.suspicion.clone());
            let reporter = old.as_ref().and_then(|suspicion| suspicion.reporter);
            let new = claim.map(|claim| Suspicion { lot: claim.lot, txid: claim.txid, reporter });
            if let Some(claim) = claim.filter(|claim| self.is_buried(claim.height)) {
                self.slash(id, reporter);
                self.note_ejection(claim);
            } else if new != old {
                self.operators.update(&id, |operator| operator.suspicion = new);
            }
        }
        let ejected: Vec<_> =
            sat.into_iter().filter(|id| self.check_sitting(*id).is_err()).collect();
        if !ejected.is_empty() {
            let _they_sat_until_now = self.amend_roster(Change::Ejected(ejected));
        }
    }

    /// Takes an operator's bond, marks it ejected, and pays the reporter's bounty. The rest of the
    /// bond stays in the vault, owed to nobody, so no sequencer gains from an ejection. The
    /// operator's later keys are slashed too, or it could rotate and then cheat with the old one.
    fn slash(&mut self, id: OperatorId, reporter: Option<AccountId>) {
        let mut bond = Amount::ZERO;
        for id in self.succession(id).collect::<Vec<_>>() {
            let lost = self.operators.update(&id, |operator| {
                (operator.ejected, operator.suspicion) = (true, None);
                (operator.account, std::mem::take(&mut operator.bond))
            });
            if let Some((account, lost)) = lost {
                self.add_to_tally(account, Tallied::BondLost, lost);
                bond += lost;
            }
        }
        let bounty = reporter.map_or(Amount::ZERO, |_| bond / BOND_PER_BOUNTY);
        if let Some(reporter) = reporter {
            self.credit(reporter, bounty);
            self.add_to_tally(reporter, Tallied::Bounties, bounty);
        }
        self.emit(BridgeEvent::Slashed { operator: id, bond, reporter, bounty });
    }
}
