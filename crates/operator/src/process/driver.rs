//! The loop that shows the [`Operator`] both ledgers and has its duties performed.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use ledger::{
    Height,
    bridge::{Facts, View},
    codec,
};
use replica::{Applied, Head};
use tokio::sync::{broadcast, watch};
use watcher::OpenClaim;

use super::{Node, gauges::Gauges, performer::Performer, probe};
use crate::{Duty, Mempool, Operator, Scrutiny, Sight};

/// The least time between two looks at the mempool. An eviction is noticed within this.
const PROBE_PAUSE: Duration = Duration::from_millis(25);
/// How long to sleep when neither ledger moves.
const IDLE: Duration = Duration::from_millis(250);
const BREACH_ALARM: &str = "quay_untrusted";

/// Has the last word on what an operator does.
pub trait Conduct {
    /// The duties to perform, given the ones that the operator decided on.
    fn review(&mut self, operator: &Operator, sight: &Sight, duties: Vec<Duty>) -> Vec<Duty>;
}

/// Does as the operator decided.
#[derive(Debug, Clone, Copy)]
pub struct Honest;

impl Conduct for Honest {
    fn review(&mut self, _: &Operator, _: &Sight, duties: Vec<Duty>) -> Vec<Duty> {
        duties
    }
}

pub(super) struct Driver<'a, C> {
    node: &'a Node,
    conduct: C,
    operator: Operator,
    scrutiny: Scrutiny,
    performer: Performer,
    gauges: Gauges,
    open_claims: watch::Receiver<Arc<[OpenClaim]>>,
    blocks: broadcast::Receiver<Arc<Applied>>,
    /// The newest block whose facts have been heard.
    heard: Height,
    is_caught_up: bool,
    started: Instant,
}

impl<'a, C: Conduct> Driver<'a, C> {
    pub(super) fn new(
        node: &'a Node,
        conduct: C,
        open_claims: watch::Receiver<Arc<[OpenClaim]>>,
    ) -> anyhow::Result<Self> {
        let (blocks, head) = (node.replica.subscribe(), node.replica.head());
        Ok(Self {
            operator: Operator::new(node.keys, node.config.policy.clone(), head.state())?,
            scrutiny: Scrutiny::new(head.state().clone()),
            performer: Performer::new(node),
            gauges: Gauges::new(&node.monitor),
            heard: head.height(),
            is_caught_up: false,
            started: Instant::now(),
            node,
            conduct,
            open_claims,
            blocks,
        })
    }

    pub(super) async fn run(mut self) {
        let mut sightings = self.node.feed.changes();
        let mut search = None;
        loop {
            if !self.is_caught_up {
                let (is_ready, head) = (self.node.monitor.is_ready(), self.node.replica.head());
                self.scrutiny = Scrutiny::new(head.state().clone());
                self.is_caught_up = is_ready;
                if is_ready {
                    search =
                        Some(tokio::spawn(probe::old_escapes(self.node.keelchain.clone(), head)));
                }
            }
            if let Some(search) = search.take_if(|search| search.is_finished()) {
                self.operator.remember_claims(search.await.unwrap_or_default());
            }
            sightings.mark_unchanged();
            if self.step().await {
                tokio::time::sleep(PROBE_PAUSE).await;
                continue;
            }
            tokio::select! {
                Ok(applied) = self.blocks.recv() => self.hear(&applied),
                _ = sightings.changed() => {}
                () = self.performer.answered() => {}
                () = tokio::time::sleep(IDLE) => {}
            }
        }
    }

    /// Returns whether it had questions for Keelchain, and so should look again soon.
    async fn step(&mut self) -> bool {
        self.level_wallet().await;
        // A request leaves the list only once the replica shows it, so in this order none is missed.
        let (pending, head) = (self.performer.pending(), self.node.replica.head());
        self.scrutinise(&head);
        for (peer, shares) in self.node.shares.take_heard() {
            self.operator.hear_veto_shares(head.state(), peer, &shares);
        }
        let open_claims = self.open_claims.borrow().clone();
        let no_view = View::starting_at(Default::default());
        let moment = Sight {
            state: head.state(),
            checked: self.scrutiny.checked(),
            view: &no_view,
            open_claims: &open_claims,
            pending: &pending,
            is_caught_up: self.is_caught_up,
            is_betrayed: self.scrutiny.breach().is_some() || self.node.following.is_finished(),
            now_ms: self.started.elapsed().as_millis() as u64,
        };
        // The view can't be held while Keelchain is asked.
        let (asked_at, questions) = {
            let view = self.node.feed.view();
            (view.tip(), self.operator.questions(&Sight { view: &view, ..moment }))
        };
        let mut mempool: Option<Mempool> = None;
        if let Some(questions) = &questions {
            let answers = probe::mempool(&self.node.keelchain, questions).await;
            mempool = answers.inspect_err(|error| tracing::debug!(%error, "no mempool")).ok();
        }
        let view = self.node.feed.view();
        let sight = Sight { view: &view, ..moment };
        let duties =
            self.operator.step(&sight, mempool.as_ref().filter(|_| view.tip() == asked_at));
        for duty in self.conduct.review(&self.operator, &sight, duties) {
            self.performer.perform(duty, &head);
        }
        if head.state().params().veto_operators > 1 {
            self.node
                .shares
                .publish(&self.operator.veto_shares(), self.operator.lacks_veto_shares());
        }
        if mempool.is_some() {
            self.gauges.show(&self.operator, head.state());
        }
        if let Some(breach) = self.scrutiny.breach().or(self.operator.breach()) {
            self.node.monitor.raise(BREACH_ALARM, breach);
        }
        questions.is_some()
    }

    async fn level_wallet(&mut self) {
        let wallet = self.operator.wallet_mut();
        if !wallet.follow(&self.node.feed.view()) {
            return;
        }
        if let Err(error) = probe::scan(&self.node.keelchain, wallet).await {
            tracing::debug!(%error, "can't scan for coins");
        }
    }

    fn scrutinise(&mut self, head: &Head) {
        use broadcast::error::TryRecvError::Lagged;
        loop {
            match self.blocks.try_recv() {
                Ok(applied) => self.hear(&applied),
                Err(Lagged(_)) => {}
                Err(_) => break,
            }
        }
        if self.heard >= head.height() {
            self.scrutiny.check(&self.node.feed.view(), head.state());
        }
    }

    fn hear(&mut self, applied: &Applied) {
        self.heard = applied.block.header.height;
        let facts = applied.block.body.facts.as_ref().map(|facts| codec::decode::<Facts>(facts));
        if let Some(Ok(facts)) = facts.filter(|_| self.is_caught_up) {
            self.scrutiny.hear(facts);
        }
    }
}
