//! A small bridge, and the command line of someone who looks after it.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use harness::bridge::{Blueprint, Bridge, KEELCHAIN_NODE, PUBLIC_FILE};
use harness::cluster::{Cluster, Disk, NodeId};
use harness::playground::Playground;
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;

pub const FERRY: &str = env!("CARGO_BIN_EXE_ferry");
pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Site {
    pub bridge: Arc<Bridge>,
    pub folder: TempDir,
}

impl Site {
    /// Only Keelchain runs, and mines on demand.
    pub async fn found(blueprint: Blueprint) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let cluster = Cluster::new(FERRY, folder.path()).unwrap();
        let bridge = Arc::new(Bridge::found(cluster, blueprint, &[]).await.unwrap().0);
        Self { bridge, folder }
    }

    /// Starts every node, and a relay.
    pub async fn start(&self) {
        self.bridge.start_nodes().await.unwrap();
        let listen = self.bridge.cluster.new_address().unwrap();
        Playground::open(self.bridge.clone(), listen, node_runtime::Shutdown::new()).await.unwrap();
    }

    pub async fn lose_the_mempool(&self) {
        let cluster = &self.bridge.cluster;
        cluster.kill(&[KEELCHAIN_NODE]);
        cluster.start(&[KEELCHAIN_NODE], Disk::Kept).unwrap();
        cluster.wait_ready(&[KEELCHAIN_NODE], PATIENCE).await.unwrap();
    }

    pub fn config(&self, node: NodeId) -> PathBuf {
        self.bridge.cluster.folder_of(node).join("config.toml")
    }

    /// `ferry` with the network file and nothing else, in the bridge's folder.
    pub fn ferry(&self, line: &str) -> Command {
        let mut command = Command::new(FERRY);
        command.args(line.split_whitespace()).args(["--network", PUBLIC_FILE]);
        command.current_dir(self.folder.path()).stdin(Stdio::null()).kill_on_drop(true);
        command
    }
}

/// A reorg that no bridge goes on from, since it takes every block that Quay remembers.
pub async fn reorg_past_the_founding(bridge: &Bridge) {
    let burial_blocks = u32::from(bridge.public.settings.params.burial_blocks);
    let tip = bridge.keelchain.tip().await.unwrap().height;
    let depth = tip - bridge.founded_on.height.0 + burial_blocks;
    bridge
        .controls
        .reorg(&keel_client::Reorg { depth, remine: true, ..<_>::default() })
        .await
        .unwrap();
}

pub fn first(role: &'static str) -> NodeId {
    NodeId { role, index: 0 }
}

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// Whether it succeeded, and what it printed.
pub async fn run(command: &mut Command) -> (bool, String) {
    let output = tokio::time::timeout(PATIENCE, command.kill_on_drop(true).output()).await;
    let output = output.unwrap().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

pub async fn run_json(command: &mut Command) -> (bool, Value) {
    let (is_success, text) = run(command.arg("--json")).await;
    (is_success, serde_json::from_str(&text).unwrap_or_else(|_| panic!("{text}")))
}

/// Looks again and again until it sees what is `wanted`.
pub async fn until<T: std::fmt::Debug>(
    look: impl AsyncFn() -> T,
    wanted: impl Fn(&T) -> bool,
) -> T {
    let started = Instant::now();
    loop {
        let seen = look().await;
        if wanted(&seen) {
            return seen;
        }
        assert!(started.elapsed() < PATIENCE, "the last that was seen: {seen:?}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
