//! The HTTP API that sequencers and relays serve over their replica.
//!
//! It has a JSON side for people and programs, described at `/openapi.json`, and a binary side for
//! the Rust client, described in [`quay_client::wire`]. Both ask the same `service` module.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod binary;
mod bridge;
mod error;
mod framing;
mod gauges;
mod invariants;
mod json;
mod light;
mod readiness;
mod schema;
mod service;
mod sink;
mod submission;
mod unrouted;

use std::sync::Arc;
use std::time::Duration;

use axum::routing::get;
use axum::{Json, Router, middleware};
pub use bridge::{DepositState, DepositView, WithdrawalState, WithdrawalView};
pub use framing::framed_export;
pub use json::{docs, openapi};
use node_runtime::Monitor;
use quay_client::wire::{Code, MAX_CALL_BYTES};
use replica::Replica;
pub use sink::{Sink, TurnedAway};
use tower_http::cors::CorsLayer;
use utoipa_axum::router::OpenApiRouter;

use crate::error::ApiError;
use crate::readiness::Readiness;
use crate::service::Service;

const _: () = assert!(MAX_CALL_BYTES == node_runtime::BODY_BYTES_MAX);

/// How long a browser may remember that it is allowed to call.
const PREFLIGHT_AGE: Duration = Duration::from_secs(3_600);

/// All routes, `/health` and `/metrics` included. The others answer 503 until `monitor` is ready.
pub fn router(replica: Replica, sink: Arc<dyn Sink>, monitor: &Monitor) -> Router {
    router_with(replica, sink, monitor, None, OpenApiRouter::new())
}

/// As [`router`], for an operator, which serves finished crossings from `leaf_store`.
pub fn router_with_archive(
    replica: Replica,
    sink: Arc<dyn Sink>,
    monitor: &Monitor,
    leaf_store: indexer::LeafStore,
) -> Router {
    let service = Service::new(replica, sink, (None, Some(leaf_store)), monitor);
    routes_of(service, OpenApiRouter::new())
}

/// What a node serves while it waits to start: `/health`, `/metrics`, and 503 for any other path, so
/// that callers try another node. A 404 would tell them that what they seek doesn't exist.
pub fn waiting_router(monitor: &Monitor) -> Router {
    let (health, monitor) = (monitor.router(), monitor.clone());
    let refuse = async move || {
        let problems = monitor.health().problems().join(", and ");
        ApiError::new(Code::Behind, format!("this node has not started: it {problems}"))
    };
    Router::new().fallback(refuse).layer(any_page_may_call()).merge(health)
}

/// Tells a proxy to pass each part of a stream on as it comes. nginx would wait for a full buffer.
async fn unbuffered(mut answer: axum::response::Response) -> axum::response::Response {
    if axum::body::HttpBody::size_hint(answer.body()).exact().is_none() {
        answer
            .headers_mut()
            .insert("x-accel-buffering", axum::http::HeaderValue::from_static("no"));
    }
    answer
}

/// No call carries a cookie or a password, so a page can do nothing that its author can't.
fn any_page_may_call() -> CorsLayer {
    CorsLayer::permissive().max_age(PREFLIGHT_AGE)
}

/// As [`router`], with an index of the archive, and `more` routes that only this kind of node has.
/// Those are in its OpenAPI document, and they answer whether or not it is ready.
pub fn router_with(
    replica: Replica,
    sink: Arc<dyn Sink>,
    monitor: &Monitor,
    index: Option<indexer::Index>,
    more: OpenApiRouter,
) -> Router {
    routes_of(Service::new(replica, sink, (index, None), monitor), more)
}

fn routes_of(service: Service, more: OpenApiRouter) -> Router {
    let (replica, monitor) = (&service.replica, &service.monitor.clone());
    let json = json::routes(replica.head().state().has_bridge(), service.index.is_some());
    gauges::register(replica, monitor.metrics());
    invariants::keep_checking(replica, monitor);
    let ready = middleware::from_fn_with_state(Readiness::new(replica, monitor), readiness::check);
    let service = Arc::new(service);
    let binary = binary::routes().with_state(service.clone()).layer(ready.clone());
    let (json, document) = json.with_state(service).layer(ready).merge(more).split_for_parts();
    let document = Arc::new(json::tightened(&document));
    let docs = json::reference::routes(&document);
    json.route("/openapi.json", get(async move || Json(document)))
        .fallback(unrouted::answer)
        .layer(any_page_may_call())
        .merge(docs)
        .merge(binary)
        .layer(middleware::map_response(unbuffered))
        .merge(monitor.router())
}
