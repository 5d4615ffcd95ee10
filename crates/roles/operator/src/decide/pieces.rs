//! Splitting one coin into pieces that fit the waiting batches, so that an operator is limited by
//! the value of its float and not by its number of UTXOs.
//!
//! A Payout ties up a whole coin for a block, however little it pays. See
//! `journal/cutting-coins-to-fit.md`.

use bitcoin::Amount;
use params::Params;
use quay_state::bridge::{Batch, FUNDING_COINS_MAX};
use tx_graph::{Coin, Payment};

use super::{
    OpenBatch,
    fees::LEISURELY,
    funds::{fee_reserve_value, is_float},
    offers::{is_swamped, overhead},
    turn::DecisionTurn,
    unseen,
};

/// Twice what a batch in each block ties up behind a node that lags by two, and few enough to fund
/// one Payout together.
const EVEN_PIECES_MAX: u64 = FUNDING_COINS_MAX as u64 - 1;
/// A batch this old has missed a block in which any operator could have paid it.
const NEGLECTED_BLOCKS: u32 = 2;
/// With this many, an operator whose coin pays a batch a block would never catch up, and each reorg
/// would put it further behind.
const NEGLECTED_MIN: usize = 2;
/// The fewest pieces worth a split, which keeps its coin out of Payouts for a block. A coin that
/// fits fewer batches is used up within as many blocks anyway.
const PIECES_MIN: usize = 4;

/// How the float's coins would be assigned to some batches, oldest first, as far as it can afford
/// them.
#[derive(Default)]
struct Fit {
    /// The coins that each pay a batch alone.
    alone: Vec<Coin>,
    /// The amount needed by each batch that is left with no coin.
    lacking: Vec<Amount>,
}

fn fit<'a>(turn: &DecisionTurn, batches: impl Iterator<Item = &'a Batch>) -> Fit {
    let is_usable = |it: &Coin| is_float(turn.context().params(), it) && !turn.funds.is_aside(it);
    let mut coins = Vec::from_iter(turn.wallet.coins().filter(is_usable));
    coins.sort_by_key(|coin| coin.value);
    let (mut left, mut fit) = (coins.iter().map(|it| it.value).sum::<Amount>(), Fit::default());
    for need in batches.map(|batch| batch.amount + overhead(turn, batch)) {
        let Some(rest) = left.checked_sub(need) else { continue };
        left = rest;
        let largest = |count| coins.iter().rev().take(count).map(|it| it.value).sum::<Amount>();
        if let Some(smallest) = coins.iter().position(|coin| coin.value >= need) {
            fit.alone.push(coins.remove(smallest));
        } else if let Some(count) = (2..=FUNDING_COINS_MAX).find(|it| largest(*it) >= need) {
            coins.truncate(coins.len() - count);
        } else {
            fit.lacking.push(need);
        }
    }
    fit
}

/// A payment that cuts the largest free coin, if neglected batches lack coins of their own.
pub(super) fn cut(
    turn: &DecisionTurn,
    open: &[OpenBatch],
) -> Result<Option<Payment>, tx_graph::Error> {
    let tip = turn.observation.newest_tip();
    let mut neglected = Vec::from_iter(open.iter().filter(|it| {
        tip.since(it.batch.made) >= NEGLECTED_BLOCKS
            && !unseen::is_spent(turn.observation, &it.baton.outpoint)
            && turn.observation.may_pay(turn.keys.id, it.batch)
    }));
    if neglected.len() < NEGLECTED_MIN || is_swamped(turn) {
        return Ok(None);
    }
    neglected.sort_by_key(|it| it.id);
    let Some(coin) = turn.funds.to_cut().max_by_key(|coin| coin.value) else { return Ok(None) };
    let lacking = fit(turn, neglected.iter().map(|it| it.batch)).lacking;
    // An even cut is for what is to come, so it can wait for a withdrawal that can't.
    let is_last_block = |id| {
        let row = turn.observation.state.withdrawals.get(id);
        row.is_some_and(|it| tip + 1u32 == it.requested + Params::PAYOUT_BLOCKS)
    };
    let can_wait =
        || !neglected.iter().flat_map(|it| it.batch.withdrawals.iter()).any(is_last_block);
    let spare = || evenly(turn, coin, &lacking).filter(|_| can_wait());
    let Some(values) = to_fit(turn, coin, lacking.clone()).or_else(spare) else { return Ok(None) };
    let own = turn.context().wallet(turn.keys.id)?;
    let outputs = values.into_iter().map(|value| own.holding(value)).collect();
    let fee_rate = LEISURELY.bid(turn.leisurely_rate(), 0);
    Ok(Some(Payment { funding: vec![coin], outputs, fee_rate }).filter(|it| it.draft(own).is_ok()))
}

/// A piece for each batch that is `lacking` one. The rest of the coin stays whole, for large batches.
fn to_fit(turn: &DecisionTurn, coin: Coin, mut lacking: Vec<Amount>) -> Option<Vec<Amount>> {
    lacking.sort_unstable();
    // The margin keeps a piece's change from being so small that it counts as fee reserve, and
    // leaves the payment something for its own fee.
    let margin = fee_reserve_value(turn.context().params()) * 3;
    let mut left = coin.value.checked_sub(margin)?;
    let values = Vec::from_iter(lacking.into_iter().map_while(|need| {
        left = left.checked_sub(need + margin)?;
        Some(need + margin)
    }));
    (values.len() >= PIECES_MIN).then_some(values)
}

/// Even pieces, less one for the change, if the coin is much of the wallet and a piece would do
/// for a batch that is `lacking` one.
fn evenly(turn: &DecisionTurn, coin: Coin, lacking: &[Amount]) -> Option<Vec<Amount>> {
    let count = (coin.value * EVEN_PIECES_MAX).to_sat() / turn.wallet.balance().to_sat();
    let piece = Coin { value: coin.value.checked_div(count)?, ..coin };
    let is_of_use =
        is_float(turn.context().params(), &piece) && lacking.iter().any(|it| *it <= piece.value);
    (count >= 2 && is_of_use).then(|| vec![piece.value; count as usize - 1])
}

/// The coins that unpaid batches could use as they are. "Unpaid" is as Quay sees it, so a batch
/// that was just paid still counts, in place of the next one in its lane.
pub(super) fn wanted(turn: &DecisionTurn) -> Vec<Coin> {
    let batches = turn.observation.state.batches.iter().map(|(_, batch)| batch);
    fit(turn, batches.filter(|it| it.mined.is_none() && !it.is_from_vault())).alone
}
