//! One run: a fresh cluster, the load and the faults, the drain, and the record of it all.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use audit::record::{Entry, Recorder, Start};

use futures::{FutureExt, TryFutureExt};
use tokio::task::JoinSet;
use tx_graph::Coin;

use super::clock::{Clock, now_ms};
use super::crowd::Crowd;
use super::evidence::{CLUSTER_FOLDER, Evidence};
use super::faults::{FaultPlan, Faults};
use super::ledger_recorder::{LedgerRecorder, record_archive};
use super::load::{Demand, Users};
use super::meter::{self, Meter};
use super::progress::Progress;
use super::report::{self, Measured, Report};
use super::stage::BenchStage;
use super::statements::Statements;
use super::timeline;
use crate::bridge::{Blueprint, Bridge, KEELCHAIN_NODE, Override};
use crate::cheats::{self, Corruptible};
use crate::cluster::{Cluster, Disk, HostList};
use crate::scenario::{Effect, Role, Scenario, Victims};

const RESTART_TIMEOUT: Duration = Duration::from_secs(60);

/// A scenario that has been found fit to run.
#[derive(Debug, Clone)]
pub struct Run {
    scenario: Scenario,
    blueprint: Blueprint,
    plan: FaultPlan,
    may_give_up: bool,
    keeps_disks: bool,
    keeps_timeline: bool,
    are_users_first: bool,
    hosts: Option<HostList>,
}

impl Run {
    /// Makes every check that needs no cluster.
    pub fn new(scenario: Scenario, overrides: &[Override]) -> anyhow::Result<Self> {
        let (blueprint, plan) = (scenario.blueprint(overrides)?, FaultPlan::draw(&scenario)?);
        report::check_limits(&scenario, &blueprint)?;
        let (may_give_up, keeps_disks, keeps_timeline, are_users_first, hosts) = Default::default();
        Ok(Self {
            scenario,
            blueprint,
            plan,
            may_give_up,
            keeps_disks,
            keeps_timeline,
            are_users_first,
            hosts,
        })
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

    /// The same run, which writes `timeline.csv` or doesn't.
    #[must_use]
    pub fn keeping_timeline(self, keeps_timeline: bool) -> Self {
        Self { keeps_timeline, ..self }
    }

    /// The same run, in which the users and Keelchain have priority over the nodes, or don't.
    #[must_use]
    pub fn putting_users_first(self, are_users_first: bool) -> Self {
        Self { are_users_first, ..self }
    }

    /// The same run, with its nodes on other machines. Faults fall on those that stay on this one.
    pub fn on_hosts(mut self, mut hosts: HostList) -> anyhow::Result<Self> {
        let nodes = &mut self.blueprint.keelchain_nodes;
        nodes.share_a_process = false;
        hosts.beside.extend(
            nodes.followers().into_iter().filter_map(|id| Some((id, nodes.member_of(id)?))),
        );
        ensure!(
            self.scenario.regions.is_empty(),
            "with --hosts there is no [[region]]; the machines' own links count"
        );
        let faults = &self.scenario.faults;
        ensure!(
            !faults.iter().any(|fault| matches!(fault.effect, Effect::Replace)),
            "with --hosts there is no `replace`; do that to the machines"
        );
        let sequencers = self.scenario.nodes_of(Role::Sequencer);
        ensure!(
            faults.iter().all(|fault| fault.victims != Victims::Leader)
                || sequencers.iter().all(|id| hosts.host_of(*id).is_none()),
            "with --hosts, `who` needs every sequencer on this machine, since any of them may lead"
        );
        let plan = FaultPlan::draw_among(&self.scenario, |id| hosts.host_of(id).is_none())
            .context("with --hosts, faults fall only on the nodes that no host has room for")?;
        Ok(Self { plan, hosts: Some(hosts), ..self })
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
        let evidence = Evidence::begin(folder)?;
        let demand = Demand::draw(&self.scenario, &self.blueprint.settings);
        let (bridge, coins) = self.found(program, folder, &demand).await?;
        let recorder = Arc::new(Recorder::create(folder)?);
        let mut ledger_recorder = LedgerRecorder::start(&bridge, recorder.clone())?;
        self.start_nodes(&bridge).await?;
        let crowd = Crowd::gather(&self.scenario, &bridge, &self.plan).await?;

        let meter = Meter::start(&bridge.cluster);
        bridge.start_mining().await?;
        let clock = Clock::start(self.scenario.block(), self.plan.lead_in_blocks());
        let stage =
            BenchStage { scenario: self.scenario.into(), bridge: bridge.into(), recorder, clock };
        let users = Users::new(&stage)?;
        record_start(&stage, &users);
        // Just after the load, so that the copy slows no request that is timed.
        ledger_recorder.snapshot_at(&stage, stage.scenario.blocks + 1);
        let faults = Faults::new(
            stage.clone(),
            users.clone(),
            self.plan,
            ledger_recorder.last_proposer.clone(),
        );
        let (load, mut mischief) = (users.start(demand, coins), JoinSet::new());
        mischief.spawn(faults.clone().run());
        if self.keeps_timeline {
            let file = std::fs::File::create(folder.join(timeline::TIMELINE_FILE))?;
            let keeping = timeline::keep(stage.clone(), users.clone(), file);
            mischief.spawn(keeping.unwrap_or_else(|error| eprintln!("no timeline: {error}")));
        }
        let statements = Statements::open(&stage, folder)?;
        if let Some(statements) = statements.clone() {
            mischief.spawn(statements.keep_asking(stage.scenario.block()));
        }

        let has_errand = &AtomicBool::new(true);
        let errand =
            errand(stage.bridge.clone()).inspect(|_| has_errand.store(false, Ordering::Relaxed));
        let progress = Progress { stage: &stage, users: &users, faults: &faults, has_errand };
        let (drain, ()) = tokio::try_join!(progress.see_out(self.may_give_up), errand)?;

        stage.recorder.write(&Entry::End { at_ms: now_ms() });
        let reading = meter.read(&stage.bridge.cluster);
        mischief.shutdown().await;
        users.stop(load).await;
        faults.finish();
        let measured = Measured {
            reading,
            hearing: crowd.disperse(users.take_payments()).await?,
            drain,
            ..wind_up(&stage, ledger_recorder, statements, &users, &faults).await?
        };
        let report = Report::make(&stage.scenario, &stage.bridge.blueprint, measured, folder)?;
        report.save(folder)?;
        if report.passed() {
            evidence.dismiss()?;
        }
        Ok(report)
    }

    /// A bridge with stake outputs enough for `demand`, and the coins that its deposits are paid
    /// from.
    async fn found(
        &self,
        program: &Path,
        folder: &Path,
        demand: &Demand,
    ) -> anyhow::Result<(Bridge, Vec<Coin>)> {
        let blueprint = Blueprint {
            deposits: demand.coins.len() as u64,
            inflow: demand.coins.iter().map(|coin| coin.value).sum(),
            ..self.blueprint.clone()
        };
        let began = Instant::now();
        let founded =
            Bridge::found(self.fresh_cluster(program, folder)?, blueprint, &demand.coins).await?;
        eprintln!("founded in {:.1?}", began.elapsed());
        Ok(founded)
    }

    fn fresh_cluster(&self, program: &Path, folder: &Path) -> anyhow::Result<Cluster> {
        let nodes = folder.join(CLUSTER_FOLDER);
        if nodes.exists() {
            std::fs::remove_dir_all(&nodes)
                .with_context(|| format!("can't clear {}", nodes.display()))?;
        }
        let _none_yet = std::fs::remove_file(folder.join(report::REPORT_FILE));
        let mut cluster = Cluster::new(program, &nodes)?.keeping_disks(self.keeps_disks);
        if self.are_users_first {
            cluster = cluster.with_nice(&meter::ROLES);
        }
        let proxied = self.plan.nodes_with_link_faults();
        if !proxied.is_empty() || !self.scenario.regions.is_empty() {
            cluster = cluster.with_links_of(proxied, self.scenario.geography()?)?;
        }
        match &self.hosts {
            Some(hosts) => cluster.with_hosts(hosts.clone()),
            None => Ok(cluster),
        }
    }

    async fn start_nodes(&self, bridge: &Bridge) -> anyhow::Result<()> {
        let (cluster, began) = (&bridge.cluster, Instant::now());
        self.plan.possible_cheats().into_iter().for_each(|id| Corruptible::recruit(cluster, id));
        let slow_disks = self.plan.nodes_with_slow_syncs();
        cluster.preload_slow_syncs(&slow_disks)?;
        if slow_disks.contains(&KEELCHAIN_NODE) {
            cluster.start(&[KEELCHAIN_NODE], Disk::Kept)?;
            cluster.wait_ready(&[KEELCHAIN_NODE], RESTART_TIMEOUT).await?;
        }
        bridge.start_nodes().await?;
        cluster.check_slow_syncs_loaded(&slow_disks)?;
        eprintln!("{} nodes ready in {:.1?}", cluster.nodes().len(), began.elapsed());
        cluster.hear_hosts().await;
        Ok(())
    }
}

fn record_start(BenchStage { scenario, recorder, clock, .. }: &BenchStage, users: &Users) {
    recorder.write(&Entry::Start(Start {
        at_ms: clock.ms_at(0.0),
        blocks: scenario.blocks,
        block_ms: scenario.keelchain.block_ms,
        users_script: users.script(),
        has_spare_nodes: scenario.keelchain.spare_node,
    }));
}

/// Closes the record and stops the nodes. Returns what can be measured once the users have gone.
async fn wind_up(
    stage: &BenchStage,
    ledger_recorder: LedgerRecorder,
    statements: Option<Arc<Statements>>,
    users: &Users,
    faults: &Faults,
) -> anyhow::Result<Measured> {
    let (cluster, clock) = (&stage.bridge.cluster, stage.clock);
    let crash =
        cluster.check_none_crashed().and_then(|()| cluster.check_none_outlived_a_crash()).err();
    let mut seen = users.quay_height();
    if let Some(statements) = statements {
        seen = seen.max(statements.close().await);
    }
    let history = ledger_recorder.finish(&stage.bridge, seen).await?;
    cluster.stop().await;
    // The audit refuses a record that lacks leaves, unless it shows a fork.
    if let Err(error) = tokio::task::block_in_place(|| record_archive(&stage.recorder)) {
        eprintln!("can't rebuild Quay's archive: {error}");
    }
    stage.recorder.finish().context("can't write the record")?;
    Ok(Measured {
        pace: meter::pace(&history, clock.ms_at(0.0)..clock.ms_at(stage.scenario.blocks.into())),
        faults: faults.counts(),
        restarts: faults.restarts(),
        attempts: cheats::attempts(cluster),
        slowed_syncs: cluster.slowed_syncs(),
        unfunded: users.unfunded(),
        crash,
        ..Measured::default()
    })
}
