//! Taking back stakes: that of a claim whose lot was spent by a prompt Take or by something else,
//! such as a withheld migration, and whole trees of a size that new lots no longer get.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use params::KeelHeight;
use quay_state::bridge::{Lot, LotStatus, Mined};
use tx_graph::{Coin, Draft, StakeTree, output::KeyOutput};

use super::{
    fees::{LEISURELY, rate_of},
    funds::fee_reserve_spend_max,
    turn::{DecisionTurn, Outcome, report},
};

/// An upper bound on the size of a transaction that spends a stake alone.
const RECOVERY_VBYTES: u64 = 200;
/// The most nodes of outdated trees that one transaction spends.
const NODES_MAX: usize = 256;

/// Spends the Take connector of each such claim once it has matured, or the stake output if the
/// Claim was never mined.
pub(super) fn recover(turn: &mut DecisionTurn) {
    let observation = turn.observation;
    for (take_connector, lot) in observation.checked.stakes_of(turn.keys.id) {
        if observation.view.spender(&take_connector).is_none() {
            report("stake", send(turn, lot, take_connector), turn);
        }
    }
    report("outdated stake trees", spend_outdated_trees(turn), turn);
}

/// Spends what is left of the outdated trees that no Claim of this operator's can still need.
///
/// Nodes are known by their values, since listing a tree's outpoints takes a hash for every branch.
/// A value that a tree in use also has is left alone.
fn spend_outdated_trees(turn: &mut DecisionTurn) -> Outcome {
    let (state, context, me) = (turn.observation.checked, turn.context(), turn.keys.claimant());
    let was_upgraded = state.stake_terms.get(&()).is_some_and(|terms| terms.first_tree.0 > 0);
    if !was_upgraded {
        return Ok(());
    }
    let own = state.stake_trees.iter().map(|(_, tree)| *tree).filter(|tree| tree.owner == me);
    let (outdated, mut kept): (BTreeSet<_>, _) = own.partition(|tree| state.is_outdated(tree));
    // A root that is paid for may not be registered yet.
    let unregistered = |size| StakeTree::priced(context, me, size).into_iter().map(|it| it.0);
    let values = |tree: StakeTree| tree.node_values(context).unwrap_or_default();
    let sizes = BTreeSet::from_iter(outdated.iter().map(|tree| tree.stake_size));
    let outdated = outdated.into_iter().chain(sizes.into_iter().flat_map(unregistered));
    let outdated = BTreeSet::from_iter(outdated.flat_map(values));
    let nodes = turn.wallet.tree_nodes().map(|(coin, _)| coin);
    let mut nodes = Vec::from_iter(nodes.filter(|coin| outdated.contains(&coin.value)));
    if nodes.is_empty() {
        return Ok(());
    }
    let may_need_claim = |lot: &Lot| {
        !state.has_redeem_path(lot, turn.keys.id)
            || state.claims_on(lot).any(|claim| claim.operator() == Some(turn.keys.id))
    };
    let claimed = state.lots.iter().filter(|(_, lot)| may_need_claim(lot));
    kept.extend(claimed.filter_map(|(_, lot)| Some(*state.stake_output_of(lot, me).ok()?.0)));
    let kept = BTreeSet::from_iter(
        kept.into_iter().chain(unregistered(state.stake_size())).flat_map(values),
    );
    nodes.retain(|coin| !kept.contains(&coin.value));
    spend_nodes(turn, nodes)
}

/// Returns these outputs of stake trees to the wallet.
pub(super) fn spend_nodes(turn: &mut DecisionTurn, nodes: Vec<Coin>) -> Outcome {
    let (state, context, me) = (turn.observation.checked, turn.context(), turn.keys.claimant());
    if nodes.is_empty() {
        return Ok(());
    }
    let inputs = nodes.into_iter().take(NODES_MAX).map(|coin| context.spend_stake_output(me, coin));
    let inputs = inputs.collect::<Result<Vec<_>, _>>()?;
    let wallet = context.wallet(state.rotated_to(turn.keys.id))?.script_pubkey();
    let most =
        rate_of(fee_reserve_spend_max(state.params()), RECOVERY_VBYTES * inputs.len() as u64);
    turn.send(Draft::emptying(inputs, wallet, LEISURELY.bid(turn.leisurely_rate(), 0).min(most))?)
}

fn send(turn: &mut DecisionTurn, lot: &Lot, take_connector: OutPoint) -> Outcome {
    let (observation, me) = (turn.observation, turn.keys.id);
    let stake_output = observation.checked.stake_output_outpoint(lot, turn.keys.claimant())?;
    let mut most = fee_reserve_spend_max(turn.context().params());
    // A released Claim is mined, even if it is too old to be in the view.
    let old_claim = matches!(lot.status, LotStatus::Released { .. })
        .then_some(Mined { txid: take_connector.txid, height: KeelHeight(0) });
    let claim = observation.view.spender(&stake_output).or(old_claim);
    let (input, waited_blocks) = if let Some(claim) = claim {
        let depth = claim.height.depth_at(observation.tip());
        let waited = depth.checked_sub(observation.state.params().stake_blocks().into());
        let Some(waited_blocks) = waited.filter(|_| claim.txid == take_connector.txid) else {
            return Ok(());
        };
        (observation.checked.claim_graph(lot, me)?.stake(), waited_blocks)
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
