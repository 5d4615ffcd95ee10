//! Making payouts, and looking them up.

use std::{collections::HashSet, time::Duration};

use axum::{Extension, Json, http::HeaderMap};
use quay_state::{NetworkId, Request};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    access::Access,
    problem::{Answer, Body, Code, Path, Problem, Query, at_most},
    service::{ITEMS_MAX, Service, Shared, page_size, patience},
};
use crate::{
    names::{check_name, check_new_name},
    payouts::{
        Conflict, KeyRows, Order, Origin, Payout, PayoutState, canonical_key, unsigned_request,
    },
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
    pub key: String,
    pub order: Order,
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

pub(super) async fn make(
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

/// Closes the key of a `pending`, `held` or `stopped` payout on Quay, and does nothing to any other.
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

/// Takes back each withdrawal of an `accepted` payout that times out, and does nothing to any other.
///
/// It may be called early. The wish is on disk when this answers, and is carried out through any
/// restart. An operator may still pay first, so the payout can end as `paid` or as `returned`.
#[utoipa::path(
    post,
    path = "/v1/payouts/{key}/reclaim",
    params(("key" = String, Path)),
    responses((status = 200, body = Payout), (status = "default", body = Problem)),
)]
pub(super) async fn reclaim(
    service: Shared,
    Extension(access): Extension<Access>,
    key: Path<String>,
) -> Answer<Payout> {
    service.sender.as_ref().filter(|_| access.may_pay).ok_or_else(watch_only)?;
    let Json(found) = payout(service.clone(), key).await?;
    Ok(Json(service.account.journal.reclaim(found.key).await?))
}

/// A file for `ferry wallet sign` and `ferry wallet submit`.
#[derive(Serialize, ToSchema)]
pub(super) struct Unsigned {
    #[schema(value_type = String)]
    network: NetworkId,
    devnet: bool,
    #[schema(value_type = Object)]
    request: Request,
}

/// A request that pays a `held`, `pending` or `stopped` payout, for the owners to sign offline.
///
/// It has the payout's key, so only one of this request and the service's own is ever paid. Each call
/// gives another request, which lasts 72 hours, so have all owners sign the same file.
#[utoipa::path(
    get,
    path = "/v1/payouts/{key}/unsigned",
    params(("key" = String, Path)),
    responses((status = 200, body = Unsigned), (status = "default", body = Problem)),
)]
pub(super) async fn unsigned(service: Shared, key: Path<String>) -> Answer<Unsigned> {
    let (account, Json(found)) = (&service.account, payout(service.clone(), key).await?);
    let request =
        unsigned_request(&account.journal, &account.bridge, account.address.id(), found.key)
            .await?;
    let network = account.bridge.quay.network();
    Ok(Json(Unsigned { network: network.id, devnet: network.devnet, request }))
}

pub(super) fn watch_only() -> Problem {
    Problem::new(Code::Forbidden, "this token or this service is watch-only")
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Listing {
    state: PayoutState,
    /// With `accepted`: only those that are overdue.
    #[serde(default)]
    overdue: bool,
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
    let journal = &service.account.journal;
    let payouts = match (listing.state, listing.overdue) {
        (state, false) => journal.in_state(state, after, limit).await?,
        (PayoutState::Accepted, true) => journal.overdue(after, limit).await?,
        (_, true) => Vec::new(),
    };
    Ok(Json(Payouts { payouts }))
}
