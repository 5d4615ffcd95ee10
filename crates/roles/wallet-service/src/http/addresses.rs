//! Customers' deposit addresses.

use axum::Json;
use quay_state::TaggedAddress;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    problem::{Answer, Body, Problem, at_most},
    service::Shared,
};
use crate::{customers::REFERENCES_MAX, names::check_name};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct References {
    /// Your own names for the customers. Quay gets them only encrypted.
    #[schema(max_items = 1000)]
    references: Vec<String>,
    /// Gives other Keelchain addresses, whose deposits a lender may advance after one confirmation.
    /// The lender's fee comes out of the credit.
    #[serde(default)]
    fast: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Addresses {
    /// On Keelchain: one for each reference, in their order.
    addresses: Vec<String>,
    /// On Quay, likewise. Each is the account with a tag, and is credited for good.
    quay_addresses: Vec<String>,
    /// Why a deposit that is made now would probably wait, such as a halt of Quay.
    warnings: Vec<String>,
}

/// Each customer's address on each ledger. Quay is looking out for both when this answers.
///
/// A reference keeps its address until the operators or the refund descriptor change, so ask each time
/// that you show one. Every copy of the service gives the same one. A payment to any of a reference's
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
    let given = service.started()?.addresses.give(&asked.references, asked.fast).await?;
    let account = service.account.address;
    let shown = given.into_iter().map(|(address, tag)| {
        (address.address().to_string(), TaggedAddress { account, tag }.to_string())
    });
    let (addresses, quay_addresses) = shown.unzip();
    Ok(Json(Addresses { addresses, quay_addresses, warnings: service.warnings() }))
}
