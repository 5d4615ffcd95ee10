//! Which faults are on now, and what follows from that where several fall on one node. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::plan::{self, Occurrence};
use crate::bridge::NodeFault;
use crate::cheats::{CheatPlan, Order};
use crate::cluster::{Disk, LinkFault, NodeId, SlowSyncs};
use crate::scenario::Effect;

/// A fault that has started and has not been undone.
pub(super) struct Active {
    pub effect: Effect,
    pub from_ms: u64,
    pub victims: Vec<NodeId>,
    pub link: Option<LinkFault>,
}

pub(super) struct InForce {
    /// By their occurrence's index.
    pub active: BTreeMap<usize, Active>,
    /// For the draws that can't be made before the run.
    pub random: StdRng,
    /// The disk that a node will start on, once the last of several kills on it is undone.
    disks: BTreeMap<NodeId, Disk>,
}

impl InForce {
    pub fn new(seed: u64) -> Self {
        let random = StdRng::seed_from_u64(!seed);
        Self { active: BTreeMap::new(), random, disks: BTreeMap::new() }
    }

    /// The nodes that are under any fault but slow syncs.
    pub fn victims(&self) -> BTreeSet<NodeId> {
        let exclusive = self.active.values().filter(|it| it.effect.is_exclusive());
        exclusive.flat_map(|it| &it.victims).copied().collect()
    }

    pub fn slow_syncs(&self, node: NodeId) -> Vec<SlowSyncs> {
        let on_disk = |effect: &Effect| match effect {
            Effect::SlowSyncs(fault) => Some(*fault),
            _ => None,
        };
        self.effects_on(node).filter_map(on_disk).collect()
    }

    /// What is wrong with a member's Keelchain node.
    pub fn on_node_of(&self, member: NodeId) -> Vec<NodeFault> {
        let on_node = |effect: &Effect| match effect {
            Effect::OwnNode(fault) => Some(*fault),
            _ => None,
        };
        self.effects_on(member).filter_map(on_node).collect()
    }

    pub fn is_paused(&self, node: NodeId) -> bool {
        self.effects_on(node).any(|effect| *effect == Effect::Pause)
    }

    /// The victims drawn ahead, with others in place of any that a fault on the leader has hit.
    pub fn choose(&mut self, occurrence: &Occurrence) -> anyhow::Result<Vec<NodeId>> {
        let mut busy =
            if occurrence.effect.is_exclusive() { self.victims() } else { BTreeSet::new() };
        let (mut victims, lost): (Vec<_>, Vec<_>) =
            occurrence.drawn.iter().partition(|id| plan::is_free(**id, &busy));
        busy.extend(&victims);
        victims.extend(plan::draw(&occurrence.possible, &busy, lost.len(), &mut self.random)?);
        Ok(victims)
    }

    /// Notes that a kill has ended which leaves `node` with `disk`. Returns the disk to start it
    /// on, unless another kill is still on it.
    pub fn revive(&mut self, node: NodeId, disk: Disk) -> Option<Disk> {
        if disk != Disk::Kept {
            self.disks.insert(node, disk);
        }
        let is_dead = self.effects_on(node).any(|effect| matches!(effect, Effect::Kill(_)));
        (!is_dead).then(|| self.disks.remove(&node).unwrap_or_default())
    }

    /// The highest multiple of the normal fee rate that any spike asks for.
    pub fn fee_spike(&self) -> Option<f64> {
        let spikes = self.active.values().filter_map(|it| match it.effect {
            Effect::Fees { times } => Some(times),
            _ => None,
        });
        spikes.reduce(f64::max)
    }

    /// What the cheats must be told.
    pub fn cheat_plan(&self) -> CheatPlan {
        let mut orders = Vec::new();
        for Active { effect, victims, .. } in self.active.values() {
            if let Effect::Cheat(cheat) = effect {
                orders.extend(victims.iter().map(|id| Order::new(*id, cheat.clone())));
            }
        }
        CheatPlan { orders, fee_spike: self.fee_spike() }
    }

    fn effects_on(&self, node: NodeId) -> impl Iterator<Item = &Effect> {
        self.active.values().filter(move |it| it.victims.contains(&node)).map(|it| &it.effect)
    }
}
