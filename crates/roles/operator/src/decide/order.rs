//! Which batch gets an operator's coins first, which matters when it can't afford them all.
//!
//! The nearest deadline should be paid first. But an offer ties its coins up for the block, win or
//! lose, so if every operator went for the same batch, together they would pay no more in a block
//! than one can alone. See `journal/deadlines-first.md`.

use std::collections::BTreeSet;

use params::Params;
use quay_state::{
    State,
    bridge::{Batch, Payer},
};
use tx_graph::OperatorId;

use super::OpenBatch;

/// A batch with no more blocks left than this goes before every batch with a later deadline, even if
/// operators then race for it.
const URGENT_BLOCKS: u32 = 3;
/// A round of the other batches has this many for each operator. With fewer, more offers collide.
/// With more, more batches are passed over until they are urgent.
const BATCHES_A_HAND: usize = 2;

/// Orders the open batches for operator `me`, nearest deadline first.
///
/// Those that anyone may pay are taken a *round* at a time, and each round is dealt out like cards
/// among the operators that have been making offers. An operator tries its own share of a round,
/// then the others' shares, and only then the next round. The deal shifts with each block, so no
/// batch stays with an operator that is short of coins or cheats. Urgent batches share a round only
/// if they share a deadline.
///
/// Offers cost nothing and so prove nothing. Unless another operator's Payout was mined lately,
/// nothing is dealt.
pub(super) fn in_order_for<'a>(
    me: OperatorId,
    state: &State,
    open: Vec<OpenBatch<'a>>,
) -> Vec<OpenBatch<'a>> {
    let (contested, assigned): (Vec<_>, Vec<_>) =
        open.into_iter().partition(|open| open.batch.made < state.tip());
    let with_deadline = |open: OpenBatch<'a>| (blocks_left(state, open.batch), open);
    let [mut contested, mut assigned] =
        [contested, assigned].map(|batches| Vec::from_iter(batches.into_iter().map(with_deadline)));
    contested.sort_by_key(|(left, open)| (*left, open.id));
    assigned.sort_by_key(|(left, open)| (*left, open.id));
    if contested.len() > 1 && is_another_paying(me, state) {
        let (seat, players) = seat_in_deal(me, state);
        let urgent_count = contested.partition_point(|(left, _)| *left <= URGENT_BLOCKS);
        let (urgent, rest) = contested.split_at_mut(urgent_count);
        let urgent_rounds = urgent.chunk_by_mut(|(one, _), (next, _)| one == next);
        for round in urgent_rounds.chain(rest.chunks_mut(players * BATCHES_A_HAND)) {
            deal(round, seat, players);
        }
    }
    contested.into_iter().chain(assigned).map(|(_, open)| open).collect()
}

/// The blocks that can still pay the batch's most pressed withdrawal in time, or 0 if all of its
/// withdrawals are late. A batch's own age says little, since a split makes new batches of old
/// withdrawals. An empty batch goes by that age all the same.
fn blocks_left(state: &State, batch: &Batch) -> u32 {
    let rows = batch.withdrawals.iter().filter_map(|id| state.withdrawals.get(id));
    let starts =
        rows.map(|row| row.requested).chain(batch.withdrawals.is_empty().then_some(batch.made));
    let mut left = starts.map(|start| (start + Params::PAYOUT_BLOCKS).since(state.tip()));
    left.find(|blocks| *blocks > 0).unwrap_or(0)
}

/// This operator's seat in this block's deal, and how many operators are dealt to.
fn seat_in_deal(me: OperatorId, state: &State) -> (usize, usize) {
    let offering = state.attempts.iter().filter_map(|(_, attempt)| match attempt.payer {
        Payer::Operator(operator, _) => Some(operator),
        Payer::EscapeOutput(..) | Payer::Nobody(_) => None,
    });
    let players: BTreeSet<_> = offering.chain([me]).collect();
    ((players.range(..me).count() + state.tip().0 as usize) % players.len(), players.len())
}

/// Puts the share of `seat` first, then the next seat's, and so on.
fn deal<T: Copy>(round: &mut [T], seat: usize, players: usize) {
    let hands = players.min(round.len());
    let mut dealt = Vec::from_iter(round.iter().copied().enumerate());
    dealt.sort_by_key(|(nth, _)| (nth + hands - seat % hands) % hands);
    round.iter_mut().zip(dealt).for_each(|(place, (_, batch))| *place = batch);
}

fn is_another_paying(me: OperatorId, state: &State) -> bool {
    let batches = state.batches.iter();
    let mut mined = batches.filter_map(|(id, it)| state.attempts.get(&(*id, it.mined?.txid)));
    mined.any(|attempt| matches!(attempt.payer, Payer::Operator(payer, _) if payer != me))
}
