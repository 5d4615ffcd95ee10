//! Deposits that are under way, and refunds of those that will not be minted.

use axum::{Extension, Json};
use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::{FeeRate, OutPoint};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use wallet::Link;

use super::{
    access::Access,
    payouts::watch_only,
    problem::{Answer, Body, Code, Path, Problem, Query},
    service::{Shared, page_size},
};
use crate::{
    deposit::{Deposit, DepositState},
    deposits::RefundOrder,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Listing {
    reference: Option<String>,
    state: Option<DepositState>,
    /// The last `id` of the page before.
    #[param(value_type = Option<String>)]
    after: Option<OutPoint>,
    #[param(maximum = 1000, default = 1000)]
    limit: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Deposits {
    deposits: Vec<Deposit>,
}

/// The deposits that are under way or need a refund, and those that this copy saw end in the last day.
#[utoipa::path(
    get,
    path = "/v1/deposits",
    params(Listing),
    responses((status = 200, body = Deposits), (status = "default", body = Problem)),
)]
pub(super) async fn list_deposits(
    service: Shared,
    Query(asked): Query<Listing>,
) -> Answer<Deposits> {
    let (filter, limit) = ((asked.state, asked.reference.as_deref()), page_size(asked.limit)?);
    let deposits = service.caught_up().await?.deposits.page(filter, asked.after, limit).await?;
    Ok(Json(Deposits { deposits }))
}

/// One of those deposits, by its outpoint.
#[utoipa::path(
    get,
    path = "/v1/deposits/{id}",
    params(("id" = String, Path)),
    responses((status = 200, body = Deposit), (status = "default", body = Problem)),
)]
pub(super) async fn deposit(service: Shared, Path(id): Path<String>) -> Answer<Deposit> {
    let id = id.parse().map_err(|_| Problem::invalid("a deposit's id is TXID:VOUT"))?;
    let found = service.caught_up().await?.deposits.get(id).await?;
    let unknown = || {
        Problem::new(
            Code::NotFound,
            "no such deposit is under way; the feed has those that were credited",
        )
    };
    found.map(Json).ok_or_else(unknown)
}

/// Give `to`, or else `psbt`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct DepositRefundOrder {
    /// The Keelchain address that gets the coins, less the miners' fee.
    to: Option<String>,
    /// With `to`: units for each vbyte, in place of the going rate. A higher one replaces the Refund.
    #[schema(minimum = 1)]
    fee_rate: Option<u32>,
    /// The PSBT of an earlier answer, signed.
    psbt: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct DepositRefund {
    deposit: Deposit,
    /// What the refund descriptor's wallet must sign, in base64, if the service can't.
    #[schema(required)]
    psbt: Option<String>,
}

/// Refunds a deposit that is `too_small`, `too_large` or `refundable`.
///
/// If the refund descriptor is not the service's own, the answer has a PSBT: sign that, and call again
/// with it. The service keeps the signed Refund on disk, and sends it from the timeout until it is mined.
#[utoipa::path(
    post,
    path = "/v1/deposits/{id}/refund",
    params(("id" = String, Path)),
    request_body = DepositRefundOrder,
    responses((status = 200, body = DepositRefund), (status = "default", body = Problem)),
)]
pub(super) async fn refund_deposit(
    service: Shared,
    Extension(access): Extension<Access>,
    Path(id): Path<String>,
    Body(asked): Body<DepositRefundOrder>,
) -> Answer<DepositRefund> {
    access.may_pay.then_some(()).ok_or_else(watch_only)?;
    let order = match (asked.to, asked.fee_rate, asked.psbt) {
        (_, Some(0), _) => return Err(Problem::invalid("fee_rate must be at least 1")),
        (Some(to), rate, None) => {
            let payee = to.trim().parse::<Link>().map_err(Problem::invalid)?.address;
            RefundOrder::To(payee.script_pubkey(), rate.map(FeeRate::from_sat_per_vb_u32))
        }
        (None, None, Some(psbt)) => RefundOrder::Signed(psbt.into_bytes()),
        _ => return Err(Problem::invalid("give `to`, or else a signed `psbt` alone")),
    };
    let Json(found) = deposit(service.clone(), Path(id.clone())).await?;
    let started = service.started()?;
    let signers = (started.addresses.directories(), service.keys.as_ref());
    let psbt = started.deposits.refund(found.id, order, signers).await?;
    let Json(deposit) = deposit(service.clone(), Path(id)).await?;
    Ok(Json(DepositRefund {
        deposit,
        psbt: psbt.map(|psbt| BASE64_STANDARD.encode(psbt.serialize())),
    }))
}
