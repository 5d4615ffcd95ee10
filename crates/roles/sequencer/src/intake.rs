//! The entry to a sequencer's pool, for clients' requests and for those that peers forward.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use consensus::{Seat, Status};
use futures::FutureExt;
use futures::future::BoxFuture;
use node_runtime::{Gauge, Metrics};
use parking_lot::{Mutex, MutexGuard};
use quay_api::{Sink, TurnedAway};
use quay_client::wire::{RETRY_SECONDS_MAX, Urgency};
use quay_state::{Rejection, Request, State};
use replica::Replica;
use tokio::sync::{Notify, watch};

use crate::pool::{Admitted, Ask, Pool, Unpooled};

/// Up to this many requests are checked on the caller's thread, which is quicker than moving to
/// another.
const CHECKED_IN_PLACE_MAX: usize = 8;

/// Takes requests for the next blocks. Clones share one pool.
#[derive(Clone)]
pub struct Intake(Arc<Shared>);

struct Shared {
    seat: Seat,
    replica: Replica,
    status: watch::Receiver<Status>,
    clock: Box<dyn Fn() -> SystemTime + Send + Sync>,
    pool: Mutex<Pool>,
    arrivals: watch::Sender<()>,
    submitted: Notify,
    pooled: Gauge,
    /// [`Pool::is_starved`] as of the last block. It is cached because API reads ask, and must not
    /// wait for the pool's lock.
    is_starved: AtomicBool,
}

impl Intake {
    pub(crate) fn new(
        (seat, replica, status): (Seat, Replica, watch::Receiver<Status>),
        pool: Pool,
        clock: impl Fn() -> SystemTime + Send + Sync + 'static,
        metrics: &Metrics,
    ) -> Self {
        Self(Arc::new(Shared {
            seat,
            replica,
            status,
            clock: Box::new(clock),
            pool: Mutex::new(pool),
            arrivals: watch::Sender::default(),
            submitted: Notify::new(),
            is_starved: AtomicBool::new(false),
            pooled: metrics.gauge("pooled_requests", "Requests waiting for a block"),
        }))
    }

    /// Checks `requests` on the calling thread, and takes those that pass. One that is already
    /// waiting passes again. Being taken is no promise: only a confirmed block is.
    pub fn take(&self, requests: Vec<Request>) -> Vec<Result<(), TurnedAway>> {
        self.take_as(requests, Urgency::of)
    }

    fn take_as(
        &self,
        requests: Vec<Request>,
        urgency_of: fn(&Request) -> Urgency,
    ) -> Vec<Result<(), TurnedAway>> {
        let requests = requests.into_iter().map(|request| (self.seat(), request)).collect();
        let results = self.check_and_pool(requests, State::screen, Some(urgency_of));
        self.0.submitted.notify_one();
        results
    }

    /// Pools what peers forwarded, and names those that forwarded a forgery. Whether an action is
    /// hopeless was for the first sequencer to judge, as this one's state may be older. A graph
    /// or an Unsweep is the exception: it is dropped unless this state is waiting for it.
    pub(crate) fn forwarded(&self, requests: Vec<(Seat, Request)>) -> BTreeSet<Seat> {
        let origins: Vec<_> = requests.iter().map(|(origin, _)| *origin).collect();
        let results = self.check_and_pool(requests, State::admit_to_pool, None);
        let is_forged = |result: &_| *result == Err(TurnedAway::Rejected(Rejection::BadSignature));
        origins.into_iter().zip(results).filter(|(_, r)| is_forged(r)).map(|(o, _)| o).collect()
    }

    /// Checks `requests`, and pools those that pass. The cheap checks come first, so that only a
    /// request that would be taken costs a signature check. With `urgency_of`, an overload turns
    /// some away. That is decided again as they are pooled, since other calls may have come between.
    fn check_and_pool(
        &self,
        requests: Vec<(Seat, Request)>,
        check: impl Fn(&State, &Request) -> Result<(), Rejection>,
        urgency_of: Option<fn(&Request) -> Urgency>,
    ) -> Vec<Result<(), TurnedAway>> {
        let head = self.0.replica.head();
        let are_timeouts_stretched = self.0.status.borrow().backoff > 0;
        let door_at = |now| Door {
            state: head.state(),
            urgency_of,
            now,
            are_timeouts_stretched,
            verdicts: BTreeMap::new(),
        };
        let mut door = door_at((self.0.clock)());
        let mut results = vec![Ok(()); requests.len()];
        let (mut places, mut unchecked) = (Vec::new(), Vec::new());
        for (position, (origin, request)) in requests.into_iter().enumerate() {
            if self.pool().holds(&request) {
                continue;
            }
            let checked = check(head.state(), &request);
            if let Err(rejection) = checked.and_then(|()| door.admit(&mut self.pool(), &request)) {
                results[position] = Err(TurnedAway::Rejected(rejection));
            } else if !self.pool().has_room(origin, &request, head.state()) {
                results[position] = Err(TurnedAway::Busy);
            } else {
                places.push((position, origin));
                unchecked.push(request);
            }
        }
        if unchecked.is_empty() {
            return results;
        }
        let signed = replica::check_signatures(self.0.replica.network().id, &unchecked);
        // A block that was confirmed during the checks may have made some requests invalid, and it
        // is too late for that block to drop them from the pool. So check them again.
        let (now, latest) = ((self.0.clock)(), self.0.replica.head());
        let is_stale = latest.executed.header().height != head.executed.header().height;
        let mut door = door_at(now);
        self.change(|pool| {
            for ((request, is_signed), (position, origin)) in
                unchecked.into_iter().zip(signed).zip(places)
            {
                results[position] = match is_signed {
                    true if is_stale
                        && let Err(rejection) = latest.state().admit_to_pool(&request) =>
                    {
                        Err(TurnedAway::Rejected(rejection))
                    }
                    true => door.enter(pool, origin, request),
                    false => Err(TurnedAway::Rejected(Rejection::BadSignature)),
                };
            }
        });
        self.0.arrivals.send_replace(());
        results
    }

    /// Forgets requests that a confirmed block has used up.
    pub(crate) fn retire<'a>(&self, confirmed: impl Iterator<Item = &'a Request>) {
        let (now, round_trip) = ((self.0.clock)(), self.0.status.borrow().round_trip);
        let head = self.0.replica.head();
        self.change(|pool| pool.retire_block((now, round_trip), confirmed, head.state()));
        self.0.is_starved.store(self.pool().is_starved(), Ordering::Relaxed);
    }

    /// See [`Pool::sweep`].
    pub(crate) fn sweep(&self, cutoff: SystemTime, checks: usize) {
        let head = self.0.replica.head();
        self.change(|pool| pool.sweep(head.state(), cutoff, checks));
    }

    /// Whether the newest confirmed block had [`BUSY_REQUESTS`].
    pub(crate) fn is_quay_busy(&self) -> bool {
        self.0.replica.head().executed.requests() >= BUSY_REQUESTS
    }

    pub(crate) fn seat(&self) -> Seat {
        self.0.seat
    }

    pub(crate) fn pool(&self) -> MutexGuard<'_, Pool> {
        self.0.pool.lock()
    }

    /// Changes when the pool gains a request.
    pub(crate) fn arrivals(&self) -> watch::Receiver<()> {
        self.0.arrivals.subscribe()
    }

    /// Waits for a call of [`Intake::take`] since the last wait.
    pub(crate) async fn submitted(&self) {
        self.0.submitted.notified().await;
    }

    fn change(&self, change: impl FnOnce(&mut Pool)) {
        let mut pool = self.pool();
        change(&mut pool);
        self.0.pooled.set(pool.len().try_into().unwrap_or(i64::MAX));
    }

    async fn take_aside(
        &self,
        requests: Vec<Request>,
        urgency_of: fn(&Request) -> Urgency,
    ) -> Vec<Result<(), TurnedAway>> {
        if requests.len() <= CHECKED_IN_PLACE_MAX {
            return self.take_as(requests, urgency_of);
        }
        let (intake, count) = (self.clone(), requests.len());
        let place = node_runtime::worker_place().await;
        let take = move || {
            let _place = place;
            intake.take_as(requests, urgency_of)
        };
        let taken = tokio::task::spawn_blocking(take).await;
        taken.unwrap_or_else(|_| vec![Err(TurnedAway::Busy); count])
    }
}

impl Sink for Intake {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        self.take_aside(requests, Urgency::of).boxed()
    }

    fn submit_again(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        self.take_aside(requests, |_| Urgency::Repeat).boxed()
    }

    fn is_starved(&self) -> bool {
        self.0.is_starved.load(Ordering::Relaxed)
    }
}

/// Load shedding for one call.
struct Door<'a> {
    state: &'a State,
    /// `None` if nothing is shed.
    urgency_of: Option<fn(&Request) -> Urgency>,
    now: SystemTime,
    are_timeouts_stretched: bool,
    /// One for each urgency, so that a caller's requests of one kind are all taken or all turned away.
    verdicts: BTreeMap<Urgency, Result<Admitted, Duration>>,
}

impl Door<'_> {
    /// Whether `request` may come in, and which trickle it would use. Asking uses up nothing.
    fn admit(&mut self, pool: &mut Pool, request: &Request) -> Result<Option<Urgency>, Rejection> {
        let Self { state, urgency_of, now, are_timeouts_stretched, .. } = *self;
        let Some(urgency_of) = urgency_of.filter(|_| pool.is_sheddable(request, state)) else {
            return Ok(None);
        };
        let (urgency, is_behind_keelchain) = (urgency_of(request), state.is_behind_keelchain());
        let ask = Ask { urgency, now, are_timeouts_stretched, is_behind_keelchain };
        let verdict = *self.verdicts.entry(urgency).or_insert_with(|| pool.admit_paying(ask));
        Ok((verdict.map_err(overloaded)? == Admitted::ByTrickle).then_some(urgency))
    }

    /// Pools a signed request. Only one that takes a place, and so will pay its fee, uses the trickle.
    fn enter(&mut self, pool: &mut Pool, origin: Seat, request: Request) -> Result<(), TurnedAway> {
        let trickle = self.admit(pool, &request).map_err(TurnedAway::Rejected)?;
        let is_new = pool.insert((origin, self.now), request, self.state).map_err(busy)?;
        if let Some(urgency) = trickle.filter(|_| is_new) {
            pool.charge_trickle(urgency, self.now);
        }
        Ok(())
    }
}

/// A rejection that tells the client to try again after `wait`, when the queue will have drained.
fn overloaded(wait: Duration) -> Rejection {
    let retry_seconds = wait.as_secs_f64().ceil().min(RETRY_SECONDS_MAX.into()) as u8;
    Rejection::Overloaded { retry_seconds }
}

/// Reports every such reason as `Busy`. Each passes with the next blocks, after which Quay's state
/// decides.
fn busy(reason: Unpooled) -> TurnedAway {
    tracing::debug!(?reason, "turned a request away");
    TurnedAway::Busy
}

/// A block with this many requests shows that Quay is busy, and the next one gathers for longer:
/// every node pays for a block's votes, flushes and copying however little it holds.
pub(crate) const BUSY_REQUESTS: usize = 64;

#[cfg(test)]
mod tests {
    use quay_state::{AccountKey, Action, Amount, Genesis, Nonce, Rules};

    use super::*;

    /// An overloaded sequencer whose clock stands still, and an honest transfer for each nonce. Those
    /// from 1,000 to 5,999 are taken.
    fn overloaded_intake() -> (Intake, impl Fn(u64) -> Request, tempfile::TempDir) {
        let (key, fee, now) =
            (AccountKey::from_seed([1; 32]), Amount::ONE_SAT, SystemTime::UNIX_EPOCH);
        let rules = Rules { sequencers: vec![key.id()], turn_ms: 100, fee, devnet: true };
        let genesis = Genesis::funded(rules, [(key.id(), Amount::ONE_BTC)]);
        let folder = tempfile::tempdir().unwrap();
        let replica = Replica::open(folder.path(), &genesis, <_>::default()).unwrap();
        let network = replica.network().id;
        let sign =
            move |nonce| key.sign(network, Nonce(nonce), fee, Action::transfer(key.id(), fee));
        let other = Request { action: Action::transfer(sign(0).account, fee * 2), ..sign(0) };
        let forged = |nonce| Request { nonce: Nonce(nonce), ..other.clone() };
        let (mut pool, head) = (Pool::new(Seat(0), 16 << 20), replica.head());
        // A pool leaves signatures to its caller.
        for nonce in 1_000..6_000 {
            pool.insert((Seat(0), now), forged(nonce), head.state()).unwrap();
        }
        let ((_sender, status), monitor) =
            (watch::channel(Status::default()), node_runtime::Monitor::new("test"));
        let intake = Intake::new((Seat(0), replica, status), pool, move || now, monitor.metrics());
        (intake, sign, folder)
    }

    /// What it says to an honest transfer that comes after a call with this many forged ones.
    fn answer_after(forgeries: u64) -> Result<(), TurnedAway> {
        let (intake, sign, _folder) = overloaded_intake();
        let honest = sign(0);
        let forged = |nonce| Request { nonce: Nonce(nonce), ..honest.clone() };
        let answers = intake.take((1..=forgeries).map(forged).collect());
        assert!(answers.iter().all(|it| *it == Err(TurnedAway::Rejected(Rejection::BadSignature))));
        intake.take(vec![honest]).remove(0)
    }

    #[test]
    fn in_an_overload_a_forged_request_takes_no_honest_ones_place() {
        assert_eq!(answer_after(0), Ok(()), "a few get in at any load");
        assert_eq!(answer_after(1), Ok(()), "a forgery has taken its place");
    }

    #[test]
    fn nor_does_a_signed_one_that_is_not_pooled_though_one_that_is_does() {
        let (intake, sign, _folder) = overloaded_intake();
        assert_eq!(intake.take(vec![sign(1_000)]), [Err(TurnedAway::Busy)], "its nonce is taken");
        assert_eq!(intake.take(vec![sign(0), sign(1)]), [Ok(()), Ok(())]);
        let third = intake.take(vec![sign(2)]).remove(0);
        assert!(matches!(third, Err(TurnedAway::Rejected(Rejection::Overloaded { .. }))));
    }
}
