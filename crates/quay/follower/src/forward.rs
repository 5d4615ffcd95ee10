//! Passing requests on to the sequencers.
//!
//! Whether a request is rejected is this node's own verdict. Passing on a sequencer's would let one
//! liar speak through every honest relay, and checking here keeps floods of bad requests away from
//! consensus.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use backon::Retryable;
use futures::future::BoxFuture;
use node_runtime::retry;
use parking_lot::Mutex;
use quay_api::{Sink, TurnedAway};
use quay_client::{Client, Error};
use quay_state::{Rejection, Request, RequestId};
use replica::Replica;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// The memory that requests on their way upstream may take.
const BUDGET_BYTES: usize = 16 << 20;
/// What each costs besides its own size: a task, and its copies in the client.
const OVERHEAD_BYTES: usize = 1024;
const MAX_SIGNATURE_JOBS: usize = 2;
const SCREEN_EVERY: Duration = Duration::from_millis(500);
/// A request that overloaded sequencers turn away is offered again for as long as its caller waits
/// here, having been told that it was taken.
const OFFERED_FOR: Duration = Duration::from_secs(10);

/// Takes the requests that are sent to a node with no vote.
pub struct Forwarder {
    replica: Replica,
    upstream: Client,
    budget: Arc<Semaphore>,
    /// The requests that are being forwarded. One that its sender repeats is passed on only once,
    /// since forwarding retries by itself.
    on_their_way: Arc<Mutex<HashSet<RequestId>>>,
    signature_jobs: Arc<Semaphore>,
}

impl Forwarder {
    /// Checks them against `replica`, and passes them to the nodes of `upstream`.
    pub fn new(replica: Replica, upstream: Client) -> Self {
        let budget = Arc::new(Semaphore::new(BUDGET_BYTES));
        let signature_jobs = Arc::new(Semaphore::new(MAX_SIGNATURE_JOBS));
        Self { replica, upstream, budget, on_their_way: Arc::default(), signature_jobs }
    }

    fn forward(&self, request: Request) -> Result<(), TurnedAway> {
        if let Err(rejection) = self.replica.head().state().screen(&request) {
            // A rejection tells the caller that this node has no copy that could still be
            // confirmed. So don't give one while it is forwarding such a copy.
            let is_held = rejection.can_pass() && self.on_their_way.lock().contains(&request.id());
            return if is_held { Ok(()) } else { Err(TurnedAway::Rejected(rejection)) };
        }
        let cost_bytes = (request.size_bytes() + OVERHEAD_BYTES) as u32;
        let share =
            self.budget.clone().try_acquire_many_owned(cost_bytes).map_err(|_| TurnedAway::Busy)?;
        let (id, upstream, on_their_way) =
            (request.id(), self.upstream.clone(), self.on_their_way.clone());
        if !on_their_way.lock().insert(id) {
            return Ok(());
        }
        let replica = self.replica.clone();
        node_runtime::spawn(async move {
            // The caller hears of the outcome from this relay's replica.
            tokio::select! {
                answer = pass_on(&upstream, &request) => if let Err(error) = answer {
                    tracing::debug!(%error, "a forwarded request was not confirmed");
                },
                () = until_rejected(&replica, &request) => {}
            }
            on_their_way.lock().remove(&id);
            drop(share);
        });
        Ok(())
    }
}

async fn pass_on(upstream: &Client, request: &Request) -> Result<(), Error> {
    let until = Instant::now() + OFFERED_FOR;
    let submit = (|| upstream.submit(request.clone())).retry(retry::every(Duration::ZERO));
    let as_told = |error: &Error, _| match error {
        Error::Rejected(Rejection::Overloaded { retry_seconds }) if Instant::now() < until => {
            Some(Duration::from_secs((*retry_seconds).into()))
        }
        _ => None,
    };
    submit.adjust(as_told).await.map(drop)
}

/// Returns once this node's state rejects `request`, so that the relay gives it up as a sequencer's
/// pool would.
async fn until_rejected(replica: &Replica, request: &Request) {
    loop {
        tokio::time::sleep(SCREEN_EVERY).await;
        if replica.head().state().screen(request).is_err() {
            return;
        }
    }
}

impl Sink for Forwarder {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        Box::pin(async move {
            let (network, count) = (self.replica.network().id, requests.len());
            let places = (
                node_runtime::worker_place().await,
                self.signature_jobs.clone().acquire_owned().await,
            );
            let check = move || {
                let _places = places;
                (replica::check_signatures(network, &requests), requests)
            };
            let Ok((signed, requests)) = tokio::task::spawn_blocking(check).await else {
                return vec![Err(TurnedAway::Busy); count];
            };
            let verdict = |(request, signed)| match signed {
                true => self.forward(request),
                false => Err(TurnedAway::Rejected(Rejection::BadSignature)),
            };
            requests.into_iter().zip(signed).map(verdict).collect()
        })
    }
}
