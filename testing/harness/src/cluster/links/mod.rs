//! TCP proxies between nodes, which can cut and delay their links.
//!
//! A cut holds bytes back and closes nothing, as a real partition does: nodes must notice the
//! silence themselves, and what was held arrives late when the cut ends.

mod child;
mod geography;
mod proxies;
mod rules;
mod wire;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use child::ChildProxies;
pub use child::ProxyProcess;
pub use geography::{Geography, RegionPair, Trunk};
use parking_lot::Mutex;
use proxies::{Change, Proxies};
pub use rules::LinkFault;
use rules::{End, Rule};

use super::{NodeId, Usage};

/// A route takes one open file, and two more for each connection: about four in all. A thousand
/// nodes have 12,000 routes, so they are shared out among processes of at most this many.
pub const ROUTES_PER_PROCESS: usize = 2_000;

/// The proxies of one cluster.
pub struct Links {
    program: PathBuf,
    geography: Geography,
    /// The first routes that take no trunk.
    here: Proxies,
    state: Mutex<State>,
}

/// The routes that one child process carries.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Share {
    /// All that take one trunk, since they share its bandwidth.
    Trunk(RegionPair),
    /// The nth [`ROUTES_PER_PROCESS`] of the others.
    Batch(usize),
}

#[derive(Default)]
struct State {
    children: BTreeMap<Share, ChildProxies>,
    /// How many take no trunk.
    routes: usize,
    ends: BTreeMap<NodeId, End>,
    /// For a child that starts later.
    in_force: BTreeMap<LinkFault, Rule>,
    faults_made: u64,
}

impl Links {
    pub(super) fn new(program: PathBuf, geography: Geography) -> io::Result<Self> {
        let here = Proxies::new(Trunk::default())?;
        Ok(Self { program, geography, here, state: Mutex::default() })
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

    /// Closes every connection between `these` and `those`, now and until it is undone.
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

    /// Fails if a child process has ended, and its links with it.
    pub(super) fn check(&self) -> anyhow::Result<()> {
        let all_run = self.state.lock().children.values_mut().all(ChildProxies::is_running);
        anyhow::ensure!(all_run, "a process of proxies has ended");
        Ok(())
    }

    /// Whether two nodes are in regions that a trunk joins.
    pub(super) fn are_apart(&self, one: NodeId, other: NodeId) -> bool {
        self.geography.trunk_between(one, other).is_some()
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
        let is_reversed = self.geography.region_of(from) > self.geography.region_of(to);
        let change =
            Change::Open { from: state.end(from), to: state.end(to), entry, target, is_reversed };
        let (share, trunk) = match self.geography.trunk_between(from, to) {
            Some((pair, trunk)) => (Share::Trunk(pair), trunk),
            None => {
                state.routes += 1;
                (Share::Batch((state.routes - 1) / ROUTES_PER_PROCESS), Trunk::default())
            }
        };
        if share == Share::Batch(0) {
            return self.here.apply(change);
        }
        let State { children, in_force, .. } = &mut *state;
        let child = match children.entry(share) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let child = place.insert(ChildProxies::start(&self.program, trunk)?);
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
