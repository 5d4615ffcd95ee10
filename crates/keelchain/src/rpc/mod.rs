//! JSON-RPC over HTTP: single calls and batches, on Bitcoin Core's port and on the controls'.

mod blocks;
mod call;
mod coins;
mod controls;
mod mempool;
mod render;
mod scripts;
mod submit;

use crate::node::Service;
use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use call::{Answer, Call, Code, Fault};
use serde_json::value::RawValue;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// A full block of transactions in hexadecimal fits four times.
const MAX_REQUEST_BYTES: usize = 32 << 20;
const MAX_REPLY_BYTES: usize = 128 << 20;
const MAX_BATCH_CALLS: usize = 20_000;
/// Each follower holds one while it waits for a block.
const MAX_REQUESTS_AT_ONCE: usize = 16_384;

/// Which calls a port serves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Port {
    Core,
    Controls,
}

struct Server {
    service: Arc<Service>,
    port: Port,
    has_controls: bool,
    requests: Arc<Semaphore>,
}

/// A request's calls. One that can't be read keeps its place, to be answered with the reason.
struct Request {
    calls: Vec<Result<Call, String>>,
    is_batch: bool,
}

pub(crate) fn router(service: Arc<Service>, port: Port, has_controls: bool) -> Router {
    let server = Server {
        service,
        port,
        has_controls,
        requests: Arc::new(Semaphore::new(MAX_REQUESTS_AT_ONCE)),
    };
    let calls = match port {
        Port::Core => post(handle).options(async || ()).layer(map_response(open_to_pages)),
        Port::Controls => post(handle),
    };
    Router::new()
        .route("/", calls)
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(Arc::new(server))
}

/// Lets a wallet in a browser use this node. Core needs a proxy in front of it for that.
async fn open_to_pages(response: Response) -> impl IntoResponse {
    let allowed = [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type"),
    ];
    (allowed, response)
}

async fn handle(State(server): State<Arc<Server>>, headers: HeaderMap, body: Bytes) -> Response {
    let Ok(permit) = server.requests.clone().try_acquire_owned() else {
        return (StatusCode::SERVICE_UNAVAILABLE, "Work queue depth exceeded").into_response();
    };
    let reply = match Request::parse(&body) {
        // Any site can have its visitor's browser post to loopback, but not hide that it did.
        Ok(request)
            if request.steers(server.port)
                && (!server.has_controls || headers.contains_key(header::ORIGIN)) =>
        {
            return (StatusCode::FORBIDDEN, "That call is a test control").into_response();
        }
        Ok(request) => {
            for call in request.calls.iter().flatten() {
                if server.port == Port::Core && call.method == "waitfornewblock" {
                    blocks::wait_for_new_block(&server.service, call).await;
                }
            }
            let work = move || (server.reply(&request), permit).0;
            tokio::task::spawn_blocking(work).await.map_err(|it| Code::Miscellaneous.because(it))
        }
        Err(fault) => Err(fault),
    };
    let reply = reply.unwrap_or_else(|fault| {
        let mut reply = String::new();
        write_reply(&mut reply, &Call::default(), &Err(fault));
        reply
    });
    ([(header::CONTENT_TYPE, "application/json")], reply).into_response()
}

impl Request {
    /// Whether it would change what is mined, other than by sending a transaction.
    fn steers(&self, port: Port) -> bool {
        port == Port::Controls
            || self.calls.iter().flatten().any(|call| call.method == "prioritisetransaction")
    }

    fn parse(body: &[u8]) -> Result<Self, Fault> {
        let unreadable = |error| Code::Parse.because(format!("Parse error: {error}"));
        let is_batch = body.trim_ascii_start().starts_with(b"[");
        let texts: Vec<&RawValue> = if is_batch {
            serde_json::from_slice(body).map_err(unreadable)?
        } else {
            vec![serde_json::from_slice(body).map_err(unreadable)?]
        };
        if texts.len() > MAX_BATCH_CALLS {
            return Err(Code::InvalidRequest.because("a batch holds at most 20,000 calls"));
        }
        let read = |text: &RawValue| serde_json::from_str(text.get()).map_err(|it| it.to_string());
        Ok(Self { calls: texts.into_iter().map(read).collect(), is_batch })
    }
}

impl Server {
    /// Runs the calls in order. Neighbouring sends go together, so their signatures share the cores.
    fn reply(&self, request: &Request) -> String {
        let is_send = |call: &Result<Call, String>| {
            self.port == Port::Core
                && call.as_ref().is_ok_and(|it| it.method == "sendrawtransaction")
        };
        let mut reply = String::from(if request.is_batch { "[" } else { "" });
        let unread = Call::default();
        for run in request.calls.chunk_by(|left, right| is_send(left) && is_send(right)) {
            let answers = match &run[0] {
                first if is_send(first) => submit::send_all(&self.service, run.iter().flatten()),
                Err(reason) => vec![Err(Code::InvalidRequest.because(reason))],
                Ok(_) if reply.len() > MAX_REPLY_BYTES => {
                    vec![Err(Code::Miscellaneous.because("the reply is too large; ask for less"))]
                }
                Ok(call) if self.port == Port::Controls => vec![controls::run(&self.service, call)],
                Ok(call) => vec![run_core(&self.service, call)],
            };
            for (call, answer) in run.iter().zip(answers) {
                if reply.len() > 1 {
                    reply.push(',');
                }
                write_reply(&mut reply, call.as_ref().unwrap_or(&unread), &answer);
            }
        }
        reply + if request.is_batch { "]" } else { "" }
    }
}

fn run_core(service: &Service, call: &Call) -> Answer {
    let ledger = || service.ledger.read();
    match call.method.as_str() {
        "getblockcount" => call::answer(ledger().chain().tip().height),
        "getbestblockhash" => call::answer(ledger().chain().tip().hash),
        "getblockchaininfo" => blocks::chain_info(ledger().chain()),
        "getblockhash" => blocks::hash(ledger().chain(), call),
        "getblockheader" => blocks::header(ledger().chain(), call),
        "getblock" => blocks::block(service, call),
        "getchaintips" => blocks::tips(ledger().chain()),
        "waitfornewblock" => blocks::new_tip(ledger().chain(), call),
        "getrawtransaction" => coins::transaction(&ledger(), call),
        "gettxout" => coins::output(&ledger(), call),
        "gettxspendingprevout" => coins::spenders(&ledger(), call),
        "scantxoutset" => scripts::scan(service, call),
        "getdescriptoractivity" => scripts::activity(service, call),
        "getmempoolentry" => mempool::entry(&ledger(), call),
        "getrawmempool" => mempool::list(&ledger(), call),
        "getmempoolinfo" => mempool::info(&ledger()),
        "estimatesmartfee" => mempool::estimate(&ledger(), call),
        "prioritisetransaction" => mempool::prioritise(service, call),
        "submitpackage" => submit::package(service, call),
        "testmempoolaccept" => submit::dry_run(service, call),
        _ => Err(Code::UnknownMethod.because("Method not found")),
    }
}

/// Version 2.0 has a result or an error; the older form has both, one of them null.
fn write_reply(reply: &mut String, call: &Call, answer: &Answer) {
    let fault;
    let (present, text, absent) = match answer {
        Ok(result) => ("result", result.get(), "error"),
        Err(error) => {
            fault = serde_json::json!(error).to_string();
            ("error", fault.as_str(), "result")
        }
    };
    let opening = match call.jsonrpc.as_deref() {
        Some("2.0") => r#""jsonrpc":"2.0""#.to_owned(),
        _ => format!(r#""{absent}":null"#),
    };
    reply.reserve(text.len() + 128);
    reply.extend([
        "{",
        &opening,
        ",\"",
        present,
        "\":",
        text,
        ",\"id\":",
        &call.id.to_string(),
        "}",
    ]);
}
