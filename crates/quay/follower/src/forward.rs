//! Passing requests on to the sequencers.
//!
//! Whether a request is rejected is this node's own verdict. Passing on a sequencer's would let one
//! liar speak through every honest relay, and checking here keeps floods of bad requests away from
//! consensus.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use backon::Retryable;
use futures::future::BoxFuture;
use node_runtime::retry;
use parking_lot::Mutex;
use quay_api::{Sink, TurnedAway};
use quay_client::{Client, Error};
use quay_proof::ProvenRead;
use quay_state::{Blob, QuayHeight, Rejection, Request, RequestId, Share, Urgent};
use replica::Replica;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// What a request on its way upstream costs besides its own size: a task, and its copies in the client.
const OVERHEAD_BYTES: usize = 1024;
const MAX_SIGNATURE_JOBS: usize = 2;
const SCREEN_EVERY: Duration = Duration::from_millis(500);
/// A request that overloaded sequencers turn away is offered again for as long as its caller waits
/// here, having been told that it was taken.
const OFFERED_FOR: Duration = Duration::from_secs(10);

/// A light node's caller has other nodes to ask, and other callers wait behind it.
const PROOF_PATIENCE: Duration = Duration::from_secs(2);

/// Takes the requests that are sent to a node with no vote.
pub struct Forwarder {
    replica: Replica,
    upstream: Client,
    on_their_way: Arc<Mutex<OnTheirWay>>,
    signature_jobs: Arc<Semaphore>,
}

/// A kind of request that has memory of its own, so that a flood can crowd out only its own kind.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Room {
    Reclaims,
    Reports,
    Others(Share),
}

/// The requests that are being forwarded.
#[derive(Default)]
struct OnTheirWay {
    ids: HashSet<RequestId>,
    used_bytes: BTreeMap<Room, usize>,
    reclaims: BTreeMap<quay_state::Reclaimed, usize>,
}

impl Room {
    fn of(request: &Request) -> Self {
        match Urgent::of(request) {
            Some(Urgent::Reclaim(_)) => Self::Reclaims,
            Some(Urgent::Report) => Self::Reports,
            None => Self::Others(request.work_us().0),
        }
    }

    fn size_bytes(self) -> usize {
        match self {
            Self::Others(Share::Transfers | Share::Withdrawals) => 16 << 20,
            Self::Others(Share::Addresses) => 8 << 20,
            Self::Reclaims | Self::Reports | Self::Others(_) => 4 << 20,
        }
    }
}

impl OnTheirWay {
    /// Says whether `request` is new. One that its sender repeats is passed on only once, since
    /// forwarding retries by itself.
    fn insert(&mut self, id: RequestId, request: &Request) -> Result<bool, TurnedAway> {
        if self.ids.contains(&id) {
            return Ok(false);
        }
        let room = Room::of(request);
        let used_bytes = self.used_bytes.entry(room).or_default();
        if *used_bytes + cost_bytes(request) > room.size_bytes() {
            return Err(TurnedAway::Busy);
        }
        if let Some(Urgent::Reclaim(held)) = Urgent::of(request) {
            let copies = self.reclaims.entry(held).or_default();
            if *copies == Urgent::COPIES_MAX {
                return Err(TurnedAway::COPY);
            }
            *copies += 1;
        }
        *used_bytes += cost_bytes(request);
        Ok(self.ids.insert(id))
    }

    fn remove(&mut self, id: RequestId, request: &Request) {
        self.ids.remove(&id);
        *self.used_bytes.entry(Room::of(request)).or_default() -= cost_bytes(request);
        if let Some(Urgent::Reclaim(held)) = Urgent::of(request)
            && let Some(copies @ 2..) = self.reclaims.remove(&held)
        {
            self.reclaims.insert(held, copies - 1);
        }
    }
}

fn cost_bytes(request: &Request) -> usize {
    request.size_bytes() + OVERHEAD_BYTES
}

impl Forwarder {
    /// Checks them against `replica`, and passes them to the nodes of `upstream`.
    pub fn new(replica: Replica, upstream: Client) -> Self {
        let signature_jobs = Arc::new(Semaphore::new(MAX_SIGNATURE_JOBS));
        Self { replica, upstream, on_their_way: Arc::default(), signature_jobs }
    }

    fn forward(&self, request: Request) -> Result<(), TurnedAway> {
        let head = self.replica.head();
        if head.state().is_light() {
            return Err(TurnedAway::Busy);
        }
        if let Err(rejection) = head.state().screen(&request) {
            // A rejection tells the caller that this node has no copy that could still be
            // confirmed. So don't give one while it is forwarding such a copy.
            let is_held =
                rejection.can_pass() && self.on_their_way.lock().ids.contains(&request.id());
            return if is_held { Ok(()) } else { Err(TurnedAway::Rejected(rejection)) };
        }
        let (id, upstream, on_their_way) =
            (request.id(), self.upstream.clone(), self.on_their_way.clone());
        if !on_their_way.lock().insert(id, &request)? {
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
            on_their_way.lock().remove(id, &request);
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
        let head = replica.head();
        if !head.state().is_light() && head.state().screen(request).is_err() {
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

    fn wake(&self) {
        self.upstream.wake();
    }

    fn prove(&self, keys: Vec<Blob>, min_height: QuayHeight) -> BoxFuture<'_, Option<ProvenRead>> {
        self.upstream.raise_floor(min_height);
        Box::pin(async move { timeout(PROOF_PATIENCE, self.upstream.prove(keys)).await.ok()?.ok() })
    }
}

#[cfg(test)]
mod tests {
    use quay_state::bridge::BridgeAction;
    use quay_state::{AccountKey, Action, Amount, NetworkId, Nonce};

    use super::*;

    #[test]
    fn a_flood_of_transfers_or_of_one_owners_cancels_leaves_room_for_another_cancel() {
        let key = AccountKey::from_seed([1; 32]);
        let sign = |action| key.sign(NetworkId([0; 32]), Nonce(0), Amount::ZERO, action);
        let cancel = |id| {
            sign(BridgeAction::Cancel { withdrawal: quay_state::bridge::WithdrawalId(id) }.into())
        };
        let transfer = sign(Action::transfer(key.id(), Amount::ONE_SAT));
        for (flood, refusal) in [(transfer, TurnedAway::Busy), (cancel(0), TurnedAway::COPY)] {
            let mut held = OnTheirWay::default();
            let mut copies = (0..).map(|nonce| Request { nonce: Nonce(nonce), ..flood.clone() });
            assert_eq!(copies.find_map(|it| held.insert(it.id(), &it).err()), Some(refusal));
            assert_eq!(held.insert(flood.id(), &flood), Ok(false), "a repeat needs no room");
            assert_eq!(held.insert(cancel(1).id(), &cancel(1)), Ok(true));
            held.remove(flood.id(), &flood);
            assert_eq!(held.insert(flood.id(), &flood), Ok(true));
        }
    }
}
