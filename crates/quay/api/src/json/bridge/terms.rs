//! What a user should know before crossing: the parameters, the limits and the address.

use axum::Json;
use bitcoin::{Address, XOnlyPublicKey};
use quay_client::wire::Problem;
use quay_state::bridge::Settings;
use quay_state::{AccountAddress, Network, OutputKey, QuayHeight};
use serde::{Deserialize, Serialize};
use tx_graph::output::DepositOutput;
use tx_graph::{DepositTerms, FeeCap, Roster, RosterId};
use utoipa::{IntoParams, ToSchema};

use super::crossings::PAGE_MAX;
use crate::bridge::{ADDRESSES, STREAMS_MAX};
use crate::json::extract::{Answer, Query, Shared, head_from, rejected};
use crate::schema::{Hex, Hex32};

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
    /// How many refoundings lie behind it, if any do.
    #[serde(skip_serializing_if = "quay_state::Generation::is_first")]
    #[schema(value_type = u32, required = false)]
    generation: quay_state::Generation,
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
    service.reach(QuayHeight::GENESIS).await?;
    let head = service.replica.head();
    Ok(Json(Parameters {
        network: service.replica.network().clone(),
        settings: head.state().settings().clone(),
        roster: head.state().founding_context().roster().clone(),
        generation: head.state().generation(),
    }))
}

#[derive(Serialize, ToSchema)]
pub(super) struct Limits {
    /// A smaller deposit is never minted, and must be refunded.
    deposit_min: u64,
    /// Nor is a larger one.
    deposit_max: u64,
    withdrawal_min: u64,
    /// The most that the lanes can pay in time, with nothing ahead of it.
    withdrawal_max: u64,
    /// The most that they and operators' coins can take now. It grows again with Keelchain's blocks.
    withdrawal_room: u64,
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
    /// How long every node has a finished crossing. After that only indexers do.
    finished_blocks: u32,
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
    let head = head_from(&service, QuayHeight::GENESIS).await?;
    let (settings, params) = (head.state().settings(), head.state().params());
    Ok(Json(Limits {
        deposit_min: settings.deposit_min.to_sat(),
        deposit_max: settings.deposit_max().to_sat(),
        withdrawal_min: settings.withdrawal_min.to_sat(),
        withdrawal_max: head.state().waiting().withdrawal_max(settings).to_sat(),
        withdrawal_room: (head.state().waiting().withdrawal_room(settings))
            .min(head.state().liquid().withdrawal_room(settings))
            .to_sat(),
        part_max: settings.batch_max.to_sat(),
        request_fee: head.state().rules().fee.to_sat(),
        burial_blocks: params.burial_blocks,
        refund_blocks: params.refund_blocks,
        reclaim_blocks: params.reclaim_blocks,
        finished_blocks: settings.finished_blocks,
        page_max: PAGE_MAX,
        streams_max: STREAMS_MAX,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Depositor {
    /// The Quay account to credit.
    #[param(value_type = crate::schema::Account)]
    account: AccountAddress,
    /// The x-only public key that can take a deposit back.
    #[param(value_type = Hex32)]
    refund_key: OutputKey,
    /// Whether lenders may advance its deposits. The address commits to this.
    #[serde(default)]
    fast: bool,
    /// The most of a deposit that its Sweep may cost: 1, 10 or 50, and 10 if left out. The address
    /// commits to this.
    #[serde(default)]
    #[param(inline, value_type = Option<crate::schema::FeeCapPercent>)]
    fee_cap_percent: FeeCap,
}

#[derive(Serialize, ToSchema)]
pub(super) struct DepositAddress {
    address: String,
    /// Its output script.
    #[schema(value_type = Hex)]
    script: bitcoin::ScriptBuf,
    /// The roster to name in `open_address_with`.
    #[schema(value_type = u32)]
    roster: RosterId,
}

/// The deposit address for an account, on this node's word.
///
/// A lying node would name an address of its own. Derive it yourself, or ask a node that you run.
/// Quay looks out for it once anyone sends `open_address_with`, with the same terms.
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
    let head = head_from(&service, QuayHeight::GENESIS).await?;
    let account = by.account.on(service.replica.network())?;
    let refund_key = XOnlyPublicKey::from_slice(&by.refund_key.0).map_err(rejected)?;
    let roster = head.state().roster_id();
    let context = head.state().context(roster).map_err(rejected)?;
    let (fast, fee_cap) = (by.fast, by.fee_cap_percent);
    let output = DepositOutput::new(
        context,
        &DepositTerms { account: account.0, refund_key, fast, fee_cap },
    );
    let address = Address::from_script(output.script_pubkey(), ADDRESSES).map_err(rejected)?;
    Ok(Json(DepositAddress { address: address.to_string(), script: address.into(), roster }))
}
