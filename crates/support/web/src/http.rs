//! What the routes share: their errors, and their client for the nodes behind them.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde_json::json;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// For each node. No caller pays for a connection that is kept for later.
const IDLE_CONNECTIONS_MAX: usize = 16;

/// An error in the form that Quay's API uses.
pub fn problem(status: StatusCode, code: &str, message: impl ToString) -> Response {
    (status, Json(json!({ "code": code, "message": message.to_string() }))).into_response()
}

pub(crate) fn client() -> reqwest::Client {
    tls::client()
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_max_idle_per_host(IDLE_CONNECTIONS_MAX)
        .build()
        .expect("its TLS is already set up")
}
