//! Serving the nodes that follow this one. They have turns of their own, so a flood of Core's calls
//! holds up neither their blocks nor their transactions.

use super::caller::Logins;
use super::turns::{Place, Turns};
use crate::gossip::{NEWS_PATH, NewsRequest, RELAY_PATH, RawTransaction};
use crate::service::Service;
use axum::Router;
use axum::extract::{ConnectInfo, DefaultBodyLimit, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use bitcoin::Amount;
use bytes::Bytes;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// A full message of packages, and then the largest one.
const MESSAGE_BYTES_MAX: usize = 2 << 20;
/// A locator of any chain fits.
const NEWS_REQUEST_BYTES_MAX: usize = 4 << 10;
const TURNS: usize = 8;
/// How long a request for news is held while there is none.
const LONG_POLL: Duration = Duration::from_secs(5);
/// How long transactions gather before a follower is told of them. A block is told at once.
const TRICKLE: Duration = Duration::from_millis(100);

struct Server {
    service: Arc<Service>,
    logins: Logins,
    reads: Turns,
    writes: Turns,
}

pub(super) fn router(service: Arc<Service>, logins: Logins) -> Router {
    let server = Server { service, logins, reads: Turns::new(TURNS), writes: Turns::new(TURNS) };
    Router::new()
        .route(NEWS_PATH, post(news).layer(DefaultBodyLimit::max(NEWS_REQUEST_BYTES_MAX)))
        .route(RELAY_PATH, post(relay).layer(DefaultBodyLimit::max(MESSAGE_BYTES_MAX)))
        .with_state(Arc::new(server))
}

async fn news(
    State(server): State<Arc<Server>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Vec<u8>, StatusCode> {
    let place = server.reads.enter(server.logins.caller(from.ip(), &headers));
    let place = place.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let request: NewsRequest = postcard::from_bytes(&body).or(Err(StatusCode::BAD_REQUEST))?;
    let (service, mut tips) = (server.service.clone(), server.service.tip.subscribe());
    let wait = async {
        while !service.has_blocks_for(&request) && request.heard.is_some() {
            let _block_or_time = timeout(TRICKLE, tips.changed()).await;
            if service.may_have_packages_for(&request) {
                break;
            }
        }
    };
    let _news_or_time = timeout(LONG_POLL, wait).await;
    in_turn(place, move || postcard::to_stdvec(&service.news(&request))).await
}

async fn relay(
    State(server): State<Arc<Server>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Vec<u8>, StatusCode> {
    let place = server.writes.enter(server.logins.caller(from.ip(), &headers));
    in_turn(place.ok_or(StatusCode::SERVICE_UNAVAILABLE)?, move || {
        let packages: Vec<Vec<RawTransaction>> = postcard::from_bytes(&body)?;
        server.service.admit_packages(&packages).iter().for_each(|it| server.service.relay(it));
        Ok(Vec::new())
    })
    .await
}

async fn in_turn(
    place: Place,
    work: impl FnOnce() -> postcard::Result<Vec<u8>> + Send + 'static,
) -> Result<Vec<u8>, StatusCode> {
    let turn = place.turn(Amount::ZERO).await;
    let done = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        work().or(Err(StatusCode::BAD_REQUEST))
    });
    done.await.unwrap_or(Err(StatusCode::INTERNAL_SERVER_ERROR))
}
