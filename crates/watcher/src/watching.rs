//! The watcher's three loops: challenging, copying graphs and reporting. Only the last two wait
//! for Quay.

use std::{
    collections::{BTreeSet, HashMap},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use bitcoin::{Amount, Transaction};
use futures::{StreamExt, TryStreamExt};
use graph::{Claimant, OperatorId};
use keel_client::{Event, Follower, Mode};
use ledger::{
    Signer,
    bridge::{BridgeAction, LotId},
    keys,
};
use node::{Alarm, Condition, Counter, Monitor};
use params::Height;
use tokio::sync::{mpsc, watch};

use crate::{Guard, Mirror, OpenClaim, Source, challenge, copying::Copier, gauges::Gauges};

/// How often to try again while there is work outstanding: several times in even a test's block.
const RETRY: Duration = Duration::from_millis(250);
/// How often to look at Quay when Keelchain is quiet.
const IDLE: Duration = Duration::from_secs(5);
/// Keeps each call to Keelchain short, in a storm of tens of thousands of claims.
const CALL_ITEMS: usize = 1_000;
const CALLS_AT_ONCE: usize = 16;
const EVENTS_MAX: usize = 128;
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

/// What the challenging loop last found, for the other two.
#[derive(Clone, Default)]
struct Findings {
    tip: Height,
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
    /// claims as of each round, for an owner with coins to bump their Challenges.
    pub fn start(
        self,
        monitor: &Monitor,
    ) -> (impl Future<Output = anyhow::Result<()>> + Send + use<>, watch::Receiver<Arc<[OpenClaim]>>)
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
                stopped = self.report(outputs.findings.subscribe()) => stopped,
            }
        };
        (work, open)
    }

    /// It hears only of the seeds of the operators that it knows, so it begins again for a new one.
    async fn challenge(&self, outputs: &Outputs) -> anyhow::Result<()> {
        loop {
            self.challenge_known_operators(outputs).await?;
        }
    }

    fn known_operators(&self) -> Option<OperatorId> {
        let state = self.mirror.state();
        state.has_bridge().then(|| state.latest_sitting().next_operator())
    }

    async fn challenge_known_operators(&self, outputs: &Outputs) -> anyhow::Result<()> {
        let (known, (mut guard, mut follower)) = loop {
            let known = self.known_operators();
            match self.begin().await {
                Ok(begun) => break (known, begun),
                Err(error) => tracing::debug!(%error, "not watching yet"),
            }
            tokio::time::sleep(RETRY).await;
        };
        // Blocks are fetched during a round too: on a slow link each takes several round trips.
        let (sender, mut events) = mpsc::channel(EVENTS_MAX);
        let fetch = async {
            loop {
                sender.send(follower.next().await?).await?;
            }
        };
        let act = async {
            let (mut is_busy, mut arrived) = (true, Vec::new());
            while self.known_operators() == known {
                let pause = if is_busy { RETRY } else { IDLE };
                let _ =
                    tokio::time::timeout(pause, events.recv_many(&mut arrived, EVENTS_MAX)).await;
                let at_tip =
                    matches!(arrived.last(), Some(Event::Connected(block)) if block.is_tip);
                arrived.drain(..).for_each(|event| match event {
                    Event::Connected(block) => {
                        guard.connect(Height(block.id.height), &block.transactions)
                    }
                    Event::Disconnected { block, .. } => guard.disconnect(Height(block.height)),
                });
                let round = self.round(&mut guard, outputs).await;
                is_busy = round
                    .inspect_err(|error| tracing::warn!(%error, "a round failed"))
                    .unwrap_or(true);
                if at_tip && !outputs.following.is_met() {
                    tracing::info!(height = %guard.tip(), "watching for claims");
                    outputs.following.set(true);
                }
            }
            Ok(())
        };
        tokio::select! {
            stopped = fetch => stopped,
            outdated = act => outdated,
        }
    }

    /// Starts far enough back to see every claim that could still mature, so a restart needs no
    /// memory of its own.
    async fn begin(&self) -> anyhow::Result<(Guard, Follower)> {
        let state = self.mirror.state();
        anyhow::ensure!(state.has_bridge(), "the mirror is still empty");
        let (guard, context) = (Guard::new(state.params().clone()), state.latest_context());
        let operators = state.latest_sitting().operators_so_far();
        let seed_script = |(id, _)| context.seed_script(Claimant::Operator(id)).map(Into::into);
        let scripts = operators.map(seed_script).collect::<Result<_, _>>()?;
        let from = self.keelchain.tip().await?.height.saturating_sub(guard.memory_blocks());
        let cursor = self.keelchain.block_at(from).await?.context("Keelchain has shrunk")?;
        Ok((guard, Follower::new(self.keelchain.clone(), cursor, Mode::Transactions(scripts))))
    }

    /// Returns whether to come back before the next block.
    async fn round(&self, guard: &mut Guard, outputs: &Outputs) -> anyhow::Result<bool> {
        let tickets = guard.tickets_to_check();
        let look_up = |tickets| self.keelchain.spenders(tickets);
        let calls = Vec::from_iter(tickets.chunks(CALL_ITEMS).map(look_up));
        let spenders = futures::stream::iter(calls).buffered(CALLS_AT_ONCE).try_concat();
        let (spenders, tip) = tokio::try_join!(spenders, self.keelchain.tip())?;
        let tip = Height(tip.height);
        match guard.hear_tip(tip) && outputs.following.is_met() {
            true => outputs
                .monitor
                .raise(Alarm::WatcherBehind, format!("at block {} of {tip}", guard.tip())),
            false => outputs.monitor.clear(Alarm::WatcherBehind),
        }
        tickets.iter().zip(spenders).for_each(|(ticket, spender)| guard.saw(*ticket, spender, tip));
        // What is armed already goes first: a storm of new claims must not delay it.
        let refused = self.send(guard.due(), outputs).await?;
        let (mirror, mut armed) = (self.mirror.clone(), guard.clone());
        let (armed, lacking) = tokio::task::spawn_blocking(move || {
            let lacking = arm(&mut armed, &mirror);
            (armed, lacking)
        })
        .await?;
        let is_any_newly_due = armed.due().len() > guard.due().len();
        *guard = armed;
        let refused =
            if is_any_newly_due { self.send(guard.due(), outputs).await? } else { refused };
        let open = guard.open();
        outputs.gauges.show(guard, &open);
        outputs.open.send_replace(open.into());
        let is_busy = refused || !lacking.is_empty();
        outputs.findings.send_replace(Findings {
            tip: guard.tip(),
            lacking,
            suspects: guard.suspects(),
        });
        Ok(is_busy)
    }

    /// Returns whether any was refused for a reason that may pass.
    async fn send(&self, due: Vec<Arc<Transaction>>, outputs: &Outputs) -> anyhow::Result<bool> {
        use keel_client::Refusal::{AlreadyMined, MissingInputs};
        let mut refused = false;
        let send = |challenges: &[Arc<Transaction>]| {
            let challenges: Vec<_> = challenges.iter().map(|it| Transaction::clone(it)).collect();
            async move { self.keelchain.send_all(&challenges).await }
        };
        let calls = Vec::from_iter(due.chunks(CALL_ITEMS).map(send));
        let mut answers = futures::stream::iter(calls).buffer_unordered(CALLS_AT_ONCE);
        while let Some(results) = answers.next().await {
            for result in results? {
                match result {
                    Ok(_) => _ = outputs.challenges.inc(),
                    Err(error) => {
                        refused |= !matches!(error.refusal(), Some(AlreadyMined | MissingInputs))
                    }
                }
            }
        }
        Ok(refused)
    }

    async fn copy(
        &self,
        mut findings: watch::Receiver<Findings>,
        monitor: &Monitor,
    ) -> anyhow::Result<()> {
        let mut copier = Copier::new(self.source.clone(), self.mirror.clone())?;
        let mut pruned_at = Height::default();
        let complete =
            monitor.metrics().gauge("mirror_complete", "1 while it has all of its graphs");
        let show = |is_complete: bool| {
            monitor.show("mirror_complete", is_complete);
            complete.set(is_complete.into());
        };
        loop {
            let Findings { tip, lacking, .. } = findings.borrow_and_update().clone();
            let is_complete = match copier.step(&lacking).await {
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
            if tip.since(pruned_at) >= PRUNE_EVERY_BLOCKS
                && copier.prune(&self.keelchain).await.is_ok()
            {
                pruned_at = tip;
            }
            let _ = tokio::time::timeout(IDLE, findings.changed()).await;
        }
    }

    /// A report wins a bounty and nothing else, so one that fails is only tried in the next round.
    async fn report(&self, mut findings: watch::Receiver<Findings>) -> anyhow::Result<()> {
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
            futures::future::join_all(reports).await;
        }
    }
}

/// Arms what the mirror has graphs for, and returns the lots that it lacks.
fn arm(guard: &mut Guard, mirror: &Mirror) -> Vec<LotId> {
    let (mut lacking, mut graphs) = (BTreeSet::new(), HashMap::new());
    guard.arm(|claim| {
        let graph =
            graphs.entry(claim.lot).or_insert_with(|| mirror.graph(claim.lot).ok().flatten());
        let Some((lot, signatures)) = graph else {
            lacking.insert(claim.lot);
            return None;
        };
        // Read after the graph: the rows that a graph needs are stored before it.
        let state = mirror.state();
        // A captured Quay can add a lot with any row at all, which must not shield other claims.
        let build = AssertUnwindSafe(|| challenge(&state, (lot, signatures), claim));
        Some(catch_unwind(build).unwrap_or(None))
    });
    lacking.into_iter().collect()
}
