//! Making payouts, and looking them up.

use std::{collections::HashSet, time::Duration};

use axum::{Extension, Json, http::HeaderMap};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    access::Access,
    problem::{Answer, Body, Code, Path, Problem, Query, at_most},
    service::{ITEMS_MAX, Service, Shared, page_size, patience},
};
use crate::{
    names::{check_name, check_new_name},
    payouts::{Conflict, KeyRows, Order, Origin, Payout, PayoutState, canonical_key},
};

/// How long a call waits for Quay to say whether its keys are new.
const LOOK_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Waiting {
    /// Seconds to wait for the answer to be something else than `pending`.
    #[param(maximum = 30, default = 0)]
    wait_s: Option<u64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct KeyedOrder {
    /// Its idempotency key.
    key: String,
    order: Order,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Orders {
    #[schema(max_items = 1000)]
    payouts: Vec<KeyedOrder>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Payouts {
    payouts: Vec<Payout>,
}

/// Pays once for each key, however often it is called and whatever crashes.
///
/// The payout is on disk when this answers. The same key and body give that payout again, as it
/// stands, for ever. The same key with another body gets 409.
#[utoipa::path(
    post,
    path = "/v1/payouts",
    params(("Idempotency-Key" = String, Header, description = "Your own id for the payment: 1 to 200 bytes of UTF-8, with no invisible or look-alike characters"), Waiting),
    request_body = Order,
    responses((status = 200, body = Payout), (status = "default", body = Problem)),
)]
pub(super) async fn pay(
    service: Shared,
    Extension(access): Extension<Access>,
    Query(waiting): Query<Waiting>,
    headers: HeaderMap,
    Body(order): Body<Order>,
) -> Answer<Payout> {
    let key = headers.get("idempotency-key").and_then(|it| str::from_utf8(it.as_bytes()).ok());
    let key = key.ok_or_else(|| Problem::invalid("a payout needs an Idempotency-Key header"))?;
    let orders = vec![KeyedOrder { key: key.to_owned(), order }];
    Ok(Json(make(&service, access, orders, waiting).await?.remove(0)))
}

/// As `POST /v1/payouts`, for up to 1,000 at once. It records all of them, or none.
#[utoipa::path(
    post,
    path = "/v1/payout-batches",
    params(Waiting),
    request_body = Orders,
    responses((status = 200, body = Payouts), (status = "default", body = Problem)),
)]
pub(super) async fn pay_many(
    service: Shared,
    Extension(access): Extension<Access>,
    Query(waiting): Query<Waiting>,
    Body(orders): Body<Orders>,
) -> Answer<Payouts> {
    at_most("the number of payouts", orders.payouts.len(), ITEMS_MAX as usize)?;
    Ok(Json(Payouts { payouts: make(&service, access, orders.payouts, waiting).await? }))
}

async fn make(
    service: &Service,
    access: Access,
    orders: Vec<KeyedOrder>,
    waiting: Waiting,
) -> Result<Vec<Payout>, Problem> {
    let sender = service.sender.as_ref().filter(|_| access.may_pay).ok_or_else(watch_only)?;
    let (bridge, journal) = (&service.account.bridge, &service.account.journal);
    let check = |KeyedOrder { key, order }| {
        check_name("a key", &key).map_err(Problem::invalid)?;
        match order.checked(bridge.quay.network(), bridge.settings()) {
            Ok(order) => Ok((key, order)),
            Err(why) => Err(Problem::invalid(why.context(format!("the payout {key}")))),
        }
    };
    let (keys, patience) =
        (Vec::from_iter(orders.iter().map(|it| it.key.clone())), patience(waiting.wait_s)?);
    let orders: Vec<_> = orders.into_iter().map(check).collect::<Result<_, _>>()?;
    let named = Vec::from_iter(orders.iter().map(|(key, order)| (key.as_str(), order)));
    if let Some((place, fault)) = service.started()?.new_names.faults(&named).await?.first() {
        return Err(Problem::invalid(format!("the payout {}: {fault}", keys[*place])));
    }
    let reused = |keys: Vec<String>| {
        Problem::new(Code::KeyReused, format!("these keys name other payouts: {}", keys.join(", ")))
    };
    let rows = rows_of_new(service, &keys).await?;
    let taken = orders.iter().filter(|(key, it)| rows.is_taken(key, it, bridge.quay.network()));
    let taken = Vec::from_iter(taken.map(|(key, _)| key.clone()));
    if !taken.is_empty() {
        return Err(reused(taken));
    }
    let payouts = journal.accept(orders, Origin::Api).await?.map_err(|Conflict(it)| reused(it))?;
    rows.settle(journal, bridge).await?;
    if payouts.iter().all(|it| it.state != PayoutState::Pending) {
        return Ok(payouts);
    }
    sender.send(keys.clone()).await?;
    let _some_may_still_be_pending = tokio::time::timeout(patience, sender.wait_for(&keys)).await;
    Ok(journal.payouts(&keys).await?)
}

/// The rows of those keys that the database knows nothing sure of. Payouts are taken while Quay is
/// down too, and the sender then reads their rows.
async fn rows_of_new(service: &Service, keys: &[String]) -> anyhow::Result<KeyRows> {
    let account = &service.account;
    let known = account.journal.payouts(keys).await?.into_iter();
    let known = known.filter(|it| !matches!(it.state, PayoutState::Unknown | PayoutState::Stopped));
    let known: HashSet<_> = known.map(|it| canonical_key(&it.key)).collect();
    let new = Vec::from_iter(keys.iter().filter(|it| !known.contains(&canonical_key(it))).cloned());
    let rows = KeyRows::read(&account.bridge, account.address.id(), &new);
    Ok(tokio::time::timeout(LOOK_PATIENCE, rows)
        .await
        .ok()
        .and_then(Result::ok)
        .unwrap_or_default())
}

/// One payout, by its idempotency key.
///
/// A key that only Quay has, as after a restore, gets 409.
#[utoipa::path(
    get,
    path = "/v1/payouts/{key}",
    params(("key" = String, Path)),
    responses((status = 200, body = Payout), (status = "default", body = Problem)),
)]
pub(super) async fn payout(service: Shared, Path(key): Path<String>) -> Answer<Payout> {
    let (account, keys) = (&service.account, [key]);
    if let Some(found) = account.journal.payouts(&keys).await?.pop() {
        return Ok(Json(found));
    }
    Err(match KeyRows::read(&account.bridge, account.address.id(), &keys).await?.get(&keys[0]) {
        None => match check_new_name("that key", &keys[0]) {
            Ok(()) => Problem::new(Code::NotFound, "no payout has that key"),
            Err(fault) => Problem::invalid(fault),
        },
        Some(_) => Problem::new(
            Code::KeyReused,
            "Quay has settled that key, and this database lacks its order; send the order again",
        ),
    })
}

/// Closes the key of a `pending` or `stopped` payout on Quay, and does nothing to any other.
///
/// It becomes `failed` once Quay has done so, unless a request that was on its way is quicker.
#[utoipa::path(
    post,
    path = "/v1/payouts/{key}/cancel",
    params(("key" = String, Path)),
    responses((status = 200, body = Payout), (status = "default", body = Problem)),
)]
pub(super) async fn cancel(
    service: Shared,
    Extension(access): Extension<Access>,
    key: Path<String>,
) -> Answer<Payout> {
    access.may_pay.then_some(()).ok_or_else(watch_only)?;
    let Json(found) = payout(service.clone(), key).await?;
    Ok(Json(service.account.journal.cancel(found.key).await?))
}

fn watch_only() -> Problem {
    Problem::new(Code::Forbidden, "this token or this service is watch-only")
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Listing {
    state: PayoutState,
    /// The last key of the page before.
    after: Option<String>,
    #[param(maximum = 1000, default = 1000)]
    limit: Option<u32>,
}

/// The payouts in one state, oldest first.
#[utoipa::path(
    get,
    path = "/v1/payouts",
    params(Listing),
    responses((status = 200, body = Payouts), (status = "default", body = Problem)),
)]
pub(super) async fn list(service: Shared, Query(listing): Query<Listing>) -> Answer<Payouts> {
    let (after, limit) = (listing.after.as_deref(), page_size(listing.limit)?);
    let payouts = service.account.journal.in_state(listing.state, after, limit).await?;
    Ok(Json(Payouts { payouts }))
}
