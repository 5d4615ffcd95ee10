//! Which operators' Payouts a sequencer could send itself. No I/O.
//!
//! An offer carries its operator's signatures, so once it is approved it lacks only the seal. The
//! operator may be far away or dead by then.

use std::cmp::Reverse;

use bitcoin::{FeeRate, OutPoint, Txid};
use quay_state::State;
use quay_state::bridge::{BatchId, Member, Offer, Payer, View};
use tx_graph::{Coin, Draft};

/// How many of one operator's offers for a batch are tried. Each costs a call to Keelchain, and a
/// cheat can make many with imaginary coins. The second is for an operator whose best has lost its
/// funding.
const OFFERS_AN_OPERATOR: usize = 2;

/// A batch that could be paid in the next block with no more from any operator.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Load {
    /// The batch.
    pub batch: BatchId,
    /// What its Payouts spend.
    pub baton: OutPoint,
    /// Each operator's best-paying signed Payouts, with the highest fee rate first.
    pub payouts: Vec<(Txid, FeeRate)>,
}

/// Every batch that is a [`Load`]. A Payout is left out once its operator has given its coins to
/// another batch.
pub fn loads(state: &State, view: &View) -> Vec<Load> {
    let load = |batch: BatchId| {
        let baton = state.baton_for(batch).filter(|it| view.spender(&it.outpoint).is_none())?;
        let signed = state.attempts_at(batch).filter_map(|(txid, attempt)| {
            let Payer::Operator(operator, offer) = &attempt.payer else { return None };
            let is_funding_locked = |coin: &Coin| {
                state
                    .funding_locks
                    .get(&(*operator, coin.outpoint))
                    .is_some_and(|it| it.batch == batch)
            };
            let is_whole =
                !offer.signatures.is_empty() && offer.funding.iter().all(is_funding_locked);
            (is_whole && offer.baton == baton).then_some((*operator, Reverse(offer.fee_rate), txid))
        });
        let mut signed = Vec::from_iter(signed);
        signed.sort();
        let by_operator = signed.chunk_by(|one, other| one.0 == other.0);
        let best = by_operator.flat_map(|offers| offers.iter().take(OFFERS_AN_OPERATOR));
        let mut payouts = Vec::from_iter(best.map(|(_, rate, txid)| (*txid, rate.0)));
        payouts.sort_by_key(|(_, rate)| Reverse(*rate));
        (!payouts.is_empty()).then_some(Load { batch, baton: baton.outpoint, payouts })
    };
    let unmined = state.batches.iter().filter(|(_, batch)| batch.mined.is_none());
    unmined.filter_map(|(id, _)| load(*id)).collect()
}

impl Load {
    /// The Payouts that are worth sending while `spender` has the baton: those that outbid it.
    pub fn outbidding(&self, state: &State, spender: Option<Txid>) -> impl Iterator<Item = Txid> {
        let rival_rate = spender.map(|txid| {
            state.attempts.get(&(self.batch, txid)).map_or(FeeRate::MAX, |it| match &it.payer {
                Payer::Operator(_, offer) => offer.fee_rate,
                Payer::EscapeOutput(..) | Payer::Nobody(_) => FeeRate::MAX,
            })
        });
        let better = self.payouts.iter().filter(move |(_, rate)| Some(*rate) > rival_rate);
        better.map(|(txid, _)| *txid)
    }
}

/// An approved Payout with its operator's signatures attached, if they are valid.
pub fn signed_payout(state: &State, batch: BatchId, txid: Txid) -> Option<Draft> {
    let payer = &state.attempts.get(&(batch, txid))?.payer;
    let Payer::Operator(operator, Offer { signatures, .. }) = payer else { return None };
    let draft = state.approved_attempt(batch, txid).ok()?;
    let key = state.key_of(Member::Operator(*operator))?;
    signing::verify(&key, &draft.messages(&key), signatures).ok()?;
    draft.attach(&key, signatures).ok()
}
