//! One call to all of a part's signers, repeated until each has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use cosigner::{Answer, Call, CallError, Part, Refusal};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use quay_state::bridge::Member;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::plan::Signing;

/// Time is counted in ticks that this node was awake for, so its own pauses count against nobody.
const TICK: Duration = Duration::from_millis(20);
/// The pause before a call is repeated grows by this much each time.
const RETRY_STEP: Duration = Duration::from_millis(40);
/// After this many calls that fail outright, as to a closed port, a signer is blamed without
/// waiting. Refusals don't count, since the signer may only be a block behind.
const BROKEN_CALLS_MAX: u32 = 3;

impl Signing {
    /// Sends `call` to all `members` until each has answered, and blames those who are late. It
    /// never gives up: once a signer is listed, Quay drops the plan, and that ends the task.
    pub(super) async fn ask_all(&self, members: &[Member], call: Call) -> Vec<(Member, Answer)> {
        self.ask(members, members, call).await
    }

    /// The same until the `needed` have answered, and with only their answers.
    pub(super) async fn ask(
        &self,
        members: &[Member],
        needed: &[Member],
        call: Call,
    ) -> Vec<(Member, Answer)> {
        let Self { bridge, .. } = self;
        let height = bridge.signer_service.replica.head().height();
        let (round, signatures) = (self.round(members, &call), self.signatures_max(&call));
        let ask = async |member, failures: u32| {
            if failures > 0 {
                sleep(RETRY_STEP * failures).await;
            }
            (
                member,
                failures,
                bridge.peers.call_for(signatures, member, height, call.clone()).await,
            )
        };
        let mut calls: FuturesUnordered<_> = members.iter().map(|it| ask(*it, 0)).collect();
        let mut missing: BTreeMap<_, _> = members.iter().map(|it| (*it, None)).collect();
        let (mut answers, mut answered_at, mut broken) = (Vec::new(), Vec::new(), BTreeSet::new());
        let (mut waited, mut next_blame) = (Duration::ZERO, Duration::ZERO);
        // When each signer last pleaded lag and was believed. Its time to answer runs from then.
        let (mut excused, mut has_logged) = (BTreeMap::new(), false);
        let (began, mut times_taken) = (Instant::now(), Vec::new());
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while needed.iter().any(|member| missing.contains_key(member)) {
            tokio::select! {
                biased;
                Some((member, failures, result)) = calls.next() => match result {
                    Ok(answer) => {
                        missing.remove(&member);
                        answers.extend(needed.contains(&member).then_some((member, answer)));
                        answered_at.push(waited);
                        times_taken.push((member, began.elapsed()));
                    }
                    Err(CallError::Refused(refusal)) if self.excuses(member, &refusal) => {
                        excused.insert(member, waited);
                        calls.push(ask(member, 1));
                    }
                    Err(error) => {
                        // Otherwise each of the next coordinators loses a plan in finding this out.
                        if matches!(error, CallError::Unreachable(_)) {
                            self.alert.call_once(|| bridge.alert_the_others(&bridge.signer_service.replica.head()));
                        }
                        if !matches!(error, CallError::Refused(_)) && failures + 1 >= BROKEN_CALLS_MAX {
                            broken.insert(member);
                        }
                        missing.insert(member, Some(error));
                        calls.push(ask(member, failures + 1));
                    }
                },
                _ = ticks.tick() => {
                    waited += TICK;
                    let limit = round.late_after(bridge.patience, &bridge.strain.lock(), &answered_at);
                    let is_over = |since: Duration| limit.is_some_and(|limit| waited > since + limit);
                    if !excused.is_empty() && is_over(Duration::ZERO) && !std::mem::replace(&mut has_logged, true) {
                        tracing::info!(members = ?excused.keys(), "waiting for signers whose Keelchain nodes lag");
                    }
                    let is_late = |member| is_over(excused.get(member).copied().unwrap_or_default());
                    let culprits = missing.iter().filter(|(it, _)| is_late(*it) || broken.contains(*it));
                    if waited >= next_blame && let Some(reason) = describe(culprits.clone(), waited) {
                        self.blame(culprits.map(|(member, _)| *member).collect(), &reason).await;
                        next_blame = waited + bridge.patience / 2;
                    }
                }
            }
        }
        log_round(&call, &times_taken);
        answers
    }

    fn excuses(&self, member: Member, refusal: &Refusal) -> bool {
        let Self { bridge, plan, .. } = self;
        let (head, now_ms) = (bridge.signer_service.replica.head(), bridge.block_time.now_ms());
        let (grace, view) = (self.lag_grace.lock(), bridge.signer_service.feed.view());
        grace.excuses((head.state(), &view, now_ms), plan, member, refusal)
    }
}

/// Logs how long each signer took to answer `call`, for `scripts/time-table`.
fn log_round(call: &Call, times_taken: &[(Member, Duration)]) {
    let round = match call {
        Call::Nonces { part: Part::Graph(_), .. } => "a graph's nonces",
        Call::Shares { part: Part::Graph(_), .. } => "a graph's shares",
        Call::Nonces { part: Part::Seal { .. }, .. } => "a seal's nonces",
        Call::Shares { part: Part::Seal { .. }, .. } => "a seal's shares",
        Call::Nonces { .. } => "a Sweep's nonces",
        Call::Shares { .. } => "a Sweep's shares",
        _ => "a rescue",
    };
    let answers = times_taken.iter().map(|(member, took)| format!("{member}:{}", took.as_millis()));
    tracing::debug!(
        target: "timing",
        round,
        plan = ?call.plan(),
        answers_ms = Vec::from_iter(answers).join(","),
        "a round is over"
    );
}

/// What the first culprit did, if there is one.
fn describe<'a>(
    mut culprits: impl Iterator<Item = (&'a Member, &'a Option<CallError>)>,
    waited: Duration,
) -> Option<String> {
    Some(match culprits.next()? {
        (member, Some(error)) => format!("{member} failed a call: {error}"),
        (member, None) => format!("{member} was silent for {waited:?}"),
    })
}
