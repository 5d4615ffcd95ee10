//! Makes this node's blocks, and decides its vote on the others'.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::{Clock, Spawner};
use consensus::{Ancestry, Application, Chain, Opening, ViewStage};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use quay_state::{Blob, Body, Digest, MAX_BLOCK_BYTES, MAX_BODY_BYTES, State};
use replica::{Executed, Replica};

use crate::executions::Executions;
use crate::fact_source::TriedFacts;
use crate::pool::Budget;
use crate::proposals::BLOCK_REQUESTS_MAX;
use crate::relaying::OwnProposals;
use crate::streaming::Streaming;
use crate::{FactSource, LastFacts, blocks, offload};
use crate::{
    block_time::BlockTime,
    gathering::{self, BUSY_REQUESTS, CROWDED_REQUESTS},
};

/// The most requests and bytes in one block. Half of the body is left for facts.
const BLOCK: Budget = Budget { requests: BLOCK_REQUESTS_MAX, bytes: MAX_BODY_BYTES / 2 };
/// A prompt block takes requests for this long, which leaves most of the shortest leader's timeout for
/// its facts and for hashing and sending it. Otherwise a backlog would make every leader's block
/// late, and never shrink. On a starved machine it keeps facts and duties from waiting behind long blocks.
const FILLING_TIME: Duration = Duration::from_millis(100);
/// A block may take this many requests even after [`FILLING_TIME`], however slow the machine.
const REQUESTS_MIN: usize = 256;
const _: () = assert!(quay_state::MAX_REQUEST_BYTES <= BLOCK.bytes / 4);
/// A leader with nothing to take looks again this often, since voters' reports let it take more.
const REPORT_GAP: Duration = Duration::from_millis(100);
/// Once blocks with no certificate hold more bytes than this, only an empty block on top of them
/// gets a vote. They reach followers as one run, which has a size limit, and a leader can keep all
/// of its turn's blocks from having certificates.
const UNCONFIRMED_BYTES_MAX: usize = 2 * MAX_BLOCK_BYTES;
/// A leader stops well short of that, as a voter may not have the newest certificate yet.
const UNCONFIRMED_BYTES_BUILT_ON: usize = MAX_BLOCK_BYTES;
// The block that passes the limit fits in a run, and so do thousands of empty ones after it.
const _: () = assert!(UNCONFIRMED_BYTES_MAX + 2 * MAX_BLOCK_BYTES <= quay_proof::MAX_RUN_BYTES);

pub(crate) struct Proposer<E> {
    pub context: E,
    pub replica: Replica,
    pub chain: Chain,
    pub streaming: Streaming,
    pub own_proposals: OwnProposals,
    pub executions: Executions,
    pub block_time: BlockTime,
    pub fact_source: Arc<dyn FactSource>,
    pub last_facts: LastFacts,
    pub tried_facts: TriedFacts,
    /// A block that was finished after its view had ended. If Quay is no further at this node's
    /// next turn, it is ready at once, so no block takes too long to make for Quay to go on.
    pub unsent: Arc<Mutex<Option<consensus::Block>>>,
}

impl<E: Clock + Spawner> Application for Proposer<E> {
    fn propose(
        &self,
        stage: ViewStage,
        parent: Ancestry,
        opening: Opening,
    ) -> BoxFuture<'_, Option<consensus::Block>> {
        self.build(stage, parent, opening).boxed()
    }

    fn linger(&self, parent: Ancestry, until: SystemTime) -> BoxFuture<'_, ()> {
        async move {
            let parent = self.execute(parent).await;
            if let Some(parent) = parent.filter(|it| it.requests() < CROWDED_REQUESTS) {
                self.gather(&parent, until).await;
            }
        }
        .boxed()
    }

    fn is_quiet(&self) -> bool {
        let head = self.replica.head().executed;
        head.quiet_spell().allows_rest(self.replica.network())
            && head.height().0 >= self.chain.status().borrow().tip_height
            && !head.state().awaits_the_clock()
            && self.streaming.intake().pool().len() == 0
    }

    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        let ViewStage { leader, view, .. } = stage;
        async move {
            match self.judge(stage, ancestry).await {
                Some(Ok(())) => true,
                Some(Err(reason)) => {
                    tracing::warn!(%leader, view, reason, "refused a block");
                    false
                }
                None => std::future::pending().await,
            }
        }
        .boxed()
    }
}

impl<E: Clock + Spawner> Proposer<E> {
    async fn build(
        &self,
        stage: ViewStage,
        parent: Ancestry,
        opening: Opening,
    ) -> Option<consensus::Block> {
        // As a voter, this node may have left its peers' batches unchecked for a while.
        self.streaming.press();
        let (unconfirmed_bytes, parent) = self.unconfirmed(parent).await;
        let parent = self.execute(parent).await?;
        if parent.requests() < CROWDED_REQUESTS {
            self.await_votes(stage, opening.until).await;
        }
        self.hear_time(stage, &parent);
        let unsent = self.unsent.lock().take();
        if let Some(block) = unsent.filter(|block| block.id.parent == parent.digest().0) {
            return Some(block);
        }
        let mut found = self.gather(&parent, opening.until).await;
        if (BUSY_REQUESTS..CROWDED_REQUESTS).contains(&parent.requests()) {
            self.streaming.check_received(&self.context).await;
        }
        let intake = self.streaming.intake();
        let (mut arrivals, mut sightings) = (intake.arrivals(), self.fact_source.changes());
        let (facts, requests, reach) = loop {
            arrivals.mark_unchanged();
            sightings.mark_unchanged();
            let facts = found.take().or_else(|| self.fact_source.facts(parent.state()));
            let (now, is_far) = (self.context.current(), self.chain.status().borrow().is_far);
            let mut reach = self.streaming.streams().reach(&intake.pool(), is_far, now);
            self.own_proposals.exclude(parent.digest(), intake.height(), &mut reach);
            let requests = intake.pool().select(parent.state(), BLOCK, &reach.scopes);
            let is_due = self.context.current() >= opening.until;
            let is_wanted_empty = opening.is_hasty || (is_due && opening.heartbeat);
            if facts.is_some() || !requests.is_empty() || is_wanted_empty {
                break (facts, requests, reach);
            }
            if is_due {
                return None;
            }
            let is_idle = intake.pool().len() == 0;
            let until = if is_idle { opening.until } else { opening.until.min(now + REPORT_GAP) };
            tokio::select! {
                biased;
                () = self.context.sleep_until(until) => {}
                Ok(()) = arrivals.changed() => {}
                Ok(()) = sightings.changed() => {}
            }
        };
        let has_room = unconfirmed_bytes <= UNCONFIRMED_BYTES_BUILT_ON;
        let (facts, requests) = if has_room { (facts, requests) } else { (None, Vec::new()) };
        let facts = self.last_facts.offer(parent.state(), facts);
        let facts = facts.filter(|_| self.tried_facts.note(parent.digest()));
        let (clock, quay_height) = (self.context.child("filling"), parent.height().0 + 1);
        let (time_ms, unsent) = (self.block_time.now_ms(), self.unsent.clone());
        let (replica, me) = (self.replica.clone(), blocks::index(intake.seat()));
        let (own_proposals, executions) = (self.own_proposals.clone(), self.executions.clone());
        let age = Duration::from_millis(time_ms.saturating_sub(parent.header().time_ms));
        let filling_time = filling_time(age, self.chain.status().borrow().backoff);
        let build = move || {
            let timely = || timely(&requests, filling_time, || clock.current());
            let candidates = || timely().map(|selected| (*selected.request).clone());
            let with = |facts| replica.build(&parent, time_ms, me, facts, candidates());
            // Every honest leader would be given the same facts, so failing here would halt Quay.
            let built = with(facts).or_else(|error| {
                tracing::error!(%error, "the ledger refuses this node's own facts");
                with(None)
            });
            if let Ok(built) = &built {
                own_proposals.prepare(&built.block, requests, reach);
                executions.note(built.executed.digest());
            }
            let block = built.ok().map(|built| blocks::encode(&built.block));
            unsent.lock().clone_from(&block);
            block
        };
        tracing::debug!(target: "views", quay_height, "began a block");
        let block = self.executions.run(&self.context, build).await;
        self.unsent.lock().take();
        let size_bytes = block.as_ref().map(|block| block.bytes.len());
        tracing::debug!(target: "views", quay_height, size_bytes, "made a block");
        block
    }

    /// Waits until the parent is notarized, or until `latest`, unless the voters are far away. Close
    /// together, votes are slow only for want of CPU, which more blocks would make worse.
    async fn await_votes(&self, stage: ViewStage, latest: SystemTime) {
        let mut status = self.chain.status();
        tokio::select! {
            biased;
            _ = status.wait_for(|status| status.is_far || stage.has_notarized_parent(status)) => {}
            () = self.context.sleep_until(latest) => {}
        }
    }

    /// Shows the clock the newest time that a quorum has voted for. In a pipeline, the parent may
    /// have only this node's vote.
    fn hear_time(&self, stage: ViewStage, parent: &Executed) {
        let is_notarized = stage.has_notarized_parent(&self.chain.status().borrow());
        let head = self.replica.head().executed;
        let certified = if is_notarized { parent } else { &head };
        self.block_time.hear_certified(certified.header().time_ms);
    }

    /// Waits after a busy block so that requests can gather. It stops at `latest`, or at new facts
    /// from Keelchain, since a Sweep plan's time to be signed begins with those. It returns them,
    /// as they take milliseconds to work out.
    async fn gather(&self, parent: &Executed, latest: SystemTime) -> Option<Blob> {
        let gap = gathering::block_gap(parent.requests())?;
        let gap = self.chain.status().borrow().gathering(gap);
        let age_ms = self.block_time.now_ms().saturating_sub(parent.header().time_ms);
        let left = gap.saturating_sub(Duration::from_millis(age_ms));
        let (parent, until) = (parent.state(), latest.min(self.context.current() + left));
        let mut sightings = self.fact_source.changes();
        while self.context.current() < until {
            if let Some(facts) = self.fact_source.facts(parent) {
                return Some(facts);
            }
            tokio::select! {
                biased;
                () = self.context.sleep_until(until) => {}
                Ok(()) = sightings.changed() => {}
            }
        }
        None
    }

    /// Checks a proposed block, and says why if it is invalid. Returns `None` if this node can't
    /// tell.
    async fn judge(&self, stage: ViewStage, mut ancestry: Ancestry) -> Option<Result<(), String>> {
        let encoded = ancestry.next().await?;
        let Ok(block) = offload(&self.context, move || blocks::try_decode(&encoded)).await else {
            // It may be well formed under newer rules.
            return (!self.replica.is_outdated()).then(|| Err("its body is malformed".to_owned()));
        };
        if block.header.proposer != blocks::index(stage.leader) {
            return Some(Err("it names another proposer".to_owned()));
        }
        // Limit the count as well as the bytes, which alone could hold far more work. Executing
        // goes on even after the view has ended.
        if block.body.requests.len() > BLOCK.requests {
            return Some(Err("it has more requests than a leader may take".to_owned()));
        }
        let (unconfirmed_bytes, ancestry) = self.unconfirmed(ancestry).await;
        if unconfirmed_bytes > UNCONFIRMED_BYTES_MAX && block.body != Body::default() {
            return Some(Err("it adds to too many bytes that have no certificate".to_owned()));
        }
        let parent = self.execute(ancestry).await?;
        self.hear_time(stage, &parent);
        // No block may be older than its parent, so a leader isn't to blame for a parent's time.
        if block.header.time_ms > parent.header().time_ms
            && let Err(reason) = self.block_time.check(block.header.proposer, block.header.time_ms)
        {
            return Some(Err(reason));
        }
        if let Some(facts) = &block.body.facts
            && !self.agrees(parent.state(), facts).await?
        {
            return Some(Err("its facts are not what this node saw on Keelchain".to_owned()));
        }
        if block.body.facts.is_some() {
            self.tried_facts.note(parent.digest());
        }
        let replica = self.replica.clone();
        let is_checked = self.streaming.intake().is_checked_in(block.digest());
        let quay_height = block.header.height.0;
        let execute = move || replica.execute(&parent, block, is_checked);
        let executed = self.executions.run(&self.context, execute).await;
        let executed = executed.map_err(|error| error.to_string());
        tracing::debug!(target: "views", quay_height, "judged a block");
        Some(executed.map(|executed| self.executions.note(executed.digest())))
    }

    async fn agrees(&self, parent: &State, facts: &Blob) -> Option<bool> {
        let mut sightings = self.fact_source.changes();
        loop {
            sightings.mark_unchanged();
            if let Some(verdict) = self.fact_source.agrees(parent, facts) {
                return Some(verdict);
            }
            sightings.changed().await.ok()?;
        }
    }

    /// The size of the blocks of `ancestry` that this node has no certificate for, and `ancestry`.
    async fn unconfirmed(&self, mut ancestry: Ancestry) -> (usize, Ancestry) {
        let head_height = self.replica.head().height().0;
        let tip_height = || self.chain.status().borrow().tip_height.max(head_height);
        let (mut walked, mut size_bytes) = (Vec::new(), 0);
        while size_bytes <= UNCONFIRMED_BYTES_MAX
            && let Some(block) = ancestry.next().await
        {
            let height = block.id.height;
            size_bytes += if height > tip_height() { block.bytes.len() } else { 0 };
            walked.push(block);
            if height <= tip_height() + 1 {
                break;
            }
        }
        (size_bytes, futures::stream::iter(walked).chain(ancestry).boxed())
    }

    /// The state after the first block of `ancestry`, executing whichever of its blocks this node
    /// didn't vote on. A quorum has voted for each or for a descendant, so their signatures have been checked.
    async fn execute(&self, mut ancestry: Ancestry) -> Option<Arc<Executed>> {
        if self.streaming.is_far_behind() {
            return None;
        }
        let mut missed: Vec<consensus::Block> = Vec::new();
        let mut executed = loop {
            let block = ancestry.next().await?;
            if let Some(executed) = self.replica.executed(&Digest(block.id.digest)) {
                break executed;
            }
            let (height, head) = (block.id.height, self.replica.head());
            missed.push(block);
            if height <= head.height().0 {
                // The head has moved during the walk. If it has moved past the whole ancestry, the
                // view that asked is over.
                let at_head = missed.iter().position(|block| block.id.height == head.height().0)?;
                missed.truncate(at_head);
                break head.executed;
            }
        };
        // Under rules that it doesn't know, a node neither proposes nor votes, even against.
        self.replica.check_rules(executed.state()).ok()?;
        for block in missed.into_iter().rev() {
            let (replica, height) = (self.replica.clone(), block.id.height);
            let is_converted = executed.is_converted();
            let execute =
                move || replica.execute(&executed, blocks::try_decode(&block).ok()?, |_| true).ok();
            let child = self.executions.run(&self.context, execute).await;
            if child.is_none() && is_converted {
                tracing::warn!("{}", blocks::EarlierBlock(height));
            }
            executed = child?;
            self.replica.check_rules(executed.state()).ok()?;
        }
        Some(executed)
    }
}

/// How long to take requests for, on a parent of this `age`.
///
/// On a starved machine the votes, flushes and lost turns of any block take most of a second, and
/// [`FILLING_TIME`] is a few hundred requests. Blocks that small would carry a third of what they could.
fn filling_time(age: Duration, backoff: u32) -> Duration {
    (age / 3).clamp(FILLING_TIME, FILLING_TIME * (2 << backoff))
}

/// The requests that there is time for, if each is executed before the next is taken.
fn timely<T>(
    requests: &[T],
    time: Duration,
    now: impl Fn() -> SystemTime,
) -> impl Iterator<Item = &T> {
    // The time begins when the first is taken, which is after the facts.
    let mut until = None;
    let has_time = move |(nth, _): &_| {
        let now = now();
        now < *until.get_or_insert(now + time) || *nth < REQUESTS_MIN
    };
    requests.iter().enumerate().take_while(has_time).map(|(_, request)| request)
}
