//! A small bridge under load, with one guard, and a false claim to try it with.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use harness::bench::Run;
use harness::bridge::{Bridge, OPERATOR, PUBLIC_FILE, SEQUENCER, WATCHER};
use harness::cheats::CheatPlan;
use harness::cluster::{CONFIG_FILE, Cluster, Disk, NodeId};
use harness::quay::{RELAY, add_relay};
use harness::scenario::{Scenario, Victims};
use quay_state::keys;
use tokio::process::Command;

pub const FERRY: &str = env!("CARGO_BIN_EXE_ferry");
const PATIENCE: Duration = Duration::from_secs(90);
pub const A_SEQUENCER: NodeId = NodeId { role: SEQUENCER, index: 3 };
pub const THE_RELAY: NodeId = NodeId { role: RELAY, index: 0 };

pub struct Rig {
    pub bridge: Arc<Bridge>,
    /// The only node that challenges.
    pub guard: NodeId,
    cheat_plan: CheatPlan,
}

/// Plays the load beside `trial`, with a guard of this role, and has the audit pass.
pub async fn play(role: &str, faketime: Option<PathBuf>, trial: impl AsyncFnOnce(&Rig)) {
    let here = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/machines");
    let mut scenario = Scenario::load(&here.join("load.toml")).unwrap();
    if let (OPERATOR, Victims::Drawn(_, count)) = (role, &mut scenario.faults[0].victims) {
        (*count, scenario.cluster.watchers) = (*count - 1, 0);
    }
    let out = tempfile::tempdir().unwrap();
    let (program, library) = (out.path().join("ferry"), faketime.unwrap_or_default());
    let variables = format!("FERRY='{FERRY}' FAKETIME_LIBRARY='{}'", library.display());
    let script = include_str!("node.sh").replacen('\n', &format!("\n{variables}\n"), 1);
    std::fs::write(&program, script).unwrap();
    std::fs::set_permissions(&program, PermissionsExt::from_mode(0o755)).unwrap();
    let errand = async |bridge| {
        trial(&Rig::new(bridge).await).await;
        Ok(())
    };
    let run = Run::new(scenario, &[]).unwrap();
    let report = run.play_beside(&program, out.path(), errand).await.unwrap();
    assert!(report.passed(), "{report}");
}

/// Looks again and again until there is something.
pub async fn until<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(seen) = look().await {
            return seen;
        }
        assert!(started.elapsed() < PATIENCE, "waited in vain for {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

impl Rig {
    async fn new(bridge: Arc<Bridge>) -> Self {
        let cluster = &bridge.cluster;
        let read = async || std::fs::read(cluster.folder().join("plot.json")).ok();
        let cheat_plan: CheatPlan =
            serde_json::from_slice(&until("the cheat plan", read).await).unwrap();
        let is_honest = |id: &NodeId| cheat_plan.orders.iter().all(|order| order.index != id.index);
        let operator = cluster.nodes_of(OPERATOR).into_iter().find(is_honest);
        let guard = operator.unwrap_or(NodeId { role: WATCHER, index: 0 });
        let upstream = cluster.nodes_of(SEQUENCER).into_iter().map(|id| cluster.url(id));
        add_relay(cluster, THE_RELAY, upstream.collect(), None).unwrap();
        let rig = Self { bridge, guard, cheat_plan };
        rig.restart(THE_RELAY).await;
        rig
    }

    pub fn cluster(&self) -> &Cluster {
        &self.bridge.cluster
    }

    pub async fn restart(&self, node: NodeId) {
        self.cluster().start(&[node], Disk::Kept).unwrap();
        self.cluster().wait_ready(&[node], PATIENCE).await.unwrap();
    }

    pub async fn until_alarm(&self, node: NodeId, alarm: &str, is_raised: bool) {
        let look = async || {
            let health = self.cluster().health(node).await.ok()?;
            (health.alarms.contains_key(alarm) == is_raised).then_some(())
        };
        until(&format!("{alarm} on {node} to be {is_raised}"), look).await;
    }

    /// What `ferry doctor` says of a node that it fails.
    pub async fn diagnosis(&self, node: NodeId) -> String {
        let config = self.cluster().folder_of(node).join(CONFIG_FILE);
        complaint(Command::new(FERRY).arg("doctor").arg("--config").arg(config)).await
    }

    /// `/health`, `ferry status` and `ferry doctor` must all fail, and name the alarm.
    pub async fn assert_all_report(&self, node: NodeId, alarm: &str) {
        self.until_alarm(node, alarm, true).await;
        let url = self.cluster().url(node);
        assert_eq!(reqwest::get(format!("{url}/health")).await.unwrap().status(), 503);
        let mut status = Command::new(FERRY);
        status.args(["status", "--network", PUBLIC_FILE, "--node", &url]);
        let status = complaint(status.current_dir(self.cluster().folder())).await;
        for said in [status, self.diagnosis(node).await] {
            assert!(said.contains(&format!("raises {alarm}")), "{said}");
        }
    }

    /// How many lots have ever been planned.
    pub async fn lots(&self) -> u64 {
        let public = &self.bridge.public;
        let quay = quay_client::Client::new(public.network.clone(), &public.quay_urls).unwrap();
        quay.read(&keys::counters(&())).await.unwrap().value.unwrap().lots
    }

    pub async fn pass_blocks(&self, blocks: u32) {
        let height = async || self.bridge.keelchain.tip().await.unwrap().height;
        let end = height().await + blocks;
        until("blocks", async || (height().await >= end).then_some(())).await;
    }

    /// One operator starts claiming every lot that it can.
    pub async fn start_false_claims(&self) {
        let mut cheat_plan = self.cheat_plan.clone();
        let how = std::mem::take(&mut cheat_plan.orders[0].cheat.how);
        cheat_plan.publish(self.cluster().folder()).unwrap();
        self.pass_blocks(2).await;
        (cheat_plan.orders[0].cheat.how, cheat_plan.orders[0].cheat.claims) = (how, None);
        cheat_plan.publish(self.cluster().folder()).unwrap();
    }

    /// Returns when the guard has seen more than `lots` false claims, and none is open.
    pub async fn assert_challenges_more_than(&self, lots: u64) {
        self.start_false_claims().await;
        let open =
            async || self.cluster().health(self.guard).await.ok()?.details["open_claims"].as_u64();
        until("false claims", async || open().await.filter(|open| *open > lots)).await;
        self.cheat_plan.publish(self.cluster().folder()).unwrap();
        until("Challenges", async || open().await.filter(|open| *open == 0)).await;
    }
}

async fn complaint(command: &mut Command) -> String {
    let output = command.output().await.unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success(), "{said}");
    said
}
