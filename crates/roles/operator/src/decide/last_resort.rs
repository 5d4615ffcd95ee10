//! Fronting the reserves, for a late batch that the float alone can't quite pay.
//!
//! A stranger may hold a signed Bump of a reserve's coin, so no Payout can spend one. They are
//! joined into a coin of float first. It is done only where no lot hangs on a bump: with sealed
//! Takes, and the veto off.

use std::cmp::Reverse;

use bitcoin::Amount;
use params::Params;
use quay_state::bridge::Batch;
use tx_graph::{Coin, Payment};

use super::{
    bidding::LATE_BLOCKS,
    fees::LEISURELY,
    funds::{emergency_reserve_value, fee_reserve_value, is_fee_reserve, is_float},
    offers::overhead,
    stake_outputs::kept_back,
    triage::wanted_in_time,
    turn::DecisionTurn,
};

/// It pays for a Veto's Bump or a Release. A Redeem pays its own fee.
const COINS_KEPT: usize = 1;

/// A payment that joins the spare coins of both reserves, if that would pay for a late batch.
pub(super) fn join(turn: &DecisionTurn) -> Option<Payment> {
    let (params, needs) = (turn.context().params(), late_needs(turn));
    let least = needs.into_iter().filter(|need| *need > float(turn)).min()?;
    let mut reserve = Vec::from_iter(turn.funds.idle().filter(|it| is_fee_reserve(params, it)));
    reserve.sort_by_key(|coin| Reverse(coin.value));
    // A stranger's dust is not worth its fee.
    reserve.retain(|coin| coin.value > fee_reserve_value(params) / 4);
    let for_bumps = turn.funds.for_fees(&[]);
    let for_bumps = for_bumps.filter(|it| !is_float(params, it) && !is_fee_reserve(params, it));
    let funding = Vec::from_iter(for_bumps.chain(reserve.into_iter().skip(COINS_KEPT)).take(64));
    let fee_rate = LEISURELY.bid(turn.patient_rate(0), 0);
    let payment = Payment { funding, outputs: Vec::new(), fee_rate };
    let joined: Coin = payment.draft(turn.context().wallet(turn.keys.id).ok()?).ok()?.coin(0)?;
    (is_float(params, &joined) && float(turn) + joined.value >= least).then_some(payment)
}

/// Whether to leave the reserves as they are, with `count` coins for fees, since a late batch needs
/// the `price` of refilling them. So it is while withdrawals outrun a poor wallet: a refill would hold
/// a coin for one block, and fronting it again for another.
pub(super) fn puts_off_refill(turn: &DecisionTurn, count: usize, price: Amount) -> bool {
    let is_tight = |need: Amount| (need..need + price).contains(&float(turn));
    let is_outrun = || {
        may_be_fronted(turn.context().params())
            && turn.is_short_of_coins()
            && wanted_in_time(turn, Amount::MAX_MONEY) > turn.wallet.balance()
    };
    count >= COINS_KEPT && (is_outrun() || late_needs(turn).into_iter().any(is_tight))
}

/// What it would take to pay each late batch, and its smallest withdrawal that is in time, of those
/// for which the reserve may be fronted.
fn late_needs(turn: &DecisionTurn) -> Vec<Amount> {
    let (state, params) = (turn.observation.state, turn.context().params());
    let late = state.batches.iter().map(|(_, batch)| batch).filter(|batch| {
        may_be_fronted(params)
            && batch.mined.is_none()
            && turn.observation.tip().since(batch.made) >= LATE_BLOCKS
            && turn.observation.may_pay(turn.keys.id, batch)
    });
    // Working out what is kept back is slow, so first leave out the batches that are nowhere near.
    let bump_reserve = emergency_reserve_value(params) * turn.policy.reserve_coins.min(64);
    let (float, near) = (float(turn), params.fee_coin_max() * 10 + bump_reserve);
    let of_batch = |batch: &Batch| {
        let whole = batch.amount + overhead(turn, batch);
        let in_time = batch.withdrawals.iter().filter(|id| state.is_in_time(id));
        let least = in_time.filter_map(|id| Some(state.withdrawals.get(id)?.amount)).min();
        let needs = [whole].into_iter().chain(least.map(|it| it + overhead(turn, batch)));
        let needs = needs.filter(|need| *need < float + near && float < *need + near);
        Vec::from_iter(needs.filter(|_| kept_back(turn, batch) == Amount::ZERO))
    };
    late.filter(|it| float < it.amount + near).flat_map(of_batch).collect()
}

fn may_be_fronted(params: &Params) -> bool {
    !params.veto_is_on()
}

fn float(turn: &DecisionTurn) -> Amount {
    let float = turn.wallet.coins().filter(|coin| is_float(turn.context().params(), coin));
    float.map(|coin| coin.value).sum()
}
