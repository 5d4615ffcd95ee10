//! Payouts that are made to block the honest one: parked in the mempool, replacement-cycled, late
//! or wrong.

use bitcoin::{Amount, FeeRate, Txid};
use operator::{OpenBatch, Rival};
use params::{DUST_VALUE, KeelHeight};
use quay_state::State;
use quay_state::bridge::{BatchId, FUNDING_COINS_MAX, Offer, Payer};
use tx_graph::output::KeyOutput;
use tx_graph::{Coin, Context, Draft, OperatorId, Payment, Payout};

use crate::Gang;

/// How many members go after one batch in one block. Each that cycles is barred for it, so a gang
/// that all struck at once would have one good block and no more.
const ASSAILANTS: usize = 4;
/// More than any Payout's fee and its baton's refill.
pub const MARGIN: Amount = Amount::ONE_BTC;
/// What a replacement adds for its own relay, with room for rounding.
const REPLACEMENT_UNITS_PER_VBYTE: u64 = 2;

/// A cheat's confirmed coins that nothing in the mempool spends.
pub struct Purse(pub Vec<Coin>);

impl Gang {
    /// Whether this member is one of those that go after `open` while the tip is at `tip`.
    pub fn is_my_turn(&self, state: &State, open: OpenBatch, tip: KeelHeight) -> bool {
        let able = self.members.iter().filter(|id| state.may_pay(**id, open.batch).is_ok());
        let able: Vec<_> = able.collect();
        let first = (tip.0 as usize * ASSAILANTS) % able.len().max(1);
        able.into_iter().cycle().skip(first).take(ASSAILANTS).any(|id| *id == self.me)
    }

    /// Whether `txid` is an accomplice's attempt at `batch`.
    pub fn owns(&self, state: &State, batch: BatchId, txid: Txid) -> bool {
        let payer = state.attempts.get(&(batch, txid)).map(|attempt| &attempt.payer);
        matches!(payer, Some(Payer::Operator(by, _)) if self.accomplices.contains(by))
    }
}

impl Purse {
    /// An offer to pay `open` at `fee_rate`, with as many coins as Quay allows. The larger a parked
    /// Payout is, the more it costs to replace.
    pub fn bulky_offer(
        &self,
        (state, me): (&State, OperatorId),
        open: OpenBatch,
        fee_rate: FeeRate,
    ) -> Option<Offer> {
        let mut funding = self.largest_first(state, me, open);
        funding.truncate(FUNDING_COINS_MAX);
        offer(open, funding, fee_rate)
    }

    /// An offer to pay `open` at `fee_rate`, with as few coins as will do.
    pub fn offer(
        &self,
        (state, me): (&State, OperatorId),
        open: OpenBatch,
        fee_rate: FeeRate,
    ) -> Option<Offer> {
        let coins = self.largest_first(state, me, open);
        let mut counts = 1..=coins.len().min(FUNDING_COINS_MAX);
        counts.find_map(|count| offer(open, coins[..count].to_vec(), fee_rate))
    }

    /// An offer whose Payout would replace `rival` in the mempool.
    pub fn offer_to_replace(
        &self,
        (state, me): (&State, OperatorId),
        open: OpenBatch,
        rival: &Rival,
    ) -> Option<Offer> {
        let offer = self.offer((state, me), open, FeeRate::ZERO)?;
        let draft = state.attempt_draft(open.batch, &Payer::Operator(me, offer.clone())).ok()?;
        let fee_rate = replacing(rival.family_fee, draft.vbytes().min(rival.vbytes));
        Some(Offer { fee_rate, ..offer })
    }

    fn largest_first(&self, state: &State, me: OperatorId, open: OpenBatch) -> Vec<Coin> {
        let mut coins = self.0.clone();
        coins.retain(|coin| state.may_fund(me, coin.outpoint, open.id));
        coins.sort_by_key(|coin| std::cmp::Reverse(coin.value));
        coins
    }
}

/// An offer to pay `open` from `funding`, if that is enough. It has no signatures, so the cheat chooses
/// when its Payout is sent.
pub fn offer(open: OpenBatch, funding: Vec<Coin>, fee_rate: FeeRate) -> Option<Offer> {
    let is_enough =
        funding.iter().map(|coin| coin.value).sum::<Amount>() >= open.batch.amount + MARGIN;
    is_enough.then_some(Offer {
        baton: open.baton,
        funding,
        receipt_value: DUST_VALUE,
        fee_rate,
        signatures: Vec::new(),
    })
}

fn replacing(fee: Amount, vbytes: u64) -> FeeRate {
    let units = fee.to_sat().div_ceil(vbytes.max(1)) + REPLACEMENT_UNITS_PER_VBYTE;
    FeeRate::from_sat_per_vb(units).unwrap_or(FeeRate::MAX)
}

/// A payment to itself that replaces the cheat's own Payout and leaves the baton unspent.
pub fn double_spend(
    wallet: &KeyOutput,
    funding: Coin,
    fee_rate: FeeRate,
) -> Result<Draft, tx_graph::Error> {
    Payment { funding: vec![funding], outputs: Vec::new(), fee_rate }.draft(wallet)
}

/// The lowest rate at which a [`double_spend`] replaces `payout`.
pub fn rate_to_double_spend(
    wallet: &KeyOutput,
    funding: Coin,
    payout: &Draft,
) -> Result<FeeRate, tx_graph::Error> {
    Ok(replacing(payout.fee(), double_spend(wallet, funding, FeeRate::ZERO)?.vbytes()))
}

/// `pay_wrong`: the approved `payout`, but with every user's coins going to the cheat.
pub fn crooked_payout(
    (context, me): (&Context, OperatorId),
    offer: &Offer,
    payout: &Draft,
) -> Result<Draft, tx_graph::Error> {
    let own = context.wallet(me)?;
    let mut outputs = payout.unsigned().output.clone();
    for output in &mut outputs[Payout::FIRST_USER_VOUT as usize..] {
        *output = own.holding(output.value);
    }
    let baton = context.baton().spend(offer.baton);
    Draft::v3([baton].into_iter().chain(own.spend_all(&offer.funding)).collect(), outputs)
}

/// `pay_late`: whether someone other than `me` has begun to settle `batch`.
pub fn is_contested(state: &State, me: OperatorId, batch: BatchId) -> bool {
    state.attempts_at(batch).any(|(_, it)| !matches!(it.payer, Payer::Operator(by, _) if by == me))
}

/// `pay_again`: the batches that are paid, each as if it were open on the baton that its Payout made.
pub fn paid_batches(state: &State) -> Vec<OpenBatch<'_>> {
    let paid = state.batches.iter().filter_map(|(&id, batch)| {
        let baton = state.attempts.get(&(id, batch.mined?.txid))?.next_baton;
        Some(OpenBatch { id, batch, baton })
    });
    paid.collect()
}

/// `pay_parts`: each batch behind one that is partly paid, as if it were open on the baton that the
/// partial Payout made.
pub fn batches_behind_parts(state: &State) -> Vec<OpenBatch<'_>> {
    let neighbours = state.lanes.iter().flat_map(|(_, lane)| lane.batches.windows(2));
    let behind = neighbours.filter_map(|pair| {
        let baton = state.baton_for(pair[0])?;
        state.remainders.get(&(pair[0], baton.outpoint.txid))?;
        Some(OpenBatch { id: pair[1], batch: state.batches.get(&pair[1])?, baton })
    });
    behind.collect()
}

/// Whether Quay shows a Payout as mined that its batch had outgrown.
pub fn is_outgrown_payout_mined(state: &State) -> bool {
    let mut parts = state.mined_parts.iter();
    parts.any(|(id, parts)| parts.iter().any(|part| state.is_outgrown(*id, part.by.txid)))
}
