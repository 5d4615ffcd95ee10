//! One run: a fresh cluster, the load and the faults, the drain, and the record of it all.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use audit::record::{Entry, Recorder, Start};
use bitcoin::Amount;
use futures::FutureExt;
use graph::Claimant;
use tokio::task::JoinSet;

use super::chronicle::Chronicle;
use super::clock::{Clock, now_ms};
use super::faults::{Faults, Plan};
use super::load::{Demand, OpenClaim, Users};
use super::meter::{self, Meter};
use super::report::{self, Measured, Report};
use crate::bridge::{Blueprint, Bridge, Override};
use crate::cheats::{self, Corruptible};
use crate::cluster::{Cluster, HostList};
use crate::scenario::{Role, Scenario};

const CLUSTER_FOLDER: &str = "cluster";
/// An operator claims a block or two after its payout is buried, so the drain waits this long for more.
const QUIET_BLOCKS: u32 = 4;
/// The drain counts mined blocks. If Keelchain is down, it ends after this many times their time.
const DRAIN_TIMES_MAX: f64 = 2.0;
const BLOCKS_A_PROGRESS_LINE: u32 = 5;

/// A scenario that has been found fit to run.
#[derive(Debug, Clone)]
pub struct Run {
    scenario: Scenario,
    blueprint: Blueprint,
    plan: Plan,
    may_give_up: bool,
    keeps_disks: bool,
    hosts: Option<HostList>,
}

impl Run {
    /// Makes every check that needs no cluster.
    pub fn new(scenario: Scenario, overrides: &[Override]) -> anyhow::Result<Self> {
        let (blueprint, plan) = (scenario.blueprint(overrides)?, Plan::draw(&scenario)?);
        report::check_limits(&scenario, &blueprint)?;
        Ok(Self { scenario, blueprint, plan, may_give_up: false, keeps_disks: false, hosts: None })
    }

    /// The same run with every rate multiplied by `load`.
    #[must_use]
    pub fn at_load(&self, load: f64) -> Self {
        Self { scenario: self.scenario.at_load(load), ..self.clone() }
    }

    /// The same run, which ends with an error and no report once it is far over a limit on a wait.
    #[must_use]
    pub fn giving_up_early(self) -> Self {
        Self { may_give_up: true, ..self }
    }

    /// The same run, which leaves the nodes' disks behind or deletes them.
    #[must_use]
    pub fn keeping_disks(self, keeps_disks: bool) -> Self {
        Self { keeps_disks, ..self }
    }

    /// The same run, with its nodes on other machines.
    pub fn on_hosts(self, hosts: HostList) -> anyhow::Result<Self> {
        ensure!(
            self.scenario.faults.iter().all(|fault| fault.victims.role().is_none()),
            "with --hosts only `reorg` and `fees` can be played; do other faults to the machines"
        );
        Ok(Self { hosts: Some(hosts), ..self })
    }

    /// Plays the scenario on nodes that run `program`, and audits it. `folder` gets the record, the
    /// report and the nodes' logs. It needs a runtime with several threads.
    pub async fn play(self, program: &Path, folder: &Path) -> anyhow::Result<Report> {
        self.play_beside(program, folder, async |_| Ok(())).await
    }

    /// As [`Run::play`], while `errand` does what a scenario can't say. The drain waits for it, and
    /// its error is the run's.
    pub async fn play_beside(
        self,
        program: &Path,
        folder: &Path,
        errand: impl AsyncFnOnce(Arc<Bridge>) -> anyhow::Result<()>,
    ) -> anyhow::Result<Report> {
        let Self { scenario, mut blueprint, plan, may_give_up, keeps_disks, hosts } = self;
        let demand = Demand::draw(&scenario, &blueprint.settings);
        blueprint.deposits = demand.coins.len() as u64;
        blueprint.inflow = demand.coins.iter().map(|coin| coin.value).sum::<Amount>();

        let began = Instant::now();
        let cluster = fresh_cluster(program.into(), folder, &plan)?.keeping_disks(keeps_disks);
        let cluster = match hosts {
            Some(hosts) => cluster.with_hosts(hosts)?,
            None => cluster,
        };
        let (bridge, coins) = Bridge::found(cluster, blueprint, &demand.coins).await?;
        eprintln!("founded after {:.1?}", began.elapsed());
        let (bridge, recorder) = (Arc::new(bridge), Arc::new(Recorder::create(folder)?));
        let mut chronicle = Chronicle::start(&bridge, recorder.clone())?;
        plan.possible_cheats().into_iter().for_each(|id| Corruptible::recruit(&bridge.cluster, id));
        bridge.start_nodes().await?;
        eprintln!("{} nodes ready after {:.1?}", bridge.cluster.nodes().len(), began.elapsed());

        bridge.cluster.hear_hosts().await;
        let meter = Meter::start(&bridge.cluster);
        bridge.start_mining().await?;
        let clock = Clock::start(scenario.block(), plan.lead_in_blocks());
        let users = Users::new(&bridge, &scenario, clock, recorder.clone())?;
        let (at_ms, blocks, block_ms) =
            (clock.ms_at(0.0), scenario.blocks, scenario.keelchain.block_ms);
        recorder.write(&Entry::Start(Start {
            at_ms,
            blocks,
            block_ms,
            users_script: users.script(),
        }));
        // Just after the load, so that the copy slows no request that is timed.
        chronicle.snapshot_at(bridge.clone(), clock, blocks + 1);
        let faults = Faults::new(
            (bridge.clone(), users.clone()),
            (plan, scenario.seed),
            clock,
            recorder.clone(),
        );
        let (load, mut mischief) = (users.start(demand, coins), JoinSet::new());
        mischief.spawn(faults.clone().run());

        let has_errand = AtomicBool::new(true);
        let stage = Stage {
            scenario: &scenario,
            bridge: &bridge,
            users: &users,
            faults: &faults,
            clock,
            has_errand: &has_errand,
        };
        let errand = errand(bridge.clone()).inspect(|_| has_errand.store(false, Ordering::Relaxed));
        let (drained_blocks, ()) = tokio::try_join!(stage.see_out(may_give_up), errand)?;
        recorder.write(&Entry::End { at_ms: now_ms() });
        let reading = meter.read(&bridge.cluster);
        mischief.shutdown().await;
        users.stop(load).await;
        faults.finish();
        let crash = bridge.cluster.check_none_crashed().err();
        let crash = crash.or_else(|| bridge.cluster.check_none_outlived_a_crash().err());
        let history = chronicle.finish(&bridge, users.quay_height()).await?;
        recorder.finish().context("can't write the record")?;
        bridge.cluster.stop().await;

        let pace = meter::pace(&history, at_ms..clock.ms_at(blocks.into()));
        let (faults, unfunded) = (faults.counts(), users.unfunded());
        let attempts = cheats::attempts(&bridge.cluster);
        let measured =
            Measured { attempts, reading, pace, faults, unfunded, drained_blocks, crash };
        let report = Report::make(&scenario, &bridge.blueprint, measured, folder)?;
        report.save(folder)?;
        Ok(report)
    }
}

/// A run under way.
struct Stage<'a> {
    scenario: &'a Scenario,
    bridge: &'a Bridge,
    users: &'a Users,
    faults: &'a Faults,
    clock: Clock,
    has_errand: &'a AtomicBool,
}

impl Stage<'_> {
    /// Waits out the load and the drain, and returns how many blocks the drain took.
    async fn see_out(&self, may_give_up: bool) -> anyhow::Result<u32> {
        let Scenario { blocks, drain_blocks, .. } = *self.scenario;
        for block in 1..=blocks {
            self.clock.wait_until(block.into()).await;
            self.show(block);
            if let Some(key) = self.users.hopeless_limit().filter(|_| may_give_up) {
                bail!("by block {block}, too many waits were over the limit on {key}");
            }
        }
        let (load_tip, mut busy_tip) = (self.users.tip(), self.users.tip());
        let last_block = blocks + (f64::from(drain_blocks) * DRAIN_TIMES_MAX) as u32;
        for block in blocks + 1..=last_block {
            // Halfway through a block, what the last one set off has settled.
            self.clock.wait_until(f64::from(block) + 0.5).await;
            self.show(block);
            let tip = self.users.tip();
            if self.users.waiting() != [0; 3]
                || self.awaited_claims() > 0
                || !self.faults.is_done()
                || self.has_errand.load(Ordering::Relaxed)
            {
                busy_tip = tip;
            }
            if tip.since(busy_tip) >= QUIET_BLOCKS || tip.since(load_tip) >= drain_blocks {
                break;
            }
        }
        Ok(self.users.tip().since(load_tip))
    }

    /// A sound operator must see its claim through. Any other's is waited for while it could still
    /// be challenged, and a little longer to see whether it is taken.
    fn awaited_claims(&self) -> usize {
        let (params, victims) = (&self.bridge.blueprint.settings.params, self.faults.victims());
        let is_awaited = |claim: &&OpenClaim| {
            let is_sound = matches!(claim.claimant, Claimant::Operator(id) if !victims.contains(&Role::Operator.node(id.0.into())));
            is_sound || claim.depth <= u32::from(params.take_blocks + params.burial_blocks)
        };
        self.users.open_claims().iter().filter(is_awaited).count()
    }

    fn show(&self, block: u32) {
        if block.is_multiple_of(BLOCKS_A_PROGRESS_LINE) {
            let [requests, deposits, withdrawals] = self.users.waiting();
            eprintln!(
                "block {block}: Keelchain at {}, Quay at {}; open: {requests} requests, {deposits} \
                 deposits, {withdrawals} withdrawals, {} claims",
                self.users.tip(),
                self.users.quay_height(),
                self.awaited_claims(),
            );
        }
    }
}

fn fresh_cluster(program: PathBuf, folder: &Path, plan: &Plan) -> anyhow::Result<Cluster> {
    let nodes = folder.join(CLUSTER_FOLDER);
    if nodes.exists() {
        std::fs::remove_dir_all(&nodes)
            .with_context(|| format!("can't clear {}", nodes.display()))?;
    }
    let _none_yet = std::fs::remove_file(folder.join(report::REPORT_FILE));
    let (cluster, proxied) = (Cluster::new(program, &nodes)?, plan.nodes_with_link_faults());
    if proxied.is_empty() { Ok(cluster) } else { cluster.with_links_of(proxied) }
}
