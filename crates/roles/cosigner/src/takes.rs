//! Which Takes a sequencer should get sealed, for Quay to keep. No I/O.

use quay_state::{
    SequencerIndex, State,
    bridge::{BridgeAction, Lot, LotId, Member, View},
};
use tx_graph::Draft;

/// The lots whose Takes `me` should get sealed in this Keelchain block, oldest first.
///
/// The lots are shared out anew with each block, so a sequencer that shirks costs one block. A Take
/// is sealed even if a prompt Take is mined: a reorg could undo that one while Quay is halted.
pub fn to_seal(state: &State, view: &View, me: SequencerIndex) -> Vec<LotId> {
    let is_present = |index: &_| *index == me || !state.is_unavailable(Member::Sequencer(*index));
    let present: Vec<_> = state.sequencers().filter(is_present).collect();
    let is_mine = |id: &LotId| {
        let turn = (id.0 + u64::from(state.tip().0)).checked_rem(present.len() as u64);
        turn.is_some_and(|turn| present[turn as usize] == me)
    };
    let is_due = |lot: &Lot| {
        let take_connector = state.claim_to_seal(lot).take_connector();
        take_connector.is_some_and(|outpoint| view.spender(&outpoint).is_none())
    };
    let unsealed = state.vault().claimed().filter(|(_, lot)| state.lacks_take_seal(lot));
    unsealed.filter(|(id, lot)| is_mine(id) && is_due(lot)).map(|(id, _)| id).collect()
}

/// The request that has Quay keep the seal of `sealed`, a lot's approved Take.
pub fn store(lot: LotId, sealed: &[Draft]) -> Option<BridgeAction> {
    Some(BridgeAction::StoreTakeSeal { lot, seal: sealed.first()?.input_seal()?.clone() })
}
