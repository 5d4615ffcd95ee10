//! `ferry devnet upgrade`: every owner's steps of an upgrade, for a devnet that was kept.

use std::{path::Path, time::Duration};

use anyhow::{Context, ensure};
use harness::bridge::{KEELCHAIN, SEQUENCER};
use harness::cluster::{CONFIG_FILE, Cluster, Disk, NodeId};
use harness::quay::RELAY;
use inspect::upgrade::{self, Arguments};

use super::folder::Folder;

const RELAY_PATIENCE: Duration = Duration::from_secs(600);

/// Runs the devnet in `dir` with the `old` program, which alone can execute its blocks. Then it
/// halts Quay, and converts each node.
pub(super) async fn run(dir: &Path, old: &Path) -> anyhow::Result<()> {
    let not_kept = || format!("{} holds no kept devnet", dir.display());
    ensure!(Folder::is_kept(dir), not_kept());
    let (folder, kept) = Folder::claim(dir, true)?;
    let kept = kept.with_context(not_kept)?;
    let old = old.canonicalize().with_context(|| format!("can't find {}", old.display()))?;
    let bridge = kept.bridge.reopen(old, &folder.path, kept.shape.blueprint()?).await?;
    let (cluster, mut nodes) = (&bridge.cluster, bridge.cluster.nodes());
    nodes.retain(|it| it.role != KEELCHAIN);
    let config = |id| cluster.folder_of(id).join(CONFIG_FILE);
    bridge.start_nodes().await?;
    // An index that missed a block could never get it.
    let relays = cluster.nodes_of(RELAY);
    cluster.start(&relays, Disk::Kept)?;
    cluster.wait_ready(&relays, RELAY_PATIENCE).await?;

    let sequencers = cluster.nodes_of(SEQUENCER);
    let halting = &sequencers[params::quorum(sequencers.len()) - 1..];
    stop(cluster, halting).await?;
    let from = upgrade::fetch_only(config(sequencers[0])).await?;
    // Fetching is also what marks a sequencer's folder as the original.
    for id in &sequencers[1..] {
        upgrade::fetch_only(config(*id)).await?;
    }
    nodes.retain(|it| !halting.contains(it));
    stop(cluster, &nodes).await?;
    nodes.extend(halting);
    // The first sequencer goes last, since converting it removes the file.
    nodes.sort_by_key(|it| *it == sequencers[0]);
    for id in nodes {
        upgrade::run(Arguments {
            config: config(id),
            from: Some(from.clone()),
            has_stopped_all: true,
        })
        .await?;
    }
    println!("Go on with `ferry devnet --keep`.");
    Ok(())
}

/// Lets the nodes write their last blocks, and waits until they are gone.
async fn stop(cluster: &Cluster, nodes: &[NodeId]) -> anyhow::Result<()> {
    cluster.terminate(nodes)?;
    while nodes.iter().any(|id| cluster.is_running(*id)) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}
