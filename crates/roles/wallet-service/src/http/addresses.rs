//! Customers' deposit addresses.

use axum::Json;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    problem::{Answer, Body, Problem, at_most},
    service::Shared,
};
use crate::{addresses::REFERENCES_MAX, payouts::check_name};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct References {
    /// Your own names for the customers. They are never sent to Quay.
    #[schema(max_items = 1000)]
    references: Vec<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Addresses {
    /// One for each reference, in their order.
    addresses: Vec<String>,
}

/// Each customer's Keelchain address, which Quay is looking out for when this answers.
///
/// A reference keeps its address until the operators change, so ask each time that you show one. A
/// deposit to any of its addresses has the reference in the feed.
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
    let given = service.addresses.give(&asked.references).await?;
    Ok(Json(Addresses { addresses: given.iter().map(|it| it.address().to_string()).collect() }))
}
