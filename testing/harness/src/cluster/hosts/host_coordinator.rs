//! The machine that lays out a cluster of several hosts: it hands out addresses and files, and
//! takes in status reports.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering};
use std::time::{Duration, Instant};

use anyhow::ensure;
use axum::extract::{Path as Name, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use parking_lot::Mutex;
use quay_state::codec;
use tokio_util::sync::DropGuard;

use super::list::resolve;
use super::machine_use::{Heard, MachineUse, Sample};
use super::{Bundle, HostList, HostStatus, Vitals};
use crate::cluster::NodeId;

/// Below the ports that Linux gives to outgoing connections, and few enough to open in a firewall.
const PORTS: std::ops::Range<u16> = 12_001..16_384;
/// What reports call this machine.
const OWN_NAME: &str = "bench";

pub(in crate::cluster) struct HostCoordinator {
    shared: Arc<Shared>,
    next_port: AtomicU16,
    _serving: DropGuard,
}

struct Shared {
    list: HostList,
    folder: PathBuf,
    cluster: u64,
    /// The nodes that are away, and whether each has been started.
    nodes: Mutex<BTreeMap<NodeId, (SocketAddr, bool)>>,
    /// By node, each life of its host in the order first heard of.
    lives: Mutex<BTreeMap<String, Vec<(u64, Vitals)>>>,
    /// By the machine's name, oldest first.
    samples: Mutex<BTreeMap<String, Vec<Heard>>>,
    is_over: AtomicBool,
}

impl HostCoordinator {
    pub fn open(list: HostList, folder: &Path) -> anyhow::Result<Self> {
        let listener = node_runtime::listen(resolve(list.listen.as_str())?)?;
        let shared = Arc::new(Shared {
            list,
            folder: folder.into(),
            cluster: rand::random(),
            nodes: Mutex::default(),
            lives: Mutex::default(),
            samples: Mutex::default(),
            is_over: AtomicBool::new(false),
        });
        let routes = Router::new()
            .route("/bundles/{host}", get(bundle))
            .route("/tidings", post(host_status));
        let stop = node_runtime::Shutdown::new();
        // The hosts' bundles, which they all fetch at once, would not fit in a node's budget.
        let serving = axum::serve(listener, routes.with_state(shared.clone())).into_future();
        tokio::spawn(stop.clone().run_until_cancelled_owned(serving));
        tokio::spawn(stop.clone().run_until_cancelled_owned(shared.clone().keep_sampling()));
        Ok(Self { shared, next_port: AtomicU16::new(PORTS.start), _serving: stop.drop_guard() })
    }

    /// A fresh address on the machine that runs `id`, which every other machine can reach.
    pub fn new_address(&self, id: NodeId) -> anyhow::Result<SocketAddr> {
        match self.shared.list.host_of(id) {
            Some(host) => resolve((host, self.new_port()?)),
            None => self.new_address_here(),
        }
    }

    /// A fresh address on this machine, which every other machine can reach.
    pub fn new_address_here(&self) -> anyhow::Result<SocketAddr> {
        Ok((resolve(self.shared.list.listen.as_str())?.ip(), self.new_port()?).into())
    }

    fn new_port(&self) -> anyhow::Result<u16> {
        let port = self.next_port.fetch_add(1, Ordering::Relaxed);
        ensure!(PORTS.contains(&port), "the cluster has used all of its ports");
        Ok(port)
    }

    pub fn is_away(&self, id: NodeId) -> bool {
        self.shared.list.host_of(id).is_some()
    }

    pub fn add(&self, id: NodeId, http: SocketAddr) {
        if self.is_away(id) {
            self.shared.nodes.lock().insert(id, (http, false));
        }
    }

    /// Returns whether the node is away. Its host gets its files once any of its nodes is started.
    pub fn start(&self, id: NodeId) -> bool {
        self.shared.nodes.lock().get_mut(&id).map(|(_, is_started)| *is_started = true).is_some()
    }

    /// The last news of a node, if it is away, with its use over all of its lives.
    pub fn vitals(&self, id: NodeId) -> Option<Vitals> {
        self.shared.list.host_of(id)?;
        let lives = self.shared.lives.lock().get(&id.to_string()).cloned().unwrap_or_default();
        Some(lives.into_iter().fold(Vitals::default(), |old, (_, new)| Vitals {
            usage: old.usage.and(new.usage),
            crash: old.crash.or(new.crash),
            ..new
        }))
    }

    /// Whether a node's host has been started again.
    pub fn has_restarted(&self, id: NodeId) -> bool {
        self.shared.lives.lock().get(&id.to_string()).is_some_and(|lives| lives.len() > 1)
    }

    /// What each machine, this one included, has used since `start`.
    pub fn machines_since(&self, start: Instant) -> BTreeMap<String, MachineUse> {
        let samples = self.shared.samples.lock();
        let summed = samples.iter().map(|(name, heard)| (name, MachineUse::since(start, heard)));
        summed.filter_map(|(name, used)| Some((name.clone(), used?))).collect()
    }

    /// Waits until every host that is up has reported again.
    pub async fn hear(&self) {
        tokio::time::sleep(2 * HOST_STATUS_INTERVAL).await;
    }

    /// Tells the hosts that the cluster has ended.
    pub async fn close(&self) {
        self.shared.is_over.store(true, Ordering::Relaxed);
        self.hear().await;
    }
}

impl Shared {
    fn note(&self, machine: String, life: u64, sample: Sample) {
        let mut samples = self.samples.lock();
        samples.entry(machine).or_default().push(Heard { at: Instant::now(), life, sample });
    }

    async fn keep_sampling(self: Arc<Self>) {
        loop {
            self.note(OWN_NAME.to_owned(), 0, Sample::take());
            tokio::time::sleep(HOST_STATUS_INTERVAL).await;
        }
    }

    /// The files that all nodes share, and those of the host's own.
    fn pack(&self, nodes: Vec<(NodeId, SocketAddr)>) -> std::io::Result<Bundle> {
        let mut files = Vec::new();
        for folder in
            nodes.iter().map(|(id, _)| PathBuf::from(id.to_string())).chain([PathBuf::new()])
        {
            for entry in std::fs::read_dir(self.folder.join(&folder))? {
                let entry = entry?;
                if entry.file_type()?.is_file() {
                    files.push((
                        folder.join(entry.file_name()),
                        std::fs::read(entry.path())?.into(),
                    ));
                }
            }
        }
        let nodes = nodes.into_iter().map(|(id, http)| (id.role.into(), id.index, http)).collect();
        Ok(Bundle { cluster: self.cluster, nodes, files })
    }
}

async fn bundle(
    State(shared): State<Arc<Shared>>,
    Name(host): Name<String>,
) -> Result<Vec<u8>, StatusCode> {
    if !shared.list.hosts.iter().any(|listed| listed.name == host) {
        return Err(StatusCode::NOT_FOUND);
    }
    let all = shared.nodes.lock().clone();
    let own = all.into_iter().filter(|(id, _)| shared.list.host_of(*id) == Some(&host));
    let (nodes, started): (Vec<_>, Vec<_>) =
        own.map(|(id, (http, is_started))| ((id, http), is_started)).unzip();
    if !started.contains(&true) || shared.is_over.load(Ordering::Relaxed) {
        return Err(StatusCode::SERVICE_UNAVAILABLE);
    }
    let packed =
        tokio::task::spawn_blocking(move || shared.pack(nodes).map(|it| codec::encode(&it))).await;
    packed.ok().and_then(Result::ok).ok_or(StatusCode::INTERNAL_SERVER_ERROR)
}

async fn host_status(
    State(shared): State<Arc<Shared>>,
    Json(host_status): Json<HostStatus>,
) -> StatusCode {
    if host_status.cluster != shared.cluster || shared.is_over.load(Ordering::Relaxed) {
        return StatusCode::GONE;
    }
    shared.note(host_status.name, host_status.life, host_status.machine);
    let mut all = shared.lives.lock();
    for (name, vitals) in host_status.nodes {
        let lives = all.entry(name).or_default();
        lives.retain(|(life, _)| *life != host_status.life);
        lives.push((host_status.life, vitals));
    }
    StatusCode::NO_CONTENT
}

pub(super) const HOST_STATUS_INTERVAL: Duration = Duration::from_secs(1);
