//! The HTTP API that sequencers and relays serve over their replica.
//!
//! It has a JSON side for people and programs, described at `/openapi.json`, and a binary side for
//! the Rust client, described in [`quay_client::wire`]. Both ask the same [`service`].

mod binary;
mod error;
mod gate;
mod json;
mod service;
mod sink;
mod submission;

use std::sync::Arc;

use axum::routing::get;
use axum::{Json, Router, middleware};
pub use json::openapi;
use node::Monitor;
use quay_client::wire::Code;
use replica::Replica;
pub use sink::{Sink, TurnedAway};

use crate::error::ApiError;
use crate::gate::Gate;
use crate::service::Service;

/// All routes, `/health` and `/metrics` included. The others answer 503 until `monitor` is ready.
pub fn router(replica: Replica, sink: Arc<dyn Sink>, monitor: &Monitor) -> Router {
    let (json, document) = json::routes().split_for_parts();
    json.merge(binary::routes())
        .with_state(Arc::new(Service::new(replica, sink, monitor.metrics())))
        .layer(middleware::from_fn_with_state(Arc::new(Gate::new(monitor)), gate::guard))
        .route("/openapi.json", get(async move || Json(document)))
        .merge(monitor.router())
        .fallback(async || ApiError::new(Code::NotFound, "no such route: see /openapi.json"))
}
