//! Lenders. They read the watcher's replica, which may be behind, and race one another.

use lender::{Lender, Policy};
use quay_state::bridge::{AdvanceOffer, BridgeAction};

use crate::{Scenario, Seat, founding::lender_account, stage::SimulationStage};

pub(crate) struct Lenders(Vec<Lender>);

impl Lenders {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let lender = |nth| Lender { account: lender_account(nth), policy: Policy::suggested() };
        Self((0..scenario.lenders.len()).map(lender).collect())
    }

    pub(crate) fn step(&self, stage: &mut SimulationStage) {
        let state = stage.state_of(Seat::Watcher);
        for lender in &self.0 {
            if !lender.position(&state).is_sound() {
                stage.coverage.reach("lender: stops");
                continue;
            }
            let tip = state.keelchain().tip;
            let is_borne_out = |offer: &AdvanceOffer| {
                let (keel, deposit) = (&stage.keel, &offer.deposits[0]);
                let mined = keel.chain().spender(deposit).map(|by| by.transaction.txid);
                keel.block_id(tip.height) == Some(tip)
                    && mined.or(keel.ledger.mempool().spender(deposit)) == Some(offer.sweep)
            };
            for offer in Vec::from_iter(lender.offers(&state).into_iter().filter(is_borne_out)) {
                let arrival_tick = stage.tick + u32::from(stage.lags());
                stage.quay.post(arrival_tick, lender.account, BridgeAction::Advance(offer));
            }
        }
    }
}
