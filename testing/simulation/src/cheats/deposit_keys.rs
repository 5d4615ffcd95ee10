//! Spoiling the making of the deposit keys.

use quay_state::bridge::{DepositKeyAction, Member};

use crate::{Cheat, stage::SimulationStage};

/// What `member` sends in place of `action`. One that gives bad signatures also posts a pair key that
/// its partner can't derive, or deals copies that some operators can't open.
pub(crate) fn spoil_deposit_keys(
    stage: &mut SimulationStage,
    member: Member,
    mut action: DepositKeyAction,
) -> DepositKeyAction {
    if !stage.node(member).does(Cheat::BadSignatures) {
        return action;
    }
    match &mut action {
        DepositKeyAction::PostPairKey { partner, key } => {
            *key = *partner;
            stage.coverage.reach("cheat: disputes a pair key");
        }
        DepositKeyAction::Deal(dealing) => {
            let ids = Vec::from_iter(dealing.copies.keys().copied());
            let (first, cheated) = (dealing.copies[&ids[0]], 1 + stage.tick as usize % ids.len());
            dealing.copies.extend(ids.iter().rev().take(cheated).map(|id| (*id, first)));
            stage.coverage.reach("cheat: deals bad copies");
        }
        DepositKeyAction::Acknowledge { .. } => {}
    }
    action
}
