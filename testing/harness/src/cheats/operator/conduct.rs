//! The honest duties that a cheat leaves undone: `never_pay`, `pay_late`, and all policing of its
//! accomplices.

use std::cell::LazyCell;
use std::collections::{BTreeSet, HashSet};

use adversary::{Cheat, is_contested};
use bitcoin::{Transaction, Txid};
use operator::{Conduct, Duty, Observation, Operator};
use quay_state::bridge::{Approval, BatchId, BridgeAction};
use tx_graph::{Claimant, OperatorId};

use crate::cheats::cheat_plan::Conspirator;

pub(super) struct Shirker {
    me: Conspirator,
    /// Each batch counts as one attempt, however often its duty comes up.
    counted: BTreeSet<(BatchId, Cheat)>,
}

impl Conduct for Shirker {
    fn review(
        &mut self,
        operator: &Operator,
        observation: &Observation,
        mut duties: Vec<Duty>,
    ) -> Vec<Duty> {
        if self.me.is_honest() {
            return duties;
        }
        let id = operator.keys().id;
        self.counted.retain(|(batch, _)| observation.state.batches.contains(batch));
        if self.me.does(Cheat::NeverPay) {
            let own =
                observation.state.batches.iter().filter(|(_, batch)| batch.assigned == Some(id));
            own.for_each(|(batch, _)| self.count(*batch, Cheat::NeverPay));
        }
        duties.retain(|duty| self.allows_payout(observation, id, duty));
        if self.me.does(Cheat::NeverPay) || self.me.does(Cheat::PayLate) {
            duties.iter_mut().for_each(withhold_signatures);
        }
        if duties.iter().any(|duty| matches!(duty, Duty::Send(_) | Duty::SendPackage(_))) {
            self.spare_accomplices(observation, &mut duties);
        }
        duties
    }

    fn spared(&self) -> Vec<OperatorId> {
        let accomplices = self.me.cheat_plan().operators(|_| true).into_iter();
        accomplices.filter(|_| !self.me.is_honest()).collect()
    }
}

/// With an offer's signatures, the sequencers would make the Payout that its cheat means to hold back.
fn withhold_signatures(duty: &mut Duty) {
    if let Duty::Request(
        BridgeAction::Pay { offer, .. }
        | BridgeAction::PayPart { offer, .. }
        | BridgeAction::PayMore { offer, .. },
    ) = duty
    {
        offer.signatures.clear();
    }
}

impl Shirker {
    pub fn new(me: Conspirator) -> Self {
        Self { me, counted: BTreeSet::new() }
    }

    fn allows_payout(&mut self, observation: &Observation, id: OperatorId, duty: &Duty) -> bool {
        // Those two make Payouts of their own.
        let has_own_way = self.me.does(Cheat::Pin) || self.me.does(Cheat::PayWrong);
        let (never_pays, is_late) = (self.me.does(Cheat::NeverPay), self.me.does(Cheat::PayLate));
        match duty {
            Duty::Request(BridgeAction::Pass { .. } | BridgeAction::CloseBatch { .. }) => {
                !(has_own_way || never_pays || is_late)
            }
            Duty::Request(action) if action.offer().is_some() => !has_own_way || is_late,
            &Duty::SendSealed { approval: Approval::Attempt { batch, .. }, .. } => {
                if is_late && is_contested(observation.state, id, batch) {
                    self.count(batch, Cheat::PayLate);
                    return true;
                }
                if never_pays {
                    self.count(batch, Cheat::NeverPay);
                }
                !(has_own_way || never_pays || is_late)
            }
            _ => true,
        }
    }

    /// Drops whatever else would kill an accomplice's claim.
    fn spare_accomplices(&self, observation: &Observation, duties: &mut Vec<Duty>) {
        let accomplices = self.me.cheat_plan().operators(|_| true);
        let claims = observation.view.claims().filter(
            |(tag, _)| matches!(tag.claimant, Claimant::Operator(by) if accomplices.contains(&by)),
        );
        let claims: LazyCell<HashSet<Txid>, _> =
            LazyCell::new(|| claims.map(|(_, claim)| claim.txid).collect());
        // A Take's first input is its lot, but a Challenge's or a Veto's is the Take connector.
        let kills = |it: &Transaction| claims.contains(&it.input[0].previous_output.txid);
        duties.retain_mut(|duty| match duty {
            Duty::Send(transactions) => {
                transactions.retain(|it| !kills(it));
                !transactions.is_empty()
            }
            Duty::SendPackage(package) => !kills(&package[0]),
            _ => true,
        });
    }

    fn count(&mut self, batch: BatchId, how: Cheat) {
        if self.counted.insert((batch, how)) {
            self.me.tried(how, 1);
        }
    }
}
