//! What to do for a batch that the wallet could pay, and its free coins can't.
//!
//! The coins are then in too many pieces, or held by a payment to the wallet itself. Either way a
//! payment stands between the users and their Payout, and so has that Payout's deadline. See
//! `journal/coins-for-a-deadline.md`.

use std::cmp::Reverse;

use bitcoin::{Amount, FeeRate};
use quay_state::bridge::{Batch, FUNDING_COINS_MAX};
use tx_graph::{Coin, Payment};

use super::{
    fees::LEISURELY,
    funds::{FEE_RESERVE_COINS, is_fee_reserve, is_float},
    offers::overhead,
    turn::DecisionTurn,
};

/// The most coins that one payment joins, which keeps setting them aside a free request.
const JOINED_MAX: usize = 64;

/// The going rate for a payment that holds some of the float. It waits out a spike, unless a batch
/// that the wallet could pay some of can't.
pub(super) fn going_rate(turn: &DecisionTurn) -> FeeRate {
    let balance = turn.wallet.balance();
    turn.unfunded.iter().fold(turn.leisurely_rate(), |rate, it| {
        let is_pressing = it.going > rate && needs(turn, it.batch).any(|need| need <= balance);
        if is_pressing { it.going } else { rate }
    })
}

/// A payment that joins the largest free coins, if all of them could pay more of a batch than those
/// that fit in a Payout.
pub(super) fn gather(turn: &DecisionTurn) -> Option<Payment> {
    turn.unfunded.first()?;
    let params = turn.context().params();
    let float = largest_first(turn.wallet.coins().filter(|it| is_float(params, it)));
    let in_reach = total(&float[..float.len().min(FUNDING_COINS_MAX)]);
    // A refill can leave half as many again in the fee reserve. Any more are just small coins.
    let small = largest_first(turn.funds.idle().filter(|it| is_fee_reserve(params, it)));
    let spare = small.into_iter().skip(FEE_RESERVE_COINS * 3 / 2);
    let mut funding = largest_first(turn.funds.to_cut().chain(spare));
    let free = total(&funding);
    let beyond =
        turn.unfunded.iter().filter(|it| it.batch.amount + overhead(turn, it.batch) > in_reach);
    let needs = beyond.flat_map(|it| needs(turn, it.batch));
    let need = needs.filter(|need| in_reach < *need && *need <= free).max()?;
    let enough = (1..funding.len()).find(|count| total(&funding[..*count]) >= need);
    funding.truncate(enough.unwrap_or(JOINED_MAX).min(JOINED_MAX));
    let fee_rate = LEISURELY.bid(turn.patient_rate(0), 0);
    let own = turn.context().wallet(turn.keys.id).ok()?;
    Some(Payment { funding, outputs: Vec::new(), fee_rate }).filter(|it| it.draft(own).is_ok())
}

/// What it takes to pay a batch's smallest withdrawal, its two smallest, and so on.
pub(super) fn needs(turn: &DecisionTurn, batch: &Batch) -> impl Iterator<Item = Amount> + use<> {
    let rows = batch.withdrawals.iter().filter_map(|id| turn.observation.state.withdrawals.get(id));
    let mut amounts = Vec::from_iter(rows.map(|it| it.amount));
    amounts.sort_unstable();
    amounts.into_iter().scan(overhead(turn, batch), |need, amount| {
        *need += amount;
        Some(*need)
    })
}

fn largest_first(coins: impl Iterator<Item = Coin>) -> Vec<Coin> {
    let mut coins = Vec::from_iter(coins);
    coins.sort_by_key(|coin| Reverse(coin.value));
    coins
}

fn total(coins: &[Coin]) -> Amount {
    coins.iter().map(|it| it.value).sum()
}
