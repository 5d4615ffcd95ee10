//! How long killed members take to be ready again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::bridge::{Bridge, OPERATOR, SEQUENCER};
use crate::cluster::{Cluster, DATA_FOLDER, Disk, NodeId};

const TIMED_ROLES: [&str; 2] = [SEQUENCER, OPERATOR];
/// A restart that takes longer counts as one that never ended.
const PATIENCE: Duration = Duration::from_secs(600);

#[derive(Debug, Clone, Copy)]
struct Restart {
    role: &'static str,
    has_kept_disk: bool,
    /// Infinite until the node is ready.
    wait_ms: f64,
}

/// The restarts of a run's sequencers and operators.
#[derive(Debug, Clone, Default)]
pub struct Restarts(Vec<Restart>);

impl Restarts {
    /// The report's numbers.
    pub fn numbers(&self) -> impl Iterator<Item = (String, f64)> {
        [("restart", true), ("rebuild", false)].into_iter().flat_map(|(name, has_kept_disk)| {
            TIMED_ROLES.map(|role| {
                let own =
                    self.0.iter().filter(|it| (it.role, it.has_kept_disk) == (role, has_kept_disk));
                (format!("{name}_ms_max_{role}"), own.map(|it| it.wait_ms).fold(0.0, f64::max))
            })
        })
    }
}

#[derive(Default)]
pub(super) struct RestartTimer {
    restarts: Arc<Mutex<Restarts>>,
    polls: Mutex<JoinSet<()>>,
}

impl RestartTimer {
    /// Times `node`, whose process has just been started on `disk`.
    pub fn time(&self, bridge: Arc<Bridge>, node: NodeId, disk: Disk) {
        if !TIMED_ROLES.contains(&node.role) {
            return;
        }
        let (began, restarts) = (Instant::now(), self.restarts.clone());
        let index = {
            let Restarts(all) = &mut *restarts.lock();
            all.push(Restart {
                role: node.role,
                has_kept_disk: disk == Disk::Kept,
                wait_ms: f64::INFINITY,
            });
            all.len() - 1
        };
        self.polls.lock().spawn(async move {
            if bridge.cluster.wait_ready(&[node], PATIENCE).await.is_ok() {
                restarts.lock().0[index].wait_ms = began.elapsed().as_millis() as f64;
            }
        });
    }

    pub fn read(&self) -> Restarts {
        self.restarts.lock().clone()
    }
}

/// Gives their owners' consent, once all of `sequencers` ask for it. Fails if one goes on unaided.
pub(super) async fn consent_once_asked(
    cluster: &Cluster,
    sequencers: &[NodeId],
) -> anyhow::Result<()> {
    let until = Instant::now() + PATIENCE;
    for &node in sequencers {
        loop {
            if let Ok(health) = cluster.health(node).await {
                ensure!(!health.ready, "{node} went on without its owner's consent");
                if health.alarms.contains_key("history_lost") {
                    break;
                }
            }
            ensure!(Instant::now() < until, "{node} never raised `history_lost`");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    let file = |node| cluster.folder_of(node).join(DATA_FOLDER).join("accept-history");
    Ok(sequencers.iter().try_for_each(|node| std::fs::write(file(*node), []))?)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn each_role_and_kind_of_disk_reports_its_slowest_and_an_unfinished_one_is_endless() {
        let restarts = [
            (SEQUENCER, true, 900.0),
            (SEQUENCER, true, 400.0),
            (SEQUENCER, false, 7e3),
            (OPERATOR, true, f64::INFINITY),
        ];
        let restarts =
            restarts.map(|(role, has_kept_disk, wait_ms)| Restart { role, has_kept_disk, wait_ms });
        let numbers = BTreeMap::from_iter(Restarts(restarts.into()).numbers());
        assert_eq!(numbers["restart_ms_max_sequencer"], 900.0);
        assert_eq!(numbers["rebuild_ms_max_sequencer"], 7e3);
        assert_eq!(numbers["restart_ms_max_operator"], f64::INFINITY);
        assert_eq!(numbers["rebuild_ms_max_operator"], 0.0);
    }
}
