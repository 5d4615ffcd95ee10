//! Which batch each lane is waiting for, on the operator's own branch of Keelchain.

use quay_state::{
    State,
    bridge::{Batch, BatchId, Lane, Mined, View},
};
use tx_graph::Coin;

/// A batch that nothing mined has settled, and whose baton is confirmed.
#[derive(Debug, Clone, Copy)]
pub struct OpenBatch<'a> {
    /// Its number.
    pub id: BatchId,
    /// Its row, less the withdrawals that mined partial Payouts have paid.
    pub batch: &'a Batch,
    /// The baton that its Payout must spend.
    pub baton: Coin,
}

/// The batches that could be paid in the next block: one a lane at most.
pub fn open_batches<'a>(state: &'a State, view: &View) -> Vec<OpenBatch<'a>> {
    let busy = state.lanes.iter().filter(|(_, lane)| !lane.batches.is_empty());
    busy.filter_map(|(_, lane)| front(state, view, lane).ok()?).collect()
}

/// Mined transactions that spend a baton, other than Quay commitments, and that `state` has no approval for.
pub(super) fn strange_spends(state: &State, view: &View) -> Vec<Mined> {
    state.lanes.iter().filter_map(|(_, lane)| front(state, view, lane).err()).collect()
}

fn front<'a>(state: &'a State, view: &View, lane: &Lane) -> Result<Option<OpenBatch<'a>>, Mined> {
    let mut baton = lane.baton;
    for &id in &lane.batches {
        loop {
            let Some(spend) = view.spender(&baton.outpoint) else {
                return Ok(state.payable_from(id, baton).map(|batch| OpenBatch {
                    id,
                    batch,
                    baton,
                }));
            };
            let Some(attempt) = state.attempts.get(&(id, spend.txid)) else {
                return past_commitments(view, spend).map(|()| None);
            };
            baton = attempt.next_baton;
            if !state.remainders.contains(&(id, spend.txid)) {
                break;
            }
        }
    }
    view.spender(&baton.outpoint)
        .map_or(Ok(None), |spend| past_commitments(view, spend).map(|()| None))
}

/// Fails with the first spend of a lane's batons, from `spend` on, that is no Quay commitment. A
/// commitment pays nobody, and Quay adopts one that it never approved, so it is no rogue seal.
fn past_commitments(view: &View, mut spend: Mined) -> Result<(), Mined> {
    loop {
        let baton = view.commitment(spend).ok_or(spend)?.next_baton();
        let Some(next) = view.spender(&baton.outpoint) else { return Ok(()) };
        spend = next;
    }
}
