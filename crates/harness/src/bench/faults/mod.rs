//! Doing a scenario's faults to a running bridge, and undoing them.

mod chain;
mod leader;
mod plan;
mod replacement;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Context;
use audit::record::{self, Entry, FaultKind, Recorder};
use parking_lot::Mutex;
pub use plan::{Occurrence, Plan, Step};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::{JoinSet, block_in_place};

use super::clock::{Clock, now_ms};
use super::load::Users;
use crate::bridge::{Bridge, KEELCHAIN, KEELCHAIN_NODE, USERS};
use crate::cheats::{Order, Plot};
use crate::cluster::{Disk, LinkFault, NodeId};
use crate::scenario::{Effect, Victims};

/// Faults come this far into their block, so that they don't race the miner.
const OFFSET_BLOCKS: f64 = 0.05;

/// The faults of one run.
pub(super) struct Faults {
    bridge: Arc<Bridge>,
    users: Arc<Users>,
    recorder: Arc<Recorder>,
    clock: Clock,
    plan: Plan,
    state: Mutex<State>,
}

struct State {
    /// By their occurrence's index.
    active: BTreeMap<usize, Active>,
    /// The disk that a node will start on, once the last of several kills on it is undone.
    disks: BTreeMap<NodeId, Disk>,
    injected: usize,
    is_done: bool,
    random: StdRng,
}

struct Active {
    from_ms: u64,
    victims: Vec<NodeId>,
    link: Option<LinkFault>,
}

impl Faults {
    pub fn new(
        (bridge, users): (Arc<Bridge>, Arc<Users>),
        (plan, seed): (Plan, u64),
        clock: Clock,
        recorder: Arc<Recorder>,
    ) -> Arc<Self> {
        let (active, disks, random) =
            (BTreeMap::new(), BTreeMap::new(), StdRng::seed_from_u64(!seed));
        let state = Mutex::new(State { active, disks, injected: 0, is_done: false, random });
        Arc::new(Self { bridge, users, recorder, clock, plan, state })
    }

    /// Takes the plan's steps. One that fails is reported, and doesn't count as injected.
    pub async fn run(self: Arc<Self>) {
        let mut slow_steps = JoinSet::new();
        for &(block, step) in &self.plan.steps {
            self.clock.wait_until(block as f64 + OFFSET_BLOCKS).await;
            let (faults, (done, is_done)) = (self.clone(), tokio::sync::oneshot::channel::<()>());
            slow_steps.spawn(async move {
                if let Err(error) = faults.take(step).await {
                    eprintln!("block {block}: {step:?} failed: {error:#}");
                }
                drop(done);
            });
            // A step may wait for a handoff or for Keelchain, but holds up others for a block at most.
            if !matches!(step, Step::CopyDisk(_)) {
                let _late = tokio::time::timeout(self.clock.block, is_done).await;
            }
        }
        slow_steps.join_all().await;
        self.state.lock().is_done = true;
    }

    /// Whether every step has been taken.
    pub fn is_done(&self) -> bool {
        self.state.lock().is_done
    }

    /// How many faults were planned, and how many injected.
    pub fn counts(&self) -> (usize, usize) {
        (self.plan.occurrences.len(), self.state.lock().injected)
    }

    /// The nodes that are under a fault.
    pub fn victims(&self) -> BTreeSet<NodeId> {
        self.victims_of(|_| true)
    }

    /// Records the faults that were never undone.
    pub fn finish(&self) {
        let active = std::mem::take(&mut self.state.lock().active);
        active.into_iter().for_each(|(index, active)| self.record(index, active, None));
    }

    async fn take(&self, step: Step) -> anyhow::Result<()> {
        match step {
            Step::CopyDisk(node) => block_in_place(|| self.bridge.cluster.copy_disk(node)),
            Step::Start(index) => self.start(index).await,
            Step::Undo(index) => self.undo(index).await,
        }
    }

    async fn start(&self, index: usize) -> anyhow::Result<()> {
        let Occurrence { start, effect, .. } = &self.plan.occurrences[index];
        let victims = self.choose(&self.plan.occurrences[index]).await?;
        let active = Active { from_ms: now_ms(), victims: victims.clone(), link: None };
        self.state.lock().active.insert(index, active);
        let (cluster, mut link) = (&self.bridge.cluster, None);
        match effect {
            Effect::Kill(_) => block_in_place(|| cluster.kill(&victims)),
            Effect::Pause => block_in_place(|| cluster.pause(&victims))?,
            Effect::Cut { keelchain_only, one_way } => {
                let everyone = [cluster.nodes(), vec![USERS]].concat();
                let others = if *keelchain_only { vec![KEELCHAIN_NODE] } else { everyone };
                link = Some(cluster.links()?.cut(&victims, &others, *one_way));
            }
            Effect::Slow(delay) => link = Some(cluster.links()?.delay(&victims, *delay)),
            Effect::Cheat(_) => self.publish_plot()?,
            Effect::Replace => self.replace(*victims.first().context("it has no victim")?).await?,
            Effect::Reorg(reorg) => self.reorg(*reorg).await?,
            Effect::Fees { .. } => self.set_strangers().await?,
        }
        eprintln!("block {start}: {:?} on {}", kind(effect), names(&victims));
        let mut state = self.state.lock();
        state.injected += 1;
        if let Effect::Reorg(_) | Effect::Replace = effect {
            state
                .active
                .remove(&index)
                .into_iter()
                .for_each(|it| self.record(index, it, Some(now_ms())));
        }
        state.active.entry(index).and_modify(|active| active.link = link);
        Ok(())
    }

    async fn undo(&self, index: usize) -> anyhow::Result<()> {
        let Some(active) = self.state.lock().active.remove(&index) else { return Ok(()) };
        let (cluster, effect) = (&self.bridge.cluster, &self.plan.occurrences[index].effect);
        let undone = async {
            match effect {
                Effect::Kill(disk) => self.restart(&active.victims, *disk).await,
                Effect::Pause => {
                    let held = self.victims_of(|effect| *effect == Effect::Pause);
                    let free = active.victims.iter().copied().filter(|id| !held.contains(id));
                    block_in_place(|| cluster.resume(&Vec::from_iter(free)))
                }
                Effect::Cut { .. } | Effect::Slow(_) => {
                    cluster.links()?.undo(active.link.context("it never started")?);
                    Ok(())
                }
                Effect::Fees { .. } => self.set_strangers().await,
                Effect::Cheat(_) => self.publish_plot(),
                Effect::Reorg(_) | Effect::Replace => Ok(()),
            }
        };
        let undone = undone.await;
        self.record(index, active, Some(now_ms()));
        // A fault that was left half done is not the one that the file asked for.
        undone.inspect_err(|_| self.state.lock().injected -= 1)
    }

    /// Tells the cheats of the faults that are on now.
    fn publish_plot(&self) -> anyhow::Result<()> {
        let (state, mut plot) = (self.state.lock(), Plot::default());
        for (index, active) in &state.active {
            match &self.plan.occurrences[*index].effect {
                Effect::Cheat(cheat) => plot.orders.extend(active.victims.iter().map(|id| Order {
                    role: id.role.to_owned(),
                    index: id.index,
                    cheat: cheat.clone(),
                })),
                Effect::Fees { times } => {
                    plot.fee_spike = Some(times.max(plot.fee_spike.unwrap_or(0.0)));
                }
                _ => {}
            }
        }
        plot.publish(self.bridge.cluster.folder())
    }

    /// Starts the victims that no other kill is on, and leaves any other fault on them in force.
    async fn restart(&self, victims: &[NodeId], disk: Disk) -> anyhow::Result<()> {
        let dead = self.victims_of(|effect| matches!(effect, Effect::Kill(_)));
        let paused = self.victims_of(|effect| *effect == Effect::Pause);
        for &node in victims {
            if disk != Disk::Kept {
                self.state.lock().disks.insert(node, disk);
            }
            if !dead.contains(&node) {
                let disk = self.state.lock().disks.remove(&node).unwrap_or_default();
                block_in_place(|| self.bridge.cluster.start(&[node], disk))?;
                if paused.contains(&node) {
                    self.bridge.cluster.pause(&[node])?;
                }
                if node == KEELCHAIN_NODE {
                    self.restart_miner().await?;
                }
            }
        }
        Ok(())
    }

    /// The victims drawn ahead, with others in place of any that a fault on the leader has hit.
    async fn choose(&self, occurrence: &Occurrence) -> anyhow::Result<Vec<NodeId>> {
        if occurrence.victims == Victims::Leader {
            return Ok(vec![self.leader().await?]);
        }
        let mut busy = self.victims();
        busy.remove(&KEELCHAIN_NODE);
        let (lost, mut victims): (Vec<_>, Vec<_>) =
            occurrence.drawn.iter().partition(|id| busy.contains(id));
        busy.extend(&victims);
        let random = &mut self.state.lock().random;
        victims.extend(plan::draw(&occurrence.possible, &busy, lost.len(), random)?);
        Ok(victims)
    }

    fn victims_of(&self, is_wanted: impl Fn(&Effect) -> bool) -> BTreeSet<NodeId> {
        let state = self.state.lock();
        let active =
            state.active.iter().filter(|(it, _)| is_wanted(&self.plan.occurrences[**it].effect));
        active.flat_map(|(_, active)| &active.victims).copied().collect()
    }

    fn record(&self, index: usize, active: Active, until_ms: Option<u64>) {
        self.recorder.write(&Entry::Fault(record::Fault {
            from_ms: active.from_ms,
            until_ms,
            role: active.victims.first().map_or(KEELCHAIN, |id| id.role).to_owned(),
            victims: active.victims.iter().map(|id| id.index).collect(),
            kind: kind(&self.plan.occurrences[index].effect),
        }));
    }
}

fn kind(effect: &Effect) -> FaultKind {
    match effect {
        Effect::Kill(disk) => FaultKind::Kill { loses_disk: *disk != Disk::Kept },
        Effect::Replace => FaultKind::Kill { loses_disk: true },
        Effect::Pause => FaultKind::Pause,
        &Effect::Cut { keelchain_only, one_way } => FaultKind::Cut { keelchain_only, one_way },
        Effect::Slow(delay) => FaultKind::Slow { delay_ms: delay.as_millis() as u64 },
        Effect::Cheat(it) => {
            FaultKind::Cheat { how: it.how.iter().map(ToString::to_string).collect() }
        }
        Effect::Reorg(reorg) => FaultKind::Reorg { depth: reorg.depth },
        Effect::Fees { times } => FaultKind::Fees { times: *times },
    }
}

fn names(nodes: &[NodeId]) -> String {
    const NAMED_MAX: usize = 5;
    match nodes {
        [] => KEELCHAIN.to_owned(),
        [first, ..] if nodes.len() > NAMED_MAX => format!("{} {}s", nodes.len(), first.role),
        _ => nodes.iter().map(ToString::to_string).collect::<Vec<_>>().join(" "),
    }
}
