//! Fronting the stake outputs that prepay each lot's Escapes and their Vetoes. Quay makes no lot
//! without one, and repays them out of withdrawals' fees. See `journal/stakes-from-fees.md`.

use bitcoin::TxOut;
use params::KeelHeight;
use quay_state::{
    State,
    bridge::{LOT_PER_LARGE, QUAY_STAKE_OUTPUTS_RESERVED},
};
use tx_graph::{Claimant, StakeTree};

use super::turn::DecisionTurn;

/// A tree takes at most the wallet's balance divided by this.
const BALANCE_PER_TREE: u64 = 200;
/// The same, while deposits wait for one, or soon would.
const BALANCE_PER_URGENT_TREE: u64 = 8;
/// Quay keeps a row for each tree for good, so operators wait until it lacks this many, unless the
/// need is urgent.
const TREE_MIN: u64 = StakeTree::COUNTS[0] as u64;
/// An urgent need is left for this long to the operators whose turn it is. More of them would each buy
/// all that is lacking, and wait longer to be repaid.
const PATIENCE_BLOCKS: u32 = 3;
/// After that, each operator's turn comes at least this often. One honest operator among forty must
/// pay long before deposits are refunded.
const URGENT_TURN_BLOCKS: usize = 8;

/// Decides when this operator fronts a tree.
#[derive(Debug, Default)]
pub(super) struct QuayStakes {
    urgent_since: Option<KeelHeight>,
}

impl QuayStakes {
    /// The root of a tree for Quay, if it is short and this block is this operator's turn.
    pub(super) fn due(&mut self, turn: &DecisionTurn) -> Option<TxOut> {
        let (state, tip, me) = (turn.observation.state, turn.observation.tip(), turn.keys.id);
        let shortage = Shortage::of(turn);
        let is_urgent = shortage.is_some_and(|shortage| shortage.is_urgent);
        self.urgent_since = is_urgent.then(|| self.urgent_since.unwrap_or(tip));
        let lacking = shortage?.lacking;
        // Its last coins go to the migration that cuts its lot, and the lot then pays for the tree.
        if state.cuts.contains(&me) && lacks_coins(turn) {
            return None;
        }

        let place = state.sitting_operators().position(|id| id == me)?;
        let is_turn = |period: usize| tip.0 as usize % period == place % period;
        let seats = state.sitting_operators().count();
        let is_overdue = self.urgent_since.is_some_and(|since| tip.since(since) >= PATIENCE_BLOCKS);
        (is_turn(seats) || (is_overdue && is_turn(seats.min(URGENT_TURN_BLOCKS)))).then_some(())?;

        let budget = turn.wallet.balance()
            / if is_urgent { BALANCE_PER_URGENT_TREE } else { BALANCE_PER_TREE };
        let price_each = state.fronting_price(me, TREE_MIN as u32)? / TREE_MIN;
        let count = lacking.max(TREE_MIN).min(budget.to_sat() / price_each.to_sat());
        (is_urgent || count >= TREE_MIN).then_some(())?;
        let value = state.fronting_price(me, count.try_into().ok()?)?;
        let script = state.donation_context().stake_script(Claimant::Quay).ok()?;
        Some(TxOut { value, script_pubkey: script.into() })
    }
}

/// What Quay lacks, beyond the trees that are mined and not yet buried.
#[derive(Clone, Copy)]
struct Shortage {
    lacking: u64,
    is_urgent: bool,
}

impl Shortage {
    fn of(turn: &DecisionTurn) -> Option<Self> {
        let state = turn.observation.state;
        (!state.params().veto_is_on()).then_some(())?;
        let needed = QUAY_STAKE_OUTPUTS_RESERVED + state.lots_held_back().max(1);
        let asked = state.quay_stake_outputs_wanted().max(needed);
        let stock = Some(state.fresh_quay_stake_outputs(asked)).filter(|stock| *stock < asked)?;
        let wanted = if has_had_its_share(state) { needed } else { asked };
        let stock = stock + unburied_stake_outputs(turn);
        let is_urgent = stock < needed.max(wanted / 2);
        let lacking = wanted.saturating_sub(stock);
        (is_urgent || lacking >= TREE_MIN).then_some(Self { lacking, is_urgent })
    }
}

/// Whether deposits wait for more of Quay's stake outputs than half of this operator's wallet buys.
pub(super) fn lacks_coins(turn: &DecisionTurn) -> bool {
    let state = turn.observation.state;
    let budget = turn.wallet.balance() / 2;
    let is_too_dear = |shortage: Shortage| {
        shortage.is_urgent && state.params().quay_stake_size() * shortage.lacking > budget
    };
    state.lots_held_back() > 0 && Shortage::of(turn).is_some_and(is_too_dear)
}

fn unburied_stake_outputs(turn: &DecisionTurn) -> u64 {
    let (state, view) = (turn.observation.state, turn.observation.view);
    let Some(key) = state.stake_donation_key() else { return 0 };
    let unburied = state.keelchain().buried.height.0 + 1..=turn.observation.tip().0;
    let list = std::cell::LazyCell::new(|| state.donated_trees());
    let is_listed = |price| list.iter().any(|(_, listed)| *listed == price);
    let paid = unburied.flat_map(|height| view.possible_roots(KeelHeight(height), key, is_listed));
    paid.filter_map(|coin| state.stake_donation_at(coin)).map(|tree| u64::from(tree.count)).sum()
}

/// Whether Quay has had enough stake outputs for the value in its vault. From then on it gets only
/// what the next deposits need, since cheats can make small lots for next to nothing.
fn has_had_its_share(state: &State) -> bool {
    let given: u64 = state.current_trees().map(|tree| u64::from(tree.count)).sum();
    let full_lots = state.vault().value().to_sat() / state.params().lot_max.to_sat();
    given >= LOT_PER_LARGE * (full_lots + u64::from(state.settings().stake_stock_min))
}
