//! When each fault starts and ends, and on whom. All of it is drawn from the seed before the run.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::bridge::KEELCHAIN_NODE;
use crate::cluster::{Disk, NodeId};
use crate::scenario::{Effect, Fault, Role, Scenario, Victims};

/// An old disk is a copy from at least this long before its node was killed.
const OLD_DISK_BLOCKS: i64 = 5;
/// More cheating sequencers than this are beyond what Quay promises to bear.
const CHEATING_SEQUENCERS_MAX: usize = 3;

/// One start of a fault.
#[derive(Debug, Clone, PartialEq)]
pub struct Occurrence {
    /// The block in which it starts.
    pub start: u32,
    /// The block in which it is undone, if that is before the longest drain ends.
    pub end: Option<u32>,
    /// What happens.
    pub effect: Effect,
    /// As the file names them.
    pub victims: Victims,
    /// The nodes drawn. One that turns out to be under a fault on the leader is then replaced.
    pub drawn: Vec<NodeId>,
    /// Every node that it could fall on.
    pub possible: Vec<NodeId>,
}

/// Something to do. In one block they come in this order, and starts in the file's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    /// Ends the occurrence with this index.
    Undo(usize),
    /// Keeps a copy of this node's disk.
    CopyDisk(NodeId),
    /// Starts the occurrence with this index.
    Start(usize),
}

/// Every fault of a run.
#[derive(Debug, Clone, PartialEq)]
pub struct FaultPlan {
    /// In the order of their starts.
    pub occurrences: Vec<Occurrence>,
    /// In order, each with its block. A disk may have to be copied before block 0.
    pub steps: Vec<(i64, Step)>,
}

impl FaultPlan {
    /// Fails if the file asks for more victims than there are, or for too many cheats.
    pub fn draw(scenario: &Scenario) -> anyhow::Result<Self> {
        Self::draw_among(scenario, |_| true)
    }

    /// As [`FaultPlan::draw`], with only the nodes that are `in_reach` for victims.
    pub fn draw_among(
        scenario: &Scenario,
        in_reach: impl Fn(NodeId) -> bool,
    ) -> anyhow::Result<Self> {
        let last_block = scenario.blocks + scenario.drain_blocks;
        let mut starts: Vec<_> = (scenario.faults.iter())
            .flat_map(|fault| starts(fault, scenario.blocks).map(move |start| (start, fault)))
            .collect();
        starts.sort_by_key(|(start, _)| *start);

        let mut random = StdRng::seed_from_u64(scenario.seed);
        // Apart, so that slowing a scenario's disks changes none of its other victims.
        let mut disks_random = StdRng::seed_from_u64(scenario.seed.rotate_left(32) ^ 1);
        let strikes_leader = scenario.faults.iter().any(|it| it.victims == Victims::Leader);
        let mut occurrences: Vec<Occurrence> = Vec::new();
        for (start, fault) in starts {
            ensure!(start < last_block, "`at_block` {start} is after the end of the drain");
            let role = fault.victims.role();
            let mut all = scenario.candidates(fault)?;
            all.retain(|id| in_reach(*id));
            let is_exclusive = fault.effect.is_exclusive();
            let is_in_the_way =
                |it: &&Occurrence| is_exclusive && it.effect.is_exclusive() && it.is_on_at(start);
            let busy = occurrences.iter().filter(is_in_the_way).flat_map(|it| &it.drawn);
            let random = if is_exclusive { &mut random } else { &mut disks_random };
            let drawn = match fault.victims {
                Victims::Drawn(_, count) => draw(&all, &busy.copied().collect(), count, random)
                    .map_err(|error| error.context(format!("at block {start}")))?,
                Victims::Region => all.clone(),
                Victims::Nobody | Victims::Leader => Vec::new(),
            };
            let is_unsure = strikes_leader && role == Some(Role::Sequencer);
            let end = fault.for_blocks.map(|blocks| start.saturating_add(blocks.get()));
            occurrences.push(Occurrence {
                start,
                end: end.filter(|end| *end < last_block),
                effect: fault.effect.clone(),
                victims: fault.victims,
                possible: if is_unsure { all } else { drawn.clone() },
                drawn,
            });
        }
        ensure!(
            scenario.beyond_assumptions || most_cheats(&occurrences) <= CHEATING_SEQUENCERS_MAX,
            "more than {CHEATING_SEQUENCERS_MAX} sequencers cheat, which needs \
             `beyond_assumptions = true`"
        );
        Ok(Self { steps: steps(&occurrences), occurrences })
    }

    /// The nodes whose links may be cut or slowed, and so need proxies.
    pub fn nodes_with_link_faults(&self) -> BTreeSet<NodeId> {
        let on_links = |it: &&Occurrence| matches!(it.effect, Effect::Cut { .. } | Effect::Slow(_));
        self.occurrences.iter().filter(on_links).flat_map(|it| it.possible.clone()).collect()
    }

    /// The nodes whose syncs may be slowed.
    pub fn nodes_with_slow_syncs(&self) -> BTreeSet<NodeId> {
        let on_disks = |it: &&Occurrence| matches!(it.effect, Effect::SlowSyncs(_));
        self.occurrences.iter().filter(on_disks).flat_map(|it| it.possible.clone()).collect()
    }

    /// The nodes that may be told to cheat.
    pub fn possible_cheats(&self) -> BTreeSet<NodeId> {
        let cheats = self.occurrences.iter().filter(|it| matches!(it.effect, Effect::Cheat(_)));
        cheats.flat_map(|it| it.possible.clone()).collect()
    }

    /// How long the cluster must run before block 0, for its first old disk to be old enough.
    pub fn lead_in_blocks(&self) -> u32 {
        self.steps.first().map_or(0, |(block, _)| u32::try_from(-block).unwrap_or(0))
    }
}

impl Occurrence {
    fn is_on_at(&self, block: u32) -> bool {
        self.start <= block && self.end.is_none_or(|end| block < end)
    }
}

/// Keelchain has one node, so its faults may overlap.
pub(super) fn is_free(node: NodeId, busy: &BTreeSet<NodeId>) -> bool {
    node == KEELCHAIN_NODE || !busy.contains(&node)
}

/// Draws `count` of `all` that are free.
pub(super) fn draw(
    all: &[NodeId],
    busy: &BTreeSet<NodeId>,
    count: usize,
    random: &mut StdRng,
) -> anyhow::Result<Vec<NodeId>> {
    let free: Vec<_> = all.iter().copied().filter(|id| is_free(*id, busy)).collect();
    if free.len() < count {
        bail!("`count` is {count}, but only {} such nodes have no fault on them", free.len());
    }
    Ok(free.sample(random, count).copied().collect())
}

fn starts(fault: &Fault, blocks: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(fault.at_block), move |last| {
        last.checked_add(fault.every_blocks?.get()).filter(|next| *next < blocks)
    })
}

fn most_cheats(occurrences: &[Occurrence]) -> usize {
    let cheats = || {
        occurrences.iter().filter(|it| {
            matches!(it.effect, Effect::Cheat(_)) && it.victims.role() == Some(Role::Sequencer)
        })
    };
    let at = |block| cheats().filter(|it| it.is_on_at(block)).map(|it| it.drawn.len().max(1)).sum();
    cheats().map(|it| at(it.start)).max().unwrap_or(0)
}

fn steps(occurrences: &[Occurrence]) -> Vec<(i64, Step)> {
    let mut steps = Vec::new();
    // A node has one copy. While an earlier fault may still need it, it serves the later one too.
    let mut needed_until = BTreeMap::new();
    for (index, occurrence) in occurrences.iter().enumerate() {
        steps.push((occurrence.start.into(), Step::Start(index)));
        let Some(end) = occurrence.end.map(i64::from) else { continue };
        steps.push((end, Step::Undo(index)));
        if occurrence.effect == Effect::Kill(Disk::Old) {
            let block = i64::from(occurrence.start) - OLD_DISK_BLOCKS;
            for &node in &occurrence.possible {
                let until = needed_until.entry(node).or_insert(i64::MIN);
                steps.extend((*until <= block).then_some((block, Step::CopyDisk(node))));
                *until = end.max(*until);
            }
        }
    }
    steps.sort_unstable();
    steps
}
