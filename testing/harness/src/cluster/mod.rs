//! Nodes as child processes: their files, addresses, lives and links.
//!
//! Each node has a folder `<role>-<index>` with its `config.toml`, `key`, `log` and `data`.

mod addresses;
mod disk;
pub(crate) mod evidence;
mod hosts;
mod links;
mod member;
mod observation;
mod process;
mod saved;
mod slow_syncs;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use addresses::Addresses;
use anyhow::Context;
pub use disk::Disk;
use hosts::HostCoordinator;
pub use hosts::{Host, HostList, MachineUse};
pub use links::{
    CongestionControl, Geography, LinkFault, Links, PacketCounts, ProxyProcess, ROUTES_PER_PROCESS,
    RegionPair, Trunk, enter_own_network,
};
use member::Member;
pub use member::{CONFIG_FILE, DATA_FOLDER, KEY_FILE, NodeId};
use node_runtime::Secret;
use parking_lot::{Mutex, RwLock};
pub use process::Usage;
use rustix::process::Signal;
pub use saved::SavedCluster;
pub use slow_syncs::SlowSyncs;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);

/// A set of nodes. Dropping it kills them all, and so does the death of this process. If a panic
/// drops it, its logs are copied to the folder that `FERRY_KEEP` names.
///
/// Methods that take a [`NodeId`] panic if it was never [added](Self::add).
pub struct Cluster {
    program: PathBuf,
    folder: PathBuf,
    members: RwLock<BTreeMap<NodeId, Arc<Mutex<Member>>>>,
    links: Option<Links>,
    /// The nodes whose links have proxies, if not all.
    proxied: Option<BTreeSet<NodeId>>,
    /// Serves the nodes that run on other machines.
    host_coordinator: Option<HostCoordinator>,
    keeps_disks: bool,
    nice_roles: &'static [&'static str],
    addresses: Addresses,
    http: reqwest::Client,
}

impl Cluster {
    /// An empty cluster in `folder`, whose nodes run `program` and dial each other directly.
    pub fn new(program: impl Into<PathBuf>, folder: &Path) -> anyhow::Result<Self> {
        std::fs::create_dir_all(folder)
            .with_context(|| format!("can't make {}", folder.display()))?;
        Ok(Self {
            program: program.into(),
            folder: folder.canonicalize()?,
            members: RwLock::default(),
            links: None,
            proxied: None,
            host_coordinator: None,
            keeps_disks: true,
            nice_roles: &[],
            addresses: Addresses::claim()?,
            http: reqwest::Client::builder()
                .no_proxy()
                .timeout(HEALTH_TIMEOUT)
                .pool_max_idle_per_host(0)
                .build()?,
        })
    }

    /// Puts a proxy on every [route](Self::route) made from now on, so that links can fail.
    pub fn with_links(mut self) -> anyhow::Result<Self> {
        self.links = Some(Links::new(self.program.clone(), Geography::default())?);
        Ok(self)
    }

    /// As [`Cluster::with_links`], but only for the routes to and from `nodes`. Routes between
    /// regions take trunks, which need [`enter_own_network`].
    pub fn with_links_of(
        mut self,
        nodes: BTreeSet<NodeId>,
        geography: Geography,
    ) -> anyhow::Result<Self> {
        self.proxied = Some(nodes);
        self.links = Some(Links::new(self.program.clone(), geography)?);
        Ok(self)
    }

    /// Spreads the nodes over other machines. Those can only be started, once, and looked at.
    pub fn with_hosts(mut self, list: HostList) -> anyhow::Result<Self> {
        self.host_coordinator = Some(HostCoordinator::open(list, &self.folder)?);
        Ok(self)
    }

    /// Waits for fresh figures of the nodes on other machines, if there are any.
    pub async fn hear_hosts(&self) {
        if let Some(host_coordinator) = &self.host_coordinator {
            host_coordinator.hear().await;
        }
    }

    /// Ends every node, on this machine and on the others.
    pub async fn stop(&self) {
        self.kill(&self.nodes());
        if let Some(host_coordinator) = &self.host_coordinator {
            host_coordinator.close().await;
        }
    }

    /// Runs the nodes of these roles at a lower priority than the rest, and than this process.
    #[must_use]
    pub fn with_nice(mut self, roles: &'static [&'static str]) -> Self {
        self.nice_roles = roles;
        self
    }

    /// Whether the nodes' disks, which can take gigabytes, outlast the cluster. Logs always do.
    #[must_use]
    pub fn keeping_disks(mut self, keeps_disks: bool) -> Self {
        self.keeps_disks = keeps_disks;
        self
    }

    /// The links, to cut or delay.
    pub fn links(&self) -> anyhow::Result<&Links> {
        self.links.as_ref().context("this cluster was made without proxies on its links")
    }

    /// The folder for files that all nodes share.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// What the nodes run.
    pub fn program(&self) -> &Path {
        &self.program
    }

    /// The folder of one node.
    pub fn folder_of(&self, id: NodeId) -> PathBuf {
        self.folder.join(id.to_string())
    }

    /// A fresh address for a node to listen on.
    pub fn new_address(&self) -> anyhow::Result<SocketAddr> {
        self.addresses.next()
    }

    /// A fresh address for `id` to listen on, which nodes on other machines can reach too.
    pub fn new_address_of(&self, id: NodeId) -> anyhow::Result<SocketAddr> {
        self.host_coordinator
            .as_ref()
            .map_or_else(|| self.new_address(), |host_coordinator| host_coordinator.new_address(id))
    }

    /// The address that `from` must dial to reach `to`, which listens at `target`.
    pub fn route(
        &self,
        from: NodeId,
        to: NodeId,
        target: SocketAddr,
    ) -> anyhow::Result<SocketAddr> {
        let Some(links) = &self.links else { return Ok(target) };
        if let Some(entry) = links.route_over_trunk(from, to, target)? {
            return Ok(entry);
        }
        if self.proxied.as_ref().is_some_and(|nodes| !nodes.contains(&from) && !nodes.contains(&to))
        {
            return Ok(target);
        }
        // Every proxy is on this machine, which a caller on another must be able to reach.
        let entry = match self
            .host_coordinator
            .as_ref()
            .filter(|host_coordinator| host_coordinator.is_away(from))
        {
            Some(host_coordinator) => host_coordinator.new_address_here()?,
            None => self.new_address()?,
        };
        links.open(from, to, entry, target)?;
        Ok(entry)
    }

    /// Writes the key and configuration of a node that will serve `/health` at `http`.
    pub fn add(
        &self,
        id: NodeId,
        http: SocketAddr,
        secret: &Secret,
        config: &impl serde::Serialize,
    ) -> anyhow::Result<()> {
        let folder = self.folder_of(id);
        std::fs::create_dir_all(folder.join(DATA_FOLDER))?;
        secret.save_as_test_key(&folder.join(KEY_FILE))?;
        std::fs::write(folder.join(CONFIG_FILE), toml::to_string(config)?)?;
        self.adopt(id, http);
        self.host_coordinator.iter().for_each(|host_coordinator| host_coordinator.add(id, http));
        Ok(())
    }

    /// Every node, running or not.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.members.read().keys().copied().collect()
    }

    /// The nodes of one role.
    pub fn nodes_of(&self, role: &str) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|id| id.role == role).collect()
    }

    /// Where a node serves HTTP.
    pub fn address(&self, id: NodeId) -> SocketAddr {
        self.member(id).lock().http
    }

    /// The base URL of a node, with no proxy on the way.
    pub fn url(&self, id: NodeId) -> String {
        format!("http://{}", self.address(id))
    }

    /// The base URLs by which `from` reaches `nodes`, through proxies if the cluster has them.
    pub fn routed_urls(&self, from: NodeId, nodes: &[NodeId]) -> anyhow::Result<Vec<String>> {
        let url = |&to| Ok(format!("http://{}", self.route(from, to, self.address(to))?));
        nodes.iter().map(url).collect()
    }

    /// From its next start, the node runs `ferry <command> --config FILE` in place of its role.
    pub fn set_command(&self, id: NodeId, command: &[&str]) {
        self.member(id).lock().command = command.iter().map(|&word| word.to_owned()).collect();
    }

    /// Starts nodes on the given kind of disk, killing first any that still run.
    pub fn start(&self, ids: &[NodeId], disk: Disk) -> anyhow::Result<()> {
        let is_away = |id| {
            self.host_coordinator
                .as_ref()
                .is_some_and(|host_coordinator| host_coordinator.start(id))
        };
        ids.iter().filter(|&&id| !is_away(id)).try_for_each(|&id| {
            self.member(id)
                .lock()
                .start(&self.program, disk)
                .with_context(|| format!("can't start {id}"))
        })
    }

    /// Sends SIGKILL to all of them at once, then waits until they are gone.
    pub fn kill(&self, ids: &[NodeId]) {
        let dying: Vec<_> = ids.iter().map(|&id| self.member(id).lock().strike()).collect();
        drop(dying);
    }

    /// Sends SIGTERM.
    pub fn terminate(&self, ids: &[NodeId]) -> anyhow::Result<()> {
        self.signal(ids, Signal::TERM)
    }

    /// Sends SIGHUP.
    pub fn hang_up(&self, ids: &[NodeId]) -> anyhow::Result<()> {
        self.signal(ids, Signal::HUP)
    }

    /// Sends SIGSTOP.
    pub fn pause(&self, ids: &[NodeId]) -> anyhow::Result<()> {
        self.signal(ids, Signal::STOP)
    }

    /// Sends SIGCONT.
    pub fn resume(&self, ids: &[NodeId]) -> anyhow::Result<()> {
        self.signal(ids, Signal::CONT)
    }

    /// Makes every write of a node fail, its log's too, now and after restarts; or undoes that.
    pub fn set_writable(&self, id: NodeId, is_writable: bool) -> anyhow::Result<()> {
        Ok(self.member(id).lock().set_writable(is_writable)?)
    }

    /// Copies a node's disk, for a later start with [`Disk::Old`]. The node pauses meanwhile.
    pub fn copy_disk(&self, id: NodeId) -> anyhow::Result<()> {
        self.member(id).lock().copy_disk().with_context(|| format!("can't copy the disk of {id}"))
    }

    fn signal(&self, ids: &[NodeId], signal: Signal) -> anyhow::Result<()> {
        Ok(ids.iter().try_for_each(|&id| self.member(id).lock().signal(signal))?)
    }

    /// Takes on a node whose files are in place.
    fn adopt(&self, id: NodeId, http: SocketAddr) {
        let mut member = Member::new(id, self.folder_of(id), http);
        member.is_nice = self.nice_roles.contains(&id.role);
        self.members.write().insert(id, Arc::new(Mutex::new(member)));
    }

    fn member(&self, id: NodeId) -> Arc<Mutex<Member>> {
        self.members.read().get(&id).unwrap_or_else(|| panic!("{id} is not in the cluster")).clone()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill(&self.nodes());
        if std::thread::panicking() {
            evidence::keep(&self.folder);
        }
        if !self.keeps_disks {
            self.members.read().values().for_each(|member| member.lock().delete_disks());
        }
    }
}
