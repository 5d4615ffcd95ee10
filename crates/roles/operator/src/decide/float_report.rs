//! Telling Quay what this operator can front, so that quotes and deadlines are ones that its coins
//! can meet.

use std::collections::BTreeMap;

use bitcoin::Amount;
use params::KeelHeight;
use quay_state::bridge::{BridgeAction, Float, LotStatus};
use tx_graph::{ClaimTag, OperatorId};

use super::{Observation, Wallet, funds::is_float, takes_promptly};

/// A prompt Take that isn't mined this long after it was due is no longer counted on.
const PROMPT_GRACE_BLOCKS: u32 = 4;

/// A report of this operator's float, if Quay's last is out of date. Fees and a stranger's dust are
/// too little to make it so, and an idle bridge therefore gets none.
pub(super) fn float_report(
    observation: &Observation,
    me: OperatorId,
    wallet: Option<&Wallet>,
) -> Option<BridgeAction> {
    let state = observation.state;
    state.operators.get(&me).filter(|row| row.is_serving())?;
    let float = wallet.map_or_else(Float::default, |wallet| float_of(observation, me, wallet));
    let is_known = state.floats.get(&me).is_some_and(|known| {
        known.coins.to_sat().abs_diff(float.coins.to_sat())
            <= state.params().fee_coin_max().to_sat()
            && (&known.takes, known.repayment_blocks) == (&float.takes, float.repayment_blocks)
    });
    (!is_known).then_some(BridgeAction::ReportFloat(float))
}

fn float_of(observation: &Observation, me: OperatorId, wallet: &Wallet) -> Float {
    let (state, params) = (observation.state, observation.state.params());
    let coins: Amount =
        wallet.coins().filter(|coin| is_float(params, coin)).map(|coin| coin.value).sum();
    // A Payout also pays its fee, and may have to refill its baton.
    let overhead = params.fee_coin_max().min(coins / 16);

    let mut takes = BTreeMap::<KeelHeight, Amount>::new();
    for (_, lot) in state.vault().claimed() {
        let LotStatus::Released { operator, take_connector, .. } = lot.status else { continue };
        if state.rotated_to(operator) != me
            || observation.view.spender(&lot.output.outpoint).is_some()
        {
            continue;
        }
        let release =
            observation.view.spender(&ClaimTag::release_connector_of(take_connector.txid));
        let released = release.map(|by| by.height).unwrap_or_default();
        let prompt = released + params.burial_blocks;
        let is_prompt =
            takes_promptly(state, operator) && observation.tip() < prompt + PROMPT_GRACE_BLOCKS;
        let height = if is_prompt { prompt } else { released + params.take_blocks };
        *takes.entry(height).or_default() += lot.output.value;
    }
    let take_blocks =
        if takes_promptly(state, me) { params.burial_blocks } else { params.take_blocks };
    Float {
        as_of: observation.tip(),
        coins: coins - overhead,
        takes: takes.into_iter().collect(),
        repayment_blocks: params.burial_blocks.saturating_add(take_blocks),
    }
}
