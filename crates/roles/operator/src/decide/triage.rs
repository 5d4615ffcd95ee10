//! Keeping scarce coins for the withdrawals that can still be paid within their 2 hours.
//!
//! Only late withdrawals yield, and those with no deadline. Among those that are in time, coins go
//! out as soon as they can. See `journal/splitting-a-batch.md`.

use bitcoin::Amount;
use quay_state::State;
use quay_state::bridge::{Batch, BridgeAction};
use tx_graph::OperatorId;

use super::{Duty, bidding::LATE_BLOCKS, turn::DecisionTurn};

/// How much of `spare` a Payout of `batch` must leave for others. A poor operator's split that is on
/// its way was sized for all of it.
pub(super) fn kept_from(turn: &DecisionTurn, batch: &Batch, spare: Amount) -> Amount {
    if turn.is_short_of_coins() && is_splitting(turn) {
        spare
    } else if yields(turn, batch) {
        wanted_in_time(turn, spare)
    } else {
        Amount::ZERO
    }
}

/// Whether it has asked for a split, in this step or before, and has no answer yet.
pub(super) fn is_splitting(turn: &DecisionTurn) -> bool {
    turn.is_pending(|it| matches!(it, BridgeAction::Split { .. }))
        || turn.duties.iter().any(|it| matches!(it, Duty::Request(BridgeAction::Split { .. })))
}

/// Whether a batch goes after those that are in time. One with no deadline always does. A late one
/// does only if the wallet can't pay them all, or a stream of new ones could keep it out for good.
pub(super) fn yields(turn: &DecisionTurn, batch: &Batch) -> bool {
    let (state, ids) = (turn.observation.state, &batch.withdrawals);
    let is_scarce = *turn.are_coins_scarce.get_or_init(|| {
        let unmined = state.batches.iter().filter(|(_, it)| it.mined.is_none());
        turn.is_short_of_coins() || turn.wallet.balance() < unmined.map(|(_, it)| it.amount).sum()
    });
    // An empty batch serves the lanes.
    !ids.is_empty()
        && ids.iter().rev().all(|id| match is_scarce {
            true => !state.is_in_time(id),
            false => state.without_deadline.contains(id),
        })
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
