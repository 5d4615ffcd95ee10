//! An operator's part in guarding the vault: it briefs its vetoer, and stops at a rogue seal.

use std::sync::Arc;

use bitcoin::{OutPoint, Txid};
use params::KeelHeight;
use quay_state::{
    State,
    bridge::{Alarm, Mined, StuckLots, View},
};
use tx_graph::{ClaimTag, Claimant};

use super::Operator;
use crate::decide::{
    Breach, Briefing, Findings, Observation, lanes,
    observation::{REPEAT_MS, has_seen},
    redeems,
    spent_lots::SpentLots,
    vetoes,
};

impl Operator {
    /// The Escape connector that Quay's claim on each lot would have. A claim may be older than the
    /// view, so an operator that starts looks these up and tells [`Operator::remember_claims`] what
    /// it finds.
    pub fn escape_connectors(state: &State) -> Vec<(ClaimTag, OutPoint)> {
        let take_connectors = state.lots.iter().flat_map(|(id, lot)| {
            let claims = vetoes::claim_ids(state, lot, Claimant::Quay);
            let tag = ClaimTag { lot: id.0, claimant: Claimant::Quay };
            claims.into_iter().map(move |txid| (tag, ClaimTag::take_connector_of(txid)))
        });
        take_connectors.collect()
    }

    /// Records which of [`Operator::escape_connectors`] are on Keelchain, so that its vetoer vetoes
    /// those claims.
    pub fn remember_claims(
        &mut self,
        take_connectors: impl IntoIterator<Item = (ClaimTag, OutPoint)>,
    ) {
        let claim = |take_connector: OutPoint| Mined {
            txid: take_connector.txid,
            height: KeelHeight::default(),
        };
        self.older_claims = take_connectors
            .into_iter()
            .map(|(tag, take_connector)| (tag, claim(take_connector)))
            .collect();
    }

    /// What its [`Vetoer`](crate::Vetoer) needs to know now, to go by the state `checked`.
    pub fn briefing(&self, checked: Arc<State>, view: &View) -> Briefing {
        let mut older = self.older_claims.clone();
        older.retain(|(_, claim)| view.spender(&ClaimTag::take_connector_of(claim.txid)).is_none());
        Briefing { older, ..Briefing::sharing(checked) }
    }

    /// Takes what its vetoer last found.
    pub fn hear_vetoer(&mut self, findings: Findings) {
        self.breach = self.breach.take().or(findings.rogue_release.map(Breach::RogueSeal));
        self.findings = findings;
    }

    pub(super) fn guard(&mut self, observation: &Observation) {
        if !self.guarded.is_stale(observation.moment(), REPEAT_MS) {
            return;
        }
        self.guarded = observation.moment();
        let (state, me) = (observation.state, self.keys.id);
        self.is_done_paying = state.operators.get(&me).is_some_and(|row| !row.is_sitting())
            && !StuckLots::new(state).await_claim_by(me);
        let buried = observation.checked.keelchain().buried.height;
        let take_connector_spend =
            |claim: &Mined| observation.view.spender(&ClaimTag::take_connector_of(claim.txid));
        self.older_claims
            .retain(|(_, it)| take_connector_spend(it).is_none_or(|by| by.height > buried));
        self.spent_lots.follow(state, observation.view);
        let rogue = rogue_seals(observation, &self.spent_lots)
            .find(|txid| !self.policy.resume_after.contains(txid));
        self.breach = self.breach.take().or(rogue.map(Breach::RogueSeal));
    }
}

/// Spends of batons and escape outputs that Quay never approved. Only the seal can spend those, or
/// redeem a lot. Any other stolen lot is not among them: with the lock off, one cheat and the miners
/// can steal one.
fn rogue_seals(observation: &Observation, spent: &SpentLots) -> impl Iterator<Item = Txid> {
    let strange = lanes::strange_spends(observation.state, observation.view).into_iter();
    let strange =
        strange.chain(redeems::strange_spends(observation.state, observation.view, spent));
    let mined = strange.filter(|spend| has_seen(observation.view, observation.state, spend.height));
    let buried = observation.state.alarms.iter().filter_map(|(_, alarm)| match alarm {
        Alarm::RogueSeal { by } => Some(*by),
        Alarm::LotStolen { .. } | Alarm::DepositLost { .. } => None,
    });
    mined.map(|spend| spend.txid).chain(buried)
}
