//! Who has been making Quay's blocks, and how each member stands.

use std::collections::VecDeque;

use bitcoin::Amount;
use quay_state::bridge::{Member, Operator};
use quay_state::{SequencerIndex, Slot, State};
use serde::Serialize;
use tx_graph::OperatorId;

use super::bounded::push_bounded;

/// Four rounds of twelve.
const TURNS_KEPT: usize = 48;

/// The latest runs of blocks by one sequencer, oldest first.
#[derive(Default, Serialize)]
pub(super) struct Turns(VecDeque<TurnView>);

#[derive(Serialize)]
struct TurnView {
    sequencer: SequencerIndex,
    first_height: quay_state::QuayHeight,
    blocks: u64,
}

impl Turns {
    pub fn note(&mut self, slot: Slot) {
        match self.0.back_mut().filter(|turn| turn.sequencer == slot.proposer) {
            Some(turn) => turn.blocks += 1,
            None => {
                let turn =
                    TurnView { sequencer: slot.proposer, first_height: slot.height, blocks: 1 };
                push_bounded(&mut self.0, turn, TURNS_KEPT);
            }
        }
    }
}

#[derive(Serialize)]
pub(super) struct SequencerHealth {
    index: SequencerIndex,
    #[serde(rename = "is_benched")]
    is_unavailable: bool,
}

#[derive(Serialize)]
pub(super) struct OperatorHealth {
    id: OperatorId,
    standing: OperatorStanding,
    bond: Amount,
    /// What it has fronted and not yet been repaid.
    credit: Amount,
}

/// The worst that is true of an operator.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum OperatorStanding {
    Ejected,
    Suspected,
    Barred,
    #[serde(rename = "benched")]
    Unavailable,
    Active,
}

pub(super) fn sequencers(state: &State) -> Vec<SequencerHealth> {
    let indices = (0..=u8::MAX).map(SequencerIndex).take(state.rules().sequencers.len());
    let is_unavailable = |index| state.is_unavailable(Member::Sequencer(index));
    indices.map(|index| SequencerHealth { index, is_unavailable: is_unavailable(index) }).collect()
}

pub(super) fn operators(state: &State) -> Vec<OperatorHealth> {
    let health = |(&id, operator): (&OperatorId, &Operator)| OperatorHealth {
        id,
        standing: standing(state, id, operator),
        bond: operator.bond,
        credit: state.owed_to(id),
    };
    let present = state.operators.iter().filter(|(_, it)| it.ejected || it.is_serving());
    present.map(health).collect()
}

fn standing(state: &State, id: OperatorId, operator: &Operator) -> OperatorStanding {
    if operator.ejected {
        OperatorStanding::Ejected
    } else if operator.suspicion.is_some() {
        OperatorStanding::Suspected
    } else if operator.barred_until > state.keelchain().tip.height {
        OperatorStanding::Barred
    } else if state.is_unavailable(Member::Operator(id)) {
        OperatorStanding::Unavailable
    } else {
        OperatorStanding::Active
    }
}

#[cfg(test)]
mod tests {
    use quay_state::bridge::LotId;
    use testkit::world::{World, coins};

    #[test]
    fn an_operator_is_still_owed_a_lot_that_is_released_and_not_yet_taken() {
        let mut world = World::new();
        let receipt = world.earn(0, coins(12));
        let owed = |world: &World| super::operators(&world.state)[0].credit;
        let (before, (_, claim)) = (owed(&world), world.claim(0, LotId(0)));
        let release = world.release(0, LotId(0), &[receipt]).unwrap();
        world.keelchain.submit_package(vec![claim, release]).unwrap();
        world.mine(7);
        assert!(world.state.receipts_of(tx_graph::OperatorId(0)).all(|it| it.1.credit < coins(3)));
        assert!(before - owed(&world) < coins(1) / 100, "it lost more than its claim's upkeep");
    }
}
