//! What a crossing would cost now, and how long it takes.

use axum::Json;
use bitcoin::{Address, FeeRate};
use ledger::bridge::BridgeRefusal;
use ledger::{Amount, Height};
use params::Params;
use quay_client::wire::Problem;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{head_from, rejected};
use crate::bridge::ADDRESSES;
use crate::error::ApiError;
use crate::json::{Answer, Query, Shared};

/// A payment is mined in one block, and its Sweep in the next. So is a batch cut, and then paid.
const CROSSING_BLOCKS: u32 = 2;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Paying {
    /// What would be paid to the deposit address.
    #[param(example = 100_000_000)]
    amount: u64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct DepositQuote {
    amount: u64,
    /// Its Sweep's fee at the going rate, if it is alone in it and every operator signs. Sharing a
    /// Sweep lowers it; an absent operator or a second try raises it.
    fee: u64,
    /// What the account would get.
    minted: u64,
    /// The going rate, in units for 1,000 vbytes.
    fee_rate: u64,
    /// Keelchain blocks from sending the payment to the mint, if nothing goes wrong.
    expected_blocks: u32,
    /// Blocks until it can be refunded, if it is not minted.
    refund_blocks: u16,
}

/// What a deposit is likely to cost, and how long it takes.
#[utoipa::path(
    get,
    path = "/v1/bridge/quotes/deposit",
    params(Paying),
    responses(
        (status = 200, body = DepositQuote),
        (status = 422, body = Problem, description = "Such a deposit would not be minted"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn deposit_quote(
    service: Shared,
    Query(Paying { amount }): Query<Paying>,
) -> Answer<DepositQuote> {
    let head = head_from(&service, Height::GENESIS).await?;
    let (state, params) = (head.state(), head.state().params());
    let fee = state.deposit_fee(Amount::from_sat(amount)).map_err(refused)?.to_sat();
    Ok(Json(DepositQuote {
        amount,
        fee,
        minted: amount - fee,
        fee_rate: per_kilo_vbyte(state.keelchain().fee_rate),
        expected_blocks: until_buried(params),
        refund_blocks: params.refund_blocks,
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
    /// Keelchain blocks until its payout is mined, if operators are live and no queue has formed.
    expected_blocks: u32,
    /// Blocks until that payout is buried.
    final_blocks: u32,
    /// Blocks within which it is paid if one honest operator is live.
    promised_blocks: u16,
    /// False when next to nothing has been paid for an hour. It will then probably be reclaimed.
    operators_paying: bool,
    /// Blocks until it can be reclaimed, if it is not paid.
    reclaim_blocks: u16,
}

/// What a withdrawal would cost now, and how long it takes.
#[utoipa::path(
    get,
    path = "/v1/bridge/quotes/withdrawal",
    params(Withdrawing),
    responses(
        (status = 200, body = WithdrawalQuote),
        (status = 422, body = Problem, description = "The amount or the address can't be paid, or not in time"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn withdrawal_quote(
    service: Shared,
    Query(asked): Query<Withdrawing>,
) -> Answer<WithdrawalQuote> {
    let head = head_from(&service, Height::GENESIS).await?;
    let (state, params) = (head.state(), head.state().params());
    let to = asked.address.parse::<Address<_>>().and_then(|it| it.require_network(ADDRESSES));
    let script = to.map_err(|_| rejected("that is not a Keelchain address"))?.script_pubkey();
    let (amount, fee_rate) = (asked.amount, state.keelchain().fee_rate);
    let parts = state.settings().parts(fee_rate, &script, Amount::from_sat(amount));
    let (parts, backlog) = (parts.map_err(refused)?, state.waiting());
    backlog.check_room(state.settings(), &script, Amount::from_sat(amount)).map_err(refused)?;
    let fee = parts.iter().map(|(_, fee)| fee.to_sat()).sum();
    let request_fee = state.rules().fee.to_sat();
    Ok(Json(WithdrawalQuote {
        amount,
        fee,
        request_fee,
        total: amount + fee + request_fee,
        parts: parts.len(),
        fee_rate: per_kilo_vbyte(fee_rate),
        expected_blocks: CROSSING_BLOCKS,
        final_blocks: until_buried(params),
        promised_blocks: Params::PAYOUT_BLOCKS,
        operators_paying: backlog.are_operators_paying(),
        reclaim_blocks: params.reclaim_blocks,
    }))
}

fn until_buried(params: &Params) -> u32 {
    CROSSING_BLOCKS + u32::from(params.burial_blocks) - 1
}

fn per_kilo_vbyte(fee_rate: FeeRate) -> u64 {
    fee_rate.to_sat_per_kwu() * 4
}

fn refused(refusal: BridgeRefusal) -> ApiError {
    rejected(format_args!("it {refusal}"))
}
