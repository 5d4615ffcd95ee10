//! Taking a lot as soon as its Release is buried.
//!
//! With the seal, this operator's signature moves a lot. So it signs only for a claim that is
//! released in its trusted state.

use bitcoin::OutPoint;
use params::fee_at;
use quay_state::{
    State,
    bridge::{Approval, Lot, LotId, LotStatus},
};
use tx_graph::{ClaimTag, OperatorId, PromptTake};

use super::{
    fees::LEISURELY,
    funds::lot_spend_max,
    turn::{DecisionTurn, Outcome, report},
};

/// Whether this key's lots come without the timelock. A prompt Take pays the claimant's own wallet,
/// so a key that has rotated waits for the pre-signed Take, which can pay the seat's new key.
pub(crate) fn takes_promptly(state: &State, key: OperatorId) -> bool {
    state.has_prompt_takes() && state.rotated_to(key) == key
}

/// Sends a prompt Take of each lot that is released to this operator.
pub(super) fn send(turn: &mut DecisionTurn) {
    let (Some(state), view, me) = (turn.observation.trusted, turn.observation.view, turn.keys.id)
    else {
        return;
    };
    turn.awaits_trust |= released_to(turn.observation.state, me) != released_to(state, me);
    let params = state.params();
    for (id, take_connector) in released_to(state, me) {
        let Some(lot) = state.lots.get(&id) else { continue };
        let release = view.spender(&ClaimTag::release_connector_of(take_connector.txid));
        let depth = release.map_or(u32::MAX, |by| by.height.depth_at(turn.observation.tip()));
        // Once the pre-signed Take is due it takes over, since its fee can outbid a bribe.
        let is_wanted = takes_promptly(state, me) && depth < params.take_blocks.into();
        let is_only_way =
            !state.watches.contains(&take_connector) || view.spender(&take_connector).is_some();
        if (is_wanted || is_only_way) && view.spender(&lot.output.outpoint).is_none() {
            let waited_blocks = depth.saturating_sub(params.burial_blocks.into());
            report("prompt take", take(turn, state, lot, waited_blocks), turn);
        }
    }
}

/// The lots that `me` may take promptly, each with its claim's Take connector.
fn released_to(state: &State, me: OperatorId) -> Vec<(LotId, OutPoint)> {
    let own =
        |id, lot: &Lot| match state.claims_on(lot).find(|claim| claim.operator() == Some(me))? {
            LotStatus::Released { take_connector, .. } => Some((id, *take_connector)),
            _ => None,
        };
    state
        .vault()
        .claimed()
        .filter(|_| state.has_prompt_takes())
        .filter_map(|(id, lot)| own(id, lot))
        .collect()
}

/// Sends the cheapest prompt Take that pays the going rate, or else the dearest under the ceiling.
fn take(turn: &mut DecisionTurn, state: &State, lot: &Lot, waited_blocks: u32) -> Outcome {
    let (operator, value) = (turn.keys.id, lot.output.value);
    let ceiling = lot_spend_max(state.params(), value);
    let allowed = || PromptTake::all(operator, value).take_while(|take| take.fee() <= ceiling);
    let Some(dearest) = allowed().last() else { return Ok(()) };
    let vbytes = state.prompt_take_draft(lot, dearest)?.vbytes();
    let needed = fee_at(LEISURELY.bid(turn.leisurely_rate(), waited_blocks), vbytes);
    let take = allowed().find(|take| take.fee() >= needed).unwrap_or(dearest);
    let approval =
        Approval::PromptTake { lot: LotId(lot.output.number), operator, fee_step: take.fee_step };
    turn.send_sealed(approval, state.prompt_take_draft(lot, take)?, None)
}
