//! What a sequencer shows of itself: readiness, the leader, and evidence of equivocation.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use axum::Json;
use axum::extract::State;
use commonware_runtime::Clock;
use consensus::{Chain, Evidence, Lack, Status};
use node_runtime::{Alarm, Condition, Monitor};
use replica::Replica;
use tokio::sync::watch;
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::original::CONSENT_FILE;

/// How long something is lacking before the owner is told. Asking each of a dozen peers takes less.
const ALARM_AFTER: Duration = Duration::from_secs(10);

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
    let (mut leader, mut evidence_shown) = (None, 0);
    loop {
        let now = status.borrow_and_update().clone();
        view.set(now.view.cast_signed());
        epoch.set(now.epoch.cast_signed());
        if now.is_replaced {
            monitor.raise(Alarm::Replaced, "this sequencer's seat has gone to another: stop it");
        }
        backoff.set(now.backoff.into());
        if std::mem::replace(&mut leader, now.leader) != now.leader {
            handoffs.inc();
            monitor.show("leader", leader.map(|seat| seat.0));
        }
        if std::mem::replace(&mut evidence_shown, now.evidence.len()) != now.evidence.len() {
            report(&monitor, &now.evidence);
            if let Err(error) = file.save(&now.evidence) {
                monitor.raise(Alarm::EvidenceNotSaved, format!("{error:#}"));
            }
        }
        if status.changed().await.is_err() {
            return;
        }
    }
}

/// Names the sequencers that have signed conflicting votes, under the alarm that each pair deserves.
fn report(monitor: &Monitor, evidence: &[Evidence]) {
    let findings = [
        (true, Alarm::Equivocation, "voted for two different blocks in one view"),
        (
            false,
            Alarm::VoteForgotten,
            "voted both to finalize a view and to skip it, so each forgot a vote, or cheats",
        ),
    ];
    for (is_equivocation, alarm, finding) in findings {
        let pairs = evidence.iter().filter(|pair| pair.is_equivocation() == is_equivocation);
        let seats = BTreeSet::from_iter(pairs.map(|pair| pair.sequencer.0));
        if !seats.is_empty() {
            monitor.raise(alarm, format!("sequencers {seats:?} {finding}: see {ROUTE}"));
        }
    }
}

/// Tells the owner what the node has long been waiting for, and what to do about it.
pub(crate) async fn show_lack(
    clock: impl Clock,
    monitor: Monitor,
    mut status: watch::Receiver<Status>,
    data_dir: PathBuf,
) -> Option<()> {
    let advice = |lack| match lack {
        Lack::Block => "another node has proved a block that no sequencer within reach holds. \
             Start a sequencer that has it, or rebuild one from that node's copy. If only light \
             operators have it, see the runbook"
            .to_owned(),
        Lack::IntactPeers => format!(
            "its folder is new or a copy, and too few sequencers have kept theirs to rule out a \
             later block. Start every sequencer, operator, relay and lender that is down. If none \
             shows a greater `height` in /health than this node, go on by creating {}",
            data_dir.join(CONSENT_FILE).display()
        ),
        Lack::Witness => format!(
            "most sequencers have restarted, and no operator that was following has answered, so \
             their disks could be old images. Start the operators. If they can't be started, and \
             no sequencer's disk was put back, go on by creating {}",
            data_dir.join(CONSENT_FILE).display()
        ),
        Lack::Comparison => format!(
            "most sequencers have restarted, and it has yet to check that Keelchain shows no later \
             block. Start its Keelchain node with -txindex and -txospenderindex, or let this node catch up. Failing that, and if no \
             sequencer's disk was put back, go on by creating {}",
            data_dir.join(CONSENT_FILE).display()
        ),
        Lack::CommittedBlock(height) => format!(
            "Keelchain holds a Quay commitment from block {height}, which no node within reach has, \
             and later blocks may have followed it. Start every sequencer, operator, relay and \
             lender that is down. If those blocks are gone for good, read the runbook, since only a \
             refounding saves a deposit that they swept. To go on without them, create {}",
            data_dir.join(CONSENT_FILE).display()
        ),
        Lack::Approval => format!(
            "Keelchain shows a sealed spend that no block within reach approves, so Quay had later \
             blocks, or has forked. Start every sequencer, operator, relay and lender that is down. \
             Without those blocks the bridge must be refounded. To drop them, create {}",
            data_dir.join(CONSENT_FILE).display()
        ),
    };
    let mut due = None;
    loop {
        let lack = status.borrow_and_update().lack;
        due = lack.map(|_| due.unwrap_or_else(|| clock.current() + ALARM_AFTER));
        let ahead = due.filter(|due| clock.current() < *due);
        match lack.filter(|_| ahead.is_none()) {
            Some(lack) => monitor.raise(Alarm::HistoryLost, advice(lack)),
            None => monitor.clear(Alarm::HistoryLost),
        }
        tokio::select! {
            biased;
            changed = status.wait_for(|it| it.lack != lack) => changed.map(drop).ok()?,
            () = clock.sleep_until(ahead.unwrap_or(clock.current())), if ahead.is_some() => {}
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
