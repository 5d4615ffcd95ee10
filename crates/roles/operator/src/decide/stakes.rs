//! Taking back the stake of a claim whose lot was spent by something else, such as a withheld
//! migration.

use quay_state::bridge::Lot;
use tx_graph::{Draft, output::KeyOutput};

use super::{
    fees::{LEISURELY, rate_of},
    funds::fee_reserve_spend_max,
    turn::{DecisionTurn, Outcome, report},
    wallet::first_input,
};

/// An upper bound on the size of a transaction that spends a stake alone.
const RECOVERY_VBYTES: u64 = 200;

/// Spends the Take connector of each such claim once it has matured, or the stake output if the
/// Claim was never mined.
pub(super) fn recover(turn: &mut DecisionTurn) {
    let observation = turn.observation;
    for ((operator, take_connector), lot) in observation.checked.stakes.iter() {
        if *operator == turn.keys.id && observation.view.spender(take_connector).is_none() {
            report("stake", send(turn, lot), turn);
        }
    }
}

fn send(turn: &mut DecisionTurn, lot: &Lot) -> Outcome {
    let (observation, me) = (turn.observation, turn.keys.id);
    let graph = observation.checked.claim_graph(lot, me)?;
    let stake_output = first_input(graph.claim());
    let mut most = fee_reserve_spend_max(turn.context().params());
    let (input, waited_blocks) = if let Some(claim) = observation.view.spender(&stake_output) {
        let depth = claim.height.depth_at(observation.tip());
        let waited = depth.checked_sub(observation.state.params().stake_blocks().into());
        let Some(waited_blocks) = waited.filter(|_| claim.txid == graph.claim().txid()) else {
            return Ok(());
        };
        (graph.stake(), waited_blocks)
    } else {
        // Whoever saw the Claim could still have it mined, with no Release to follow it.
        let unspent = turn.wallet.tree_nodes().find(|(coin, _)| coin.outpoint == stake_output);
        let Some((coin, mined)) = unspent else { return Ok(()) };
        most = most.min(coin.value / 2);
        let output = KeyOutput::stake_output(turn.keys.keypair.x_only_public_key().0);
        (output.spend(coin), observation.tip().since(mined))
    };
    let wallet = turn.context().wallet(observation.state.rotated_to(me))?.script_pubkey();
    let rate = LEISURELY.bid(turn.leisurely_rate(), waited_blocks);
    turn.send(Draft::emptying(vec![input], wallet, rate.min(rate_of(most, RECOVERY_VBYTES)))?)
}
