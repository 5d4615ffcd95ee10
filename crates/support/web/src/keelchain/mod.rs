//! A browser's proxy to Keelchain: the few of Bitcoin Core's RPC calls that a wallet needs, passed
//! to this node's own Keelchain node. A relay answers scans from its index of coins.

mod calls;
mod indexed;
mod paging;

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Json, Router};
use coin_index::CoinIndex;
use node_runtime::Job;
use tokio::sync::Semaphore;

use self::calls::{Checked, read};
use crate::http::problem;

pub(crate) const PATH: &str = "/keelchain";
const REPLY_BYTES_MAX: usize = 2 << 20;
/// Each may hold a whole reply that the limiter hasn't seen yet.
const REQUESTS_AT_ONCE: usize = 16;
/// Scans are slow and each takes a thread, so they wait apart from the other calls.
const SCANS_AT_ONCE: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(15);

struct Passage {
    node: keel_client::Client,
    requests: Arc<Semaphore>,
    scans: Arc<Semaphore>,
}

/// `POST /keelchain`, in front of the node at `url`. Pages of other origins may use it too.
/// A [`CoinIndex`] among the request's extensions spares the node its scans.
pub fn keelchain(url: impl Into<keel_client::NodeUrls>) -> Router {
    let passage = Arc::new(Passage {
        node: keel_client::Client::new(url),
        requests: Arc::new(Semaphore::new(REQUESTS_AT_ONCE)),
        scans: Arc::new(Semaphore::new(SCANS_AT_ONCE)),
    });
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

async fn handle(
    State(passage): State<Arc<Passage>>,
    index: Option<Extension<CoinIndex>>,
    body: Bytes,
) -> Response {
    let in_turn = async {
        match read(&body) {
            Ok(checked) => {
                passage.pass(checked, index.map(|it| it.0)).await.unwrap_or_else(|error| {
                    tracing::debug!(%error, "a call to Keelchain failed");
                    problem(StatusCode::BAD_GATEWAY, "behind", "Keelchain gave no usable answer")
                })
            }
            Err(reason) => problem(StatusCode::BAD_REQUEST, "malformed", reason),
        }
    };
    let late = |_| problem(StatusCode::GATEWAY_TIMEOUT, "busy", "Keelchain took too long");
    tokio::time::timeout(TIMEOUT, in_turn).await.unwrap_or_else(late)
}

impl Passage {
    /// Waits for one of the caller's own places first, so that it has few calls in the queue that all
    /// share. Keelchain goes on with a call whose caller has left, so that keeps its places to the end.
    async fn pass(
        self: Arc<Self>,
        checked: Checked,
        index: Option<CoinIndex>,
    ) -> anyhow::Result<Response> {
        let shared = if checked.has_scan { &self.scans } else { &self.requests }.clone();
        let places = (Job::Keelchain.place().await, shared.acquire_owned().await);
        node_runtime::spawn(async move { (self.ask(checked, index).await, places) }).await?.0
    }

    async fn ask(&self, checked: Checked, index: Option<CoinIndex>) -> anyhow::Result<Response> {
        let Checked { json, has_scan, is_batch, after, scan } = checked;
        if let Some((scan, index)) = scan.zip(index)
            && index.is_level().await
        {
            let read = move || index.read(|coins| scan.reply(coins, after)).flatten();
            if let Some(reply) = tokio::task::spawn_blocking(read).await? {
                return Ok(Json(reply).into_response());
            }
        }
        let request = self.node.raw_request()?.header(header::CONTENT_TYPE, "application/json");
        let answer = request.body(json).timeout(TIMEOUT).send().await?;
        let status = answer.status();
        anyhow::ensure!(status != StatusCode::UNAUTHORIZED, "it refuses this node's login");
        let reply = if has_scan && !is_batch {
            paging::page_of(answer, after).await?
        } else {
            whole(answer).await?
        };
        anyhow::ensure!(reply.len() <= REPLY_BYTES_MAX, "the reply is too large");
        Ok((status, [(header::CONTENT_TYPE, "application/json")], reply).into_response())
    }
}

/// It stops reading once the reply is too large.
async fn whole(mut answer: reqwest::Response) -> reqwest::Result<Vec<u8>> {
    let mut reply = Vec::new();
    while reply.len() <= REPLY_BYTES_MAX
        && let Some(chunk) = answer.chunk().await?
    {
        reply.extend_from_slice(&chunk);
    }
    Ok(reply)
}
