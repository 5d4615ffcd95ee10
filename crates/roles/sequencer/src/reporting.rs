//! What a sequencer shows of itself: readiness, the leader, and evidence of equivocation.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use axum::Json;
use axum::extract::State;
use consensus::{Chain, Evidence, Status};
use node_runtime::{Alarm, Condition, Monitor};
use replica::Replica;
use tokio::sync::watch;
use utoipa_axum::{router::OpenApiRouter, routes};

/// Says that the node has caught up, once it has executed a block that was confirmed after it
/// started, and takes that back whenever it falls `gap_blocks` behind or is replaced.
pub(crate) async fn readiness(
    (monitor, caught_up): (Monitor, Condition),
    mut status: watch::Receiver<Status>,
    replica: Replica,
    gap_blocks: u64,
) -> Option<()> {
    let mut heads = replica.watch();
    let is_far_behind = |status: &Status| {
        status.is_replaced || status.tip_height > replica.head().height().0 + gap_blocks
    };
    loop {
        let target = status.wait_for(Status::has_rejoined).await.ok()?.tip_height;
        heads.wait_for(|head| head.height().0 >= target).await.ok()?;
        if !is_far_behind(&status.borrow()) {
            // `show_height` may not have seen this head yet.
            monitor.show("height", replica.head().height().0);
            caught_up.set(true);
            tracing::info!(height = target, "caught up");
            status.wait_for(is_far_behind).await.ok()?;
            caught_up.set(false);
        }
    }
}

/// Mirrors the replica's height in `/health` and `/metrics`.
pub(crate) async fn show_height(
    monitor: Monitor,
    status: watch::Receiver<Status>,
    replica: Replica,
) {
    let metrics = monitor.metrics();
    let executed = metrics.gauge("quay_height", "The newest block that this node has executed");
    let lag =
        metrics.gauge("quay_lag_blocks", "Blocks known to be confirmed, but not yet executed");
    let mut heads = replica.watch();
    heads.mark_changed();
    while heads.changed().await.is_ok() {
        let height = heads.borrow_and_update().height().0;
        monitor.show("height", height);
        executed.set(height.cast_signed());
        lag.set(status.borrow().tip_height.saturating_sub(height).cast_signed());
    }
}

/// Mirrors the engine's status in `/health` and `/metrics`, and saves new evidence.
pub(crate) async fn show(
    monitor: Monitor,
    mut status: watch::Receiver<Status>,
    file: EvidenceFile,
) {
    let view = monitor.metrics().gauge("view", "The consensus view that the sequencer is in");
    let handoffs = monitor.metrics().counter("handoffs", "Times that the lead has passed");
    let backoff = monitor.metrics().gauge("backoff", "Times that the timeouts stand doubled");
    let epoch = monitor.metrics().gauge("epoch", "How many sequencers have been replaced");
    let (mut leader, mut evidence_shown, mut lacks_history) = (None, 0, false);
    loop {
        let now = status.borrow_and_update().clone();
        view.set(now.view.cast_signed());
        epoch.set(now.epoch.cast_signed());
        if now.is_replaced {
            monitor.raise(Alarm::Replaced, "this sequencer's seat has gone to another: stop it");
        }
        if std::mem::replace(&mut lacks_history, now.lacks_history) != now.lacks_history {
            let reason = "another node has proved a block that no sequencer within reach holds";
            match lacks_history {
                true => monitor.raise(Alarm::HistoryLost, reason),
                false => monitor.clear(Alarm::HistoryLost),
            }
        }
        backoff.set(now.backoff.into());
        if std::mem::replace(&mut leader, now.leader) != now.leader {
            handoffs.inc();
            monitor.show("leader", leader.map(|seat| seat.0));
        }
        if std::mem::replace(&mut evidence_shown, now.evidence.len()) != now.evidence.len() {
            let cheats: BTreeSet<_> = now.evidence.iter().map(|kept| kept.sequencer.0).collect();
            let reason = format!("sequencers {cheats:?} signed conflicting votes: see {ROUTE}");
            monitor.raise(Alarm::Equivocation, reason);
            if let Err(error) = file.save(&now.evidence) {
                monitor.raise(Alarm::EvidenceNotSaved, format!("{error:#}"));
            }
        }
        if status.changed().await.is_err() {
            return;
        }
    }
}

const ROUTE: &str = "/v1/evidence";

/// The route that lists the evidence.
pub(crate) fn router(chain: &Chain) -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(evidence)).with_state(chain.status())
}

/// Proof of sequencers that signed conflicting votes. Only sequencers serve this.
#[utoipa::path(
    get,
    path = ROUTE,
    responses((
        status = 200,
        body = Vec<Object>,
        description = "Each has the `sequencer`, the `view` and its two signed `votes`",
    )),
)]
async fn evidence(status: State<watch::Receiver<Status>>) -> Json<Vec<Evidence>> {
    Json(status.borrow().evidence.to_vec())
}

/// Keeps evidence across restarts, in the form that the route shows.
pub(crate) struct EvidenceFile(PathBuf);

impl EvidenceFile {
    pub fn in_folder(folder: &Path) -> Self {
        Self(folder.join("evidence.json"))
    }

    pub fn load(&self) -> anyhow::Result<Vec<Evidence>> {
        let evidence = match std::fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        evidence.with_context(|| format!("can't read {}; move it away to start", self.0.display()))
    }

    fn save(&self, evidence: &[Evidence]) -> anyhow::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(self.0.with_file_name(""))?;
        file.write_all(&serde_json::to_vec_pretty(evidence)?)?;
        file.as_file().sync_all()?;
        file.persist(&self.0)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use quay_state::{AccountKey, Amount, Genesis, Rules};

    use super::*;

    #[test]
    fn a_sequencer_shows_its_height_before_it_says_that_it_is_ready() {
        let sequencers = vec![AccountKey::from_seed([1; 32]).id()];
        let rules = Rules { sequencers, turn_ms: 100, fee: Amount::ONE_SAT, devnet: true };
        let (genesis, folder) = (Genesis::funded(rules, []), tempfile::tempdir().unwrap());
        let replica = Replica::open(folder.path(), &genesis, <_>::default()).unwrap();
        let rejoined = Status { frontier: Some(0), tip_round: (0, 1), ..Status::default() };
        let ((_sender, status), monitor) = (watch::channel(rejoined), Monitor::new("sequencer"));

        let caught_up = (monitor.clone(), monitor.condition("caught_up"));
        assert_eq!(readiness(caught_up, status, replica, 1).now_or_never(), None);
        let health = monitor.health();
        assert!(health.ready);
        assert_eq!(health.details.get("height"), Some(&0.into()));
    }
}
