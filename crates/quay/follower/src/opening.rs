//! Starting from a genesis file, and stopping.

use std::{path::Path, time::Duration};

use anyhow::Context;
use quay_state::Genesis;
use replica::Replica;

/// How long a disk that hangs may keep a node from stopping.
const FLUSH_PATIENCE: Duration = Duration::from_secs(20);

/// Opens the replica in `data_dir`, or starts one there from the genesis.
pub fn open_replica(
    genesis_file: &Path,
    data_dir: &Path,
    options: &replica::Options,
) -> anyhow::Result<Replica> {
    Replica::open(data_dir, read_genesis(genesis_file)?, options.clone())
        .with_context(|| format!("can't open {}", data_dir.display()))
}

/// Flushes the blocks that wait. A node calls it as it stops, since its tasks still hold the
/// replica when the process ends, and sequencers that come back from backups may ask for them.
pub async fn flush_last_blocks(replica: Replica) {
    let flushing = tokio::task::spawn_blocking(move || replica.flush());
    if !matches!(tokio::time::timeout(FLUSH_PATIENCE, flushing).await, Ok(Ok(Ok(())))) {
        tracing::warn!("the last blocks may not have been flushed, and would be fetched again");
    }
}

/// Reads a genesis file.
pub fn read_genesis(file: &Path) -> anyhow::Result<Genesis> {
    let unusable = || format!("can't use the genesis {}", file.display());
    Genesis::from_owned_file(std::fs::read(file).with_context(unusable)?).with_context(unusable)
}
