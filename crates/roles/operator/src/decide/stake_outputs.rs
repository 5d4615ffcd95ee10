//! Keeping Quay stocked with this operator's stake outputs. Without one, it is left out of a lot's
//! graph.

use bitcoin::{Amount, TxOut};
use quay_state::bridge::{Batch, BridgeAction};
use tx_graph::StakeTree;

use super::{bidding::LATE_BLOCKS, funds::fee_reserve_value, turn::DecisionTurn};

/// Unused stake outputs tie up at most the wallet's balance divided by this, so that a
/// burst of deposits can't leave the operator with nothing to front.
const BALANCE_PER_STOCK: u64 = 3;
/// Quay keeps only so many trees in stock, so each should hold at least the present stock divided by
/// this. What Quay wants is no measure: it may be far more than the operator can afford.
const STOCK_PER_TREE: u64 = 16;
/// How many fee-reserve coins' worth is kept back beyond the price of stake trees. A maintenance
/// payment must leave one over, and a coin worth up to two counts as fee reserve and can't fund it.
const FEE_RESERVE_KEPT_BACK: u64 = 3;

/// A tree with no root yet, and what its root must hold.
type Priced = (StakeTree, Amount);

/// Registers with Quay the stake trees whose roots are buried, and returns the new root outputs to
/// pay for so as to hold as many stake outputs as Quay wants.
pub(super) fn restock(turn: &mut DecisionTurn) -> Result<Vec<TxOut>, tx_graph::Error> {
    let (state, me) = (turn.observation.state, turn.keys.claimant());
    let (mut roots, mut balance) = (Vec::new(), turn.wallet.balance());
    let (trees, wanted) =
        (StakeTree::priced(turn.context(), me, state.stake_size()), state.stake_outputs_wanted());
    let mut stock = state.stake_outputs_left(me) + register(turn, &trees);
    while let Some((tree, value)) = choose(&trees, (stock, wanted), balance) {
        roots.push(TxOut { value, script_pubkey: turn.context().stake_script(me)?.into() });
        (stock, balance) = (stock + u64::from(tree.count), balance - value);
    }
    Ok(roots)
}

/// What a Payout of `batch` must leave in the wallet: the price of a small tree, if the operator
/// may soon be short. With no stake outputs an operator can claim no new lot, and so might never get
/// its coins back. A batch that no richer operator has paid yields only to a tree that is due now.
pub(super) fn kept_back(turn: &DecisionTurn, batch: &Batch) -> Amount {
    let (state, me) = (turn.observation.state, turn.keys.claimant());
    let is_late = turn.observation.tip().since(batch.made) >= LATE_BLOCKS;
    let wanted = state.stake_outputs_wanted();
    if state.has_stake_outputs(me, 2 * wanted) {
        return Amount::ZERO;
    }
    let trees = StakeTree::priced(turn.context(), me, state.stake_size());
    let stock = (state.stake_outputs_left(me), wanted);
    let is_kept = !is_late || choose(&trees, stock, turn.wallet.balance()).is_some();
    trees.first().filter(|_| is_kept).map_or(Amount::ZERO, |(_, price)| {
        *price + fee_reserve_value(state.params()) * FEE_RESERVE_KEPT_BACK
    })
}

/// The next tree to buy, of `trees` in rising order. An operator that is all but out of stake
/// outputs buys the smallest whatever share of its wallet that takes.
fn choose(trees: &[Priced], (stock, wanted): (u64, u64), balance: Amount) -> Option<Priced> {
    let smallest = trees.first().filter(|_| stock < wanted)?;
    let tied_up = smallest.0.stake_size.checked_mul(stock)?;
    let is_affordable = |value: Amount| {
        value <= balance && tied_up + value <= (balance - value) / BALANCE_PER_STOCK
    };
    let useful = trees.iter().filter(|(tree, _)| u64::from(tree.count) >= stock / STOCK_PER_TREE);
    let mut affordable = useful.filter(|(_, value)| is_affordable(*value));
    let ample = affordable.clone().find(|(tree, _)| u64::from(tree.count) >= wanted);
    let last_resort = Some(smallest).filter(|it| stock < it.0.count.into() && it.1 < balance);
    ample.or(affordable.next_back()).or(last_resort).copied()
}

/// Asks Quay to register each of the wallet's new `trees` whose root is buried. Returns how many
/// stake outputs the unregistered trees hold, buried or not. It waits for burial because a reorg
/// could change a shallow root, and every Take signed for it would be lost.
fn register(turn: &mut DecisionTurn, trees: &[Priced]) -> u64 {
    let mut coming = 0;
    for (coin, height) in turn.wallet.tree_nodes() {
        let Some((tree, _)) = trees.iter().find(|(_, value)| *value == coin.value) else {
            continue;
        };
        if turn.observation.state.is_in_a_tree(tree.owner, coin.outpoint) {
            continue;
        }
        let action = BridgeAction::AddStakeOutputs(StakeTree { root: coin.outpoint, ..*tree });
        if height <= turn.observation.state.keelchain().buried.height
            && !turn.observation.pending.contains(&action)
        {
            turn.request(action);
        }
        coming += u64::from(tree.count);
    }
    coming
}
