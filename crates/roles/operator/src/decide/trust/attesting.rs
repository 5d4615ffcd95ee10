//! Attesting to Quay's target, and asking Quay for one.

use params::KeelHeight;
use quay_state::{Digest, QuayHeight, State, bridge::BridgeAction};

use crate::decide::{Keys, Observation};

/// How long a full operator that is off duty leaves a target to those who are on duty.
const OFF_DUTY_WAIT_MS: u64 = 1_000;

#[derive(Debug, Default)]
pub(super) struct Attester {
    /// The newest target's height, and when it was first seen.
    target_seen: Option<(QuayHeight, u64)>,
    /// Its own tip when it last asked for a target.
    asked_at: Option<KeelHeight>,
}

impl Attester {
    /// Signs Quay's target, if that is also the target of `executed`: a trusted state that the operator
    /// reached by executing the block with this `digest`.
    pub(super) fn attest(
        &mut self,
        keys: &Keys,
        (executed, digest): (&State, Digest),
        &Observation { state, now_ms, .. }: &Observation,
    ) -> Option<BridgeAction> {
        let target = executed.attestation_target(digest)?;
        let (height, roster) = (target.height, executed.latest_roster_version());
        self.target_seen.take_if(|(seen, _)| *seen != height);
        let (_, seen_ms) = *self.target_seen.get_or_insert((height, now_ms));
        let may_attest = state.target_height() == Some(height)
            // The view holds the newest buried block, so it shows every seal up to the target's.
            && target.buried <= state.keelchain().buried.height
            && roster.roster().operators.contains_key(&keys.id)
            && (state.is_on_attestation_duty(keys.id) || now_ms >= seen_ms + OFF_DUTY_WAIT_MS);
        may_attest
            .then(|| BridgeAction::Attest { height, signature: target.sign(roster, &keys.keypair) })
    }

    /// Asks for a target. It does so once a Keelchain block, so that an attestation which is of no use
    /// to the operator can't keep an idle Quay busy.
    pub(super) fn ask(&mut self, keys: &Keys, observation: &Observation) -> Option<BridgeAction> {
        let (row, tip) = (observation.state.operators.get(&keys.id), observation.tip());
        let may_ask =
            row.is_some_and(|row| row.is_serving()) && self.asked_at.replace(tip) != Some(tip);
        may_ask.then_some(BridgeAction::AskForAttestation)
    }
}
