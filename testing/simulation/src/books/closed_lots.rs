//! Checks that every lot could still repay an honest operator, and has an Escape.

use bitcoin::FeeRate;
use quay_state::{
    State,
    bridge::{Lot, LotId, LotStatus},
};
use tx_graph::{Claimant, Coin, Error, OperatorId, Redeem};

use crate::stage::SimulationStage;

/// A free lot whose roster has honest operators that still hold their seats, none of which could
/// claim or redeem it. With the veto on there may be one: see `journal/bugs/H1-left-out-of-lots.md`.
pub(super) fn find(stage: &SimulationStage) -> Option<LotId> {
    let state = stage.quay.state();
    let has_seat =
        |id: &OperatorId| state.sitting_operators().any(|it| it == state.rotated_to(*id));
    let is_closed = |lot: &Lot| {
        let roster = state.roster_version(lot.signers.roster).ok().map(|it| it.roster());
        let keys = roster.into_iter().flat_map(|it| it.operators.keys().copied());
        let honest = Vec::from_iter(keys.filter(|id| stage.is_honest(*id) && has_seat(id)));
        let is_open = |id: &OperatorId| can_repay(stage, &state, lot, *id).unwrap_or(false);
        !honest.is_empty() && !honest.iter().any(is_open)
    };
    let mut free = state.lots.iter().filter(|(_, lot)| lot.status == LotStatus::Free);
    let (id, _) = free.find(|(_, lot)| !state.params().veto_is_on() && is_closed(lot))?;
    Some(*id)
}

/// A lot that has no Escape, with the veto off.
pub(super) fn find_without_escape(stage: &SimulationStage) -> Option<LotId> {
    let state = stage.quay.state();
    let mut lots = state.lots.iter().filter(|_| !state.params().veto_is_on());
    lots.find(|(_, lot)| state.escape_graph(lot).is_err()).map(|(id, _)| *id)
}

/// With the veto off, a free lot that has used an Escape or is closed to an honest newcomer, though
/// an honest operator could sign it over. Somebody must have the coins for the migration's fee.
pub(super) fn find_unmigrated(stage: &SimulationStage) -> Option<String> {
    let state = stage.quay.state();
    let is_honest = |id: &OperatorId| stage.is_honest(*id);
    let mut movable = state.lots.iter().filter(|(_, lot)| {
        lot.status == LotStatus::Free
            && state.serving_operators().filter(is_honest).any(|id| state.has_redeem_path(lot, id))
    });
    movable.find_map(|(id, lot)| {
        let mut honest = state.sitting_operators().filter(is_honest);
        let shut_out = honest.find(|operator| !state.has_redeem_path(lot, *operator));
        let is_vetoed = lot.answered.contains(&Claimant::Quay);
        (shut_out.map(|operator| format!("lot {id} is still closed to operator {operator}")))
            .or(is_vetoed.then(|| format!("lot {id} has no new Escape for its vetoed one")))
    })
}

/// Whether Quay would let this key have the lot, and Keelchain has the outputs that that takes.
fn can_repay(
    stage: &SimulationStage,
    state: &State,
    lot: &Lot,
    operator: OperatorId,
) -> Result<bool, Error> {
    let (chain, claimant) = (stage.keel.chain(), Claimant::Operator(operator));
    if !state.serving_operators().any(|id| id == operator) {
        return Ok(false);
    }
    if state.may_claim(lot, operator) {
        let (tree, index) = state.stake_output_of(lot, claimant)?;
        let branches = tree.branches(state.latest_context(), index)?;
        let nodes = branches.iter().map(|it| it.unsigned().input[0].previous_output);
        let mut path = nodes.chain([state.stake_output_outpoint(lot, claimant)?]);
        return Ok(path.any(|outpoint| chain.coin(&outpoint).is_some()));
    }
    let receipts = vec![Coin { outpoint: bitcoin::OutPoint::null(), value: params::DUST_VALUE }];
    let redeem = Redeem { operator, to: operator, receipts, fee_rate: FeeRate::ZERO };
    let spent = state.redeem_draft(lot, &redeem)?.prevouts().remove(0);
    let mut coins = chain.coins_of(&spent.script_pubkey);
    Ok(state.may_redeem(lot, operator) && coins.any(|it| it.0 == lot.output.outpoint))
}
