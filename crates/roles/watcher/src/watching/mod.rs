//! The watcher's loops: challenging, copying graphs, reporting, and checking that Quay keeps up.
//! The first never waits for Quay.

mod arming;
mod challenging;
mod quay_lag;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

use bitcoin::Amount;
use node_runtime::{Alarm, Condition, Counter, Monitor, OUTAGE_MAX};
use params::KeelHeight;
use quay_state::{
    Signer,
    bridge::{BridgeAction, LotId},
    keys,
};
use tokio::sync::watch;
use tx_graph::OperatorId;

use crate::{Mirror, OpenClaim, Source, copying::Copier, gauges::Gauges};

/// How often to try again while there is work outstanding: several times in even a test's block.
const RETRY: Duration = Duration::from_millis(250);
/// How often to look at Quay when Keelchain is quiet.
const IDLE: Duration = Duration::from_secs(5);
/// How often to fetch the graphs that a failing disk doesn't give.
const STAND_IN_GAP: Duration = Duration::from_secs(1);
const PRUNE_EVERY_BLOCKS: u32 = 16;

/// A watcher's parts.
#[derive(Clone)]
pub struct Watcher {
    /// Its Keelchain node.
    pub keelchain: keel_client::Client,
    /// Where it reads Quay.
    pub source: Source,
    /// Its graphs.
    pub mirror: Mirror,
    /// Where it reports false claims.
    pub quay: quay_client::Client,
    /// The account that reports them, if it wants bounties.
    pub reporter: Option<Arc<Signer>>,
}

/// What the challenging loop last found, for the others.
#[derive(Clone, Default)]
struct Findings {
    tip: KeelHeight,
    lacking: Vec<LotId>,
    suspects: Vec<OperatorId>,
}

struct Outputs {
    findings: watch::Sender<Findings>,
    open: watch::Sender<Arc<[OpenClaim]>>,
    monitor: Monitor,
    following: Condition,
    gauges: Gauges,
    challenges: Counter,
}

impl Watcher {
    /// The watcher's work, which ends only on an error that waiting can't mend, and the open
    /// claims as of each pass, for an owner with coins to bump their Challenges.
    pub fn start(
        self,
        monitor: &Monitor,
    ) -> (futures::future::BoxFuture<'static, anyhow::Result<()>>, watch::Receiver<Arc<[OpenClaim]>>)
    {
        let metrics = monitor.metrics();
        let outputs = Outputs {
            findings: watch::Sender::default(),
            open: watch::Sender::default(),
            monitor: monitor.clone(),
            following: monitor.condition("watching_claims"),
            gauges: Gauges::new(monitor),
            challenges: metrics.counter("challenges_sent", "Challenges that Keelchain accepted"),
        };
        let open = outputs.open.subscribe();
        let work = async move {
            tokio::select! {
                stopped = self.challenge(&outputs) => stopped,
                stopped = self.copy(outputs.findings.subscribe(), &outputs.monitor) => stopped,
                stopped = self.check_quay(outputs.findings.subscribe(), &outputs.monitor) => stopped,
                stopped = self.stand_in_for_the_disk(&outputs.monitor) => stopped,
                stopped = self.report(outputs.findings.subscribe(), &outputs.monitor) => stopped,
            }
        };
        (Box::pin(work), open)
    }

    async fn copy(
        &self,
        mut findings: watch::Receiver<Findings>,
        monitor: &Monitor,
    ) -> anyhow::Result<()> {
        let mut copier = Copier::new(self.source.clone(), self.mirror.clone()).await?;
        let mut pruned_at = KeelHeight::default();
        let complete =
            monitor.metrics().gauge("mirror_complete", "1 while it has all of its graphs");
        let show = |is_complete: bool| {
            monitor.show("mirror_complete", is_complete);
            complete.set(is_complete.into());
        };
        let mut watchdog = monitor.watchdog(Alarm::MirrorStale, OUTAGE_MAX);
        loop {
            let Findings { tip, lacking, .. } = findings.borrow_and_update().clone();
            // Asked first, since it may catch up just after the step has read it.
            let was_behind = self.source.is_behind(monitor);
            let copied = copier.step(&lacking).await;
            watchdog.note(&copied);
            let is_complete = match copied {
                Ok(is_complete) => is_complete,
                Err(error) => {
                    tracing::debug!(%error, "can't copy graphs");
                    show(false);
                    tokio::time::sleep(RETRY).await;
                    continue;
                }
            };
            show(is_complete);
            if !is_complete {
                tokio::task::yield_now().await;
                continue;
            }
            match copier.lost(&self.keelchain).await.as_deref() {
                Ok([]) => monitor.clear(Alarm::GraphLost),
                Ok(_) if was_behind => {}
                Ok(lost @ [first, ..]) => {
                    let reason = format!("{} in all, from lot {first} on", lost.len());
                    monitor.raise(Alarm::GraphLost, reason);
                }
                Err(error) => monitor.raise(Alarm::GraphLost, format!("{error:#}")),
            }
            if tip.since(pruned_at) >= PRUNE_EVERY_BLOCKS
                && monitor
                    .note_round("pruning graphs", copier.prune(&self.keelchain).await)
                    .is_some()
            {
                pruned_at = tip;
            }
            let _ = tokio::time::timeout(IDLE, findings.changed()).await;
        }
    }

    /// An operator's own copy of Quay stops with its disk, so other nodes are asked too.
    async fn stand_in_for_the_disk(&self, monitor: &Monitor) -> anyhow::Result<()> {
        let mut sources = vec![self.source.clone()];
        if !matches!(self.source, Source::Proven(_)) {
            sources.push(Source::Proven(self.quay.clone()));
        }
        loop {
            tasks::tick(STAND_IN_GAP).await;
            match monitor.is_raised(Alarm::DiskFailed) {
                true => self.mirror.fetch_stand_ins(&sources).await,
                false => *self.mirror.stand_ins.lock() = Default::default(),
            }
        }
    }

    /// Reports suspected false claims to Quay. A report only wins a bounty, so one that fails is
    /// simply tried again after the next pass.
    async fn report(
        &self,
        mut findings: watch::Receiver<Findings>,
        monitor: &Monitor,
    ) -> anyhow::Result<()> {
        let Some(reporter) = &self.reporter else { return std::future::pending().await };
        loop {
            findings.changed().await?;
            let suspects = findings.borrow_and_update().suspects.clone();
            if suspects.is_empty() {
                continue;
            }
            let keys: Vec<_> = suspects.iter().map(keys::operators).collect();
            let rows = self.source.read(&keys).await.unwrap_or_default();
            let reports = suspects.into_iter().zip(rows).filter_map(|(operator, row)| {
                row?.suspicion.filter(|suspicion| suspicion.reporter.is_none())?;
                let report = BridgeAction::ReportClaim { operator };
                Some(self.quay.submit(reporter.sign(Amount::ZERO, report.into())))
            });
            for answer in futures::future::join_all(reports).await {
                // Only the first report is taken, and in a storm one watcher may lose every race.
                let answer = match answer {
                    Err(quay_client::Error::Rejected(quay_state::Rejection::WouldBeRefused(_))) => {
                        Ok(())
                    }
                    answer => answer.map(drop),
                };
                monitor.note_attempt("reporting a false claim", (), answer);
            }
        }
    }
}
