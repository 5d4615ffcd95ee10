//! A dishonest sequencer's attacks: false facts, false lists and attempts to make a signer
//! reuse a nonce.

use std::collections::BTreeSet;

use adversary::FalseFact;
use bitcoin::FeeRate;
use cosigner::{Call, Part};
use quay_state::{
    State, WorkBudget,
    bridge::{BridgeAction, Facts, Member, SweepPlanId},
};
use signing::{AggregatedNonces, NONCE_BYTES};

use crate::{Cheat, stage::SimulationStage};

/// True facts with one lie in them, if the dice find something to lie about.
pub(crate) fn falsify(stage: &mut SimulationStage, state: &State, true_facts: Facts) -> Facts {
    let mut facts = true_facts.clone();
    FalseFact::ALL[usize::from(stage.dice.u8(0..FalseFact::ALL.len() as u8))]
        .tell(state, &mut facts);
    if facts != true_facts {
        stage.coverage.reach("cheat: proposes false facts");
    }
    facts
}

/// Made once a Keelchain block. Returns the members to list falsely until the next.
pub(crate) fn slander(stage: &mut SimulationStage, state: &State, me: Member) -> BTreeSet<Member> {
    let mut slandered = BTreeSet::new();
    if stage.node(me).does(Cheat::Slander) {
        slandered.extend(state.members().filter(|member| *member != me && stage.dice.bool()));
        let rate = if stage.dice.bool() { FeeRate::MAX } else { FeeRate::ZERO };
        stage.request(me, BridgeAction::ReportFeeRate(rate));
        if let Member::Sequencer(seat) = me
            && !state.work_budgets.contains(&seat)
        {
            stage.report_work_budget(me, Some(WorkBudget(0)));
        }
        stage.coverage.reach("cheat: slanders");
    }
    slandered
}

/// Goes through both rounds again with another sum of nonces. The books hear every answer.
pub(crate) fn fish_for_nonces(
    stage: &mut SimulationStage,
    (me, plan, part): (Member, SweepPlanId, Part),
    members: &[Member],
    mut nonces: AggregatedNonces,
) {
    let mut bytes = nonces.bytes.to_vec();
    // By one point, so that the sums are others but still well formed.
    bytes.rotate_left(NONCE_BYTES / 2);
    nonces.bytes = bytes.into();
    for &member in members {
        stage.call(me, member, &Call::Nonces { plan, part });
        stage.call(me, member, &Call::Shares { plan, part, nonces: nonces.clone() });
    }
    stage.coverage.reach("cheat: asks for a second share");
}
