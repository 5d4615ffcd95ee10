//! The service's HTTP API. Its OpenAPI document is made from the handlers.

mod access;
mod addresses;
mod checkout;
mod deposits;
mod duties;
mod feed;
mod invoices;
mod locks;
mod metrics;
mod payouts;
mod problem;
mod quotes;
mod service;
mod swaps;

use std::sync::Arc;

pub(crate) use access::Tokens;
use axum::{Json, Router, http::StatusCode, middleware, routing::get};
use problem::{Code, Problem};
pub(crate) use service::{Service, Settings, Started};
use utoipa::openapi::{
    ComponentsBuilder, InfoBuilder, OpenApiBuilder,
    security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme},
};
use utoipa_axum::{router::OpenApiRouter, routes};

const DESCRIPTION: &str = "`ferry wallet serve` serves this API for one account. Amounts are \
    integers, in units of a hundred-millionth of a coin. Every call is safe to repeat, so repeat one \
    that had no answer, or 429 or 503.";

pub(crate) fn router(service: Arc<Service>, tokens: Tokens) -> Router {
    let info = InfoBuilder::new().title("The Ferrybridge wallet service").version("1");
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    let document = OpenApiBuilder::new()
        .info(info.description(Some(DESCRIPTION)))
        .components(Some(ComponentsBuilder::new().security_scheme("token", bearer).build()))
        .security(Some([SecurityRequirement::new("token", [""; 0])]));
    let (routes, document) = OpenApiRouter::with_openapi(document.build())
        .routes(routes!(feed::status))
        .routes(routes!(payouts::pay, payouts::list))
        .routes(routes!(payouts::pay_many))
        .routes(routes!(payouts::payout))
        .routes(routes!(payouts::cancel))
        .routes(routes!(payouts::reclaim))
        .routes(routes!(payouts::unsigned))
        .routes(routes!(quotes::quote))
        .routes(routes!(locks::list_locks))
        .routes(routes!(locks::lock))
        .routes(routes!(locks::unlock))
        .routes(routes!(swaps::begin_swap, swaps::swap))
        .routes(routes!(addresses::addresses))
        .routes(routes!(deposits::list_deposits))
        .routes(routes!(deposits::deposit))
        .routes(routes!(deposits::refund_deposit))
        .routes(routes!(invoices::create, invoices::list_invoices))
        .routes(routes!(invoices::invoice))
        .routes(routes!(invoices::link))
        .routes(routes!(invoices::refund_invoice))
        .routes(routes!(feed::entries))
        .routes(routes!(feed::statement))
        .split_for_parts();
    let watched = service.clone();
    let health = async move || match watched.problems().is_empty() {
        true => StatusCode::OK,
        false => StatusCode::SERVICE_UNAVAILABLE,
    };
    routes
        .route("/metrics", get(metrics::metrics))
        .fallback(async || Problem::new(Code::NotFound, "there is no such route"))
        .layer(middleware::from_fn_with_state(tokens, access::admit))
        .route("/openapi.json", get(async move || Json(document)))
        .route("/health", get(health))
        .merge(checkout::routes())
        .with_state(service)
}

/// The checkout alone, for a listener that strangers can reach.
pub(crate) fn checkout_router(service: Arc<Service>) -> Router {
    checkout::routes().with_state(service)
}
