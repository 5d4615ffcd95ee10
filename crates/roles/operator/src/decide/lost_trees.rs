//! Giving up the stake trees that a deep reorg took. Quay would go on handing their outputs to new
//! lots, which this operator could then neither claim nor redeem.

use std::collections::BTreeMap;

use params::KeelHeight;
use quay_state::bridge::{BridgeAction, TreeId};

use super::{
    Reburials, StakeOutputStatus, stakes,
    turn::{DecisionTurn, Outcome},
};

#[derive(Debug, Default)]
pub(super) struct LostTrees {
    reburials: Reburials,
    looked_at: Option<KeelHeight>,
    missing_since: BTreeMap<TreeId, KeelHeight>,
}

impl LostTrees {
    /// A missing tree gets the time of a burial to be mined again.
    pub(super) fn run(&mut self, turn: &mut DecisionTurn) -> Outcome {
        let (state, tip) = (turn.observation.state, turn.observation.tip());
        let is_waiting = self.looked_at.replace(tip) != Some(tip) && !self.missing_since.is_empty();
        spend_those_that_came_back(turn)?;
        if !self.reburials.may_have_happened(state) && !is_waiting {
            return Ok(());
        }
        let since = |id| (id, self.missing_since.get(&id).copied().unwrap_or(tip));
        self.missing_since = missing(turn)?.map(since).collect();
        for (id, since) in &self.missing_since {
            let action = BridgeAction::GiveUpStakeTree(*id);
            if tip.since(*since) >= state.params().burial_blocks.into()
                && !turn.observation.pending.contains(&action)
            {
                turn.request(action);
            }
        }
        Ok(())
    }
}

/// The trees of which Quay counts on some outputs, and Keelchain has none of those.
fn missing(turn: &DecisionTurn) -> Result<impl Iterator<Item = TreeId> + use<>, tx_graph::Error> {
    let (state, me) = (turn.observation.state, turn.keys.claimant());
    let stocked = state.stake_stocks.get(&me).into_iter().flatten().map(|stock| stock.next);
    let lots =
        state.lots.iter().filter(|(_, lot)| lot.is_free_for(me) && !lot.answered.contains(&me));
    let assigned = lots.filter_map(|(_, lot)| lot.stake_outputs.get(&me).copied());
    let mut is_missing = BTreeMap::new();
    for output in stocked.chain(state.returned_from(me, TreeId::default())).chain(assigned) {
        if is_missing.get(&output.tree) != Some(&false)
            && state.stocker_of(output.tree).is_some()
            && let Some(tree) = state.stake_trees.get(&output.tree)
        {
            let status = turn.wallet.stake_output_status(turn.context(), (tree, output.index))?;
            is_missing.insert(output.tree, matches!(status, StakeOutputStatus::Gone));
        }
    }
    Ok(is_missing.into_iter().filter_map(|(id, is_missing)| is_missing.then_some(id)))
}

fn spend_those_that_came_back(turn: &mut DecisionTurn) -> Outcome {
    let (state, me) = (turn.observation.checked, turn.keys.claimant());
    let lost = state.lost_stake_trees.iter().filter_map(|(id, _)| state.stake_trees.get(id));
    let roots = Vec::from_iter(lost.filter(|tree| tree.owner == me).map(|tree| tree.root));
    let nodes = turn.wallet.tree_nodes().map(|(coin, _)| coin);
    stakes::spend_nodes(turn, nodes.filter(|coin| roots.contains(&coin.outpoint)).collect())
}
