//! Links between nodes that can be cut and delayed.
//!
//! A link between two regions carries packets ([`trunk`]). Any other that must be able to fail goes
//! through a TCP proxy, which needs no network namespace.
//!
//! A cut closes nothing, as a real partition doesn't: nodes must notice the silence themselves. A
//! proxy holds bytes back until the cut ends, and a trunk drops packets for TCP to send again.

mod child;
mod geography;
mod own_network;
mod proxies;
mod rules;
mod trunk;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use child::ChildProxies;
pub use child::ProxyProcess;
pub use geography::{CongestionControl, Geography, RegionPair, Trunk};
pub use own_network::enter_own_network;
use parking_lot::Mutex;
use proxies::{Change, Proxies};
pub use rules::LinkFault;
use rules::{End, Rule};
pub(super) use trunk::FIRST_SUBNET;
use trunk::OpenTrunk;
pub use trunk::PacketCounts;

use super::{NodeId, Usage};

/// A route takes one open file, and two more for each connection: about four in all. A thousand
/// nodes have 12,000 routes, so they are shared out among processes of at most this many.
pub const ROUTES_PER_PROCESS: usize = 2_000;

/// The proxies and trunks of one cluster.
pub struct Links {
    program: PathBuf,
    geography: Geography,
    /// The first [`ROUTES_PER_PROCESS`] proxies.
    here: Proxies,
    packets: Arc<Mutex<PacketCounts>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By their batch of [`ROUTES_PER_PROCESS`] proxies.
    children: BTreeMap<usize, ChildProxies>,
    proxies: usize,
    trunks: BTreeMap<RegionPair, OpenTrunk>,
    ends: BTreeMap<NodeId, End>,
    /// For a child that starts later.
    in_force: BTreeMap<LinkFault, Rule>,
    faults_made: u64,
}

impl Links {
    pub(super) fn new(program: PathBuf, geography: Geography) -> io::Result<Self> {
        let (here, packets) = (Proxies::new()?, Arc::default());
        Ok(Self { program, geography, here, packets, state: Mutex::default() })
    }

    /// Stops what `victims` send to `others` and, unless `one_way`, what they hear from them.
    /// A node in both lists counts as a victim.
    pub fn cut(&self, victims: &[NodeId], others: &[NodeId], one_way: bool) -> LinkFault {
        let victims = self.ends(victims);
        let others = &self.ends(others) - &victims;
        self.add(Rule::Cut { victims, others, one_way })
    }

    /// Delays every link of `victims` by `delay` each way, and connecting by a round trip.
    pub fn delay(&self, victims: &[NodeId], delay: Duration) -> LinkFault {
        self.add(Rule::Delay { victims: self.ends(victims), delay })
    }

    /// Closes every connection between `these` and `those`, now and until it is undone. It doesn't
    /// reach across regions.
    pub fn sever(&self, these: &[NodeId], those: &[NodeId]) -> LinkFault {
        self.add(Rule::Sever { these: self.ends(these), those: self.ends(those) })
    }

    /// Ends a fault.
    pub fn undo(&self, fault: LinkFault) {
        let mut state = self.state.lock();
        state.in_force.remove(&fault);
        self.apply_everywhere(&mut state, Change::Undo(fault));
    }

    /// What the child processes have used.
    pub fn usage(&self) -> Usage {
        let state = self.state.lock();
        state.children.values().map(ChildProxies::usage).fold(Usage::default(), Usage::and)
    }

    /// What the trunks have carried.
    pub fn packets(&self) -> PacketCounts {
        *self.packets.lock()
    }

    /// Fails if a child process has ended, and its links with it.
    pub(super) fn check(&self) -> anyhow::Result<()> {
        let all_run = self.state.lock().children.values_mut().all(ChildProxies::is_running);
        anyhow::ensure!(all_run, "a process of proxies has ended");
        Ok(())
    }

    /// The address that `from` must dial to reach `to` at `target`, if a trunk lies between them.
    pub(super) fn route_over_trunk(
        &self,
        from: NodeId,
        to: NodeId,
        target: SocketAddr,
    ) -> anyhow::Result<Option<SocketAddr>> {
        let Some((pair, trunk)) = self.geography.trunk_between(from, to) else { return Ok(None) };
        let side = usize::from(self.geography.region_of(from) == pair.1);
        let mut state = self.state.lock();
        let (caller, callee, number) = (state.end(from), state.end(to), state.trunks.len());
        let open = match state.trunks.entry(pair) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                place.insert(OpenTrunk::new(number, trunk, &self.here.rules(), &self.packets)?)
            }
        };
        open.route((caller, side), callee, target).map(Some)
    }

    /// Forwards what `from` dials at `entry` to `to`, which listens at `target`.
    pub(super) fn open(
        &self,
        from: NodeId,
        to: NodeId,
        entry: SocketAddr,
        target: SocketAddr,
    ) -> anyhow::Result<()> {
        let mut state = self.state.lock();
        let change = Change::Open { from: state.end(from), to: state.end(to), entry, target };
        let batch = state.proxies / ROUTES_PER_PROCESS;
        state.proxies += 1;
        if batch == 0 {
            return self.here.apply(change);
        }
        let State { children, in_force, .. } = &mut *state;
        let child = match children.entry(batch) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let child = place.insert(ChildProxies::start(&self.program)?);
                for (fault, rule) in in_force {
                    child.apply(&Change::Start(*fault, rule.clone()))?;
                }
                child
            }
        };
        child.apply(&change)
    }

    fn add(&self, rule: Rule) -> LinkFault {
        let mut state = self.state.lock();
        let fault = LinkFault(state.faults_made);
        state.faults_made += 1;
        state.in_force.insert(fault, rule.clone());
        self.apply_everywhere(&mut state, Change::Start(fault, rule));
        fault
    }

    fn apply_everywhere(&self, state: &mut State, change: Change) {
        for child in state.children.values_mut() {
            let _check_reports_a_dead_child = child.apply(&change);
        }
        self.here.apply(change).expect("only opening a route can fail");
    }

    fn ends(&self, nodes: &[NodeId]) -> BTreeSet<End> {
        let mut state = self.state.lock();
        nodes.iter().map(|node| state.end(*node)).collect()
    }
}

impl State {
    fn end(&mut self, node: NodeId) -> End {
        let next = self.ends.len();
        *self.ends.entry(node).or_insert(next)
    }
}
