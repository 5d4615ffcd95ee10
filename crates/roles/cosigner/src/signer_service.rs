//! The waiting and asking that a [`Cosigner`] can't do itself.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use node_runtime::Monitor;
use quay_state::bridge::{Approval, SweepPlan};
use quay_state::{QuayHeight, State};
use replica::{Head, Replica};

use crate::{Answer, Call, Cosigner, Ejections, Envelope, Feed, Funding, Refusal, Workers, checks};

/// How long a call is held for this node to reach the caller's height. A caller is often a block
/// ahead, and holding its call is quicker than having it ask again.
const CATCH_UP_MAX: Duration = Duration::from_secs(1);
/// How long a call is held for its plan's Keelchain block. The coordinator must hear that this node
/// lags before it takes it for silent.
const LAG_HOLD: Duration = Duration::from_millis(250);

/// Whatever answers authenticated calls.
pub trait Respond: Send + Sync + 'static {
    /// Answers one call.
    fn respond(&self, envelope: Envelope) -> BoxFuture<'_, Result<Answer, Refusal>>;
}

/// A [`Cosigner`] joined to a running node.
pub struct SignerService {
    /// What decides and signs.
    pub cosigner: Arc<Cosigner>,
    /// The node's confirmed copy of Quay.
    pub replica: Replica,
    /// The node's view of Keelchain.
    pub feed: Feed,
    /// The node's Keelchain node.
    pub keelchain: keel_client::Client,
    /// What that node has said of Payouts' funding.
    pub funding: Funding,
    /// What it has said of ejections.
    pub ejections: Ejections,
    /// Nothing is signed unless this is ready.
    pub monitor: Monitor,
    /// Where the arithmetic runs.
    pub workers: Workers,
}

impl Respond for SignerService {
    fn respond(&self, envelope: Envelope) -> BoxFuture<'_, Result<Answer, Refusal>> {
        self.answer(envelope).boxed()
    }
}

impl SignerService {
    /// The newest confirmed block, if this node could sign on it now. It answers heartbeats only then.
    pub fn fit_head(&self) -> Result<Head, Refusal> {
        let head = self.replica.head();
        // A signer that can't save what it signs would stall each Sweep plan that it joined.
        let has_disk = !self.monitor.is_raised(node_runtime::Alarm::DiskFailed);
        if !self.monitor.is_ready() || !has_disk || self.replica.stopped().is_some() {
            return Err(Refusal::Behind);
        }
        checks::view_is_current(head.state(), &self.feed.view())?;
        Ok(head)
    }

    /// Whether the coins that fund `approval` allow it to be sealed. Asking as soon as it is
    /// approved spares the seal a round trip to Keelchain.
    #[tasks::boxed]
    pub async fn check_funding(&self, state: &State, approval: Approval) -> Result<(), Refusal> {
        self.funding.check(&self.keelchain, state, approval).await
    }

    async fn answer(&self, envelope: Envelope) -> Result<Answer, Refusal> {
        let Envelope { caller, height, call, .. } = envelope;
        let caught_up = tokio::time::timeout(CATCH_UP_MAX, self.catch_up(height)).await;
        let head = caught_up.unwrap_or(Err(Refusal::Behind))?;
        if let Call::Seal(approval) = call {
            self.check_funding(head.state(), approval).await?;
        }
        if call == Call::Heartbeat {
            self.check_keelchain_node(head.state()).await?;
        }
        if let Some(plan) = call.plan().and_then(|id| head.state().plans.get(&id)) {
            if !matches!(call, Call::Nonces { .. }) {
                tokio::select! {
                    biased;
                    () = self.reach(head.state(), plan) => {}
                    refusal = self.why_unreached() => return Err(refusal),
                }
            }
            self.ejections.check(&self.keelchain, head.state(), plan.signers.roster).await?;
        }
        let (cosigner, feed) = (self.cosigner.clone(), self.feed.clone());
        // A heartbeat must not queue behind graphs, or a busy signer would pass for a dead one.
        let (is_slight, plan) = (call == Call::Heartbeat, call.plan());
        let place = plan.map(|id| head.state().signing_place(id));
        let replica = self.replica.clone();
        let answer = move || {
            // The oldest plans go first, so work for those that Quay gave up while it was queued
            // would hold up the very plans that replace them.
            if plan.is_some_and(|plan| !replica.head().state().open_plans.contains(&plan)) {
                return Err(Refusal::NotBeingSigned);
            }
            let answer = cosigner.answer(head.state(), &feed, caller, &call)?;
            Ok((answer, cosigner.unseen_deposits(head.state(), &feed, caller, &call)?))
        };
        let (answer, unseen) =
            if is_slight { answer() } else { self.workers.run(place, answer).await }?;
        if is_slight && self.monitor.is_stopping() {
            return Ok(Answer::Stopping);
        }
        if !unseen.is_empty() {
            let outpoints = Vec::from_iter(unseen.iter().map(|(coin, _)| coin.outpoint));
            let found =
                self.keelchain.coins(&outpoints, false).await.map_err(|_| Refusal::Behind)?;
            for ((coin, output), found) in unseen.into_iter().zip(found) {
                found.filter(|it| it.output == output).ok_or(Refusal::NoDeposit(coin.outpoint))?;
            }
        }
        Ok(answer)
    }

    async fn reach(&self, state: &State, plan: &SweepPlan) {
        let mut sightings = self.feed.changes();
        while checks::view_has_reached(state, &self.feed.view(), plan).is_err() {
            let _never_closed = sightings.changed().await;
        }
    }

    /// Why a plan's block hasn't come. Lag is waited for, so this node pleads it only if its Keelchain
    /// node answers. One that is down or cut off will bring no block.
    async fn why_unreached(&self) -> Refusal {
        tokio::time::sleep(LAG_HOLD).await;
        self.keelchain.tip().await.map_or(Refusal::Behind, |_| Refusal::Lagging)
    }

    /// Holds a heartbeat while this node lacks Quay's tip and its Keelchain node doesn't answer. Every
    /// plan for new deposits would otherwise wait for it, until it was further behind than lag explains.
    async fn check_keelchain_node(&self, state: &State) -> Result<(), Refusal> {
        let mut sightings = self.feed.changes();
        let level = async {
            while self.feed.view().tip().is_none_or(|tip| tip.height < state.tip()) {
                let _never_closed = sightings.changed().await;
            }
        };
        tokio::select! {
            biased;
            () = level => Ok(()),
            tip = self.keelchain.tip() => tip.map(drop).or(Err(Refusal::Behind)),
        }
    }

    async fn catch_up(&self, height: QuayHeight) -> Result<Head, Refusal> {
        let (mut heads, mut sightings) = (self.replica.watch(), self.feed.changes());
        loop {
            match self.fit_head() {
                Ok(head) if head.height() >= height => return Ok(head),
                Ok(_) | Err(Refusal::Behind) => self.replica.note_demand(),
                Err(refusal) => return Err(refusal),
            }
            tokio::select! {
                _ = heads.changed() => {}
                _ = sightings.changed() => {}
            }
        }
    }
}
