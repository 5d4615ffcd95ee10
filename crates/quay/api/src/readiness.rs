//! Middleware that answers 503 until the node is ready, and counts calls.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use node_runtime::{Caller, Counter, Gauge, Monitor};
use quay_client::wire::{Call, Code, Newest, Piece, Snapshot};
use replica::{Head, Replica};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::error::ApiError;

/// A node that is not ready for less than this keeps its streams, so that no crowd moves for a moment's lag.
const UNREADY_MAX: Duration = Duration::from_secs(10);

pub(crate) struct Readiness {
    monitor: Monitor,
    heads: watch::Receiver<Head>,
    calls: Counter,
    errors: Counter,
    held_bytes: Gauge,
    refusals: Gauge,
}

impl Readiness {
    pub(crate) fn new(replica: &Replica, monitor: &Monitor) -> Arc<Self> {
        let metrics = monitor.metrics();
        Arc::new(Self {
            monitor: monitor.clone(),
            heads: replica.watch(),
            calls: metrics.counter("api_calls", "Calls to the API"),
            errors: metrics.counter("api_errors", "Calls that were answered with an error"),
            held_bytes: metrics.gauge("api_memory_bytes", "Memory held by calls, at the last one"),
            refusals: metrics.gauge("api_calls_limited", "Calls that the limiter has turned away"),
        })
    }
}

pub(crate) fn not_ready() -> ApiError {
    ApiError::new(Code::Behind, "the node is not caught up: see /health")
}

pub(crate) async fn check(
    State(node): State<Arc<Readiness>>,
    request: Request,
    next: Next,
) -> Response {
    node.calls.inc();
    if let Some(caller) = request.extensions().get::<Caller>() {
        node.held_bytes.set(caller.server_held_bytes() as i64);
        node.refusals.set(caller.server_refusals().cast_signed());
    }
    // Handovers never go stale, and a sequencer may need them to help Quay start again. It
    // needs the newest header too, just when no node can catch up. Snapshots have their own check.
    let path = request.uri().path();
    let is_exempt =
        path.ends_with("/handovers") || [Newest::PATH, Snapshot::PATH, Piece::PATH].contains(&path);
    let response = if node.monitor.is_ready() || is_exempt {
        next.run(request).await
    } else {
        not_ready().into_response()
    };
    if !response.status().is_success() {
        node.errors.inc();
    }
    if response.headers().get(header::CONTENT_TYPE).is_some_and(|it| it == "text/event-stream") {
        return response.map(|events| while_ready(node, events));
    }
    response
}

/// Keep-alives from a node that has stopped following Quay, or has turned light, would pass for a lack of news.
fn while_ready(node: Arc<Readiness>, events: Body) -> Body {
    let mut unready_since = None;
    Body::from_stream(events.into_data_stream().take_while(move |_| {
        unready_since =
            (!node.monitor.is_ready()).then(|| unready_since.unwrap_or_else(Instant::now));
        let is_ready = unready_since.is_none_or(|since| since.elapsed() < UNREADY_MAX);
        std::future::ready(is_ready && !node.heads.borrow().state().is_light())
    }))
}
