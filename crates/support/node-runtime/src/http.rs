//! An HTTP server whose memory has a bound, whoever connects.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::body::Body;
use axum::extract::Request;
use axum::{BoxError, Router};
use futures::FutureExt;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Shutdown;
use crate::limiter::{Caller, HEAD_BYTES_MAX, Limiter, Limits, Meter, STREAMS_A_CONNECTION_MAX};
use crate::secure::{Credentials, ProvenKey, TLS_BYTES, needs_handshake};

/// Room for a member's connections, and as many files and calls of the node's own.
pub const OPEN_FILES_WANTED: u64 = 2 * Limits::MEMBER.connections as u64;
/// A connection that finds this queue full waits a second or more, even if it asks for `/health`.
const BACKLOG: u32 = 4096;
const SEND_BUFFER_BYTES: usize = 64 << 10;
/// A connection is closed after this long between HTTP/1 requests, or with no answer to a ping.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// Streams never end by themselves, so a stopping node waits only this long for its answers.
const DRAIN_MAX: Duration = Duration::from_secs(1);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Listens on `address`, even if connections of a node killed a moment ago still linger there.
pub fn listen(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = || {
        allow_open_files()?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().with_context(|| format!("can't listen on {address}"))
}

/// The usual soft limit is 1,024, at which callers could leave a node unable to open its own disk.
fn allow_open_files() -> std::io::Result<()> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = maximum.unwrap_or(u64::MAX).min(OPEN_FILES_WANTED);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: current.map(|it| it.max(wanted)), maximum })?)
}

/// Serves `router` over HTTP/1.1 and cleartext HTTP/2 until `shutdown`, then lets answers finish.
/// Every call passes the [limiter](crate::Caller) first.
pub async fn serve(listener: TcpListener, router: Router, shutdown: Shutdown) {
    serve_with(listener, None, router, shutdown).await;
}

/// As [`serve`], but as a member, or over `https://` if there is a certificate.
pub async fn serve_with(
    listener: TcpListener,
    credentials: impl Into<Credentials>,
    router: Router,
    shutdown: Shutdown,
) {
    serve_within(Limits::MEMBER, listener, credentials, router, shutdown).await;
}

/// As [`serve_with`], with room for so many connections.
pub async fn serve_at_most(
    most: usize,
    listener: TcpListener,
    credentials: impl Into<Credentials>,
    router: Router,
    shutdown: Shutdown,
) {
    let limits = Limits { connections: most, ..Limits::MEMBER };
    serve_within(limits, listener, credentials, router, shutdown).await;
}

/// As [`serve_with`], for a server of any size.
pub async fn serve_within(
    limits: Limits,
    listener: TcpListener,
    credentials: impl Into<Credentials>,
    router: Router,
    shutdown: Shutdown,
) {
    accept_calls(limits, listener, credentials.into(), router, shutdown).await;
}

#[tasks::boxed]
async fn accept_calls(
    limits: Limits,
    listener: TcpListener,
    credentials: Credentials,
    router: Router,
    shutdown: Shutdown,
) {
    let limits = limits.within_open_files();
    let most = limits.connections;
    let (router, limiter) = (router.with_state(()), Limiter::within(limits));
    let credentials = Arc::new(credentials);
    let mut upkeep = JoinSet::new();
    upkeep.spawn(tasks::watched(limiter.clone().keep_sampling()));
    upkeep.extend(credentials.certificate.clone().map(|it| tasks::watched(it.keep_fresh())));
    // The one spare place is for the newcomer that another connection is dropped for.
    let places = Arc::new(Semaphore::new(most + 1));
    let connections = GracefulShutdown::new();
    let accept = async || {
        let place = places.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (stream, from) = listener.accept().await?;
        stream.set_nodelay(true).map(|()| (stream, from, place))
    };
    while let Some(accepted) = shutdown.run_until_cancelled(accept()).await {
        match accepted {
            Ok((stream, from, place)) => {
                let caller = limiter.admit(from.ip(), most);
                let connection = Connection {
                    caller: caller.clone(),
                    router: router.clone(),
                    credentials: credentials.clone(),
                    drain: connections.watcher(),
                };
                let serving = Box::pin(connection.open(stream, from));
                #[allow(clippy::disallowed_methods, reason = "its caller sees the connection end")]
                tokio::spawn(async move {
                    if let Some(Err(error)) = caller.attend(serving).await {
                        tracing::debug!(%error, "a connection ended badly");
                    }
                    drop(place);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "can't accept a connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
    drop(listener);
    let _streams_still_open = timeout(DRAIN_MAX, connections.shutdown()).await;
}

/// An accepted connection.
struct Connection {
    caller: Caller,
    router: Router,
    credentials: Arc<Credentials>,
    drain: Watcher,
}

impl Connection {
    async fn open(self, stream: TcpStream, from: SocketAddr) -> Result<(), BoxError> {
        let has_certificate = self.credentials.certificate.is_some();
        if !timeout(SILENCE_MAX, needs_handshake(&stream, from, has_certificate)).await?? {
            return self.serve(stream, None).await;
        }
        let _buffers = self.caller.charge(TLS_BYTES).await.ok_or("there is no room for TLS")?;
        // Boxed, so that connections without TLS are no larger for it.
        Box::pin(async {
            let (stream, key) =
                timeout(SILENCE_MAX, self.credentials.shake_hands(stream)).await??;
            self.serve(stream, key).await
        })
        .await
    }

    fn serve(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        key: Option<ProvenKey>,
    ) -> impl Future<Output = Result<(), BoxError>> {
        let Self { caller, router, credentials, drain } = self;
        let (payer, meter) = (caller.clone(), Meter::default());
        // Tower's adapter would put this off until the call's task first ran.
        let service = hyper::service::service_fn(move |mut request: Request<_>| {
            if let Some(key) = key {
                request.extensions_mut().insert(key);
                // A node that is behind may learn of a member after it has connected.
                if !caller.is_vouched()
                    && let Some((member, shares)) = (credentials.recognise)(key.0)
                {
                    caller.vouch(member, shares);
                }
            }
            let answer = caller.clone().call(router.clone(), request.map(Body::new));
            answer.map(Ok::<_, Infallible>)
        });
        let socket = TokioIo::new(meter.on(stream, &payer));
        let serving = Box::pin(
            drain.watch(protocols(payer.clone()).serve_connection(socket, service).into_owned()),
        );
        async move { meter.bill(&payer, serving).await.ok_or("there is no room for the connection")? }
    }
}

fn protocols(caller: Caller) -> Builder<Caller> {
    let mut builder = Builder::new(caller);
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(SILENCE_MAX)
        .max_buf_size(HEAD_BYTES_MAX);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(SILENCE_MAX)
        .keep_alive_timeout(SILENCE_MAX)
        .max_concurrent_streams(STREAMS_A_CONNECTION_MAX)
        // Clients abandon a call once another node has answered it, which is no attack.
        .max_pending_accept_reset_streams(STREAMS_A_CONNECTION_MAX as usize)
        .max_header_list_size(HEAD_BYTES_MAX as u32)
        .max_send_buf_size(SEND_BUFFER_BYTES);
    builder
}
