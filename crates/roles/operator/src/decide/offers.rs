//! Funding and signing this operator's offer to pay a batch, or passing it on or splitting it.

use std::cmp::Reverse;

use bitcoin::{Amount, FeeRate, OutPoint, Txid};
use params::{DUST_VALUE, Params, fee_at, scale};
use quay_state::State;
use quay_state::bridge::BridgeAction::{Pay, PayPart};
use quay_state::bridge::{
    Batch, BatchId, BridgeAction, FUNDING_COINS_MAX, Offer, Payer, WithdrawalId,
};
use tx_graph::{Coin, OperatorId};

use super::{
    Duty, Observation, OpenBatch,
    bidding::LATE_BLOCKS,
    fees::minus,
    funds::COIN_VBYTES,
    open_batches,
    selection::Need,
    stake_outputs, triage,
    turn::{DecisionTurn, Outcome, Unfunded},
};

/// Before splitting a batch, an operator keeps back a Payout's fee at this share of the going rate,
/// the top of the fee ladder.
const TOP_BID_PERCENT: u64 = 3_600;
const PAYOUT_VBYTES_MAX: u64 = 10_000;
/// All of a Payout but its users, with the largest seal, the most coins and the batons of new lanes.
const BARE_PAYOUT_VBYTES_MAX: u64 = 2_000;
const USER_VBYTES_MAX: u64 = 43;

/// This operator's best-paying approved Payout that could be mined on this branch, and isn't outgrown.
pub(super) fn best_offer<'a>(
    turn: &DecisionTurn<'a>,
    open: OpenBatch,
) -> Option<(Txid, &'a Offer)> {
    let (state, me) = (turn.observation.state, turn.keys.id);
    let is_still_funded = |coin: &Coin| {
        state
            .funding_locks
            .get(&(me, coin.outpoint))
            .is_some_and(|funding_lock| funding_lock.batch == open.id)
            && turn.funds.is_clear_for(state, coin, open.id)
    };
    let own =
        state.attempts_at(open.id).filter_map(|(txid, it)| Some((txid, it.payer.offer_by(me)?)));
    own.filter(|(txid, _)| !state.is_outgrown(open.id, *txid))
        .filter(|(_, offer)| offer.baton == open.baton && offer.funding.iter().all(is_still_funded))
        .max_by_key(|(_, offer)| offer.fee_rate)
}

/// The size of this batch's Payout with one funding coin.
pub(super) fn least_vbytes(turn: &DecisionTurn, open: OpenBatch) -> Result<u64, tx_graph::Error> {
    let ample = Coin { outpoint: OutPoint::null(), value: open.batch.amount + Amount::ONE_BTC };
    let payer = Payer::Operator(turn.keys.id, offer(open, vec![ample], FeeRate::ZERO));
    Ok(turn.observation.state.attempt_draft(open.batch, &payer)?.vbytes())
}

/// The highest rate that keeps a Payout of `least_vbytes` within this operator's ceiling, however
/// many coins fund it.
pub(super) fn rate_max(turn: &DecisionTurn, least_vbytes: u64) -> FeeRate {
    let vbytes = least_vbytes + COIN_VBYTES * (FUNDING_COINS_MAX as u64 - 1);
    FeeRate::from_sat_per_kwu(turn.policy.payout_fee_max.to_sat().saturating_mul(250) / vbytes)
}

fn offer(open: OpenBatch, funding: Vec<Coin>, fee_rate: FeeRate) -> Offer {
    Offer {
        baton: open.baton,
        funding,
        receipt_value: DUST_VALUE,
        fee_rate,
        signatures: Vec::new(),
    }
}

pub(super) fn make_offer(
    turn: &mut DecisionTurn,
    open: OpenBatch,
    vbytes: u64,
    (fee_rate, going): (FeeRate, Option<FeeRate>),
) -> Outcome {
    if is_offering(turn, open.id) {
        return Ok(());
    }
    if let Some(offer) = funded(turn, open, vbytes, fee_rate)? {
        turn.request(Pay { batch: open.id, offer });
    } else if let Some((count, part)) = affordable_part(turn, open, fee_rate) {
        let part = OpenBatch { batch: &part, ..open };
        if let Some(offer) = funded(turn, part, vbytes, fee_rate)? {
            turn.request(PayPart { batch: open.id, offer, count });
        }
    } else {
        let batch = turn.observation.state.payable_from(open.id, open.baton);
        turn.unfunded.extend(batch.zip(going).map(|(batch, going)| Unfunded { batch, going }));
        turn.duties.extend(pass(turn.observation, turn.keys.id, open.id, open.batch));
    }
    Ok(())
}

/// Whether an offer for this batch has no answer yet.
pub(super) fn is_offering(turn: &DecisionTurn, id: BatchId) -> bool {
    turn.is_pending(|it| it.offer().is_some_and(|(batch, _)| batch == id))
}

/// A signed offer to pay all of `open`, if the float has the coins.
pub(super) fn funded(
    turn: &DecisionTurn,
    open: OpenBatch,
    vbytes: u64,
    fee_rate: FeeRate,
) -> Result<Option<Offer>, tx_graph::Error> {
    if open.batch.amount > turn.observation.state.payable_max(turn.keys.id, open.id) {
        return Ok(None);
    }
    let amount = open.batch.amount + DUST_VALUE + turn.observation.state.refill_max(open.batch);
    let need = Need { amount, vbytes, fee_rate, coins_max: FUNDING_COINS_MAX };
    let funding = turn.funds.for_payout(open.id).iter().find_map(|coins| need.select(coins));
    let funding = funding.filter(|funding| leaves_enough(turn, open, funding, amount));
    funding.map(|funding| signed(turn, open, offer(open, funding, fee_rate))).transpose()
}

/// As many of a late batch's smallest withdrawals as this operator can afford, and their count.
/// A batch that nobody has offered for is better [`split`], which also lets the queue past it.
/// But one that has just been split is not left for that, since a cheat may be first again.
fn affordable_part(
    turn: &DecisionTurn,
    open: OpenBatch,
    fee_rate: FeeRate,
) -> Option<(u16, Batch)> {
    let state = turn.observation.state;
    let is_abandoned_split = || {
        open.batch.is_split()
            && state.attempts_at(open.id).all(|(_, it)| it.payer.offer_by(turn.keys.id).is_some())
    };
    if (state.tip().since(open.batch.made) < LATE_BLOCKS && !is_abandoned_split())
        || state.is_unoffered(open.id, open.batch)
        || best_offer(turn, open).is_some_and(|(txid, _)| is_whole(state, open.id, txid))
    {
        return None;
    }
    let beyond_ladder = fee_at(minus(fee_rate, top_rate(turn)), payout_vbytes_max(turn));
    let mut left = affordable(turn, open)
        .checked_sub(beyond_ladder.min(turn.policy.payout_fee_max))?
        .min(state.payable_max(turn.keys.id, open.id));
    let fitting = state.smallest_first(open.batch).into_iter().map_while(|id| {
        left = left.checked_sub(state.withdrawals.get(&id)?.amount)?;
        Some(id)
    });
    let count = fitting.count() as u16;
    Some((count, state.divide(open.id, open.baton, count).ok()?.0))
}

/// Whether `txid` is a partial Payout, and this operator could afford one more withdrawal than it pays.
pub(super) fn could_pay_more(turn: &DecisionTurn, open: OpenBatch, txid: Txid) -> bool {
    let state = turn.observation.state;
    let Some(rest) = state.remainders.get(&(open.id, txid)) else { return false };
    let rows = rest.withdrawals.iter().filter_map(|id| state.withdrawals.get(id));
    let next = rows.map(|it| it.amount).min().unwrap_or_default();
    let most = affordable(turn, open).min(state.payable_max(turn.keys.id, open.id));
    most + rest.amount >= open.batch.amount + next
}

/// Whether an approved attempt settles all that is left of its batch.
fn is_whole(state: &State, batch: BatchId, txid: Txid) -> bool {
    !state.remainders.contains(&(batch, txid))
}

/// Signs the offer's Payout. That is safe before approval: the signatures are of no use without the
/// seal, which only an approved Payout gets.
fn signed(turn: &DecisionTurn, open: OpenBatch, offer: Offer) -> Result<Offer, tx_graph::Error> {
    let (payer, keypair) = (Payer::Operator(turn.keys.id, offer.clone()), &turn.keys.keypair);
    let draft = turn.observation.state.attempt_draft(open.batch, &payer)?;
    let signatures = signing::sign(keypair, &draft.messages(&keypair.x_only_public_key().0))?;
    Ok(Offer { signatures, ..offer })
}

/// Whether `amount` leaves enough for stake outputs, and for withdrawals that come first. Always true
/// for a batch that the operator has already offered to pay, unless it is adding to that.
fn leaves_enough(turn: &DecisionTurn, open: OpenBatch, funding: &[Coin], amount: Amount) -> bool {
    let row = turn.observation.state.batches.get(&open.id);
    let is_growing = row.is_some_and(|it| it.amount < open.batch.amount);
    let others = turn.funds.uncommitted().filter(|coin| !funding.contains(coin));
    let held: Amount = others.chain(funding.iter().copied()).map(|coin| coin.value).sum();
    let mut attempts = turn.observation.state.attempts_at(open.id);
    let spare = held.checked_sub(stake_outputs::kept_back(turn, open.batch)).unwrap_or_default();
    spare >= amount + triage::kept_from(turn, open.batch, spare)
        || (!is_growing && attempts.any(|(_, it)| it.payer.offer_by(turn.keys.id).is_some()))
}

/// Asks Quay to split a batch that nobody has offered to pay, so that this operator's idle coins
/// can pay a part.
pub(super) fn split(turn: &mut DecisionTurn, open: Vec<OpenBatch>) {
    if let Some((action, _)) = best_split(turn, open) {
        turn.request(action);
    }
}

/// The same ahead of its Payouts, if a poor operator would otherwise give its coins to younger
/// withdrawals, or [is swamped](is_swamped). Returns whether it asked.
pub(super) fn split_first(turn: &mut DecisionTurn, open: &[OpenBatch]) -> bool {
    let state = turn.observation.state;
    let best = turn.is_short_of_coins().then(|| best_split(turn, open.to_vec()));
    let Some((action, taken)) = best.flatten() else { return false };
    let oldest_in_time = |ids: &[WithdrawalId]| ids.iter().copied().find(|id| state.is_in_time(id));
    let is_first = is_swamped(turn)
        || oldest_in_time(&taken).is_some_and(|oldest| {
            let older = open
                .iter()
                .filter(|it| oldest_in_time(&it.batch.withdrawals).is_some_and(|id| id <= oldest));
            older.copied().all(|it| it.batch.amount > affordable(turn, it))
        });
    if is_first {
        turn.request(action);
    }
    is_first
}

/// Whether a poor operator can give half of its wallet or more to withdrawals that are in time, by one
/// split. That is then the best use of this block: a cut, or a race for a small batch, would leave
/// those coins idle. That doesn't hold while a batch [can't wait](has_no_block_to_spare).
pub(super) fn is_swamped(turn: &DecisionTurn) -> bool {
    *turn.is_swamped.get_or_init(|| {
        let (state, me) = (turn.observation.state, Some(turn.keys.id));
        let is_much = |ids: &[WithdrawalId]| {
            let in_time = ids.iter().filter(|id| state.is_in_time(id));
            let amounts = in_time.filter_map(|id| Some(state.withdrawals.get(id)?.amount));
            amounts.sum::<Amount>() >= turn.wallet.balance() / 2
        };
        turn.is_short_of_coins() && {
            let open = open_batches(state, turn.observation.view);
            let mut own = open.iter().filter(|it| triage::splitter(state, it.batch) == me);
            let can_give_much = triage::is_splitting(turn)
                || own.any(|it| is_much(&it.batch.withdrawals))
                || best_split(turn, open.clone()).is_some_and(|(_, taken)| is_much(&taken));
            can_give_much && !has_no_block_to_spare(turn, &open)
        }
    })
}

/// Whether one coin, which pays a batch a block, must start now on those that it can afford, or be
/// late for a withdrawal.
fn has_no_block_to_spare(turn: &DecisionTurn, open: &[OpenBatch]) -> bool {
    let state = turn.observation.state;
    let payable = open.iter().filter(|it| it.batch.amount <= affordable(turn, **it));
    let mut blocks_left = Vec::from_iter(payable.filter_map(|it| {
        let oldest = it.batch.withdrawals.iter().find(|id| state.is_in_time(id))?;
        let due = state.withdrawals.get(oldest)?.requested + Params::PAYOUT_BLOCKS;
        Some(due.since(turn.observation.newest_tip()))
    }));
    blocks_left.sort_unstable();
    (1..).zip(blocks_left).any(|(needed, left)| left <= needed)
}

/// A request to split, and the withdrawals that it would get. It picks the batch whose part has the
/// most withdrawals that are still in time, or else an old one.
fn best_split(
    turn: &DecisionTurn,
    mut open: Vec<OpenBatch>,
) -> Option<(BridgeAction, Vec<WithdrawalId>)> {
    let (state, me) = (turn.observation.state, turn.keys.id);
    open.retain(|it| state.is_unoffered(it.id, it.batch));
    if open.is_empty() || triage::is_splitting(turn) {
        return None;
    }
    open.sort_by_key(|it| it.batch.withdrawals.first().copied());
    let most = affordable(turn, open[0]);
    open.retain(|it| it.batch.amount > most);
    let amount = |id: &WithdrawalId| state.withdrawals.get(id).map_or(Amount::ZERO, |it| it.amount);
    let in_time = |id: &&WithdrawalId| state.is_in_time(id);
    // A split looks only so far into other batches, so an old one may not reach this one's.
    let likeliest = open.iter().min_by_key(|it| {
        let mut fitting = it.batch.withdrawals.iter().filter(|id| amount(id) <= most);
        Reverse((fitting.clone().filter(in_time).count(), fitting.next().is_some()))
    });
    // A batch is split once a block, so each operator starts from a different one of the oldest.
    let place = state.sitting_operators().take_while(|id| *id != me).count();
    let tried = open.iter().cycle().nth(place).into_iter().chain(likeliest);
    let splits = tried.filter_map(|it| Some((it.id, state.split_of(me, it.id, most).ok()?)));
    let best = splits.min_by_key(|(_, ids)| Reverse(ids.iter().filter(in_time).count()));
    let (batch, ids) = best?;
    let timely: Amount = ids.iter().filter(in_time).map(amount).sum();
    let most = timely.max(most - triage::wanted_in_time(turn, most));
    Some((BridgeAction::Split { batch, most }, state.split_of(me, batch, most).ok()?))
}

/// The largest batch that [`make_offer`] could fund from uncommitted coins.
pub(super) fn affordable(turn: &DecisionTurn, open: OpenBatch) -> Amount {
    let [.., mut float] = turn.funds.for_payout(open.id);
    float.sort_by_key(|coin| Reverse(coin.value));
    let funding: Amount = float.iter().take(FUNDING_COINS_MAX).map(|coin| coin.value).sum();
    let held: Amount = turn.funds.uncommitted().map(|coin| coin.value).sum();
    let spare = funding
        .min(held.checked_sub(stake_outputs::kept_back(turn, open.batch)).unwrap_or_default());
    spare.checked_sub(overhead(turn, open.batch)).unwrap_or_default()
}

/// What a Payout may come to need beyond its batch's amount.
pub(super) fn overhead(turn: &DecisionTurn, batch: &Batch) -> Amount {
    fee_at(top_rate(turn), payout_vbytes_max(turn)) + turn.observation.state.refill_max(batch)
}

/// The size of a Payout of every withdrawal that Quay has, or of a full one. A split may draw on any.
fn payout_vbytes_max(turn: &DecisionTurn) -> u64 {
    let users = turn.observation.state.withdrawals.len() as u64;
    PAYOUT_VBYTES_MAX.min(BARE_PAYOUT_VBYTES_MAX + USER_VBYTES_MAX * users)
}

fn top_rate(turn: &DecisionTurn) -> FeeRate {
    scale(turn.patient_rate(0), TOP_BID_PERCENT)
}

/// A request to pass on a batch that only this operator may pay so far, so that the batch doesn't
/// lose a block.
pub(super) fn pass(
    observation: &Observation,
    me: OperatorId,
    id: BatchId,
    batch: &Batch,
) -> Option<Duty> {
    let action = BridgeAction::Pass { batch: id };
    let is_exclusive = batch.assigned == Some(me) && batch.made >= observation.state.tip();
    (is_exclusive && !observation.pending.contains(&action)).then_some(Duty::Request(action))
}
