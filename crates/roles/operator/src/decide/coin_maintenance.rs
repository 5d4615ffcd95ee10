//! The payments that an operator makes outside Payouts: splitting its float, consolidating small
//! coins, refilling the fee reserve and the bump reserve, and funding stake trees.

use std::cmp::Reverse;

use bitcoin::{Amount, FeeRate, TxOut};
use params::{KeelHeight, fee_at};
use quay_state::bridge::{BLOCK_BATCHES, BridgeAction};
use tx_graph::{Coin, Payment};

use super::{
    OpenBatch, Spending, Wallet, cuts,
    fees::{Climb, LEISURELY, rate_of, replacing},
    funds::{
        FEE_RESERVE_COINS, climb_spend_max, emergency_reserve_value, fee_reserve_value,
        is_fee_reserve,
    },
    last_resort, pieces,
    quay_stakes::QuayStakes,
    selection::Need,
    shortfall, stake_outputs,
    turn::{DecisionTurn, Outcome},
    upkeep,
};

/// Small Payouts can leave change of fee-reserve size. Any such coins beyond this many are
/// consolidated.
const FEE_RESERVE_COINS_MAX: usize = 32;
/// A fee-reserve coin is consolidated once it has shrunk to a new one's value divided by this.
const FEE_RESERVE_PER_WORN: u64 = 4;
/// The bump reserve holds at most the wallet's balance divided by this.
const BALANCE_PER_RESERVE: u64 = 50;
/// Float worth less than a full batch divided by this is a small coin. A Payout has room for only
/// eight coins, and they must cover its fee as well.
const BATCH_PER_SMALL_COIN: u64 = 7;
/// A coin funds one Payout a block. With this many batches in each, and half of the coins that it
/// aims for, an operator pays out its whole wallet within the 6 blocks that Quay counts on.
const BATCHES_PER_COIN: u64 = 2;
const SMALL_COINS: std::ops::RangeInclusive<usize> = 8..=64;
const OUTPUT_VBYTES: u64 = 43;
/// How long buying stake outputs waits for a payment that was made before a restart, and is still
/// in the mempool.
const FORGOTTEN_BLOCKS: u32 = 2;

/// Payments that are not buried yet. Their coins are kept out of Payouts until they are.
#[derive(Debug, Default)]
pub(super) struct CoinMaintenance {
    under_way: Vec<UnderWay>,
    /// The outputs that the last pass found no free coin to pay for.
    unfunded: Vec<TxOut>,
    /// The coin that was last split to fit waiting batches (see `pieces`). That payment and the
    /// other kinds never wait for each other, so withdrawals can't hold up stake outputs, nor the
    /// reverse.
    cut: Option<Coin>,
    /// Since when a payment made before the last restart has been seen in the mempool.
    forgotten_since: Option<KeelHeight>,
    /// The tip, and the coins that were set aside when it came. Only those are freed, since the
    /// owner's `send` may be about to spend newer ones.
    aside_at_tip: Option<(KeelHeight, Vec<Coin>)>,
    quay_stakes: QuayStakes,
    pub(super) unposted: upkeep::Unposted,
}

#[derive(Debug)]
struct UnderWay {
    payment: Payment,
    /// The last block at which it was seen unmined.
    unmined_at: KeelHeight,
    climb: Climb,
}

impl CoinMaintenance {
    pub(super) fn hold_coins(&self, turn: &mut DecisionTurn) {
        self.under_way.iter().for_each(|it| turn.funds.take(&it.payment.funding));
    }

    /// Starts the payments that must have their coins before Payouts take every one. Returns
    /// whether it started any.
    pub(super) fn go_first(&mut self, turn: &mut DecisionTurn, open: &[OpenBatch]) -> bool {
        // Far behind Quay none would be sent, and its coins would only be kept from Payouts.
        turn.observation.is_current() && (self.fund(turn) | self.cut(turn, open) | self.join(turn))
    }

    /// Starts the payment that the last pass couldn't fund. Otherwise a stream of withdrawals could
    /// keep the operator from ever buying stake outputs or refilling its reserves.
    fn fund(&mut self, turn: &mut DecisionTurn) -> bool {
        if self.unfunded.is_empty() || self.is_busy(turn) {
            return false;
        }
        let float = Vec::from_iter(turn.funds.to_cut());
        let Ok(Some(payment)) = plan(turn, self.unfunded.clone(), &float) else { return false };
        self.unfunded.clear();
        self.start(turn, payment);
        true
    }

    /// Starts a payment that splits a coin to fit the `open` batches.
    fn cut(&mut self, turn: &mut DecisionTurn, open: &[OpenBatch]) -> bool {
        if self.unmined(turn).any(|it| self.is_cut(it)) {
            return false;
        }
        let Ok(Some(payment)) = pieces::cut(turn, open) else { return false };
        self.cut = payment.funding.first().copied();
        self.start(turn, payment);
        true
    }

    /// Starts a payment that turns the fee reserve into float, for a batch that needs it.
    fn join(&mut self, turn: &mut DecisionTurn) -> bool {
        let Some(payment) = last_resort::join(turn).filter(|_| !self.is_busy(turn)) else {
            return false;
        };
        self.start(turn, payment);
        true
    }

    fn start(&mut self, turn: &mut DecisionTurn, payment: Payment) {
        turn.funds.take(&payment.funding);
        let (unmined_at, climb) = (turn.observation.tip(), Climb::default());
        self.under_way.push(UnderWay { payment, unmined_at, climb });
    }

    /// Whether a payment is yet to show in the mempool.
    pub(super) fn is_missing(&self, wallet: &Wallet) -> bool {
        self.under_way.iter().any(|it| it.climb.is_missing() && wallet.has(&it.payment.funding))
    }

    fn is_busy(&self, turn: &DecisionTurn) -> bool {
        self.unmined(turn).any(|it| !self.is_cut(it))
    }

    fn is_cut(&self, payment: &Payment) -> bool {
        payment.funding == self.cut.as_slice()
    }

    fn unmined(&self, turn: &DecisionTurn) -> impl Iterator<Item = &Payment> {
        self.under_way.iter().map(|it| &it.payment).filter(|it| turn.funds.has(&it.funding))
    }

    pub(super) fn run(&mut self, turn: &mut DecisionTurn) -> Outcome {
        let (state, tip) = (turn.observation.state, turn.observation.tip());
        let is_sitting = state.operators.get(&turn.keys.id).is_some_and(|me| me.is_sitting());
        let mut outputs = if is_sitting { stake_outputs::restock(turn)? } else { Vec::new() };
        outputs.extend(self.quay_stakes.due(turn));
        let under_way = self.under_way.iter().map(|it| &it.payment);
        let mut upkeep = upkeep::due(turn, under_way, &mut self.unposted);
        outputs.extend(upkeep.iter().cloned());
        if self.awaits_forgotten(turn) {
            outputs.clear();
            upkeep.clear();
        }
        // Drop a payment whose coin has a funding lock after all. An offer from before a restart
        // may reach Quay late, though not once its coins are set aside.
        self.under_way.retain(|it| !it.payment.funding.iter().any(|it| turn.funds.is_bound(it)));
        // So is one that has lost some of its coins to a reorg, or it would hold up the rest.
        self.under_way.retain(|it| {
            let has = |coin: &Coin| turn.funds.has(&[*coin]);
            it.payment.funding.iter().all(has) || !it.payment.funding.iter().any(has)
        });
        end_outlasting_locks(turn);
        let mut payment = None;
        self.unfunded.clear();
        if !self.is_busy(turn) {
            outputs.extend(reserves_lacking(turn)?);
            let float = turn.funds.idle().filter(|it| !is_fee_reserve(state.params(), it));
            payment = plan(turn, outputs.clone(), &Vec::from_iter(float))?;
            if payment.is_none() {
                self.unfunded = outputs;
                payment =
                    shortfall::gather(turn).or_else(|| cuts::pay_from_fee_reserve(turn, upkeep));
            }
        }
        let own = turn.context().wallet(turn.keys.id)?;
        self.aside_at_tip.take_if(|(height, _)| *height != tip);
        let (_, aside) = self.aside_at_tip.get_or_insert_with(|| {
            (tip, turn.wallet.coins().filter(|it| turn.funds.is_aside(it)).collect())
        });
        let freeing = || free_forgotten(turn, aside).filter(|it| it.draft(own).is_ok());
        if let Some(payment) = payment.or_else(freeing) {
            self.start(turn, payment);
        }
        for under_way in &mut self.under_way {
            if turn.wallet.has(&under_way.payment.funding) {
                under_way.unmined_at = tip;
                keep_up(turn, under_way)?;
                send(turn, &under_way.payment)?;
            }
        }
        self.under_way.retain(|it| tip.since(it.unmined_at) <= state.params().burial_blocks.into());
        Ok(())
    }

    /// Whether to put off buying stake outputs, because a payment from before a restart is in the
    /// mempool and may buy the same ones.
    fn awaits_forgotten(&mut self, turn: &DecisionTurn) -> bool {
        let is_forgotten = |coin: Coin| {
            turn.funds.is_aside(&coin)
                && matches!(turn.mempool.spendings.get(&coin.outpoint), Some(Spending::Waiting(_)))
                && !self.under_way.iter().any(|it| it.payment.funding.contains(&coin))
        };
        let tip = turn.observation.tip();
        let is_waiting = turn.wallet.coins().any(is_forgotten);
        self.forgotten_since = is_waiting.then(|| self.forgotten_since.unwrap_or(tip));
        self.forgotten_since.is_some_and(|since| tip.since(since) < FORGOTTEN_BLOCKS)
    }
}

/// Raises a payment's fee to the going rate, and beyond if blocks pass it over, as far as its coins
/// can pay. It waits out a rate that would cost more than a full stake. If withdrawals wait for its
/// coins, it gives up its outputs first, and also if they would double a dear fee.
///
/// A reorg can leave it in the mempool with children, such as Payouts, whose fees it must replace too.
fn keep_up(turn: &DecisionTurn, UnderWay { payment, climb, .. }: &mut UnderWay) -> Outcome {
    let (params, own) = (turn.context().params(), turn.context().wallet(turn.keys.id)?);
    let (draft, pressing) = (payment.draft(own)?, shortfall::going_rate(turn));
    let is_modest =
        |rate: &FeeRate| fee_at(LEISURELY.bid(*rate, 0), draft.vbytes()) <= climb_spend_max(params);
    let going = turn.rising_rate().filter(is_modest).map_or(pressing, |rate| rate.max(pressing));
    let spending = payment.funding.first().and_then(|it| turn.mempool.spendings.get(&it.outpoint));
    let entry_rate = match spending {
        Some(Spending::Waiting(earlier)) if earlier.mining_rate() < going => {
            earlier.replaced_at(draft.vbytes())
        }
        _ => FeeRate::ZERO,
    };
    let most = params.fee_ceiling(params.lot_max).max(fee_reserve_value(params));
    let spare = payment.funding.iter().map(|it| it.value).sum::<Amount>()
        - payment.outputs.iter().map(|it| it.value).sum();
    let affordable = rate_of(climb_spend_max(params).min(most.min(spare) * 9 / 10), draft.vbytes());
    climb.look(turn.mempool, &payment.funding);
    let climbed = climb.needed(turn.offering(), payment.fee_rate, affordable);
    let needed = entry_rate.max(climbed);
    if payment.fee_rate < going.max(needed) {
        let fee_rate = LEISURELY.bid(going, 0).max(replacing(payment.fee_rate)).max(needed);
        let raised = Payment { fee_rate, ..payment.clone() };
        let bare = Payment { outputs: Vec::new(), ..raised.clone() };
        let fee_of = |it: &Payment| it.draft(own).ok().map(|it| it.fee()).filter(|it| *it <= most);
        let bare_fee = fee_of(&bare).filter(|_| pressing > turn.leisurely_rate());
        let whole_max = bare_fee.map_or(most, |fee| climb_spend_max(params).max(fee * 2));
        if fee_of(&raised).is_some_and(|fee| fee <= whole_max) {
            *payment = raised;
        } else if bare_fee.is_some() {
            *payment = bare;
        }
    }
    Ok(())
}

/// Sends a payment, but first has Quay set its float aside. Otherwise the operator might, after a
/// restart, offer the same coins for a Payout and be barred.
fn send(turn: &mut DecisionTurn, payment: &Payment) -> Outcome {
    let is_unnoted = |it: &&Coin| {
        !is_fee_reserve(turn.observation.state.params(), it) && !turn.funds.is_aside(it)
    };
    let unnoted: Vec<_> = payment.funding.iter().filter(is_unnoted).map(|it| it.outpoint).collect();
    if unnoted.is_empty() {
        return turn.send(payment.draft(turn.context().wallet(turn.keys.id)?)?);
    }
    if !turn.is_pending(|it| matches!(it, BridgeAction::SetAside(_))) {
        turn.request(BridgeAction::SetAside(unnoted));
    }
    Ok(())
}

/// Sets aside again the coins that kept a funding lock the first time, because their race was open just
/// then. Otherwise they could fund neither a Payout nor a payment until that race's winner was buried.
fn end_outlasting_locks(turn: &mut DecisionTurn) {
    let (state, me) = (turn.observation.state, turn.keys.id);
    let is_stuck = |coin: &Coin| {
        let funding_lock = state.funding_locks.get(&(me, coin.outpoint));
        funding_lock.is_some_and(|lock| state.is_race_over(lock)) && turn.funds.is_aside(coin)
    };
    let stuck = turn.wallet.coins().filter(is_stuck).map(|coin| coin.outpoint);
    let stuck = Vec::from_iter(stuck.take(*SMALL_COINS.end()));
    if !stuck.is_empty() && !turn.is_pending(|action| matches!(action, BridgeAction::SetAside(_))) {
        turn.request(BridgeAction::SetAside(stuck));
    }
}

/// A payment to the wallet itself of the coins that were set aside before a restart, since Payouts
/// can't use their value until they are spent. It replaces the earlier payment if that is stuck
/// under the going rate.
fn free_forgotten(turn: &DecisionTurn, aside: &[Coin]) -> Option<Payment> {
    let going = shortfall::going_rate(turn);
    let is_stuck = |coin: &Coin| match turn.mempool.spendings.get(&coin.outpoint) {
        Some(Spending::Waiting(earlier)) => earlier.mining_rate() < going,
        _ => false,
    };
    let stuck = Vec::from_iter(turn.wallet.coins().filter(is_stuck));
    let forgotten = turn.funds.for_fees(&stuck).filter(|coin| aside.contains(coin));
    let funding: Vec<_> = forgotten.take(*SMALL_COINS.end()).collect();
    let fee_rate = LEISURELY.bid(turn.patient_rate(0), 0);
    (!funding.is_empty()).then_some(Payment { funding, outputs: Vec::new(), fee_rate })
}

/// The most that a worn fee-reserve coin holds.
fn worn_value(turn: &DecisionTurn) -> Amount {
    fee_reserve_value(turn.observation.state.params()) / FEE_RESERVE_PER_WORN
}

/// The outputs that would refill the fee reserve and the bump reserve.
fn reserves_lacking(turn: &DecisionTurn) -> Result<Vec<TxOut>, tx_graph::Error> {
    let (params, own) = (turn.observation.state.params(), turn.context().wallet(turn.keys.id)?);
    let (worn, mut outputs) = (worn_value(turn), Vec::new());
    let sound_fee_coins =
        turn.wallet.coins().filter(|it| is_fee_reserve(params, it) && it.value > worn);
    let count = sound_fee_coins.count();
    if count <= FEE_RESERVE_COINS / 2 {
        outputs.extend(vec![own.holding(fee_reserve_value(params)); FEE_RESERVE_COINS]);
    }
    outputs.extend(vec![own.holding(emergency_reserve_value(params)); reserve_lacking(turn)]);
    if !outputs.is_empty()
        && last_resort::puts_off_refill(turn, count, outputs.iter().map(|it| it.value).sum())
    {
        outputs.clear();
    }
    Ok(outputs)
}

/// A payment of `outputs` from `float`, which also splits or consolidates coins if that is due.
///
/// It plans only one that can pay its fee now. Its rate is never lowered, so one that can't would
/// hold up all others for good.
fn plan(
    turn: &DecisionTurn,
    mut outputs: Vec<TxOut>,
    float: &[Coin],
) -> Result<Option<Payment>, tx_graph::Error> {
    let (params, own) = (turn.observation.state.params(), turn.context().wallet(turn.keys.id)?);
    let worn = worn_value(turn);
    let mut fee_reserve = Vec::from_iter(turn.funds.idle().filter(|it| is_fee_reserve(params, it)));
    let small_coin = turn.observation.state.settings().batch_max / BATCH_PER_SMALL_COIN;
    let wanted = pieces::wanted(turn);
    let small_coins = float.iter().filter(|it| it.value < small_coin && !wanted.contains(it));
    let small_coins = Vec::from_iter(small_coins.take(*SMALL_COINS.end()).copied());
    let fee_rate = LEISURELY.bid(turn.patient_rate(0), 0);
    // A fee-reserve coin's worth is left over, for higher fees later.
    let amount = outputs.iter().map(|it| it.value).sum::<Amount>() + fee_reserve_value(params);
    let splits = splits(turn, float, amount);
    let mut funding = if !splits.is_empty() {
        let pieces = |&(coin, count): &(Coin, u64)| {
            vec![own.holding((coin.value - amount) / count); count as usize]
        };
        // One piece is the change.
        outputs.extend(splits.iter().flat_map(pieces).skip(1));
        splits.into_iter().map(|(coin, _)| coin).collect()
    } else if SMALL_COINS.contains(&small_coins.len())
        && small_coins.iter().map(|it| it.value).sum::<Amount>() > amount
    {
        small_coins
    } else {
        let vbytes = OUTPUT_VBYTES * outputs.len() as u64;
        let need = Need { amount, vbytes, fee_rate, coins_max: *SMALL_COINS.end() };
        let Some(funding) = need.select(float).filter(|_| !outputs.is_empty()) else {
            return Ok(None);
        };
        funding
    };
    fee_reserve.sort_by_key(|coin| Reverse(coin.value));
    let sound = fee_reserve.partition_point(|coin| coin.value > worn).min(FEE_RESERVE_COINS_MAX);
    funding.extend(fee_reserve.drain(sound..).take(*SMALL_COINS.end()));
    Ok(Some(Payment { funding, outputs, fee_rate }).filter(|it| it.draft(own).is_ok()))
}

/// How many coins to add to the bump reserve. It is refilled once half of it is gone.
fn reserve_lacking(turn: &DecisionTurn) -> usize {
    let value = emergency_reserve_value(turn.observation.state.params());
    let affordable = turn.wallet.balance().to_sat() / BALANCE_PER_RESERVE / value.to_sat();
    let wanted = turn.policy.reserve_coins.min(affordable) as usize;
    let held = turn.wallet.coins().filter(|coin| coin.value == value).count();
    if held <= wanted / 2 { wanted - held } else { 0 }
}

/// The coins to split once they have paid `amount`, and each into how many, if the wallet has too few.
fn splits(turn: &DecisionTurn, idle_float: &[Coin], amount: Amount) -> Vec<(Coin, u64)> {
    let state = turn.observation.state;
    // A rich operator may be left to pay the whole backlog, and each Payout needs a coin of its own.
    let most = state.waiting().withdrawal_max(state.settings());
    let for_lanes = most.to_sat() / state.settings().batch_max.to_sat();
    let (is_wide, balance) = (state.lanes.len() > BLOCK_BATCHES, turn.wallet.balance());
    let for_balance = balance.to_sat() / state.settings().batch_max.to_sat() / BATCHES_PER_COIN;
    let (wanted, at_once) = if is_wide && balance >= most {
        (for_lanes.max(1), idle_float.len().div_ceil(2))
    } else if is_wide && for_balance / 2 > turn.policy.coins {
        (for_balance, idle_float.len().div_ceil(2))
    } else {
        (turn.policy.coins.max(1), 1)
    };
    let piece = (turn.wallet.balance() / wanted).max(state.settings().batch_max / 2);
    if turn.wallet.coins().filter(|coin| coin.value >= piece / 2).count() as u64 >= wanted / 2 {
        return Vec::new();
    }
    let mut coins = idle_float.to_vec();
    coins.sort_by_key(|coin| coin.value);
    let largest = coins.into_iter().rev().take(at_once);
    let splits = largest
        .filter_map(|coin| Some((coin, coin.value.checked_sub(amount)?.to_sat() / piece.to_sat())));
    splits.filter(|(_, pieces)| *pieces >= 2).collect()
}
