//! The loop that feeds the [`Guard`] with blocks and sends its Challenges. It never waits for Quay.

use std::{collections::HashSet, sync::Arc};

use anyhow::Context;
use bitcoin::Transaction;
use keel_client::{Event, Follower, Mode};
use node_runtime::Alarm;
use params::KeelHeight;
use tokio::sync::mpsc;
use tx_graph::{Claimant, OperatorId};

use super::{Findings, IDLE, Outputs, RETRY, Watcher, arming::Arming};
use crate::{Guard, waves::Waves};

const EVENTS_MAX: usize = 128;

/// What came of sending some Challenges.
struct Sent {
    accepted: Vec<Arc<Transaction>>,
    /// Whether any went unanswered, or was refused for a reason that may pass.
    is_unfinished: bool,
}

impl Watcher {
    /// Runs the challenging loop. It follows only the stake scripts of the operators that it knows,
    /// so it starts again whenever one joins.
    pub(super) async fn challenge(&self, outputs: &Outputs) -> anyhow::Result<()> {
        loop {
            self.challenge_known_operators(outputs).await?;
        }
    }

    fn known_operators(&self) -> Option<OperatorId> {
        let state = self.mirror.newest_state();
        state.has_bridge().then(|| state.latest_roster_version().next_operator())
    }

    async fn challenge_known_operators(&self, outputs: &Outputs) -> anyhow::Result<()> {
        let begin = || async {
            let known = self.known_operators();
            let begun = self.begin().await.map(|begun| (known, begun));
            outputs.monitor.note_round("starting to watch for claims", begun).ok_or(())
        };
        let (known, (mut guard, mut follower)) = node_runtime::retry::until_ok(RETRY, begin).await;
        // Blocks are fetched during a round too: on a slow link each takes several round trips.
        let (sender, mut events) = mpsc::channel(EVENTS_MAX);
        let fetch = async {
            loop {
                // A node that came back without the cursor's block is followed afresh.
                let next =
                    follower.next_noting(|it| outputs.monitor.note_round("reading claims", it));
                let Ok(event) = next.await else { return Ok(()) };
                sender.send(event).await?;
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
                        guard.connect(KeelHeight(block.id.height), &block.transactions)
                    }
                    Event::Disconnected { block, .. } => guard.disconnect(KeelHeight(block.height)),
                });
                is_busy = self.round(&mut guard, &mut waves, outputs).await?;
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
        let state = self.mirror.newest_state();
        anyhow::ensure!(state.has_bridge(), "the mirror is still empty");
        let (guard, context) = (Guard::new(state.params().clone()), state.latest_context());
        let operators = state.latest_roster_version().operators_so_far();
        let stake_script = |(id, _)| context.stake_script(Claimant::Operator(id)).map(Into::into);
        let scripts = operators.map(stake_script).collect::<Result<_, _>>()?;
        let from = self.keelchain.tip().await?.height.saturating_sub(guard.memory_blocks());
        let cursor = self.keelchain.block_at(from).await?.context("Keelchain has shrunk")?;
        Ok((guard, Follower::new(self.keelchain.clone(), cursor, Mode::Transactions(scripts))))
    }

    /// One pass: looks up connectors, builds Challenges and sends those that are due. Says whether
    /// to run again before the next block. A call that fails holds up nothing that the other calls'
    /// answers allow.
    async fn round(
        &self,
        guard: &mut Guard,
        [sends, look_ups]: &mut [Waves; 2],
        outputs: &Outputs,
    ) -> anyhow::Result<bool> {
        // Challenges that are built and due don't wait for the look-up, which a flood of new claims
        // could delay.
        let (due, release_connectors) = (guard.due(), guard.release_connectors_to_check());
        let (early, (spenders, looked), tip) = tokio::join!(
            self.send(&due, sends, outputs),
            look_ups.ask(&release_connectors, |release_connectors| self
                .keelchain
                .spenders(release_connectors)),
            self.keelchain.tip(),
        );
        let heard = tip.map(|tip| {
            let tip = KeelHeight(tip.height);
            match guard.hear_tip(tip) && outputs.following.is_met() {
                true => outputs
                    .monitor
                    .raise(Alarm::WatcherBehind, format!("at block {} of {tip}", guard.tip())),
                false => outputs.monitor.clear(Alarm::WatcherBehind),
            }
            spenders.into_iter().for_each(|(release_connector, spender)| {
                guard.saw(*release_connector, spender, tip)
            });
        });
        let looked = outputs.monitor.note_round("looking up claims", heard.and(looked));
        early.accepted.iter().for_each(|challenge| guard.sent(challenge));

        let mut tried: HashSet<_> = due.iter().map(|it| it.input[0].previous_output).collect();
        let mut is_unfinished = early.is_unfinished;
        let mut arming = Arming::begin(guard, &self.mirror).await?;
        arming.step(guard).await?;
        loop {
            let (mut newly_due, is_last) = (guard.due(), arming.is_done());
            newly_due.retain(|it| tried.insert(it.input[0].previous_output));
            // More Challenges come due while a backlog is worked off.
            let go_on = async {
                if !is_last {
                    let (stepped, tip) = tokio::join!(arming.step(guard), self.keelchain.tip());
                    stepped?;
                    tip.into_iter().for_each(|tip| _ = guard.hear_tip(KeelHeight(tip.height)));
                }
                anyhow::Ok(())
            };
            let (went_on, late) = tokio::join!(go_on, self.send(&newly_due, sends, outputs));
            went_on?;
            late.accepted.iter().for_each(|challenge| guard.sent(challenge));
            is_unfinished |= late.is_unfinished;
            if is_last {
                break;
            }
        }

        let (open, lacking) = (guard.open(), arming.lacking());
        outputs.gauges.show(guard, &open);
        outputs.open.send_replace(open.into());
        let is_busy = is_unfinished || looked.is_none() || !lacking.is_empty();
        outputs.findings.send_replace(Findings {
            tip: guard.tip(),
            lacking,
            suspects: guard.suspects(),
        });
        Ok(is_busy)
    }

    async fn send(&self, due: &[Arc<Transaction>], waves: &mut Waves, outputs: &Outputs) -> Sent {
        use keel_client::Refusal::{AlreadyMined, MissingInputs};
        let send = |challenges: &[Arc<Transaction>]| {
            let challenges: Vec<_> = challenges.iter().map(|it| Transaction::clone(it)).collect();
            async move { self.keelchain.send_all(&challenges).await }
        };
        let (answers, outcome) = waves.ask(due, send).await;
        let outcome = if due.is_empty() {
            Some(())
        } else {
            outputs.monitor.note_attempt("sending Challenges", (), outcome)
        };
        let mut sent = Sent { accepted: Vec::new(), is_unfinished: outcome.is_none() };
        for (challenge, answer) in answers {
            outputs.monitor.note_attempt(
                "sending a Challenge",
                challenge.input[0].previous_output,
                keel_client::faults(&answer),
            );
            match answer.map_err(|error| error.refusal()) {
                Ok(_) => sent.accepted.push(challenge.clone()),
                Err(Some(AlreadyMined | MissingInputs)) => {}
                Err(_) => sent.is_unfinished = true,
            }
        }
        outputs.challenges.inc_by(sent.accepted.len() as u64);
        sent
    }
}
