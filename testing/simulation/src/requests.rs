//! An operator's requests to Quay, honest or not.

use quay_state::bridge::{BridgeAction, Member};

use crate::{Trouble, quay::RequestNumber, stage::SimulationStage};

/// Requests that the replica may not show yet. Each is sent until Quay has it.
#[derive(Default)]
pub(crate) struct Requests(Vec<(BridgeAction, Option<RequestNumber>)>);

impl Requests {
    pub(crate) fn add(&mut self, action: BridgeAction) {
        self.0.push((action, None));
    }

    /// Has a request arrive in the next tick, unless the node is cut off. That draws no dice, so a seed's
    /// faults and delays are the same with such requests as without.
    pub(crate) fn post(&mut self, stage: &mut SimulationStage, me: Member, action: BridgeAction) {
        if !stage.node(me).has(Trouble::OffQuay) {
            let number = stage.quay.post(stage.tick + 1, stage.account(me.into()), action.clone());
            self.0.push((action, Some(number)));
        }
    }

    pub(crate) fn pending(&self) -> Vec<BridgeAction> {
        self.0.iter().map(|(action, _)| action.clone()).collect()
    }

    pub(crate) fn send(&mut self, stage: &mut SimulationStage, me: Member) {
        for (action, number) in &mut self.0 {
            *number = number.or_else(|| stage.request(me, action.clone()));
        }
    }

    pub(crate) fn drop_answered(&mut self, stage: &SimulationStage, me: Member) {
        let height = stage.node(me).height;
        self.0.retain(|(_, number)| number.is_none_or(|it| !stage.quay.is_answered(it, height)));
    }
}
