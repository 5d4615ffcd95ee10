//! The file that says which nodes run where. `config/hosts.toml` is a commented example.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, ensure};
use serde::Deserialize;

use crate::cluster::NodeId;

/// Where a cluster's nodes run. Those that no host has room for stay on this machine.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostList {
    /// This machine's name and port, as the hosts reach it.
    pub(super) listen: String,
    #[serde(rename = "host")]
    pub(super) hosts: Vec<Entry>,
    /// Nodes that run wherever another does, as a member's Keelchain node does.
    #[serde(skip)]
    pub(crate) beside: BTreeMap<NodeId, NodeId>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Entry {
    pub name: String,
    #[serde(default)]
    sequencers: usize,
    #[serde(default)]
    operators: usize,
    #[serde(default)]
    watchers: usize,
    #[serde(default)]
    lenders: usize,
}

impl HostList {
    /// Reads the file, and checks that every name in it resolves.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("can't read {}", path.display()))?;
        let list: Self = toml::from_str(&text)?;
        let names: BTreeSet<_> = list.hosts.iter().map(|host| &host.name).collect();
        ensure!(names.len() == list.hosts.len(), "a host is listed twice");
        resolve(list.listen.as_str())?;
        names.into_iter().try_for_each(|name| resolve((name.as_str(), 0)).map(drop))?;
        Ok(list)
    }

    /// Each role's nodes fill the hosts in the file's order.
    pub(crate) fn host_of(&self, id: NodeId) -> Option<&str> {
        let (id, mut placed) = (self.beside.get(&id).unwrap_or(&id), 0);
        let host = self.hosts.iter().find(|host| {
            placed += match id.role {
                "sequencer" => host.sequencers,
                "operator" => host.operators,
                "watcher" => host.watchers,
                "lender" => host.lenders,
                _ => 0,
            };
            id.index < placed
        });
        host.map(|host| host.name.as_str())
    }
}

pub(super) fn resolve(name: impl ToSocketAddrs + std::fmt::Debug) -> anyhow::Result<SocketAddr> {
    let found = name.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    found.with_context(|| format!("{name:?} has no address"))
}
