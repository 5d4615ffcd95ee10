//! The end of a claim that no prompt Take has ended: sending the pre-signed Take once its timelock
//! has passed. With the veto on, the operator takes back just the stake if no seal comes.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use params::KeelHeight;
use quay_state::bridge::{Approval, Lot, LotId, LotStatus};
use tx_graph::{Claimant, Draft};

use super::{
    fees::{Climb, LEISURELY, rate_of},
    funds::{climb_spend_max, lot_spend_max},
    turn::{DecisionTurn, Outcome, report},
};

/// The size of a Take, with a seal of 12 sequencers.
const TAKE_VBYTES: u64 = 456;

#[derive(Debug, Default)]
pub(super) struct Takes {
    /// For each matured Take connector whose Take lacks its seal, the block at which that was first
    /// seen.
    unsealed: BTreeMap<OutPoint, KeelHeight>,
    /// For each whose Take has been sent, how far its fee has had to climb.
    climbs: BTreeMap<OutPoint, Climb>,
}

impl Takes {
    /// Sends each of this operator's Takes that is due. Quay need not be running: the last known
    /// state will do, even after a restart.
    pub(super) fn run(&mut self, turn: &mut DecisionTurn) {
        let (state, view) = (turn.observation.state, turn.observation.view);
        if turn.observation.lags_far() {
            return;
        }
        self.unsealed.retain(|take_connector, _| state.watches.contains(take_connector));
        self.climbs.retain(|it, _| state.watches.contains(it) && view.spender(it).is_none());
        for lot in state.vault().claimed().flat_map(|(_, lot)| state.as_claimed(lot)) {
            let (operator, take_connector) = match &lot.status {
                // If Takes need no seal, a mined Release is enough: Quay may halt before its burial.
                LotStatus::Reserved(held) if view.spender(&held.release_connector).is_some() => {
                    (held.operator, held.take_connector)
                }
                LotStatus::Released { operator, take_connector, .. } => {
                    (*operator, *take_connector)
                }
                _ => continue,
            };
            if operator == turn.keys.id {
                report("take", take(turn, self, &lot, take_connector), turn);
            }
        }
    }
}

fn take(
    turn: &mut DecisionTurn,
    Takes { unsealed, climbs }: &mut Takes,
    lot: &Lot,
    take_connector: OutPoint,
) -> Outcome {
    let (state, view, me) = (turn.observation.state, turn.observation.view, turn.keys.id);
    let tip = turn.observation.tip();
    if [take_connector, lot.output.outpoint].iter().any(|input| view.spender(input).is_some()) {
        return Ok(());
    }
    let (tree, index) = state.stake_output_of(lot, Claimant::Operator(me))?;
    // A Claim that is too old to be in the view has outlasted the Take's timelock.
    let mined = view
        .spender(&tree.stake_output(turn.context(), index)?)
        .map_or(KeelHeight(0), |it| it.height);
    let depth = mined.depth_at(tip);
    let Some(waited_blocks) = depth.checked_sub(state.params().take_blocks.into()) else {
        return Ok(());
    };
    let (id, graph) = (LotId(lot.output.number), state.claim_graph(lot, me)?);
    let signatures = state.graphs.get(&id).and_then(|it| it.claims.get(&me));
    let wallet = turn.context().wallet(state.rotated_to(me))?.script_pubkey();
    let ceiling = lot_spend_max(state.params(), lot.output.value);
    let mut bid = LEISURELY.bid(turn.leisurely_rate(), waited_blocks);
    if lot.take_seal().is_some() {
        let most = climb_spend_max(state.params()).min(lot.output.value / 2);
        let climb = climbs.entry(take_connector).or_default();
        bid = bid.max(climb.needed(turn.offering(), bid, rate_of(most, TAKE_VBYTES)));
    }
    let rate = bid.min(rate_of(ceiling, TAKE_VBYTES));
    let draft = graph.take(signatures.ok_or(tx_graph::Error::OtherGraph)?, wallet, rate)?;
    match lot.take_seal() {
        Some(seal) => turn.send(draft.attach_input_seal(seal)?),
        None if !state.has_prompt_takes()
            && tip.since(*unsealed.entry(take_connector).or_insert(tip))
                > turn.policy.unsealed_blocks =>
        {
            tracing::warn!(lot = %id, "no seal for a Take: giving up the lot, for the stake");
            turn.send(Draft::emptying(vec![graph.stake()], wallet, rate)?)
        }
        // Quay's state has no seal for this Take, but sequencers may still give one when asked
        // directly.
        None if state.lacks_take_seal(lot) => {
            turn.send_sealed(Approval::Take { lot: id }, draft, None)
        }
        None => Ok(()),
    }
}
