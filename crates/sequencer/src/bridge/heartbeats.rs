//! Finding out who is down between plans, so that a deposit doesn't have to wait to find out.

use std::collections::BTreeSet;
use std::sync::Arc;

use cosigner::{Answer, Call};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use ledger::bridge::Member;
use replica::Head;
use tokio::time::{sleep, timeout};

use super::Bridge;
use super::attendance::{Attendance, is_in_touch};

pub(super) async fn run(bridge: Arc<Bridge>) {
    let mut attendance = Attendance::default();
    loop {
        sleep(bridge.patience / 2).await;
        let Ok(head) = bridge.desk.fit_head() else { continue };
        let state = head.state();
        bridge.peers.learn(state);
        // A benched operator speaks up by itself. A benched sequencer still counts to a quorum.
        let is_expected = |member: &Member| !state.is_benched_by(*member, bridge.index);
        let is_asked =
            |member: &Member| matches!(member, Member::Sequencer(_)) || is_expected(member);
        let answered = bridge.call_roll(&head, state.members().filter(is_asked).collect()).await;
        let absent =
            attendance.record(state.members().filter(is_expected), &answered, state.quorum());
        bridge.accuse(absent, "missed heartbeats");
    }
}

impl Bridge {
    /// Whether this node hears a quorum of sequencers right now.
    pub(super) async fn is_in_touch(&self, head: &Head) -> bool {
        let quorum = head.state().quorum();
        let mut answers: FuturesUnordered<_> = head
            .state()
            .sequencers()
            .map(|index| self.heartbeat(head, Member::Sequencer(index)))
            .collect();
        let mut answered = BTreeSet::new();
        while !is_in_touch(&answered, quorum) {
            let Some(member) = answers.next().await else { return false };
            answered.extend(member);
        }
        true
    }

    async fn call_roll(&self, head: &Head, members: Vec<Member>) -> BTreeSet<Member> {
        let answers = join_all(members.into_iter().map(|member| self.heartbeat(head, member)));
        answers.await.into_iter().flatten().collect()
    }

    async fn heartbeat(&self, head: &Head, member: Member) -> Option<Member> {
        let call = self.peers.call(member, head.height(), Call::Heartbeat);
        (timeout(self.patience, call).await == Ok(Ok(Answer::Heartbeat))).then_some(member)
    }
}
