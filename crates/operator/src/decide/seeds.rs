//! Keeping Quay stocked with this operator's seeds. Without one, it is left out of a lot's graph.

use bitcoin::{Amount, OutPoint, TxOut};
use graph::SeedTree;
use ledger::bridge::BridgeAction;

use super::{funds::petty_value, turn::Turn, wallet::first_input};

/// New trees have three times a power of four seeds. A root's value then gives away its whole
/// tree, and differs from that of any full branch, so an empty disk loses no tree.
const COUNTS: [u32; 8] = [12, 48, 192, 768, 3_072, 12_288, 49_152, 196_608];
/// Unused seeds of one size tie up no more than this share of what the wallet holds, so that a
/// burst of deposits can't leave it with nothing to front.
const BALANCE_PER_STOCK: u64 = 3;
/// Quay keeps only so many trees in stock, so each should meet this share of its notice.
const WANTED_PER_TREE: u64 = 16;
/// A chore leaves a petty coin's worth over, and a coin of two such is no use for funding one.
const PETTY_KEPT_BACK: u64 = 3;

/// A tree with no root yet, and what its root must hold.
type Priced = (SeedTree, Amount);

/// Registers the roots that are buried, and returns the ones that Quay's notices call for.
pub(super) fn restock(turn: &mut Turn) -> Result<Vec<TxOut>, graph::Error> {
    let (state, me) = (turn.sight.state, turn.keys.claimant());
    let (mut roots, mut balance) = (Vec::new(), turn.wallet.balance());
    for size in state.params().seed_sizes() {
        let trees = Vec::from_iter(COUNTS.iter().filter_map(|count| priced(turn, size, *count)));
        let mut stock = state.seeds_left(me, size) + register(turn, &trees)?;
        while let Some((tree, value)) = choose(&trees, (stock, state.seeds_wanted(size)), balance) {
            roots.push(TxOut { value, script_pubkey: turn.context().seed_script(me)?.into() });
            (stock, balance) = (stock + u64::from(tree.count), balance - value);
        }
    }
    Ok(roots)
}

/// What Payouts must leave in the wallet: the price of a small tree of each size that may soon be
/// short. With no seeds an operator can claim no new lot, and so might never get its coins back.
pub(super) fn kept_back(turn: &Turn) -> Amount {
    let (state, me) = (turn.sight.state, turn.keys.claimant());
    let sizes = state.params().seed_sizes().into_iter();
    let low = sizes.filter(|size| !state.has_seeds(me, *size, 2 * state.seeds_wanted(*size)));
    let prices = low.filter_map(|size| priced(turn, size, COUNTS[0])).map(|(_, value)| value);
    let price = prices.reduce(|one, other| one + other);
    price.map_or(Amount::ZERO, |price| price + petty_value(state.params()) * PETTY_KEPT_BACK)
}

fn priced(turn: &Turn, seed_size: Amount, count: u32) -> Option<Priced> {
    let tree = SeedTree { owner: turn.keys.claimant(), root: OutPoint::null(), seed_size, count };
    Some((tree, tree.root_value(turn.context()).ok()?))
}

/// The next tree to buy, of `trees` in rising order. An operator that is all but out of seeds buys
/// the smallest whatever share of its wallet that takes.
fn choose(trees: &[Priced], (stock, wanted): (u64, u64), balance: Amount) -> Option<Priced> {
    let smallest = trees.first().filter(|_| stock < wanted)?;
    let tied_up = smallest.0.seed_size.checked_mul(stock)?;
    let is_affordable = |value: Amount| {
        value <= balance && tied_up + value <= (balance - value) / BALANCE_PER_STOCK
    };
    let useful = trees.iter().filter(|(tree, _)| u64::from(tree.count) >= wanted / WANTED_PER_TREE);
    let mut affordable = useful.filter(|(_, value)| is_affordable(*value));
    let ample = affordable.clone().find(|(tree, _)| u64::from(tree.count) >= wanted);
    let last_resort = Some(smallest).filter(|it| stock < it.0.count.into() && it.1 < balance);
    ample.or(affordable.next_back()).or(last_resort).copied()
}

/// Returns how many seeds are under the wallet's roots of `trees` that Quay doesn't know yet. A
/// reorg could change a shallow root, and every Take signed for it would be lost.
fn register(turn: &mut Turn, trees: &[Priced]) -> Result<u64, graph::Error> {
    let mut coming = 0;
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
        coming += u64::from(tree.count);
    }
    Ok(coming)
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
