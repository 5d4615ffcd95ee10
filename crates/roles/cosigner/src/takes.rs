//! Which Takes a sequencer should get sealed, for Quay to keep. No I/O.

use bitcoin::OutPoint;
use quay_state::{
    SequencerIndex, State,
    bridge::{BridgeAction, Lot, LotId, LotStatus, Member, View},
};
use tx_graph::{ClaimTag, Draft};

use crate::early::Willing;

/// The lots whose Takes `me` should get sealed in this Keelchain block, oldest first.
///
/// The lots are shared out anew with each block, so a sequencer that shirks costs one block. A lot
/// that can be taken early gets a block for that first, which spares most claims the work of a
/// seal.
pub fn to_seal(state: &State, view: &View, me: SequencerIndex) -> Vec<LotId> {
    let is_present = |index: &_| *index == me || !state.is_suspended(Member::Sequencer(*index));
    let present: Vec<_> = state.sequencers().filter(is_present).collect();
    let willing = Willing::new(state);
    let is_mine = |id: &LotId| {
        let turn = (id.0 + u64::from(state.tip().0)).checked_rem(present.len() as u64);
        turn.is_some_and(|turn| present[turn as usize] == me)
    };
    let is_newly_released = |take_connector: OutPoint| {
        let release = view.spender(&ClaimTag::release_connector_of(take_connector.txid));
        release.is_some_and(|it| {
            it.height.depth_at(state.tip()) <= state.params().burial_blocks.into()
        })
    };
    let is_due = |lot: &Lot| match *state.claim_to_seal(lot) {
        LotStatus::Released { take_connector, .. } if view.spender(&take_connector).is_none() => {
            !(willing.can_repay(lot) && is_newly_released(take_connector))
        }
        _ => false,
    };
    let unsealed = state.vault().claimed().filter(|(_, lot)| state.lacks_take_seal(lot));
    unsealed.filter(|(id, lot)| is_mine(id) && is_due(lot)).map(|(id, _)| id).collect()
}

/// The request that has Quay keep the seal of `sealed`, a lot's approved Take.
pub fn store(lot: LotId, sealed: &[Draft]) -> Option<BridgeAction> {
    Some(BridgeAction::StoreTakeSeal { lot, seal: sealed.first()?.input_seal()?.clone() })
}
