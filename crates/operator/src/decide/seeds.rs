//! Keeping Quay stocked with this operator's seeds. Without one, it is left out of a lot's graph.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint, TxOut};
use graph::SeedTree;
use ledger::bridge::BridgeAction;

use super::{turn::Turn, wallet::first_input};

/// New trees have three times a power of four seeds. A root's value then gives away its whole
/// tree, and differs from that of any full branch, so an empty disk loses no tree.
const COUNTS: [u32; 8] = [12, 48, 192, 768, 3_072, 12_288, 49_152, 196_608];
/// Planned lots are about the last seven blocks' worth, which is also how long a new tree takes to
/// be buried. The stock should last this many times as long.
const STOCK_PER_PLANNED: u64 = 4;
const STOCK_MIN: u64 = 8;
/// A tree ties up no more than this share of the wallet.
const BALANCE_PER_TREE: u64 = 8;

/// Registers the roots that are buried, and returns the ones that should be paid for.
pub(super) fn restock(turn: &mut Turn) -> Result<Vec<TxOut>, graph::Error> {
    let (state, me) = (turn.sight.state, turn.keys.claimant());
    let mut planned = BTreeMap::<_, u64>::new();
    for (_, lot) in state.lots.iter().filter(|(_, lot)| lot.plan().is_some()) {
        *planned.entry(state.params().seed_size_for(lot.output.value)).or_default() += 1;
    }
    let mut roots = Vec::new();
    for seed_size in state.params().seed_sizes() {
        let planned = planned.get(&Some(seed_size)).copied().unwrap_or(0);
        let stock = STOCK_MIN.max(STOCK_PER_PLANNED * planned);
        let trees =
            COUNTS.map(|count| SeedTree { owner: me, root: OutPoint::null(), seed_size, count });
        let trees: Vec<_> = trees
            .iter()
            .filter_map(|it| Some((*it, it.root_value(turn.context()).ok()?)))
            .collect();
        if register(turn, &trees)? || state.seeds_left(me, seed_size) >= stock {
            continue;
        }
        let budget = turn.wallet.balance() / BALANCE_PER_TREE;
        let affordable = || trees.iter().filter(|(_, value)| *value <= budget);
        let ample = affordable().find(|(tree, _)| u64::from(tree.count) >= stock);
        if let Some((_, value)) = ample.or(affordable().next_back()) {
            roots.push(TxOut {
                value: *value,
                script_pubkey: turn.context().seed_script(me)?.into(),
            });
        }
    }
    Ok(roots)
}

/// Returns whether the wallet holds the root of one of `trees` that Quay doesn't know yet. A reorg
/// could change a shallow root, and every Take signed for it would be lost.
fn register(turn: &mut Turn, trees: &[(SeedTree, Amount)]) -> Result<bool, graph::Error> {
    for (coin, height) in turn.wallet.tree_nodes() {
        let Some((tree, _)) = trees.iter().find(|(_, value)| *value == coin.value) else {
            continue;
        };
        if is_in_a_known_tree(turn, coin.outpoint)? {
            continue;
        }
        let action = BridgeAction::AddSeeds(SeedTree { root: coin.outpoint, ..*tree });
        if height <= turn.sight.state.keelchain().buried.height
            && !turn.sight.pending.contains(&action)
        {
            turn.request(action);
        }
        return Ok(true);
    }
    Ok(false)
}

/// A tree's only nodes that aren't full, and so might pass for a root, lead to its last seed.
fn is_in_a_known_tree(turn: &Turn, node: OutPoint) -> Result<bool, graph::Error> {
    let trees = turn.sight.state.seed_trees.iter().map(|(_, tree)| tree);
    for tree in trees.filter(|tree| tree.owner == turn.keys.claimant()) {
        let spine = tree.branches(turn.context(), tree.count - 1)?;
        if spine.iter().any(|branch| first_input(branch) == node) {
            return Ok(true);
        }
    }
    Ok(false)
}
