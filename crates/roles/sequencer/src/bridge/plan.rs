//! Getting one Sweep plan signed. The coordinator adds up what others sign, and is trusted with
//! nothing.
//!
//! ```text
//! each lot:  nonces ─ shares ─┬─ StoreGraph confirmed ─┬─ shares of the Sweep ─┬─ finished
//! the Sweep:                  └─ nonces ───────────────┤─ rescuers' signatures ┤
//!                                                      └─ the seal in script ──┘
//! ```
//!
//! A large Sweep's nonces are the most work of all, so signers draw them while Quay stores the graphs.
//! A FROST seal is among the Sweep's nonces and shares, so it adds no round.

use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use bitcoin::{Transaction, XOnlyPublicKey};
use cosigner::{Answer, Call, Collector, Part, by_key, checks, duties};
use cpu_time::ThreadTime;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quay_state::State;
use quay_state::bridge::{
    Approval, BridgeAction, LotId, Member, PlanStage, SweepPlan, SweepPlanId,
};
use replica::Head;
use signing::{AggregatedNonces, Signature};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tx_graph::Draft;

use super::Bridge;
use super::lateness::{LagGrace, RoundFacts, TimeLeft};

/// How many lots' graphs are signed at once. It covers all the lots of a pool, and only one very
/// large deposit makes more.
const LOTS_AT_ONCE: usize = 8;

/// One plan in its coordinator's hands.
pub(super) struct Signing {
    pub(super) bridge: Arc<Bridge>,
    pub(super) lag_grace: Arc<Mutex<LagGrace>>,
    id: SweepPlanId,
    pub(super) plan: Arc<SweepPlan>,
    /// A confirmed block in which the plan is being signed.
    head: Head,
    sweep: Arc<Draft>,
    /// Done once the other sequencers have been told that a signer can't be reached.
    pub(super) alert: Once,
}

/// A part whose first round is over.
struct Begun {
    part: Part,
    members: Vec<Member>,
    aggregator: Collector,
    nonces: AggregatedNonces,
}

/// Signatures on the Sweep's inputs that name one key.
type Signed = (XOnlyPublicKey, Vec<Signature>);

/// The plan's Sweep, ready to send. If a signer fails, this lists it and never returns.
pub(super) async fn sign(
    bridge: Arc<Bridge>,
    lag_grace: Arc<Mutex<LagGrace>>,
    id: SweepPlanId,
    head: Head,
) -> anyhow::Result<Transaction> {
    let plan = head.state().plans.get(&id).cloned().ok_or(cosigner::Refusal::NotBeingSigned)?;
    bridge.peers.learn(head.state());
    let (state, drafted) = (head.clone(), plan.clone());
    let sweep = bridge
        .signer_service
        .workers
        .run(Some(head.state().signing_place(id)), move || state.state().sweep_draft(&drafted))
        .await?;
    let (sweep, alert) = (Arc::new(sweep), Once::new());
    Signing { bridge, lag_grace, id, plan, head, sweep, alert }.run().await
}

impl Signing {
    async fn run(&self) -> anyhow::Result<Transaction> {
        let is_signed = Notify::new();
        let graphs =
            stream::iter(self.plan.lots.clone()).map(|lot| self.store_graph(lot, &is_signed));
        let graphs = graphs.buffer_unordered(LOTS_AT_ONCE).try_collect::<()>();
        let begun = async {
            is_signed.notified().await;
            let parts = Part::of_sweep(self.head.state(), &self.plan);
            try_join_all(parts.map(|part| self.begin(part))).await
        };
        let ((), begun) = tokio::try_join!(graphs, begun)?;

        let parts = try_join_all(begun.into_iter().map(|begun| self.finish(begun)));
        let (parts, rescuers, sweep) = tokio::try_join!(parts, self.rescue(), self.seal())?;
        let mut signed = by_key(parts).into_iter().chain(rescuers);
        Ok(signed
            .try_fold(sweep, |sweep, (key, signatures)| sweep.attach(&key, &signatures))?
            .finish()?)
    }

    /// Notifies `is_signed` once the signers have done their part of the graph.
    async fn store_graph(&self, lot: LotId, is_signed: &Notify) -> anyhow::Result<()> {
        let is_stored = |head: &Head| head.state().graphs.contains(&lot);
        let mut heads = self.bridge.signer_service.replica.watch();
        if is_stored(&heads.borrow()) {
            is_signed.notify_one();
            return Ok(());
        }
        let (_, signatures) = self.finish(self.begin(Part::Graph(lot)).await?).await?;
        is_signed.notify_one();
        let assemble = move |state: &State| {
            let row = state.lots.get(&lot).ok_or(cosigner::Refusal::WrongLots)?;
            anyhow::Ok(Arc::new(state.lot_graph(row)?.assemble(&signatures)?))
        };
        let signatures = self.work(assemble).await?;
        let mut request = self.bridge.request(BridgeAction::StoreGraph { lot, signatures });
        loop {
            self.bridge.offer_again(&mut request);
            if timeout(self.bridge.patience, heads.wait_for(is_stored)).await.is_ok() {
                return Ok(());
            }
        }
    }

    async fn begin(&self, part: Part) -> anyhow::Result<Begun> {
        let members = part.members(self.head.state(), &self.plan)?;
        let (plan, sweep) = (self.plan.clone(), self.sweep.clone());
        let (task, answers) = tokio::join!(
            self.work(move |state| part.task(state, &plan, &sweep)),
            self.ask_all(&members, Call::Nonces { plan: self.id, part }),
        );
        let mut aggregator = Collector::new(task?);
        let sum = self.work(move |state| {
            take_each(state, answers, |key, answer| {
                matches!(answer, Answer::Nonces(nonces) if aggregator.add_nonces(key, nonces).is_ok())
            })?;
            Ok((aggregator.aggregate_nonces(), aggregator))
        });
        let (nonces, aggregator) = self.or_blame(sum.await).await;
        Ok(Begun { part, members, aggregator, nonces: nonces? })
    }

    async fn finish(&self, begun: Begun) -> anyhow::Result<Signed> {
        let Begun { part, members, mut aggregator, nonces } = begun;
        let answers = self.ask_all(&members, Call::Shares { plan: self.id, part, nonces }).await;
        let key = aggregator.key();
        let sum = self.work(move |state| {
            take_each(state, answers, |key, answer| {
                matches!(answer, Answer::Shares(shares) if aggregator.add_shares(key, shares).is_ok())
            })?;
            match aggregator.finish() {
                Err(signing::Error::BadShares(keys)) => {
                    let is_bad = |it: &_| state.key_of(*it).is_some_and(|key| keys.contains(&key));
                    Err(members.into_iter().filter(is_bad).collect())
                }
                signatures => Ok(signatures),
            }
        });
        Ok((key, self.or_blame(sum.await).await?))
    }

    /// Gathers the operators' signatures on the Sweep's rescued inputs. Every signer is asked,
    /// though only those that it needs are waited for: otherwise a lone rescuer's silence could not
    /// be told from the coordinator's own trouble.
    async fn rescue(&self) -> anyhow::Result<Vec<Signed>> {
        if !self.plan.sweep.has_rescue() {
            return Ok(Vec::new());
        }
        let members: Vec<_> = self.plan.sweepers().collect();
        let needed = self.head.state().needed_to_rescue(&self.plan);
        let answers = self.ask(&members, &needed, Call::Rescue { plan: self.id }).await;
        let sweep = self.sweep.clone();
        let checked = self.work(move |state| {
            let mut signed = Vec::new();
            take_each(state, answers, |key, answer| {
                let Answer::Rescue(signatures) = answer else { return false };
                signed.push((*key, signatures.clone()));
                signing::verify(key, &sweep.messages(key), signatures).is_ok()
            })?;
            Ok(signed)
        });
        Ok(self.or_blame(checked.await).await)
    }

    /// The Sweep, with the seal if it needs one.
    async fn seal(&self) -> anyhow::Result<Draft> {
        let (sweep, approval) = (Draft::clone(&self.sweep), Approval::Sweep { plan: self.id });
        if sweep.seal_sighashes().is_empty() {
            return Ok(sweep);
        }
        let seal = || async {
            let head = self.bridge.signer_service.replica.head();
            let sealed = self.bridge.peers.seal_drafts(&head, approval, vec![sweep.clone()]).await;
            // One piece for all plans, since a plan that can't be sealed soon gives way to another.
            self.bridge.signer_service.monitor.note_attempt("sealing a Sweep", (), sealed).ok_or(())
        };
        Ok(node_runtime::retry::until_ok(self.bridge.patience / 4, seal).await.swap_remove(0))
    }

    pub(super) fn signatures_max(&self, call: &Call) -> usize {
        match call {
            Call::Nonces { part, .. } | Call::Shares { part, .. } => {
                part.signatures_max(self.head.state(), &self.plan)
            }
            _ => self.plan.inputs(),
        }
    }

    pub(super) fn round(&self, members: &[Member], call: &Call) -> RoundFacts {
        RoundFacts {
            time: self.time_left(call),
            work: duties::work_up_to(self.bridge.signer_service.replica.head().state(), self.id),
            may_all_cheat: duties::may_all_cheat(self.head.state(), members),
        }
    }

    fn time_left(&self, call: &Call) -> TimeLeft {
        // Each graph that is stored moves the deadline.
        let head = self.bridge.signer_service.replica.head();
        let until_ms = match head.state().open_plans.get(&self.id) {
            Some(PlanStage::Signing { until_ms }) => *until_ms,
            Some(PlanStage::Sent { .. }) | None => 0,
        };
        let left_ms = until_ms.saturating_sub(self.bridge.block_time.now_ms());
        let is_last_round =
            !matches!(call, Call::Nonces { .. } | Call::Shares { part: Part::Graph(_), .. });
        TimeLeft { left: Duration::from_millis(left_ms), is_last_round }
    }

    async fn work<T: Send + 'static>(&self, job: impl FnOnce(&State) -> T + Send + 'static) -> T {
        let (head, bridge) = (self.head.clone(), self.bridge.clone());
        let timed = move || {
            let (wall, cpu) = (Instant::now(), ThreadTime::now());
            let result = job(head.state());
            bridge.strain.lock().record(wall.elapsed(), cpu.elapsed());
            result
        };
        let place = self.head.state().signing_place(self.id);
        self.bridge.signer_service.workers.run(Some(place), timed).await
    }

    async fn or_blame<T>(&self, result: Result<T, Vec<Member>>) -> T {
        let culprits = match result {
            Ok(value) => return value,
            Err(culprits) => culprits,
        };
        loop {
            self.blame(culprits.clone(), "bad nonces, shares or signatures").await;
            sleep(self.bridge.patience / 2).await;
        }
    }

    /// Lists `culprits`, unless this node is cut off or would have refused the plan itself.
    pub(super) async fn blame(&self, culprits: Vec<Member>, reason: &str) {
        let Self { bridge, plan, sweep, .. } = self;
        let Ok(head) = bridge.signer_service.fit_head() else { return };
        if bridge.is_in_touch(&head).await
            && checks::plan_fits_chain(
                head.state(),
                &bridge.signer_service.feed.view(),
                plan,
                sweep,
            )
            .is_ok()
        {
            bridge.strike(head.state(), plan, culprits, reason);
        }
    }
}

/// Gives each answer to `take`, and names all whose answers it didn't accept.
fn take_each(
    state: &State,
    answers: Vec<(Member, Answer)>,
    mut take: impl FnMut(&XOnlyPublicKey, &Answer) -> bool,
) -> Result<(), Vec<Member>> {
    let mut is_taken = |member, answer| state.key_of(member).is_some_and(|key| take(&key, answer));
    let refused = answers.iter().filter(|(member, answer)| !is_taken(*member, answer));
    let culprits: Vec<_> = refused.map(|(member, _)| *member).collect();
    if culprits.is_empty() { Ok(()) } else { Err(culprits) }
}
