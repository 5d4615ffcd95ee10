//! Customers' deposit addresses.

use axum::Json;
use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    problem::{Answer, Body, Code, Problem, Query, at_most},
    service::{Shared, page_size},
};
use crate::{
    customers::{REFERENCES_MAX, Stray},
    names::check_name,
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct References {
    /// Your own names for the customers. Quay gets them only encrypted.
    #[schema(max_items = 1000)]
    references: Vec<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Addresses {
    /// One for each reference, in their order.
    addresses: Vec<String>,
    /// Why a deposit that is made now would probably wait, such as a halt of Quay.
    warnings: Vec<String>,
}

/// Each customer's Keelchain address, which Quay is looking out for when this answers.
///
/// A reference keeps its address until the operators or the refund descriptor change, so ask each time
/// that you show one. Every copy of the service gives the same one. A deposit to any of a reference's
/// addresses has the reference in the feed.
#[utoipa::path(
    post,
    path = "/v1/addresses",
    request_body = References,
    responses((status = 200, body = Addresses), (status = "default", body = Problem)),
)]
pub(super) async fn addresses(service: Shared, Body(asked): Body<References>) -> Answer<Addresses> {
    at_most("the number of references", asked.references.len(), REFERENCES_MAX as usize)?;
    let checked = asked.references.iter().try_for_each(|it| check_name("a reference", it));
    checked.map_err(Problem::invalid)?;
    let given = service.started()?.addresses.give(&asked.references).await?;
    let addresses = given.iter().map(|it| it.address().to_string()).collect();
    let warnings = service.deposit_warnings.lock().iter().map(ToString::to_string).collect();
    Ok(Json(Addresses { addresses, warnings }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Paging {
    /// The last `id` of the page before.
    #[param(value_type = Option<String>)]
    after: Option<OutPoint>,
    #[param(maximum = 1000, default = 1000)]
    limit: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct StrayDeposits {
    deposits: Vec<Stray>,
}

/// Payments to customers' addresses that will not be minted, until each is refunded.
///
/// They change no balance on Quay, so the feed never has them.
#[utoipa::path(
    get,
    path = "/v1/stray-deposits",
    params(Paging),
    responses((status = 200, body = StrayDeposits), (status = "default", body = Problem)),
)]
pub(super) async fn strays(service: Shared, Query(asked): Query<Paging>) -> Answer<StrayDeposits> {
    let (limit, strays) = (page_size(asked.limit)?, service.strays.lock());
    let unread = || Problem::new(Code::Unavailable, "Keelchain has not been searched yet");
    Ok(Json(StrayDeposits {
        deposits: strays.as_ref().ok_or_else(unread)?.page(asked.after, limit),
    }))
}
