//! The watcher's three loops: challenging, copying graphs and reporting. Only the last two wait
//! for Quay.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use bitcoin::{Amount, Transaction};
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

use crate::{
    Guard, Mirror, OpenClaim, Source, challenge, copying::Copier, gauges::Gauges, waves::Waves,
};

/// How often to try again while there is work outstanding: several times in even a test's block.
const RETRY: Duration = Duration::from_millis(250);
/// How often to look at Quay when Keelchain is quiet.
const IDLE: Duration = Duration::from_secs(5);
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

/// What came of sending some Challenges.
struct Sent {
    accepted: Vec<Arc<Transaction>>,
    /// Whether any went unanswered, or was refused for a reason that may pass.
    is_unfinished: bool,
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
            let mut waves = [(); 2].map(|()| Waves::new(&self.keelchain));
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
                (guard, is_busy) = self.round(guard, &mut waves, outputs).await?;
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

    /// Gives the guard back, with whether to come back before the next block. A call that fails
    /// holds up nothing that others' answers allow.
    async fn round(
        &self,
        mut guard: Guard,
        [sends, look_ups]: &mut [Waves; 2],
        outputs: &Outputs,
    ) -> anyhow::Result<(Guard, bool)> {
        // What is armed already waits for no look-up: a storm of new claims must not delay it.
        let (due, tickets) = (guard.due(), guard.tickets_to_check());
        let (early, (spenders, looked), tip) = tokio::join!(
            self.send(&due, sends, outputs),
            look_ups.ask(&tickets, |tickets| self.keelchain.spenders(tickets)),
            self.keelchain.tip(),
        );
        let heard = tip.map(|tip| {
            let tip = Height(tip.height);
            match guard.hear_tip(tip) && outputs.following.is_met() {
                true => outputs
                    .monitor
                    .raise(Alarm::WatcherBehind, format!("at block {} of {tip}", guard.tip())),
                false => outputs.monitor.clear(Alarm::WatcherBehind),
            }
            spenders.into_iter().for_each(|(ticket, spender)| guard.saw(*ticket, spender, tip));
        });
        let looked = heard.and(looked).inspect_err(|error| tracing::warn!(%error, "can't look up"));
        early.accepted.iter().for_each(|challenge| guard.sent(challenge));

        let mirror = self.mirror.clone();
        let (lacking, mut guard) =
            tokio::task::spawn_blocking(move || (arm(&mut guard, &mirror), guard)).await?;
        let newly_due = without(guard.due(), &due);
        let late = self.send(&newly_due, sends, outputs).await;
        late.accepted.iter().for_each(|challenge| guard.sent(challenge));

        let open = guard.open();
        outputs.gauges.show(&guard, &open);
        outputs.open.send_replace(open.into());
        let is_busy =
            early.is_unfinished || late.is_unfinished || looked.is_err() || !lacking.is_empty();
        outputs.findings.send_replace(Findings {
            tip: guard.tip(),
            lacking,
            suspects: guard.suspects(),
        });
        Ok((guard, is_busy))
    }

    async fn send(&self, due: &[Arc<Transaction>], waves: &mut Waves, outputs: &Outputs) -> Sent {
        use keel_client::Refusal::{AlreadyMined, MissingInputs};
        let send = |challenges: &[Arc<Transaction>]| {
            let challenges: Vec<_> = challenges.iter().map(|it| Transaction::clone(it)).collect();
            async move { self.keelchain.send_all(&challenges).await }
        };
        let (answers, outcome) = waves.ask(due, send).await;
        let outcome = outcome.inspect_err(|error| tracing::warn!(%error, "can't send Challenges"));
        let mut sent = Sent { accepted: Vec::new(), is_unfinished: outcome.is_err() };
        for (challenge, answer) in answers {
            match answer.map_err(|error| error.refusal()) {
                Ok(_) => sent.accepted.push(challenge.clone()),
                Err(Some(AlreadyMined | MissingInputs)) => {}
                Err(_) => sent.is_unfinished = true,
            }
        }
        outputs.challenges.inc_by(sent.accepted.len() as u64);
        sent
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

fn without(mut due: Vec<Arc<Transaction>>, tried: &[Arc<Transaction>]) -> Vec<Arc<Transaction>> {
    let tried: HashSet<_> = tried.iter().map(Arc::as_ptr).collect();
    due.retain(|challenge| !tried.contains(&Arc::as_ptr(challenge)));
    due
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
