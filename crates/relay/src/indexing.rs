//! Keeping an index whole. The follower feeds it each block; this mends what that missed.

use std::time::Duration;

use anyhow::{Context, ensure};
use indexer::Index;
use node::{Alarm, Monitor};
use quay_client::Client;
use replica::Replica;

/// How long the index may lack leaves before its owner is told.
const PATIENCE: Duration = Duration::from_secs(10);

/// Fills the index's gaps from `others`, and raises an alarm while it has any.
pub async fn keep_whole(index: Index, replica: Replica, others: Option<Client>, monitor: Monitor) {
    let mend = async || {
        let head = replica.head();
        index.absorb(head.state()).await?;
        while let Some((prefix, whole)) = index.first_gap().await? {
            let lack = || format!("it lacks crossings {} to {}", prefix.leaves, whole.leaves - 1);
            let others = others.as_ref().context("`other_indexers` is empty").with_context(lack)?;
            index.fill(others.stretch(&prefix, &whole).await.with_context(lack)?).await?;
        }
        ensure!(index.covers(head.state().archive()).await?, "it is behind its replica");
        Ok(())
    };
    monitor.watchdog(Alarm::IndexIncomplete, PATIENCE).keep_checking(mend).await;
}
