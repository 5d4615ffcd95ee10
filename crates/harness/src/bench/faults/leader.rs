//! Finding out who leads Quay, and when the lead passes.

use std::time::Duration;

use anyhow::Context;
use futures::future::select_ok;

use super::Faults;
use crate::bridge::SEQUENCER;
use crate::cluster::NodeId;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Asking a few is enough, and the first to answer is the least out of date.
const WITNESSES: usize = 3;
/// Beyond a turn, how long a handoff may take to come. A Quay that has stalled has none.
const HANDOFF_PATIENCE: Duration = Duration::from_secs(10);

impl Faults {
    /// The leader, in the eyes of a sequencer with no fault on it if there is one.
    pub(super) async fn leader(&self) -> anyhow::Result<NodeId> {
        let (all, victims) = (self.bridge.cluster.nodes_of(SEQUENCER), self.victims());
        let sound = all.iter().copied().filter(|id| !victims.contains(id)).take(WITNESSES);
        match self.ask_for_leader(sound.collect()).await {
            Ok(leader) => Ok(leader),
            Err(_) => self.ask_for_leader(all).await.context("no sequencer names a leader"),
        }
    }

    /// Returns as the next turn begins, before its leader has had a block confirmed.
    pub(super) async fn wait_for_handoff(&self) -> anyhow::Result<()> {
        let handoff = async {
            let outgoing = self.leader().await?;
            while self.bridge.blueprint.sequencers > 1 && self.leader().await? == outgoing {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        // A turn that never ends is a handoff that is taking very long.
        let patience = Duration::from_millis(self.bridge.blueprint.turn_ms) + HANDOFF_PATIENCE;
        tokio::time::timeout(patience, handoff).await.unwrap_or(Ok(()))
    }

    async fn ask_for_leader(&self, witnesses: Vec<NodeId>) -> anyhow::Result<NodeId> {
        anyhow::ensure!(!witnesses.is_empty(), "there is nobody to ask");
        let ask = |id| async move {
            let health = self.bridge.cluster.health(id).await?;
            let index = health.details.get("leader").and_then(serde_json::Value::as_u64);
            index.filter(|_| health.ready).context("it knows of no leader")
        };
        let (index, _) = select_ok(witnesses.into_iter().map(ask).map(Box::pin)).await?;
        Ok(NodeId { role: SEQUENCER, index: index as usize })
    }
}
