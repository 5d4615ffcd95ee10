//! Beginning swaps, and looking them up.

use axum::{Extension, Json};

use super::{
    access::Access,
    payouts::watch_only,
    problem::{Answer, Body, Code, Path, Problem},
    service::{Service, Shared},
};
use crate::{
    names::check_name,
    swaps::{KeyReused, Swap, SwapOrder, Swaps},
};

fn swaps_of(service: &Service) -> Result<&Swaps, Problem> {
    let refusal = || Problem::invalid("start the service with --maker to swap");
    service.settings.swaps.as_ref().ok_or_else(refusal)
}

/// Swaps with the service's maker, once for each key. The service then sees it to its end.
///
/// The same key with another body gets 409. The keys are kept beside the wallet's file, so a service
/// that has lost them swaps again.
#[utoipa::path(
    post,
    path = "/v1/swaps/{key}",
    params(("key" = String, Path)),
    request_body = SwapOrder,
    responses((status = 200, body = Swap), (status = "default", body = Problem)),
)]
pub(super) async fn begin_swap(
    service: Shared,
    Extension(access): Extension<Access>,
    Path(key): Path<String>,
    Body(order): Body<SwapOrder>,
) -> Answer<Swap> {
    access.may_pay.then_some(()).ok_or_else(watch_only)?;
    check_name("a key", &key).map_err(Problem::invalid)?;
    service.started()?;
    let begun = swaps_of(&service)?.begin(&key, order).await;
    begun.map(Json).map_err(|error| match error.is::<KeyReused>() {
        true => Problem::new(Code::KeyReused, error),
        false => error.into(),
    })
}

/// The swap with this key, as it stands.
#[utoipa::path(
    get,
    path = "/v1/swaps/{key}",
    params(("key" = String, Path)),
    responses((status = 200, body = Swap), (status = "default", body = Problem)),
)]
pub(super) async fn swap(service: Shared, Path(key): Path<String>) -> Answer<Swap> {
    let swap = swaps_of(&service)?.get(&key)?;
    swap.map(Json).ok_or_else(|| Problem::new(Code::NotFound, "no swap has that key"))
}
