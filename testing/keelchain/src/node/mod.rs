//! A running Keelchain: the ledger with a disk, a miner or peers, and two ports.

mod config;

pub use config::Config;

use crate::rpc::{self, Port};
use crate::service::{BlockPace, Caches, Schedule, Service, Store};
use crate::{Ledger, NodeError, Spacing, network};
use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::map_request_with_state;
use axum::serve::ListenerExt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::time::Instant;

/// These move bytes, answer glances and mine; other calls run on the threads below.
const NETWORK_THREADS: usize = 4;
const CALL_THREADS: usize = 32;
/// A thousand followers reconnect at once after a restart.
const LISTEN_BACKLOG: u32 = 4096;

/// A Keelchain on threads of its own, so it can be started from async and plain code alike.
/// Dropping it closes its ports and its file.
pub struct Node {
    rpc: SocketAddr,
    control: SocketAddr,
    failure: watch::Receiver<String>,
    caches: Arc<Caches>,
    runtime: Option<Runtime>,
}

impl Node {
    /// Loads the chain and returns once both ports are open. A node that follows others gives status
    /// 503 on its RPC port until it has caught up with one of them.
    pub fn start(config: Config) -> Result<Self, NodeError> {
        Self::start_with(config, Router::new())
    }

    /// Also serves `routes`, such as a health check, on the RPC port.
    pub fn start_with(config: Config, routes: Router) -> Result<Self, NodeError> {
        Self::start_sharing((Ledger::new(config.rules()?), config), routes, Arc::default())
    }

    /// Serves a chain that a test has made in memory.
    pub fn serving(ledger: Ledger) -> Result<Self, NodeError> {
        Self::start_sharing((ledger, Config::for_tests()), Router::new(), Arc::default())
    }

    /// Starts another node, with a chain, a mempool and ports of its own. If both follow others, each
    /// transaction's signatures are checked, and its bytes kept, once for the two of them.
    pub fn start_beside(&self, config: Config, routes: Router) -> Result<Self, NodeError> {
        Self::start_sharing((Ledger::new(config.rules()?), config), routes, self.caches.clone())
    }

    fn start_sharing(
        (mut ledger, mut config): (Ledger, Config),
        routes: Router,
        caches: Arc<Caches>,
    ) -> Result<Self, NodeError> {
        let peers = config.peers()?;
        if !peers.is_empty() {
            (config.spacing, config.background_fill) = (Spacing::OnDemand, 0.0);
        }
        if !config.control.ip().is_loopback() {
            return Err(NodeError::Config(
                "the controls ask for no password, so they need loopback",
            ));
        }
        let pace = BlockPace::new(config.spacing, config.block_ms).map_err(NodeError::Config)?;
        let store = config.data.as_ref().map(|data| Store::open(data, &mut ledger)).transpose()?;
        ledger.set_floor(config.floor);
        ledger.set_strangers(config.strangers()?);
        let mut service = Service::new(ledger, store, pace);
        service.caches = caches.clone();
        let peers = Vec::from_iter(peers.into_iter().map(|url| (url, service.add_peer())));
        let service = Arc::new(service);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(NETWORK_THREADS)
            .max_blocking_threads(CALL_THREADS)
            .thread_name("keelchain")
            .enable_all()
            .build()
            .map_err(NodeError::Runtime)?;

        let handle = runtime.handle().clone();
        let _context = handle.enter();
        let (report, failure) = watch::channel(String::new());
        let Config { rpc, control, has_controls, .. } = config;
        let mut node = Self { rpc, control, failure, caches, runtime: Some(runtime) };
        let router = |port| rpc::router(service.clone(), port, &config);
        let gate = map_request_with_state(service.clone(), refuse_until_caught_up);
        if has_controls {
            node.control = serve(control, router(Port::Controls))?;
        }
        // This port has `/health`, so it opens last: whoever finds the node ready may call its controls.
        node.rpc = serve(rpc, router(Port::Core).merge(routes).layer(gate))?;
        peers.into_iter().for_each(|(url, outbox)| network::follow(&service, url, outbox));
        handle.spawn(async move { report.send(keep_pace(service, config.seed).await) });
        Ok(node)
    }

    /// Where Bitcoin Core's calls go.
    pub fn rpc_url(&self) -> String {
        format!("http://{}", self.rpc)
    }

    /// Where the test controls go.
    pub fn control_url(&self) -> String {
        format!("http://{}", self.control)
    }

    /// `config` with the ports that this node took, for starting another in its place.
    pub fn pin_ports(&self, config: Config) -> Config {
        Config { rpc: self.rpc, control: self.control, ..config }
    }

    /// Waits until the miner can't go on, and says why.
    pub async fn failure(&self) -> String {
        let mut failure = self.failure.clone();
        let reason = failure.wait_for(|reason| !reason.is_empty()).await;
        reason.map_or_else(|_| "the miner ended".into(), |reason| reason.clone())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        // Tokio forbids waiting for one runtime's end from inside another.
        let runtime = self.runtime.take();
        std::thread::spawn(move || drop(runtime)).join().ok();
    }
}

/// A node on an old or empty disk would show spent coins as unspent.
async fn refuse_until_caught_up(
    State(service): State<Arc<Service>>,
    request: Request,
) -> Result<Request, (StatusCode, &'static str)> {
    let refusal = (StatusCode::SERVICE_UNAVAILABLE, "Catching up with the nodes that it follows");
    service.has_caught_up.load(Relaxed).then_some(request).ok_or(refusal)
}

fn serve(address: SocketAddr, router: Router) -> Result<SocketAddr, NodeError> {
    let (listener, bound) = listen(address).map_err(|error| NodeError::Listen(address, error))?;
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    let service = router.into_make_service_with_connect_info::<SocketAddr>();
    tokio::spawn(axum::serve(listener, service).into_future());
    Ok(bound)
}

fn listen(address: SocketAddr) -> std::io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let bound = socket.local_addr()?;
    Ok((socket.listen(LISTEN_BACKLOG)?, bound))
}

/// Mines until a block can't be made, and returns why. It mines on a network thread, not among the
/// calls, so that a queue of calls never delays a block.
async fn keep_pace(service: Arc<Service>, seed: u64) -> String {
    let mut pace = service.pace.subscribe();
    let mut schedule = Schedule::new(*pace.borrow_and_update(), seed, Instant::now());
    loop {
        let due = schedule.next(Instant::now());
        tokio::select! {
            biased;
            _ = pace.changed() => {
                schedule = Schedule::new(*pace.borrow_and_update(), seed, Instant::now());
            }
            () = tokio::time::sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {
                if let Err(error) = service.mine() {
                    return error.to_string();
                }
                tokio::task::yield_now().await;
            }
        }
    }
}
