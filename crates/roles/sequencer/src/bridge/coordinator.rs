//! Keeps one task for each Sweep plan that this sequencer coordinates, from its signing to its
//! burial.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bitcoin::Transaction;
use futures::future::{self, Either};
use keel_client::Refusal;
use parking_lot::Mutex;
use quay_state::bridge::{BridgeAction, SweepPlanId};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout, timeout_at};

use super::lateness::LagGrace;
use super::{Bridge, commitments, duties, plan};
use keel_client::faults;

struct Task {
    handle: AbortHandle,
    /// Once the Sweep is signed, the task goes on even if Quay gives the plan up, since that Sweep
    /// may still be the one mined.
    is_signed: Arc<AtomicBool>,
    /// Its plan's revision. The signing begins again when Quay replaces one of the Sweep's signers.
    revision: Option<u32>,
}

pub(super) async fn run(bridge: Arc<Bridge>) {
    let mut tasks: BTreeMap<SweepPlanId, Task> = BTreeMap::new();
    let mut heads = bridge.signer_service.replica.watch();
    let lag_grace = Arc::<Mutex<LagGrace>>::default();
    while heads.changed().await.is_ok() {
        let head = heads.borrow_and_update().clone();
        lag_grace.lock().note(head.state());
        let to_sign: Vec<_> = duties::plans_to_sign(head.state(), bridge.index).collect();
        let revision = |id: &_| head.state().plans.get(id).map(|plan| plan.revision);
        tasks.retain(|id, task| {
            let is_wanted = match task.is_signed.load(Ordering::Relaxed) {
                true => head.state().plans.contains(id),
                false => to_sign.contains(id) && task.revision == revision(id),
            };
            if !is_wanted {
                task.handle.abort();
            }
            is_wanted
        });
        // A replica that is catching up passes through plans that ended long ago.
        if !bridge.signer_service.monitor.is_ready() {
            continue;
        }
        for id in to_sign {
            tasks.entry(id).or_insert_with(|| {
                let is_signed = Arc::new(AtomicBool::new(false));
                let signing = plan::sign(bridge.clone(), lag_grace.clone(), id, head.clone());
                let task = coordinate(bridge.clone(), id, signing, is_signed.clone());
                let handle = node_runtime::spawn(task).abort_handle();
                Task { handle, is_signed, revision: revision(&id) }
            });
        }
    }
}

async fn coordinate(
    bridge: Arc<Bridge>,
    id: SweepPlanId,
    signing: impl Future<Output = anyhow::Result<Transaction>>,
    is_signed: Arc<AtomicBool>,
) {
    let started = Instant::now();
    let signed = behind_its_commitment(&bridge, signing).await;
    // A plan is tried once, so only the next one shows whether the failure lasts. A signer's fault
    // is none of this node's: it ends in a listing, and never gets here.
    bridge.signer_service.monitor.note_round("signing a plan", signed.as_ref());
    match signed {
        Ok(sweep) => {
            is_signed.store(true, Ordering::Relaxed);
            let (help, took) =
                ("From seeing a plan to holding its signed Sweep", started.elapsed());
            let histogram =
                bridge.signer_service.monitor.metrics().histogram("plan_signing_seconds", help);
            histogram.observe(took.as_secs_f64());
            tracing::debug!(plan = %id, took_ms = took.as_millis(), "signed a Sweep");
            keep_sending(&bridge, id, &sweep).await;
        }
        Err(error) => tracing::error!(plan = %id, %error, "can't sign a plan"),
    }
}

/// Signs a Sweep while the Quay commitment to its deposits is sealed and sent. A sequencer on an old disk
/// notices the Sweep only if it lists those deposits, so the commitment should reach the mempool first.
///
/// A commitment that fails or hangs has its own alarm, and must hold up no deposit. So it has as long as
/// the signing takes, or half of the sequencer's patience if that is longer.
async fn behind_its_commitment<T>(bridge: &Bridge, signing: impl Future<Output = T>) -> T {
    let deadline = Instant::now() + bridge.patience / 2;
    match future::select(pin!(signing), pin!(commitments::publish(bridge))).await {
        Either::Left((signed, committing)) => {
            let _sent_or_late = timeout_at(deadline, committing).await;
            signed
        }
        Either::Right((_sent_or_failed, signing)) => signing.await,
    }
}

/// Sends the Sweep whenever it isn't mined, and tells Quay that it was sent. A reorg can take it
/// out of a block, and a restart of Keelchain out of the mempool.
async fn keep_sending(bridge: &Bridge, id: SweepPlanId, sweep: &Transaction) {
    let mut sent = bridge.request(BridgeAction::SweepSent { plan: id });
    let mut sightings = bridge.signer_service.feed.changes();
    loop {
        if is_worth_sending(bridge, id) {
            let verdict = bridge.signer_service.keelchain.send(sweep).await;
            if let Err(error) = &verdict
                && error.refusal() != Some(Refusal::AlreadyMined)
            {
                tracing::info!(plan = %id, %error, "a Sweep isn't in the mempool");
            }
            bridge.signer_service.monitor.note_attempt("sending a Sweep", id, faults(&verdict));
            // Even a refusal ends the signing: Quay then plans again, at a higher fee.
            let is_judged = verdict.err().is_none_or(|error| error.refusal().is_some());
            let head = bridge.signer_service.replica.head();
            if is_judged && duties::plans_to_sign(head.state(), bridge.index).any(|it| it == id) {
                bridge.offer_again(&mut sent);
            }
        }
        let _block_or_time = timeout(bridge.patience, sightings.changed()).await;
    }
}

/// A Keelchain node that lags would refuse the Sweep for its inputs, and so start Quay's wait for it
/// to be mined too soon.
fn is_worth_sending(bridge: &Bridge, id: SweepPlanId) -> bool {
    let (head, view) = (bridge.signer_service.replica.head(), bridge.signer_service.feed.view());
    head.state().plans.get(&id).is_some_and(|plan| {
        cosigner::checks::view_has_reached(head.state(), &view, plan).is_ok()
            && duties::awaits_mining(plan, &view)
    })
}
