//! What a user should know before crossing: the parameters, the limits, the address and the price.

use axum::Json;
use bitcoin::{Address, FeeRate, XOnlyPublicKey};
use graph::output::DepositOutput;
use graph::{DepositTerms, Roster, RosterId};
use ledger::bridge::{BridgeRefusal, Settings};
use ledger::{AccountId, Amount, Height, Network, OutputKey};
use params::Params;
use quay_client::wire::{Code, Problem};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::crossings::PAGE_MAX;
use super::head_from;
use crate::bridge::{ADDRESSES, STREAMS_MAX};
use crate::error::ApiError;
use crate::json::{Answer, Query, Shared};
use crate::schema::{Hex, Hex32};

/// A payment is mined in one block, and its Sweep in the next. So is a batch cut, and then paid.
const CROSSING_BLOCKS: u32 = 2;

#[derive(Serialize, ToSchema)]
pub(super) struct Parameters {
    /// Quay's `id`, and the `sequencers`' keys.
    #[schema(value_type = Object)]
    network: Network,
    /// The bridge's constants, with its timeouts under `params`.
    #[schema(value_type = Object)]
    settings: Settings,
    /// The founders' Keelchain keys.
    #[schema(value_type = Object)]
    roster: Roster,
}

/// What identifies the bridge.
///
/// With `quay_urls` and `keelchain_url` added, this is the network file. All of a client's checks
/// rest on it and nothing proves it, so compare it with a copy from someone you trust.
#[utoipa::path(
    get,
    path = "/v1/bridge/parameters",
    responses((status = 200, body = Parameters), (status = "default", body = Problem)),
)]
pub(super) async fn parameters(service: Shared) -> Answer<Parameters> {
    let head = head_from(&service, Height::GENESIS).await?;
    Ok(Json(Parameters {
        network: service.replica.network().clone(),
        settings: head.state().settings().clone(),
        roster: head.state().founding_context().roster().clone(),
    }))
}

#[derive(Serialize, ToSchema)]
pub(super) struct Limits {
    /// A smaller deposit is never minted, and must be refunded.
    deposit_min: u64,
    /// Nor is a larger one.
    deposit_max: u64,
    withdrawal_min: u64,
    withdrawal_max: u64,
    /// A larger withdrawal is paid in several parts, each with its own id and fee.
    part_max: u64,
    /// What Quay takes for a transfer or a withdrawal.
    request_fee: u64,
    /// How deep a Keelchain block must be to count.
    burial_blocks: u16,
    /// How long a deposit waits before it can be refunded.
    refund_blocks: u16,
    /// How long a withdrawal waits before it can be reclaimed.
    reclaim_blocks: u16,
    /// How long a finished crossing can still be looked up.
    history_blocks: u32,
    /// The most crossings in one page.
    page_max: usize,
    /// How many streams of crossings this node serves at once.
    streams_max: usize,
}

/// The bounds on amounts, times and calls.
#[utoipa::path(
    get,
    path = "/v1/bridge/limits",
    responses((status = 200, body = Limits), (status = "default", body = Problem)),
)]
pub(super) async fn limits(service: Shared) -> Answer<Limits> {
    let head = head_from(&service, Height::GENESIS).await?;
    let (settings, params) = (head.state().settings(), head.state().params());
    Ok(Json(Limits {
        deposit_min: settings.deposit_min.to_sat(),
        deposit_max: settings.deposit_max().to_sat(),
        withdrawal_min: settings.withdrawal_min.to_sat(),
        withdrawal_max: settings.withdrawal_max().to_sat(),
        part_max: settings.batch_max.to_sat(),
        request_fee: head.state().rules().fee.to_sat(),
        burial_blocks: params.burial_blocks,
        refund_blocks: params.refund_blocks,
        reclaim_blocks: params.reclaim_blocks,
        history_blocks: settings.history_blocks,
        page_max: PAGE_MAX,
        streams_max: STREAMS_MAX,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Depositor {
    /// The Quay account to credit.
    #[param(value_type = Hex32)]
    account: AccountId,
    /// The x-only public key that can take a deposit back.
    #[param(value_type = Hex32)]
    refund_key: OutputKey,
}

#[derive(Serialize, ToSchema)]
pub(super) struct DepositAddress {
    address: String,
    /// Its output script.
    #[schema(value_type = Hex)]
    script: bitcoin::ScriptBuf,
    /// The roster to name in `open_address`.
    #[schema(value_type = u32)]
    roster: RosterId,
}

/// The deposit address for an account, on this node's word.
///
/// A lying node would name an address of its own. Derive it yourself, or ask a node that you run.
/// Quay looks out for it once the account sends `open_address`.
#[utoipa::path(
    get,
    path = "/v1/bridge/address",
    params(Depositor),
    responses(
        (status = 200, body = DepositAddress),
        (status = 422, body = Problem, description = "The refund key is not on the curve"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn address(
    service: Shared,
    Query(by): Query<Depositor>,
) -> Answer<DepositAddress> {
    let head = head_from(&service, Height::GENESIS).await?;
    let refund_key = XOnlyPublicKey::from_slice(&by.refund_key.0).map_err(rejected)?;
    let roster = head.state().roster_id();
    let context = head.state().context(roster).map_err(rejected)?;
    let output = DepositOutput::new(context, &DepositTerms { account: by.account.0, refund_key });
    let address = Address::from_script(output.script_pubkey(), ADDRESSES).map_err(rejected)?;
    Ok(Json(DepositAddress { address: address.to_string(), script: address.into(), roster }))
}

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
        (status = 422, body = Problem, description = "The amount or the address can't be paid"),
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
    let parts = parts.map_err(refused)?;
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
        reclaim_blocks: params.reclaim_blocks,
    }))
}

fn until_buried(params: &Params) -> u32 {
    CROSSING_BLOCKS + u32::from(params.burial_blocks) - 1
}

fn per_kilo_vbyte(fee_rate: FeeRate) -> u64 {
    fee_rate.to_sat_per_kwu() * 4
}

fn rejected(reason: impl std::fmt::Display) -> ApiError {
    ApiError::new(Code::Rejected, reason)
}

fn refused(refusal: BridgeRefusal) -> ApiError {
    rejected(format_args!("it {refusal}"))
}
