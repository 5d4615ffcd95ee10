//! What a payout would cost and how long it would take, for a business to show before it pays.

use axum::Json;
use bitcoin::Amount;
use quay_state::{
    Refusal,
    bridge::{BridgeRefusal, Demand},
};
use serde::Serialize;
use utoipa::ToSchema;
use wallet::{Error, Warning};

use super::{
    problem::{Answer, Body, Problem},
    service::{Service, Shared},
};
use crate::{
    invalid::Invalid,
    payouts::{Order, Outlook, Payee},
};

const NO_ROOM: &str = "The bridge has no room to pay it in 2 hours, so it would stay pending. Split it, or give it `no_deadline`.";

#[derive(Serialize, ToSchema)]
pub(super) struct Quote {
    /// All that the payout would cost now, on top of its amount.
    fee: u64,
    /// The most that it can cost, by the order's `fee_max` or that field's default.
    fee_at_most: u64,
    /// Whether it lacks coins or limit just now. A watch-only service goes by the balance alone.
    would_be_held: bool,
    /// A withdrawal's Keelchain blocks until all of it is mined, on one node's word. There are none if
    /// the bridge has a trouble that no forecast allows for.
    #[schema(required)]
    expected_blocks: Option<u32>,
    /// Why a withdrawal would probably wait.
    warnings: Vec<String>,
}

/// What a payout of this order would cost now, and how long it would take. It pays nothing.
#[utoipa::path(
    post,
    path = "/v1/quotes",
    request_body = Order,
    responses((status = 200, body = Quote), (status = "default", body = Problem)),
)]
pub(super) async fn quote(service: Shared, Body(order): Body<Order>) -> Answer<Quote> {
    let bridge = &service.account.bridge;
    let order =
        order.checked(bridge.quay.network(), bridge.settings()).map_err(Problem::invalid)?;
    service.started()?;
    Ok(Json(quote_of(&service, &order).await?))
}

async fn quote_of(service: &Service, order: &Order) -> anyhow::Result<Quote> {
    let (bridge, amount) = (&service.account.bridge, Amount::from_sat(order.amount));
    let (network, outlook) =
        (bridge.quay.network(), Outlook::read(&bridge.quay, service.account.address.id()).await?);
    let fees = outlook.fees_of(order, bridge)?;
    let allowance = match &service.keys {
        Some(keys) => outlook.allowance(keys.account.public_key(), network.fee),
        None => outlook.balance(),
    };
    let mut quote = Quote {
        fee: (fees.quay + fees.operator).to_sat(),
        fee_at_most: (fees.quay + fees.operator_max).to_sat(),
        would_be_held: amount + fees.quay + fees.operator > allowance,
        expected_blocks: None,
        warnings: Vec::new(),
    };
    let Payee::Address(address) = order.payee(network)? else { return Ok(quote) };
    let (script, parts) = (address.script_pubkey(), bridge.settings().part_count(amount));
    let payable = async {
        match order.no_deadline {
            true => bridge.quote_without_deadline(&script, amount).await,
            false => bridge.quote(&script, amount).await,
        }
    };
    let (payable, warnings, forecast) = tokio::join!(
        payable,
        bridge.withdrawal_warnings(),
        bridge.forecast(Demand { amount, parts, has_deadline: !order.no_deadline }),
    );
    quote.warnings = warnings?.iter().map(ToString::to_string).collect();
    match payable {
        // A payout waits these out, and a deep reorg has a warning already.
        Err(Error::Refused(Refusal::Bridge(BridgeRefusal::DeepReorg))) => {}
        Err(Error::Refused(Refusal::Bridge(BridgeRefusal::NoRoom))) => {
            quote.warnings.push(NO_ROOM.into());
        }
        Err(Error::Refused(Refusal::Bridge(why @ BridgeRefusal::AmountOutOfRange { .. }))) => {
            anyhow::bail!(Invalid(format!(
                "a withdrawal with a deadline {why}; split it, or give it `no_deadline`"
            )))
        }
        Err(refusal @ Error::Refused(_)) => anyhow::bail!(Invalid(refusal.to_string())),
        other => _ = other?,
    }
    let is_sound = quote.warnings.is_empty();
    quote.expected_blocks = forecast.filter(|_| is_sound).map(|it| it.last_blocks);
    let lacks_coins = forecast.is_some_and(|it| it.lacks_coins);
    quote.warnings.extend(lacks_coins.then(|| Warning::TooFewCoins.to_string()));
    Ok(quote)
}
