//! Doing a scenario's faults to a running bridge, and undoing them.

mod chain;
mod in_force;
mod leader;
mod plan;
mod replacement;
mod restarts;
mod rolling;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use audit::record::{self, Entry, FaultKind};
use in_force::{Active, InForce};
use parking_lot::Mutex;
pub use plan::{FaultPlan, Occurrence, Step};
use quay_state::SequencerIndex;
use restarts::RestartTimer;
pub(super) use restarts::Restarts;
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use tokio_util::sync::CancellationToken;

use super::clock::now_ms;
use super::load::Users;
use super::stage::BenchStage;
use crate::bridge::{KEELCHAIN, KEELCHAIN_NODE, NodeFault, USERS};
use crate::cluster::{Disk, LinkFault, NodeId, SlowSyncs};
use crate::scenario::{Effect, Victims};

/// Faults come this far into their block, so that they don't race the miner.
const OFFSET_BLOCKS: f64 = 0.05;

/// The faults of one run.
pub(super) struct Faults {
    stage: BenchStage,
    users: Arc<Users>,
    plan: FaultPlan,
    /// Who made the newest block in the record.
    last_proposer: watch::Receiver<SequencerIndex>,
    in_force: Mutex<InForce>,
    /// The indices of the occurrences that were done in full.
    injected: Mutex<BTreeSet<usize>>,
    is_done: AtomicBool,
    restart_timer: RestartTimer,
}

impl Faults {
    pub fn new(
        stage: BenchStage,
        users: Arc<Users>,
        plan: FaultPlan,
        last_proposer: watch::Receiver<SequencerIndex>,
    ) -> Arc<Self> {
        let in_force = Mutex::new(InForce::new(stage.scenario.seed));
        let (injected, is_done, restart_timer) = Default::default();
        Arc::new(Self {
            stage,
            users,
            plan,
            last_proposer,
            in_force,
            injected,
            is_done,
            restart_timer,
        })
    }

    /// Takes the plan's steps. One that fails is reported, and doesn't count as injected.
    pub async fn run(self: Arc<Self>) {
        let (mut slow_steps, mut taken) = (JoinSet::new(), BTreeMap::new());
        for &(block, step) in &self.plan.steps {
            self.stage.clock.wait_until(block as f64 + OFFSET_BLOCKS).await;
            let (faults, is_taken) = (self.clone(), CancellationToken::new());
            // An undoing that overtook its start would leave the fault on for good.
            let own_start: Option<CancellationToken> = match step {
                Step::Undo(index) => taken.remove(&Step::Start(index)),
                Step::Start(_) | Step::CopyDisk(_) => None,
            };
            taken.insert(step, is_taken.clone());
            let taking = is_taken.clone().drop_guard();
            slow_steps.spawn(async move {
                if let Some(start) = own_start {
                    start.cancelled().await;
                }
                if let Err(error) = faults.take(step).await {
                    eprintln!("block {block}: {step:?} failed: {error:#}");
                }
                drop(taking);
            });
            // A step may wait for a handoff or for Keelchain, but holds up others for a block at most.
            if !matches!(step, Step::CopyDisk(_)) {
                let _late =
                    tokio::time::timeout(self.stage.clock.block, is_taken.cancelled()).await;
            }
        }
        slow_steps.join_all().await;
        self.is_done.store(true, Ordering::Relaxed);
    }

    /// Whether every step has been taken.
    pub fn is_done(&self) -> bool {
        self.is_done.load(Ordering::Relaxed)
    }

    /// How many faults were planned, and how many injected.
    pub fn counts(&self) -> (usize, usize) {
        (self.plan.occurrences.len(), self.injected.lock().len())
    }

    /// How long the members that were killed took to be ready again.
    pub fn restarts(&self) -> Restarts {
        self.restart_timer.read()
    }

    /// The nodes that are under any fault but slow syncs.
    pub fn victims(&self) -> BTreeSet<NodeId> {
        self.in_force.lock().victims()
    }

    /// Records the faults that were never undone.
    pub fn finish(&self) {
        let active = std::mem::take(&mut self.in_force.lock().active);
        active.values().for_each(|active| self.record(active, None));
    }

    async fn take(&self, step: Step) -> anyhow::Result<()> {
        match step {
            Step::CopyDisk(node) => block_in_place(|| self.stage.bridge.cluster.copy_disk(node)),
            Step::Start(index) => self.start(index).await,
            Step::Undo(index) => self.undo(index).await,
        }
    }

    async fn start(&self, index: usize) -> anyhow::Result<()> {
        let occurrence @ Occurrence { start, effect, .. } = &self.plan.occurrences[index];
        let victims = match occurrence.victims {
            Victims::Leader => vec![self.leader().await],
            Victims::Region => occurrence.drawn.clone(),
            Victims::Nobody | Victims::Drawn(..) => self.in_force.lock().choose(occurrence)?,
        };
        let active = Active {
            effect: effect.clone(),
            from_ms: now_ms(),
            victims: victims.clone(),
            link: None,
        };
        self.in_force.lock().active.insert(index, active);
        let link = self.inject(effect, &victims).await?;
        eprintln!("block {start}: {:?} on {}", kind(effect), names(&victims));
        self.injected.lock().insert(index);
        self.in_force.lock().active.entry(index).and_modify(|active| active.link = link);
        // These are over as soon as they have happened.
        if let Effect::Reorg(_)
        | Effect::Replace
        | Effect::Restart(_)
        | Effect::OwnNode(NodeFault::LoseMempool) = effect
        {
            self.undo(index).await?;
        }
        Ok(())
    }

    /// Returns what undoes it, if it is a fault on links.
    async fn inject(
        &self,
        effect: &Effect,
        victims: &[NodeId],
    ) -> anyhow::Result<Option<LinkFault>> {
        let cluster = &self.stage.bridge.cluster;
        match effect {
            Effect::Kill(_) => block_in_place(|| cluster.kill(victims)),
            Effect::Restart(down) => self.roll(victims, *down).await?,
            Effect::Pause => block_in_place(|| cluster.pause(victims))?,
            Effect::Cut { keelchain_only, one_way } => {
                let everyone = [cluster.nodes(), vec![USERS]].concat();
                let others = if *keelchain_only { cluster.nodes_of(KEELCHAIN) } else { everyone };
                return Ok(Some(cluster.links()?.cut(victims, &others, *one_way)));
            }
            Effect::Slow(delay) => return Ok(Some(cluster.links()?.delay(victims, *delay))),
            Effect::SlowSyncs(_) => self.publish_slow_syncs(victims)?,
            Effect::OwnNode(_) => self.impose_on_own_nodes(victims).await?,
            Effect::Cheat(_) => self.publish_cheat_plan()?,
            Effect::Replace => self.replace(*victims.first().context("it has no victim")?).await?,
            Effect::Reorg(reorg) => self.reorg(*reorg).await?,
            Effect::Fees { .. } => self.set_strangers().await?,
        }
        Ok(None)
    }

    async fn undo(&self, index: usize) -> anyhow::Result<()> {
        let Some(active) = self.in_force.lock().active.remove(&index) else { return Ok(()) };
        let lifted = self.lift(&active).await;
        if !matches!(active.effect, Effect::Restart(_)) {
            self.record(&active, Some(now_ms()));
        }
        // A fault that was left half done is not the one that the file asked for.
        lifted.inspect_err(|_| _ = self.injected.lock().remove(&index))
    }

    /// Leaves any other fault on the same victims in force.
    async fn lift(&self, Active { effect, victims, link, .. }: &Active) -> anyhow::Result<()> {
        let cluster = &self.stage.bridge.cluster;
        match effect {
            Effect::Kill(disk) => self.restart(victims, *disk).await,
            Effect::Pause => {
                let mut free = victims.clone();
                free.retain(|id| !self.in_force.lock().is_paused(*id));
                block_in_place(|| cluster.resume(&free))
            }
            Effect::Cut { .. } | Effect::Slow(_) => {
                cluster.links()?.undo(link.context("it never started")?);
                Ok(())
            }
            Effect::Fees { .. } => self.set_strangers().await,
            Effect::SlowSyncs(_) => self.publish_slow_syncs(victims),
            Effect::OwnNode(_) => self.impose_on_own_nodes(victims).await,
            Effect::Cheat(_) => self.publish_cheat_plan(),
            Effect::Reorg(_) | Effect::Replace | Effect::Restart(_) => Ok(()),
        }
    }

    /// Restarts each victim in turn, and records only its own time away.
    async fn roll(&self, victims: &[NodeId], down: std::time::Duration) -> anyhow::Result<()> {
        let cluster = &self.stage.bridge.cluster;
        for &node in victims {
            let (effect, from_ms) = (Effect::Restart(down), now_ms());
            let restarted = rolling::stop_and_start(cluster, node, down).await;
            self.record(
                &Active { effect, from_ms, victims: vec![node], link: None },
                Some(now_ms()),
            );
            restarted?;
            self.restart_timer.time(self.stage.bridge.clone(), node, Disk::Kept);
            rolling::wait_ready(cluster, node).await?;
        }
        Ok(())
    }

    /// Asks afresh for each node, since restarting many can take until the next fault strikes.
    async fn restart(&self, victims: &[NodeId], disk: Disk) -> anyhow::Result<()> {
        let cluster = &self.stage.bridge.cluster;
        let mut sequencers = Vec::new();
        for &node in victims {
            let Some(disk) = self.in_force.lock().revive(node, disk) else { continue };
            block_in_place(|| cluster.start(&[node], disk))?;
            self.restart_timer.time(self.stage.bridge.clone(), node, disk);
            sequencers.extend((node.role == crate::bridge::SEQUENCER).then_some(node));
            if self.in_force.lock().is_paused(node) {
                cluster.pause(&[node])?;
            }
            if node == KEELCHAIN_NODE {
                self.restart_miner().await?;
            }
        }
        if self.stage.scenario.cluster.owners_consent {
            restarts::consent_once_asked(cluster, &sequencers).await?;
        }
        Ok(())
    }

    /// Holds the lock while it writes, so that an older cheat plan never replaces a newer one.
    fn publish_cheat_plan(&self) -> anyhow::Result<()> {
        let in_force = self.in_force.lock();
        in_force.cheat_plan().publish(self.stage.bridge.cluster.folder())
    }

    /// Each node has a seed of its own, so that their stalls don't come together.
    fn publish_slow_syncs(&self, nodes: &[NodeId]) -> anyhow::Result<()> {
        let in_force = self.in_force.lock();
        nodes.iter().try_for_each(|&node| {
            let mut seed = DefaultHasher::new();
            (self.stage.scenario.seed, node).hash(&mut seed);
            self.stage.bridge.cluster.slow_syncs(node, &in_force.slow_syncs(node), seed.finish())
        })
    }

    /// Writes an entry for each role among the victims.
    fn record(&self, active: &Active, until_ms: Option<u64>) {
        let on_the_chain = active.victims.is_empty().then_some(&[][..]);
        for victims in by_role(&active.victims).chain(on_the_chain) {
            self.stage.recorder.write(&Entry::Fault(record::Fault {
                from_ms: active.from_ms,
                until_ms,
                role: victims.first().map_or(KEELCHAIN, |id| id.role).to_owned(),
                victims: victims.iter().map(|id| id.index).collect(),
                kind: kind(&active.effect),
            }));
        }
    }
}

fn by_role(nodes: &[NodeId]) -> impl Iterator<Item = &[NodeId]> {
    nodes.chunk_by(|one, next| one.role == next.role)
}

fn kind(effect: &Effect) -> FaultKind {
    match effect {
        Effect::Kill(disk) => FaultKind::Kill { loses_disk: *disk != Disk::Kept },
        Effect::Restart(_) => FaultKind::Kill { loses_disk: false },
        Effect::Replace => FaultKind::Kill { loses_disk: true },
        Effect::Pause => FaultKind::Pause,
        &Effect::Cut { keelchain_only, one_way } => FaultKind::Cut { keelchain_only, one_way },
        Effect::Slow(delay) => FaultKind::Slow { delay_ms: delay.as_millis() as u64 },
        &Effect::SlowSyncs(SlowSyncs { delay_ms, stall_ms, .. }) => {
            FaultKind::SlowSyncs { delay_ms, stall_ms }
        }
        Effect::Cheat(it) => {
            FaultKind::Cheat { how: it.how.iter().map(ToString::to_string).collect() }
        }
        &Effect::OwnNode(NodeFault::Lag { blocks }) => FaultKind::Lag { blocks },
        Effect::OwnNode(NodeFault::Stick) => FaultKind::Stick,
        Effect::OwnNode(NodeFault::Split) => FaultKind::Split,
        Effect::OwnNode(NodeFault::LoseMempool) => FaultKind::LoseMempool,
        Effect::Reorg(reorg) => FaultKind::Reorg { depth: reorg.depth },
        Effect::Fees { times } => FaultKind::Fees { times: *times },
    }
}

fn names(nodes: &[NodeId]) -> String {
    const NAMED_MAX: usize = 5;
    match nodes {
        [] => KEELCHAIN.to_owned(),
        _ if by_role(nodes).count() > 1 => Vec::from_iter(by_role(nodes).map(names)).join(", "),
        [first, ..] if nodes.len() > NAMED_MAX => format!("{} {}s", nodes.len(), first.role),
        _ => nodes.iter().map(ToString::to_string).collect::<Vec<_>>().join(" "),
    }
}
