//! What a crossing would cost now, and how long it takes.

use std::time::{Duration, SystemTime};

use axum::Json;
use bitcoin::{Address, FeeRate};
use params::{KeelHeight, Params, coins};
use quay_client::wire::Problem;
use quay_state::bridge::{BridgeRefusal, Demand};
use quay_state::{Amount, QuayHeight, State};
use replica::Head;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::bridge::ADDRESSES;
use crate::error::ApiError;
use crate::json::extract::{Answer, Query, Shared, head_from, rejected};
use crate::service::Service;

/// A payment is mined in one block, and its Sweep in the next.
const SWEEP_BLOCKS: u32 = 2;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Paying {
    /// What would be paid to the deposit address.
    #[param(example = 100_000_000)]
    amount: u64,
    /// The address's cap on the Sweep's fee: 1, 10 or 50, and 10 if left out.
    #[serde(default)]
    #[param(inline, value_type = Option<crate::schema::FeeCapPercent>)]
    fee_cap_percent: tx_graph::FeeCap,
}

#[derive(Serialize, ToSchema)]
pub(super) struct DepositQuote {
    amount: u64,
    /// Its Sweep's fee at the going rate, if it is alone in it and every operator signs. Sharing a
    /// Sweep lowers it; an absent operator or a second try raises it.
    fee: u64,
    /// The most that the address lets the fee be, whatever happens.
    fee_max: u64,
    /// What the account would get.
    minted: u64,
    /// What a lender would take of that, if the address is `fast` and it advances the deposit at its
    /// first confirmation. A large deposit may wait for more, and pays less. No lender has to lend.
    advance_fee: u64,
    /// The going rate, in units for 1,000 vbytes.
    fee_rate: u64,
    /// Keelchain blocks from sending the payment to the mint. It grows while deposits are held up.
    expected_blocks: u32,
    /// Blocks until it can be spent if the address is `fast`, going by the latest fast deposits of
    /// about its size. It is `expected_blocks` if no lender takes those. Null if there was none as
    /// large in the last day: it is then 1 at best.
    #[schema(required)]
    fast_blocks: Option<u32>,
    /// Blocks until it can be refunded, if it is not minted.
    refund_blocks: u16,
    /// True if a Sweep was mined in the last 6 blocks. False while deposits wait and none has been
    /// swept for 4 blocks of waiting, and while every operator is down. Otherwise null: an idle bridge
    /// shows neither.
    #[schema(required)]
    operators_signing: Option<bool>,
    /// Keelchain blocks since a Sweep was last mined, or null if Quay has noted none.
    #[schema(required)]
    blocks_since_sweep: Option<u32>,
    /// In how many of the blocks since then a deposit was waiting for one.
    unswept_blocks: u32,
    /// False if Quay is catching up with Keelchain, has had no block of it for eight times the
    /// usual gap, or has met a deep reorg. Nothing is minted, paid or reclaimed until it follows again.
    following_keelchain: bool,
    /// The newest Keelchain block that Quay has acted on. Compare it with your own node's.
    keelchain_height: u32,
}

/// What a deposit is likely to cost, and how long it takes.
#[utoipa::path(
    get,
    path = "/v1/bridge/quotes/deposit",
    params(Paying),
    responses(
        (status = 200, body = DepositQuote),
        (status = 422, body = Problem, description = "Such a deposit would not be minted, or not until fees fall"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn deposit_quote(
    service: Shared,
    Query(Paying { amount, fee_cap_percent: fee_cap }): Query<Paying>,
) -> Answer<DepositQuote> {
    let head = head_from(&service, QuayHeight::GENESIS).await?;
    let (state, params) = (head.state(), head.state().params());
    let unswept_blocks = state.delays().unswept_blocks;
    let stalled_blocks = if state.awaits_a_sweep() { unswept_blocks } else { 0 };
    let value = Amount::from_sat(amount);
    let fee_max = fee_cap.fee_max(value);
    let fee = state.deposit_fee(value, fee_cap).map_err(|refusal| match refusal {
        BridgeRefusal::FeeOverCap { fee } => rejected(format_args!(
            "at today's fees its Sweep costs {}, over its cap of {}, so it would wait for fees to fall",
            coins(fee),
            coins(fee_max),
        )),
        refusal => refused(refusal),
    });
    let fee = fee?.to_sat();
    let sweep_blocks = stalled_blocks.max(SWEEP_BLOCKS + state.sweep_queue_blocks());
    let expected_blocks = until_buried(params, until_mined(state, sweep_blocks, 0));
    let fast_blocks = match state.is_worth_advancing(value) {
        true => state.fast_wait_blocks(value).map(|it| until_mined(state, it, stalled_blocks)),
        false => Some(expected_blocks),
    };
    Ok(Json(DepositQuote {
        amount,
        fee,
        fee_max: fee_max.to_sat(),
        minted: amount - fee,
        advance_fee: state.settings().advance_fee(value, 1).to_sat(),
        fee_rate: per_kilo_vbyte(state.keelchain().fee_rate),
        expected_blocks,
        fast_blocks: fast_blocks.map(|blocks| blocks.min(expected_blocks)),
        refund_blocks: params.refund_blocks,
        operators_signing: state.are_operators_signing(),
        blocks_since_sweep: blocks_since(state, state.last_mined().sweep),
        unswept_blocks,
        following_keelchain: is_following(&service, &head),
        keelchain_height: state.tip().0,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Withdrawing {
    /// What the address would get.
    #[param(example = 100_000_000)]
    amount: u64,
    /// A Keelchain address.
    #[param(example = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080")]
    address: String,
    /// Quotes a `withdraw_without_deadline`, which is never refused for want of room. It may wait far
    /// longer than `expected_blocks`.
    #[serde(default)]
    no_deadline: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct WithdrawalQuote {
    amount: u64,
    /// What the operators get. It follows the going rate, so set `fee_max` somewhat above it.
    fee: u64,
    /// What Quay takes.
    request_fee: u64,
    /// All that leaves the account.
    total: u64,
    /// How many payments it arrives in.
    parts: usize,
    /// The going rate, in units for 1,000 vbytes.
    fee_rate: u64,
    /// Keelchain blocks until its last part is paid. It grows with the queue, while nothing is paid, and
    /// when operators must first be repaid, going by the coins that they report. From 2,016 on it means
    /// that no end is in sight.
    expected_blocks: u32,
    /// What arrives ahead of the rest, or else all of `amount`.
    first_amount: u64,
    /// Keelchain blocks until `first_amount` is paid.
    first_blocks: u32,
    /// Blocks until its last payout is buried.
    final_blocks: u32,
    /// Blocks within which it is paid if one honest operator is live. Null with `no_deadline`, and if
    /// operators have too few coins to promise that. Quay then takes it only as a
    /// `withdraw_without_deadline`, so ask your user first.
    #[schema(required)]
    promised_blocks: Option<u16>,
    /// True if a Payout was mined in the last 6 blocks. False while withdrawals wait and none has been
    /// paid for 4 blocks of waiting, or next to nothing for an hour, and while every operator is down.
    /// Otherwise null: an idle bridge shows neither.
    #[schema(required)]
    operators_paying: Option<bool>,
    /// Keelchain blocks since a Payout was last mined, or null if Quay has noted none.
    #[schema(required)]
    blocks_since_payout: Option<u32>,
    /// In how many of the blocks since then a withdrawal was waiting for one.
    unpaid_blocks: u32,
    /// Blocks until it can be reclaimed, if it is not paid.
    reclaim_blocks: u16,
    /// False if Quay is catching up with Keelchain, or has had no block of it for eight times the
    /// usual gap. Nothing is minted, paid or reclaimed until it follows again.
    following_keelchain: bool,
    /// The newest Keelchain block that Quay has acted on. Compare it with your own node's.
    keelchain_height: u32,
}

/// What a withdrawal would cost now, and how long it takes.
#[utoipa::path(
    get,
    path = "/v1/bridge/quotes/withdrawal",
    params(Withdrawing),
    responses(
        (status = 200, body = WithdrawalQuote),
        (status = 422, body = Problem, description = "The amount or the address can't be paid, or not in time, or a deep reorg has stopped the bridge"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn withdrawal_quote(
    service: Shared,
    Query(asked): Query<Withdrawing>,
) -> Answer<WithdrawalQuote> {
    let head = head_from(&service, QuayHeight::GENESIS).await?;
    let (state, params) = (head.state(), head.state().params());
    state.check_no_deep_reorg().map_err(refused)?;
    let to = asked.address.parse::<Address<_>>().and_then(|it| it.require_network(ADDRESSES));
    let script = to.map_err(|_| rejected("that is not a Keelchain address"))?.script_pubkey();
    let (amount, fee_rate) = (asked.amount, state.keelchain().fee_rate);
    let parts =
        state.settings().parts(fee_rate, state.traffic(), &script, Amount::from_sat(amount));
    let (parts, backlog) = (parts.map_err(refused)?, state.waiting());
    state.check_payee(&script, Amount::from_sat(amount)).map_err(refused)?;
    if !asked.no_deadline {
        backlog.check_room(state.settings(), &script, Amount::from_sat(amount)).map_err(refused)?;
    }
    let fee = parts.iter().map(|(_, fee)| fee.to_sat()).sum();
    let request_fee = state.rules().fee.to_sat();
    let has_deadline = !asked.no_deadline;
    let demand =
        Demand { amount: Amount::from_sat(amount), parts: parts.len() as u64, has_deadline };
    let forecast = state.forecast(demand);
    Ok(Json(WithdrawalQuote {
        amount,
        fee,
        request_fee,
        total: amount + fee + request_fee,
        parts: parts.len(),
        fee_rate: per_kilo_vbyte(fee_rate),
        expected_blocks: forecast.last_blocks,
        first_amount: forecast.first_amount.to_sat(),
        first_blocks: forecast.first_blocks,
        final_blocks: until_buried(params, forecast.last_blocks),
        promised_blocks: (has_deadline && !forecast.lacks_coins).then_some(Params::PAYOUT_BLOCKS),
        operators_paying: state.are_operators_paying(),
        blocks_since_payout: blocks_since(state, state.last_mined().payout),
        unpaid_blocks: state.delays().unpaid_blocks,
        reclaim_blocks: params.reclaim_blocks,
        following_keelchain: is_following(&service, &head),
        keelchain_height: state.tip().0,
    }))
}

/// The expected blocks until a crossing's transaction is mined. Callers pass in `own_blocks` how
/// long work has stood still, if that is longer than usual, since it is likely to stand as long
/// again.
fn until_mined(state: &State, own_blocks: u32, queue_blocks: u32) -> u32 {
    own_blocks.saturating_add(queue_blocks).saturating_add(state.blocks_behind())
}

fn blocks_since(state: &State, height: Option<KeelHeight>) -> Option<u32> {
    height.map(|height| state.keelchain_height().since(height))
}

fn until_buried(params: &Params, mining_blocks: u32) -> u32 {
    mining_blocks.saturating_add(u32::from(params.burial_blocks) - 1)
}

/// Whether Quay is keeping up with Keelchain. Quay's clock stands still if Quay does, and also while
/// it is ahead of the wall clock. So the wait is the longest that either shows, or that this node has seen.
fn is_following(service: &Service, head: &Head) -> bool {
    let millis = |it: Duration| u64::try_from(it.as_millis()).unwrap_or(u64::MAX);
    let wall_ms = millis(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    let tip_ms = head.state().tip_time_ms().unwrap_or_default();
    let seen_ms = tip_ms.saturating_add(millis(service.replica.tip_age()));
    head.state().is_following_keelchain(wall_ms.max(head.header().time_ms).max(seen_ms))
}

fn per_kilo_vbyte(fee_rate: FeeRate) -> u64 {
    fee_rate.to_sat_per_kwu() * 4
}

fn refused(refusal: BridgeRefusal) -> ApiError {
    rejected(format_args!("it {refusal}"))
}
