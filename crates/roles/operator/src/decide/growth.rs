//! Adding queued withdrawals to this operator's growing batch, by replacing its Payout. See
//! `journal/growing-batches.md`.

use bitcoin::{Amount, FeeRate};
use params::fee_at;
use quay_state::{
    State,
    bridge::{Batch, BridgeAction},
};

use super::{
    OpenBatch, Rival,
    bidding::{Contest, Role},
    offers::{best_offer, funded, is_offering, least_vbytes, rate_max},
    turn::{DecisionTurn, Outcome},
};

/// Offers to pay the queue too, once the mempool has its Payout of all the others. If a second
/// Payout would be cheaper, or it lacks the coins, it closes the batch, and Quay cuts another.
pub(super) fn grow(turn: &mut DecisionTurn, open: OpenBatch, contest: &Contest) -> Outcome {
    let (state, close) = (turn.observation.state, BridgeAction::CloseBatch { batch: open.id });
    let Some((&last, _)) = state.queued.iter().next_back() else { return Ok(()) };
    let is_due = state.growing_batch() == Some(open.id)
        && open.batch.assigned == Some(turn.keys.id)
        && contest.is_attended()
        // Otherwise Quay is about to learn of a block, which ends the growth.
        && turn.observation.tip() <= state.tip()
        && !is_offering(turn, open.id)
        && !turn.is_pending(|it| *it == close);
    let Some(batch) = is_due.then(|| state.grown(open.id, last).ok()).flatten() else {
        return Ok(());
    };
    let grown = OpenBatch { batch: &batch, ..open };
    let vbytes = least_vbytes(turn, grown)?;
    let contest = Contest { most: rate_max(turn, vbytes), ..*contest };
    let price = price(contest, vbytes, outputs_vbytes(state, open.batch));
    let offer = match price {
        Some((fee_rate, cost)) => {
            // Small withdrawals wait for company, though no longer than they would for a batch.
            let is_enough = state.queued.len() >= state.traffic().batch_withdrawals();
            if batch.fees - open.batch.fees < cost && !is_enough {
                return Ok(());
            }
            funded(turn, grown, vbytes, fee_rate)?
        }
        None => None,
    };
    turn.request(offer.map_or(close, |offer| BridgeAction::PayMore {
        batch: open.id,
        offer,
        last,
    }));
    Ok(())
}

/// The role of `rival`, if it is this operator's outgrown Payout and the offer that is approved would
/// replace it. One that a user has since given a dear child is left to the rule for partial Payouts:
/// a child that is replaced costs nothing, so it must not set the operator's fee.
pub(super) fn replaceable(
    turn: &DecisionTurn,
    open: OpenBatch,
    rival: Rival,
    vbytes: u64,
) -> Option<Role> {
    let state = turn.observation.state;
    state.is_outgrown(open.id, rival.txid).then_some(())?;
    let own = state.attempts.get(&(open.id, rival.txid))?.payer.offer_by(turn.keys.id)?;
    let (_, whole) = best_offer(turn, open)?;
    (whole.fee_rate >= rival.outgrown_at(vbytes))
        .then_some(Role::Outgrown { fee_rate: own.fee_rate })
}

/// The rate at which a Payout of `vbytes` replaces the operator's own, and what that adds to the fee.
/// There is none if that is more than a second Payout would cost, which would be `paid_vbytes`
/// shorter, as when a user has attached a dear child.
fn price(contest: Contest, vbytes: u64, paid_vbytes: u64) -> Option<(FeeRate, Amount)> {
    let (own, Role::Own { fee_rate, .. }) = contest.rival? else { return None };
    let bid = |rival| Some(Contest { rival, ..contest }.bid(vbytes)?.offer);
    let rate = bid(Some((own, Role::Outgrown { fee_rate })))?;
    let cost = fee_at(rate, vbytes).checked_sub(fee_at(fee_rate, own.vbytes)).unwrap_or_default();
    (cost <= fee_at(bid(None)?, vbytes - paid_vbytes)).then_some((rate, cost))
}

fn outputs_vbytes(state: &State, batch: &Batch) -> u64 {
    let rows = batch.withdrawals.iter().filter_map(|id| state.withdrawals.get(id));
    rows.map(|it| it.output().size() as u64).sum()
}

/// The blocks that an outgrown Payout could take from the rest of its batch. It is short, so miners
/// would prefer it to the whole for a smaller bribe than keeps the whole out. It can be mined only
/// once, so a bid that reaches its ceiling one block sooner still makes a briber match that ceiling.
pub(super) fn blocks_at_risk(state: &State, open: OpenBatch) -> u32 {
    let mut rivals = state.attempts_at(open.id).filter(|(_, it)| it.payer.baton() == open.baton);
    rivals.any(|(txid, _)| state.is_outgrown(open.id, txid)).into()
}
