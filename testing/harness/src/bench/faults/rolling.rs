//! A rolling restart, as the manual has owners do it.

use std::time::Duration;

use anyhow::Context;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Disk, NodeId};

/// How long a node has to exit, and then to be ready.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Sends `node` SIGTERM, waits for its exit, and starts it again after `down`.
pub(super) async fn stop_and_start(
    cluster: &Cluster,
    node: NodeId,
    down: Duration,
) -> anyhow::Result<()> {
    cluster.terminate(&[node])?;
    let exit = async {
        while cluster.is_running(node) {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(PATIENCE, exit).await.with_context(|| format!("{node} ignored SIGTERM"))?;
    // Its exit was asked for, and must not count as a crash.
    block_in_place(|| cluster.kill(&[node]));
    sleep(down).await;
    block_in_place(|| cluster.start(&[node], Disk::Kept))
}

/// Waits until `node` is ready, so that the next may stop.
pub(super) async fn wait_ready(cluster: &Cluster, node: NodeId) -> anyhow::Result<()> {
    cluster.wait_ready(&[node], PATIENCE).await
}
