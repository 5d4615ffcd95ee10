//! Keeping scarce coins for the withdrawals that can still be paid within their 2 hours.
//!
//! Only late withdrawals yield. Among those that are in time, coins go out as soon as they can.
//! See `journal/splitting-a-batch.md`.

use bitcoin::Amount;
use quay_state::State;
use quay_state::bridge::{Batch, BridgeAction};
use tx_graph::OperatorId;

use super::{bidding::LATE_BLOCKS, turn::DecisionTurn};

/// How much of `spare` a Payout of `batch` must leave for others. A split that is on its way was
/// sized for all of it. Otherwise a batch is owed the coins if one of its own withdrawals is in time,
/// or if it has none and so serves the lanes.
pub(super) fn kept_from(turn: &DecisionTurn, batch: &Batch, spare: Amount) -> Amount {
    let is_in_time = |id| turn.observation.state.is_in_time(id);
    if !turn.is_short_of_coins() {
        Amount::ZERO
    } else if turn.is_pending(|it| matches!(it, BridgeAction::Split { .. })) {
        spare
    } else if batch.withdrawals.is_empty() || batch.withdrawals.iter().any(is_in_time) {
        Amount::ZERO
    } else {
        wanted_in_time(turn, spare)
    }
}

/// Whether to leave time for splits before racing for another operator's batch. A poor operator has
/// a coin or two, and a race ties one up for the block, however small the batch.
pub(super) fn should_split_first(turn: &DecisionTurn, batch: &Batch) -> bool {
    let state = turn.observation.state;
    turn.is_short_of_coins()
        && (splitter(state, batch).is_some()
            || state
                .batches
                .iter()
                .any(|(id, it)| it.mined.is_none() && state.is_unoffered(*id, it)))
}

/// The operator that split a batch off in this block.
pub(super) fn splitter(state: &State, batch: &Batch) -> Option<OperatorId> {
    batch.assigned.filter(|_| batch.is_split() && state.tip().since(batch.made) < LATE_BLOCKS)
}

/// How much of `spare` could go to withdrawals that are in time, in batches with no offer.
pub(super) fn wanted_in_time(turn: &DecisionTurn, spare: Amount) -> Amount {
    let amounts = turn.unoffered_in_time.get_or_init(|| {
        let state = turn.observation.state;
        let unoffered = state.batches.iter().filter(|(id, batch)| {
            !batch.is_from_vault() && state.attempts_at(**id).next().is_none()
        });
        let ids = unoffered.flat_map(|(_, it)| it.withdrawals.iter());
        let rows = ids.filter(|id| state.is_in_time(id)).filter_map(|id| state.withdrawals.get(id));
        let mut amounts = Vec::from_iter(rows.map(|it| it.amount));
        amounts.sort_unstable();
        amounts
    });
    let totals = amounts.iter().scan(Amount::ZERO, |total, amount| {
        *total += *amount;
        Some(*total)
    });
    totals.take_while(|total| *total <= spare).last().unwrap_or_default()
}
