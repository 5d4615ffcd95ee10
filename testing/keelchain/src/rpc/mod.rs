//! JSON-RPC over HTTP: single calls and batches, on Bitcoin Core's port and on the controls'.

mod blocks;
mod call;
mod caller;
mod coins;
mod controls;
mod job;
mod line;
mod mempool;
mod peers;
mod quirks;
mod render;
mod reply;
mod request;
mod scripts;
mod small_sends;
mod submit;
mod turns;

use crate::Config;
use crate::service::Service;
use axum::Router;
use axum::extract::{ConnectInfo, DefaultBodyLimit, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bitcoin::Amount;
use bytes::Bytes;
use call::{Call, Code};
use caller::Logins;
use job::Job;
use reply::Reply;
use request::{Request, write_reply};
use small_sends::{SMALL_TURNS, SmallSends};
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::task::JoinError;
use turns::{Place, Turns};

pub(crate) use request::Port;

/// A full block of transactions in hexadecimal fits four times.
const MAX_REQUEST_BYTES: usize = 32 << 20;
/// More would only queue at the ledger's lock, which knows nothing of fairness.
const HEAVY_TURNS: usize = 8;
/// On a starved machine a slight turn is spent waiting for threads to be scheduled, so it takes
/// many at once.
const SLIGHT_TURNS: usize = 64;

struct Server {
    service: Arc<Service>,
    port: Port,
    has_controls: bool,
    favours_payers: bool,
    logins: Logins,
    /// Each kind of request has turns of its own, so that no follower waits behind senders.
    reads: Turns,
    lone_writes: Turns,
    batched_writes: Turns,
    small_writes: Turns,
    small_sends: SmallSends,
}

pub(crate) fn router(service: Arc<Service>, port: Port, config: &Config) -> Router {
    let Config { has_controls, favours_payers, .. } = *config;
    let ledger = service.clone();
    let peers = match port {
        Port::Core => peers::router(service.clone(), Logins::new(&config.logins)),
        Port::Controls => Router::new(),
    };
    let server = Server {
        service,
        port,
        has_controls,
        favours_payers,
        logins: Logins::new(&config.logins),
        reads: Turns::new(SLIGHT_TURNS),
        lone_writes: Turns::new(SLIGHT_TURNS),
        batched_writes: Turns::new(HEAVY_TURNS),
        small_writes: Turns::new(SMALL_TURNS),
        small_sends: SmallSends::start(move |calls| submit::send_all(&ledger, calls).0),
    };
    let calls = match port {
        Port::Core => post(handle).options(async || ()).layer(map_response(open_to_pages)),
        Port::Controls => post(handle),
    };
    Router::new()
        .route("/", calls)
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(Arc::new(server))
        .merge(peers)
}

/// Lets a wallet in a browser use this node. Core needs a proxy in front of it for that.
async fn open_to_pages(response: Response) -> impl IntoResponse {
    let allowed = [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type"),
    ];
    (allowed, response)
}

async fn handle(
    State(server): State<Arc<Server>>,
    ConnectInfo(caller): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    if server.port == Port::Core && !server.service.quirks.read().admits(&headers) {
        return StatusCode::UNAUTHORIZED.into_response();
    }
    let request = Request::parse(&body);
    let writes = request.as_ref().is_ok_and(Request::writes);
    let is_small_send =
        server.port == Port::Core && request.as_ref().is_ok_and(Request::is_small_send);
    let turns = match &request {
        _ if is_small_send => &server.small_writes,
        Ok(request) if writes && request.calls.len() == 1 => &server.lone_writes,
        _ if writes => &server.batched_writes,
        _ => &server.reads,
    };
    let Some(place) = turns.enter(server.logins.caller(caller.ip(), &headers)) else {
        return (StatusCode::SERVICE_UNAVAILABLE, "Work queue depth exceeded").into_response();
    };
    let reply = match request {
        // Any site can have its visitor's browser post to loopback, but not hide that it did.
        Ok(request)
            if request.steers(server.port)
                && (!server.has_controls || headers.contains_key(header::ORIGIN)) =>
        {
            return (StatusCode::FORBIDDEN, "That call is a test control").into_response();
        }
        Ok(request) if is_small_send => {
            let reply = tokio::spawn(send_small(server, request, place)).await;
            reply.map_err(|it| Code::Miscellaneous.because(it))
        }
        Ok(request) => {
            for call in request.calls.iter().flatten() {
                if server.port == Port::Core && call.method == "waitfornewblock" {
                    blocks::wait_for_new_block(&server.service, call).await;
                }
            }
            let job = Job::new(server.service.clone(), server.port, request);
            let work = work(job, place, server.favours_payers);
            // A sender that tires of waiting has still sent. A reader that does is forgotten.
            let reply = if writes { tokio::spawn(work).await.flatten() } else { work.await };
            reply.map_err(|it| Code::Miscellaneous.because(it))
        }
        Err(fault) => Err(fault),
    };
    let reply = reply.unwrap_or_else(|fault| {
        let mut reply = Reply::default();
        write_reply(&mut reply, &Call::default(), &Err(fault));
        reply
    });
    reply.into_response()
}

async fn work(mut job: Job, place: Place, favours_payers: bool) -> Result<Reply, JoinError> {
    let mut brought = Amount::ZERO;
    while !job.is_done() {
        let turn = place.turn(if favours_payers { brought } else { Amount::ZERO }).await;
        job.try_glance();
        if job.is_done() {
            break;
        }
        (brought, job) = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            (job.take_turn(), job)
        })
        .await?;
    }
    Ok(job.into_reply())
}

async fn send_small(server: Arc<Server>, request: Request, place: Place) -> Reply {
    let call = request.calls.iter().flatten().next().expect("a small send has one call").clone();
    let answer = server.small_sends.send(call, place).await;
    let mut job = Job::new(server.service.clone(), server.port, request);
    job.write(vec![answer]);
    job.into_reply()
}
