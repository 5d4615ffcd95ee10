//! What the nodes use of the machine, and the pace that the miner keeps.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use keel_client::BestChainTimes;

use crate::bridge::{KEELCHAIN, LENDER, OPERATOR, SEQUENCER, WATCHER};
use crate::cluster::{Cluster, Links, MachineUse, NodeId, PacketCounts, Usage};
use crate::quay::RELAY;

/// The roles whose time counts as the bridge's.
pub(super) const ROLES: [&str; 3] = [SEQUENCER, OPERATOR, WATCHER];
/// Stands for this process, which is the users, the proxies and the recorder.
pub(super) const HARNESS: &str = "harness";

/// Counts from the start of the load.
pub(super) struct Meter {
    began: Instant,
    usage_at_start: BTreeMap<&'static str, Usage>,
    disks_at_start: BTreeMap<NodeId, u64>,
    processes: usize,
}

/// What was used from the start of the load to the end of the drain.
#[derive(Debug, Clone, Default)]
pub(super) struct Reading {
    /// Each role's time together, and its largest process's peak since it was started.
    pub usage: BTreeMap<&'static str, Usage>,
    /// The growth of the median sequencer's disk.
    pub disk_bytes: u64,
    /// The most of the bridge's processes that were alive at once.
    pub processes: usize,
    /// What the links between regions carried, since the cluster was founded.
    pub packets: PacketCounts,
    /// By name, if the run has several.
    machines: BTreeMap<String, MachineUse>,
    /// The nodes whose hosts were started again.
    restarted: Vec<NodeId>,
}

impl Reading {
    /// The report's numbers on the machines of a run whose blocks last `block`.
    pub fn machine_numbers(&self, block: Duration) -> impl Iterator<Item = (String, f64)> {
        let restarted = [SEQUENCER, OPERATOR].map(|role| {
            let count = self.restarted.iter().filter(|id| id.role == role).count();
            (format!("{role}s_on_restarted_hosts"), count as f64)
        });
        let each = self.machines.iter().flat_map(move |(name, used)| {
            let numbers = [
                ("cores", used.cores as f64),
                ("busy_cores_mean", used.busy_cores_mean),
                ("busy_cores_max", used.busy_cores_max),
                ("memory_mib_max", (used.memory_bytes_max >> 20) as f64),
            ];
            let lost =
                used.lost_after.map(|after| ("lost_at_block", after.div_duration_f64(block)));
            let numbers = numbers.into_iter().chain(lost);
            numbers.map(move |(key, number)| (format!("host_{name}_{key}"), number))
        });
        each.chain(restarted)
    }
}

impl Meter {
    pub fn start(cluster: &Cluster) -> Self {
        let disks = cluster.nodes_of(SEQUENCER).into_iter().map(|id| (id, cluster.disk_bytes(id)));
        let mut meter = Self {
            began: Instant::now(),
            usage_at_start: usage(cluster),
            disks_at_start: disks.collect(),
            processes: 0,
        };
        meter.count_processes(cluster);
        meter
    }

    fn count_processes(&mut self, cluster: &Cluster) {
        let alive = cluster
            .nodes()
            .into_iter()
            .filter(|id| id.role != KEELCHAIN && cluster.is_running(*id));
        self.processes = self.processes.max(alive.count());
    }

    pub fn read(mut self, cluster: &Cluster) -> Reading {
        self.count_processes(cluster);
        let mut usage = usage(cluster);
        for (role, usage) in &mut usage {
            usage.cpu = usage.cpu.saturating_sub(self.usage_at_start[role].cpu);
        }
        let grown = |(id, before): (&NodeId, &u64)| cluster.disk_bytes(*id).saturating_sub(*before);
        let mut growths: Vec<_> = self.disks_at_start.iter().map(grown).collect();
        growths.sort_unstable();
        let mut restarted = cluster.nodes();
        restarted.retain(|id| cluster.has_host_restarted(*id));
        Reading {
            usage,
            disk_bytes: growths[growths.len() / 2],
            processes: self.processes,
            packets: cluster.links().map(Links::packets).unwrap_or_default(),
            machines: cluster.machines_since(self.began),
            restarted,
        }
    }
}

pub(super) fn usage(cluster: &Cluster) -> BTreeMap<&'static str, Usage> {
    let of_role = |role| cluster.nodes_of(role).into_iter().map(|id| cluster.usage(id));
    let roles = ROLES.into_iter().chain([LENDER, RELAY, KEELCHAIN]);
    let nodes = roles.map(|role| (role, of_role(role).fold(Usage::default(), Usage::and)));
    let proxies = cluster.links().map(Links::usage).unwrap_or_default();
    nodes.chain([(HARNESS, Usage::of_process(std::process::id()).and(proxies))]).collect()
}

/// The mean gap between the miner's blocks, from the start of `span_ms` to the first block at or
/// after its end. The branches that reorgs bring are not the miner's.
pub(super) fn pace(history: &[BestChainTimes], span_ms: Range<u64>) -> Duration {
    let reorgs: BTreeSet<_> = history.iter().filter_map(|block| block.disconnected_ms).collect();
    let times = history.iter().map(|block| block.connected_ms);
    let mut times: Vec<_> =
        times.filter(|ms| *ms > span_ms.start && !reorgs.contains(ms)).collect();
    times.truncate(times.partition_point(|ms| *ms < span_ms.end) + 1);
    let last_ms = times.last().map_or(span_ms.end, |last| span_ms.end.max(*last));
    Duration::from_millis(last_ms - span_ms.start) / (times.len() as u32).max(1)
}
