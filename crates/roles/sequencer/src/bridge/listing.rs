//! Keeps this sequencer's list of unavailable members up to date on Quay.

use std::sync::Arc;

use cosigner::attendance::{Lister, is_published};
use quay_state::State;
use quay_state::bridge::{BridgeAction, Member, SignerList, SweepPlan};
use tokio::time::{Instant, timeout};

use super::Bridge;

pub(super) async fn run(bridge: Arc<Bridge>) {
    let mut heads = bridge.signer_service.replica.watch();
    let mut offered: Option<(SignerList, Instant)> = None;
    loop {
        let news = async {
            tokio::select! {
                _ = heads.changed() => {}
                () = bridge.list_changes.notified() => {}
            }
        };
        let _news_or_time = timeout(bridge.patience, news).await;
        // A node that is behind knows nothing about the others, so it lets its list expire.
        let Ok(head) = bridge.signer_service.fit_head() else { continue };
        let list = bridge.with_lister(head.state(), |lister| lister.list(head.state()));
        if is_published(head.state(), bridge.index, &list) {
            offered = None;
        } else if offered
            .as_ref()
            .is_none_or(|(last, at)| *last != list || at.elapsed() > bridge.patience)
        {
            offered = Some((list.clone(), Instant::now()));
            bridge.offer(bridge.request(BridgeAction::PublishList(Box::new(list))));
        }
    }
}

impl Bridge {
    pub(super) fn with_lister<T>(&self, state: &State, act: impl FnOnce(&mut Lister) -> T) -> T {
        act(self.lister.lock().get_or_insert_with(|| Lister::new(self.index, state)))
    }

    /// Notes an answer to a heartbeat. Returns whether the member has come back or begun to stop.
    pub(super) fn note_answer(&self, state: &State, member: Member, is_stopping: bool) -> bool {
        let is_news = self.with_lister(state, |lister| lister.note_answer(member, is_stopping));
        if is_news {
            tracing::info!(%member, is_stopping, "a member is back, or has begun to stop");
            self.list_changes.notify_one();
        }
        is_news
    }

    /// Lists members that have missed heartbeats.
    pub(super) fn list_as_silent(&self, state: &State, members: Vec<Member>, reason: &str) {
        for member in members {
            self.with_lister(state, |lister| lister.note_silence(state, member));
            tracing::warn!(%member, reason, "listing a member as unavailable");
            self.list_changes.notify_one();
        }
    }

    /// Lists the members that have spoilt `plan`, which makes Quay drop that plan.
    pub(super) fn strike(
        &self,
        state: &State,
        plan: &SweepPlan,
        members: Vec<Member>,
        reason: &str,
    ) {
        for member in members {
            if self.with_lister(state, |lister| lister.note_spoiler(state, plan, member)) {
                tracing::warn!(%member, reason, "listing a member that spoilt a plan");
                let help = "Times that this sequencer has blamed a signer for a spoilt plan";
                self.signer_service.monitor.metrics().counter("accusations", help).inc();
            }
        }
        self.list_changes.notify_one();
        // A spoiler stays listed until it has answered a heartbeat.
        self.alerts.notify_one();
    }
}
