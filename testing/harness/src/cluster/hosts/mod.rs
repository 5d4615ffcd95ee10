//! Nodes on other machines.
//!
//! The machine that lays a cluster out offers each host its nodes' files. A host fetches them,
//! runs those nodes and reports what they use. Nothing else passes between the two: a host takes
//! no orders, so faults on its nodes are done from outside, to the machine or to its network.

mod host;
mod host_coordinator;
mod list;
mod machine_use;

use std::collections::BTreeMap;

pub use host::Host;
pub(super) use host_coordinator::HostCoordinator;
pub use list::HostList;
pub use machine_use::MachineUse;
use machine_use::Sample;
use quay_state::Blob;
use serde::{Deserialize, Serialize};

use super::Usage;

/// All that one host needs.
#[derive(Serialize, Deserialize)]
struct Bundle {
    /// Tells one cluster from the next, whose disks must not be mixed.
    cluster: u64,
    /// Each node's role, index and HTTP address.
    nodes: Vec<(String, usize, std::net::SocketAddr)>,
    /// By their paths in the cluster's folder.
    files: Vec<(std::path::PathBuf, Blob)>,
}

/// What a host says of itself and its nodes, every second.
#[derive(Serialize, Deserialize)]
struct HostStatus {
    cluster: u64,
    /// Tells one start of the host from the next, whose CPU times add up.
    life: u64,
    name: String,
    machine: Sample,
    /// By the nodes' names.
    nodes: BTreeMap<String, Vitals>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Vitals {
    pub usage: Usage,
    pub disk_bytes: u64,
    pub is_running: bool,
    /// How it ended, if it did so by itself.
    pub crash: Option<String>,
}
