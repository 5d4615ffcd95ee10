//! Finding out who is down between Sweep plans, so that a deposit doesn't have to wait to find out.
//!
//! While all is well the sequencers take turns to call the roll. One that finds a member late, back
//! or stopping alerts the others, who then call it too: each lists only what it has seen for itself.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::{Arc, Once};
use std::time::Duration;

use cosigner::{Answer, Call, CallError};
use futures::StreamExt;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use quay_state::bridge::Member;
use quay_state::{QuayHeight, State};
use replica::Head;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::attendance::{Attendance, holding_up, is_in_touch, is_roll_call_over, until_roll_call};
use super::{Bridge, duties};

/// How far behind this node a member may be. It is counted in Quay's blocks because those slow down
/// when everyone is short of CPU, which is the worst time to move deposits to the rescue path.
const LAG_BLOCKS_MAX: u64 = 6;
/// The pause before a failed call is made again. One that fails at once may have met a connection
/// that was being replaced.
const REDIAL_PAUSE: Duration = Duration::from_millis(40);
/// While Quay may rest, members are called this many times less often. No plan is waiting then, but a
/// member that stops must still be heard before it exits.
const RESTING_SLOWDOWN: u32 = 3;

/// One heartbeat to each member.
struct RollCall {
    began: Instant,
    asked: Vec<Member>,
    /// How long each answer took.
    answered: BTreeMap<Member, Duration>,
    /// Those who are there, but said that they are behind or busy.
    refused: BTreeSet<Member>,
    /// How many times longer than usual each had to answer.
    stretch: u32,
}

/// What came of one heartbeat.
enum Reply {
    Answered { took: Duration },
    Refused,
    Missed,
}

pub(super) async fn run(bridge: Arc<Bridge>) {
    let (mut attendance, mut counted_until) = (Attendance::default(), Instant::now());
    let mut roll_calls = FuturesOrdered::new();
    let (patience, seat) = (bridge.patience, bridge.index.0);
    let seats = bridge.signer_service.replica.network().sequencers.len();
    // While a member is missing, the roll is called this often.
    let period = patience / 2;
    let (mut last_began, mut is_alerted) = (Instant::now(), false);
    let mut due = last_began + period + period * u32::from(seat) / seats as u32;
    loop {
        let RollCall { began, asked, answered, refused, stretch } = tokio::select! {
            // However many alerts come, from cheats or a starved cluster, `patience` spaces them out.
            () = sleep_until(if is_alerted { due.min(last_began + patience) } else { due }) => {
                (last_began, is_alerted) = (Instant::now(), false);
                due = last_began + period;
                if let Ok(head) = bridge.signer_service.fit_head() {
                    roll_calls.push_back(bridge.call_roll(head));
                }
                continue;
            }
            () = bridge.alerts.notified() => {
                is_alerted = true;
                continue;
            }
            Some(ended) = roll_calls.next() => ended,
        };
        let head = bridge.signer_service.replica.head();
        let state = head.state();
        let expected = bridge.expected(state, asked.into_iter());
        let expected = expected.iter().copied();
        if roll_calls.is_empty() && expected.clone().all(|member| answered.contains_key(&member)) {
            let now_ms = bridge.block_time.now_ms();
            let span = patience * bridge.slowdown();
            due = due.max(Instant::now() + until_roll_call(seat, seats, now_ms, span));
        }
        let awaited = duties::awaited_signers(state);
        let needed = expected.clone().filter(|member| awaited.contains(member));
        // While Quay is slow, sound members fall behind. Only one that says nothing at all stands out.
        let is_strained = stretch.max(bridge.stretch()) > 1;
        let needed = needed.filter(|member| !(is_strained && refused.contains(member)));
        if stretch >= bridge.stretch() {
            let late = holding_up(needed, &answered, state.quorum(), patience * stretch);
            bridge.list_as_silent(state, late, "missed a heartbeat while a plan waited");
        }
        attendance.note_started(expected.clone().filter(|member| state.is_away(*member)));
        // One stall spoils every roll call that overlaps it, so count only roll calls that don't
        // overlap.
        if began >= counted_until {
            counted_until = Instant::now();
            let answered = answered.into_keys().collect();
            bridge.list_as_silent(
                state,
                attendance.record(expected, &answered, state.quorum()),
                "missed heartbeats",
            );
        }
    }
}

impl Bridge {
    /// Whether this node hears a quorum of sequencers right now.
    pub(super) async fn is_in_touch(&self, head: &Head) -> bool {
        let quorum = head.state().quorum();
        let mut answers: FuturesUnordered<_> = head
            .state()
            .sequencers()
            .map(Member::Sequencer)
            .map(async |member| (member, self.heartbeat(head, member).await))
            .collect();
        let mut answered = BTreeSet::new();
        while !is_in_touch(&answered, quorum) {
            let Some((member, reply)) = answers.next().await else { return false };
            answered.extend(matches!(reply, Reply::Answered { .. }).then_some(member));
        }
        true
    }

    /// How many times longer than usual to wait between calls that only check on members.
    pub(super) fn slowdown(&self) -> u32 {
        let replica = &self.signer_service.replica;
        let is_quiet = replica.head().executed.quiet_spell().allows_rest(replica.network());
        if is_quiet { RESTING_SLOWDOWN } else { 1 }
    }

    /// How many times longer than usual Quay's own timeouts are. Whatever slows a quorum of
    /// sequencers is likely to slow the other members too.
    fn stretch(&self) -> u32 {
        1 << self.status.borrow().backoff
    }

    /// Those of `members` that this sequencer doesn't list as silent already.
    fn expected(&self, state: &State, members: impl Iterator<Item = Member>) -> Vec<Member> {
        self.with_lister(state, |lister| {
            members.filter(|member| !lister.is_silent(*member)).collect()
        })
    }

    async fn call_roll(self: &Arc<Self>, head: Head) -> RollCall {
        let (state, began, stretch) = (head.state(), Instant::now(), self.stretch());
        self.peers.learn(state);
        // A member that was listed at the start was right to be silent, even if it is back now.
        let expected = self.expected(state, state.members());
        let alert = Once::new();
        let call = async |member: Member| {
            if !expected.contains(&member) {
                // The roll call may end first, and an answer must still end the member's listing.
                let (bridge, head) = (self.clone(), head.clone());
                let heartbeat =
                    node_runtime::spawn(async move { bridge.heartbeat(&head, member).await });
                return (member, heartbeat.await.unwrap_or(Reply::Missed));
            }
            let mut heartbeat = pin!(self.heartbeat(&head, member));
            let early = timeout(self.patience * stretch / 3, &mut heartbeat).await;
            if !matches!(early, Ok(Reply::Answered { .. })) && !state.is_away(member) {
                alert.call_once(|| self.alert_the_others(&head));
            }
            (member, if let Ok(answer) = early { answer } else { heartbeat.await })
        };
        let mut calls = FuturesUnordered::from_iter(state.members().map(call));
        let (mut pending, mut answered, mut refused) =
            (expected.len(), BTreeMap::new(), BTreeSet::new());
        while !is_roll_call_over(pending, &answered, state.quorum())
            && let Some((member, reply)) = calls.next().await
        {
            pending -= usize::from(expected.contains(&member));
            match reply {
                Reply::Answered { took } => _ = answered.insert(member, took),
                Reply::Refused => _ = refused.insert(member),
                Reply::Missed => {}
            }
        }
        drop(calls);
        RollCall { began, asked: expected, answered, refused, stretch }
    }

    /// Has the other sequencers call the roll now.
    pub(super) fn alert_the_others(&self, head: &Head) {
        for other in head.state().sequencers().filter(|seat| *seat != self.index) {
            let (peers, height) = (self.peers.clone(), least_height(head));
            let other = Member::Sequencer(other);
            node_runtime::spawn(async move { peers.call(other, height, Call::Alert).await });
        }
    }

    async fn heartbeat(&self, head: &Head, member: Member) -> Reply {
        let height = least_height(head);
        let (call, began) = (|| self.peers.call(member, height, Call::Heartbeat), Instant::now());
        let call_twice = async {
            match call().await {
                Err(CallError::Unreachable(_)) => sleep(REDIAL_PAUSE).await,
                answer => return answer,
            }
            call().await
        };
        match timeout(self.patience * self.stretch(), call_twice).await {
            Ok(Ok(answer @ (Answer::Heartbeat | Answer::Stopping))) => {
                if self.note_answer(head.state(), member, answer == Answer::Stopping) {
                    self.alert_the_others(head);
                }
                Reply::Answered { took: began.elapsed() }
            }
            answer => {
                tracing::debug!(%member, ?answer, "a heartbeat was missed");
                match answer {
                    Ok(Err(CallError::Refused(_))) => Reply::Refused,
                    _ => Reply::Missed,
                }
            }
        }
    }
}

/// The height that a member must have reached to count as present.
fn least_height(head: &Head) -> QuayHeight {
    QuayHeight(head.height().0.saturating_sub(LAG_BLOCKS_MAX))
}
