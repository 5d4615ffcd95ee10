//! Passing a page's calls to Quay's nodes, for a server that has no copy of Quay.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header, request::Parts};
use axum::response::{IntoResponse, Response};
use axum::routing::any;
use bytes::Bytes;
use network_file::Public;
use tokio::sync::watch;

use crate::http::{self, problem};
use crate::overview;

/// Longer than a node holds a request for its outcome.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);
const PROBLEM_BYTES_MAX: usize = 16 << 10;
/// In which a stream that resumes names its cursor.
const LAST_EVENT_ID: &str = "last-event-id";
const CSV: &str = "text/csv; charset=utf-8";
/// How often the nodes are asked whether a sequencer has been replaced.
const SURVEY_GAP: Duration = Duration::from_secs(30);

/// Where a node is now.
pub(crate) type Address = watch::Receiver<String>;

struct Nodes {
    http: reqwest::Client,
    urls: Vec<Address>,
    /// The node that answered last.
    favourite: AtomicUsize,
}

/// Quay's API and the overview, from the first of `urls` that answers. The page checks the proofs,
/// and sending a signed request twice is safe.
pub fn gateway(urls: Vec<String>) -> Router {
    passing_to(fixed(&urls)).merge(quay_api::docs())
}

pub(crate) fn fixed(urls: &[String]) -> Vec<Address> {
    urls.iter().map(|url| watch::channel(url.clone()).1).collect()
}

/// The network file's nodes of Quay. Each seat's address follows the handovers that its committee signs.
pub(crate) fn following(public: &Public) -> Vec<Address> {
    let (senders, addresses): (Vec<_>, _) =
        public.quay_urls.iter().cloned().map(watch::channel).unzip();
    if let Ok(quay) =
        quay_client::Client::preferring_first(public.network.clone(), &public.quay_urls)
    {
        node_runtime::spawn(async move {
            while !senders.iter().all(watch::Sender::is_closed) {
                quay.survey_handovers().await;
                for (sender, url) in senders.iter().zip(quay.urls()) {
                    sender.send_replace(url);
                }
                tokio::time::sleep(SURVEY_GAP).await;
            }
        });
    }
    addresses
}

pub(crate) fn passing_to(urls: Vec<Address>) -> Router {
    let nodes = Nodes { http: http::client(), urls, favourite: AtomicUsize::new(0) };
    let paths = ["/v1/{*rest}", "/openapi.json", overview::PATH];
    let routes =
        paths.into_iter().fold(Router::new(), |routes, path| routes.route(path, any(pass)));
    routes.with_state(Arc::new(nodes))
}

/// A way to each of `urls` by itself, and the path of each. Only the page can tell that a node lies
/// or lags, so it must be the one to choose.
pub(crate) fn to_each(urls: &[Address]) -> (Router, Vec<String>) {
    let paths = Vec::from_iter((0..urls.len()).map(|index| format!("/nodes/{index}")));
    let add = |routes: Router, (path, url): (&String, &Address)| {
        routes.nest(path, passing_to(vec![url.clone()]))
    };
    (paths.iter().zip(urls).fold(Router::new(), add), paths)
}

async fn pass(State(nodes): State<Arc<Nodes>>, call: Parts, body: Bytes) -> Response {
    let (first, mut busy) = (nodes.favourite.load(Ordering::Relaxed), None);
    for (index, url) in nodes.urls.iter().enumerate().cycle().skip(first).take(nodes.urls.len()) {
        let path = call.uri.path_and_query().map_or("/", |path| path.as_str());
        let url = url.borrow().clone() + path;
        let mut request = (nodes.http.request(call.method.clone(), url))
            .header(header::CONTENT_TYPE, "application/json")
            .body(body.clone());
        if let Some(cursor) = call.headers.get(LAST_EVENT_ID) {
            request = request.header(LAST_EVENT_ID, cursor);
        }
        let Ok(Ok(answer)) = tokio::time::timeout(ANSWER_TIMEOUT, request.send()).await else {
            continue;
        };
        if answer.status() == StatusCode::TOO_MANY_REQUESTS {
            busy = Some(as_data(answer));
        } else if may_be_an_answer(answer.status())
            && let Some(answer) = unless_a_strangers(as_data(answer)).await
        {
            nodes.favourite.store(index, Ordering::Relaxed);
            return match answer.headers()[header::CONTENT_TYPE] == CSV {
                true => quay_api::framed_export(call.version, call.extensions.get(), answer).await,
                false => answer,
            };
        }
    }
    let silence = || problem(StatusCode::SERVICE_UNAVAILABLE, "behind", "no node of Quay answers");
    busy.unwrap_or_else(silence)
}

/// A node asks for no login and sends nobody elsewhere, so those statuses are a proxy's.
fn may_be_an_answer(status: StatusCode) -> bool {
    !matches!(status.as_u16(), 300..=399 | 401 | 403 | 407 | 500..)
}

/// A 404 without the API's own code comes from a proxy, or from another server at the node's address.
async fn unless_a_strangers(answer: Response) -> Option<Response> {
    if answer.status() != StatusCode::NOT_FOUND {
        return Some(answer);
    }
    let (head, body) = answer.into_parts();
    let read = axum::body::to_bytes(body, PROBLEM_BYTES_MAX);
    let body = tokio::time::timeout(ANSWER_TIMEOUT, read).await.ok()?.ok()?;
    let problem: serde_json::Value = serde_json::from_slice(&body).ok()?;
    (problem["code"] == "not_found").then(|| Response::from_parts(head, body.into()))
}

/// The node is not trusted, and this origin holds keys: whatever it sends must never run as a page
/// or a script here.
fn as_data(answer: reqwest::Response) -> Response {
    const HARMLESS: [&str; 2] = ["text/event-stream", CSV];
    let told = answer.headers().get(header::CONTENT_TYPE);
    let kind = HARMLESS.into_iter().find(|kind| told.is_some_and(|it| it == kind));
    let headers = [
        (header::CONTENT_TYPE, kind.unwrap_or("application/json")),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let wait = answer.headers().get(header::RETRY_AFTER).cloned();
    let wait = wait.map(|it| [(header::RETRY_AFTER, it)]);
    (answer.status(), headers, wait, Body::from_stream(answer.bytes_stream())).into_response()
}
