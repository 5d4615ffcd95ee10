//! A browser's way to Keelchain: the few of Core's calls that a wallet needs, passed to this
//! node's own Keelchain node.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::routing::post;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::Semaphore;

use crate::http::{self, problem};

pub(crate) const PATH: &str = "/keelchain";
/// Nothing here waits for a block, favours a transaction, or gives a whole block or mempool.
const ALLOWED: [&str; 12] = [
    "estimatesmartfee",
    "getbestblockhash",
    "getblockchaininfo",
    "getblockcount",
    "getblockhash",
    "getblockheader",
    "getdescriptoractivity",
    "getrawtransaction",
    "gettxout",
    "gettxspendingprevout",
    "scantxoutset",
    "sendrawtransaction",
];
const BODY_BYTES_MAX: usize = 256 << 10;
const REPLY_BYTES_MAX: usize = 2 << 20;
const BATCH_CALLS_MAX: usize = 256;
const REQUESTS_AT_ONCE: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(15);

/// What is passed on is written afresh from this, so Keelchain can't read it in another way.
#[derive(Serialize, Deserialize)]
struct Call {
    method: String,
    #[serde(default, skip_serializing_if = "Value::is_null")]
    params: Value,
    #[serde(default)]
    id: Value,
    #[serde(skip_serializing_if = "Option::is_none")]
    jsonrpc: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Calls {
    Batch(Vec<Call>),
    One(Call),
}

struct Passage {
    http: reqwest::Client,
    url: String,
    places: Semaphore,
}

/// `POST /keelchain`, in front of the node at `url`. Pages of other origins may use it too.
pub fn keelchain(url: &str) -> Router {
    let places = Semaphore::new(REQUESTS_AT_ONCE);
    let passage = Arc::new(Passage { http: http::client(), url: url.to_owned(), places });
    let open_to_all = async |response: Response| {
        let allowed = [
            (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type"),
        ];
        (AppendHeaders(allowed), response)
    };
    Router::new()
        .route(PATH, post(handle).options(async || StatusCode::NO_CONTENT))
        .layer(axum::middleware::map_response(open_to_all))
        .with_state(passage)
}

async fn handle(State(passage): State<Arc<Passage>>, body: Body) -> Response {
    let in_turn = async {
        let _place = passage.places.acquire().await;
        let calls = read(body).await;
        match calls {
            Ok(calls) => passage.pass(&calls).await.unwrap_or_else(|error| {
                tracing::debug!(%error, "a call to Keelchain failed");
                problem(StatusCode::BAD_GATEWAY, "behind", "Keelchain gave no usable answer")
            }),
            Err(reason) => problem(StatusCode::BAD_REQUEST, "malformed", reason),
        }
    };
    let late = |_| problem(StatusCode::GATEWAY_TIMEOUT, "busy", "Keelchain took too long");
    tokio::time::timeout(TIMEOUT, in_turn).await.unwrap_or_else(late)
}

async fn read(body: Body) -> anyhow::Result<Calls> {
    let calls = serde_json::from_slice(&axum::body::to_bytes(body, BODY_BYTES_MAX).await?)?;
    let all = match &calls {
        Calls::Batch(calls) => calls,
        Calls::One(call) => std::slice::from_ref(call),
    };
    anyhow::ensure!(all.len() <= BATCH_CALLS_MAX, "a batch holds {BATCH_CALLS_MAX} calls at most");
    let is_allowed = all.iter().all(|call| ALLOWED.contains(&call.method.as_str()));
    anyhow::ensure!(is_allowed, "only these calls are passed on: {}", ALLOWED.join(", "));
    Ok(calls)
}

impl Passage {
    async fn pass(&self, calls: &Calls) -> anyhow::Result<Response> {
        let mut answer = self.http.post(&self.url).json(calls).send().await?;
        let mut reply = Vec::new();
        while let Some(chunk) = answer.chunk().await? {
            anyhow::ensure!(reply.len() + chunk.len() <= REPLY_BYTES_MAX, "the reply is too large");
            reply.extend_from_slice(&chunk);
        }
        Ok((answer.status(), [(header::CONTENT_TYPE, "application/json")], reply).into_response())
    }
}
