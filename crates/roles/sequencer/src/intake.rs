//! The entry to a sequencer's pool, for clients' requests and for those that peers stream.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use consensus::{Seat, Status, Timing};
use futures::FutureExt;
use futures::future::BoxFuture;
use node_runtime::{Gauge, Metrics};
use parking_lot::{Mutex, MutexGuard};
use quay_api::{Sink, TurnedAway};
use quay_client::wire::RETRY_SECONDS_MAX;
use quay_state::{Digest, QuayHeight, Rejection, Request, Share, State};
use replica::Replica;
use tokio::sync::{Notify, watch};

use crate::gathering::BUSY_REQUESTS;
use crate::pool::{Pool, Unpooled};
use crate::streams::Delivery;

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
    /// The last few blocks that were rebuilt from the pool alone, newest first.
    signed_blocks: Mutex<VecDeque<Digest>>,
    arrivals: watch::Sender<()>,
    /// Wakes the task that sends this sequencer's stream.
    sender: Notify,
    pooled: Gauge,
    wake_quay: Box<dyn Fn() + Send + Sync>,
    /// [`Pool::is_starved`] as of the last block or sweep. It is cached because API reads ask, and must not
    /// wait for the pool's lock.
    is_starved: AtomicBool,
    /// The view at the last sweep.
    swept_view: AtomicU64,
}

impl Intake {
    pub(crate) fn new(
        (seat, replica, status): (Seat, Replica, watch::Receiver<Status>),
        pool: Pool,
        clock: impl Fn() -> SystemTime + Send + Sync + 'static,
        wake_quay: impl Fn() + Send + Sync + 'static,
        metrics: &Metrics,
    ) -> Self {
        Self(Arc::new(Shared {
            seat,
            replica,
            status,
            clock: Box::new(clock),
            wake_quay: Box::new(wake_quay),
            pool: Mutex::new(pool),
            signed_blocks: Mutex::default(),
            arrivals: watch::Sender::default(),
            sender: Notify::new(),
            is_starved: AtomicBool::new(false),
            swept_view: AtomicU64::new(0),
            pooled: metrics.gauge("pooled_requests", "Requests waiting for a block"),
        }))
    }

    /// Checks `requests` on the calling thread, and takes those that pass. One that is already
    /// waiting passes again. Being taken is no promise: only a confirmed block is.
    pub fn take(&self, requests: Vec<Request>) -> Vec<Result<(), TurnedAway>> {
        self.take_as(requests, false)
    }

    /// `is_repeat` says that a node which is now silent may hold the requests.
    fn take_as(&self, requests: Vec<Request>, is_repeat: bool) -> Vec<Result<(), TurnedAway>> {
        let results = self.check_and_pool(requests, State::screen, is_repeat);
        self.wake_sender();
        results
    }

    /// Checks `requests`, and pools those that pass. The cheap checks come first, so that only a
    /// request that would be taken costs a signature check. The budget of work turns some
    /// away. That is decided again as they are pooled, since other calls may have come between.
    fn check_and_pool(
        &self,
        requests: Vec<Request>,
        check: impl Fn(&State, &Request) -> Result<(), Rejection>,
        is_repeat: bool,
    ) -> Vec<Result<(), TurnedAway>> {
        let head = self.0.replica.head();
        let door_at = |now| Door { state: head.state(), is_repeat, now, ahead_us: BTreeMap::new() };
        let mut door = door_at((self.0.clock)());
        let mut results = vec![Ok(()); requests.len()];
        let (mut positions, mut unchecked, mut copies) = (Vec::new(), Vec::new(), Vec::new());
        let checks = Vec::from_iter(requests.iter().map(|it| check(head.state(), it)));
        let mut pool = self.pool();
        for (position, (request, checked)) in requests.into_iter().zip(checks).enumerate() {
            // The pool keeps a request that can never land until a sweep comes to it.
            if pool.holds(&request) && checked.as_ref().err().is_none_or(Rejection::can_pass) {
                // The peer that streamed it may be a cheat, or have failed before it reached the leader.
                copies.extend((checked.is_ok() && !pool.holds_own(&request)).then_some(request));
            } else if let Err(rejection) = checked.and_then(|()| door.reserve(&mut pool, &request))
            {
                results[position] = Err(TurnedAway::Rejected(rejection));
            } else if let Err(reason) = pool.check_room(&request, head.state()) {
                results[position] = Err(busy(reason));
            } else {
                positions.push(position);
                unchecked.push(request);
            }
        }
        for copy in copies {
            let _a_peers_copy_may_still_land = door_at(door.now).enter(&mut pool, copy);
        }
        drop(pool);
        if unchecked.is_empty() {
            return results;
        }
        let signed = replica::check_signatures(self.0.replica.network().id, &unchecked);
        let genuine = unchecked.iter().zip(&signed).filter(|(_, is_signed)| **is_signed);
        genuine.for_each(|(request, _)| head.state().derive_ahead(request));
        // A block that was confirmed during the checks may have made some requests invalid, and it
        // is too late for that block to drop them from the pool. So check them again.
        let (now, latest) = ((self.0.clock)(), self.0.replica.head());
        let is_stale = latest.height() != head.height();
        let door = door_at(now);
        self.change(|pool| {
            for ((request, is_signed), position) in unchecked.into_iter().zip(signed).zip(positions)
            {
                results[position] = match is_signed {
                    true if is_stale
                        && let Err(rejection) = latest.state().admit_to_pool(&request) =>
                    {
                        Err(TurnedAway::Rejected(rejection))
                    }
                    true => door.enter(pool, request),
                    false => Err(TurnedAway::Rejected(Rejection::BadSignature)),
                };
            }
        });
        results
    }

    /// Checks and pools what peers have streamed, and names those that sent a forgery.
    ///
    /// The budget of work was for a request's first sequencer to apply. That one's state may be newer
    /// too, so only a request that no later state could admit is dropped here.
    pub(crate) fn take_streamed(&self, deliveries: &[Delivery]) -> BTreeSet<Seat> {
        let head = self.0.replica.head();
        let may_land = |state: &State, request: &Request| {
            state.admit(request).err().as_ref().is_none_or(Rejection::can_pass)
        };
        let mut streamed = Vec::new();
        for delivery in deliveries {
            let live = delivery.requests().filter(|(_, request)| may_land(head.state(), request));
            streamed.extend(live.map(|(offset, request)| ((delivery.origin, offset), request)));
        }
        let mut pool = self.pool();
        deliveries.iter().filter(|it| it.is_new).for_each(|it| pool.forget_stream(it.origin));
        let are_checked = Vec::from_iter(streamed.iter().map(|(_, request)| pool.holds(request)));
        drop(pool);

        let network = self.0.replica.network().id;
        let unchecked = streamed.iter().zip(are_checked).filter(|(_, is_checked)| !is_checked);
        let unchecked =
            Vec::from_iter(unchecked.map(|(((origin, _), request), _)| (*origin, request)));
        let are_signed =
            |batch: &[(Seat, &Request)]| replica::all_signed(network, batch.iter().map(|it| it.1));
        let mut forgers = BTreeSet::new();
        if !are_signed(&unchecked) {
            let batches = unchecked.chunk_by(|one, next| one.0 == next.0);
            forgers.extend(batches.filter(|batch| !are_signed(batch)).map(|batch| batch[0].0));
        }
        streamed.retain(|((origin, _), _)| !forgers.contains(origin));
        streamed.iter().for_each(|(_, request)| head.state().derive_ahead(request));
        // A block that was confirmed during the checks can no longer drop its requests from the pool.
        let (now, latest) = ((self.0.clock)(), self.0.replica.head());
        if latest.height() != head.height() {
            streamed.retain(|(_, request)| may_land(latest.state(), request));
        }
        self.change(|pool| {
            for (name, request) in streamed {
                let _a_cheat_may_overfill =
                    pool.insert_streamed(name, now, request, latest.state());
            }
        });
        forgers
    }

    /// Notes that every request of `block` came from the pool.
    pub(crate) fn note_signed(&self, block: Digest) {
        let mut blocks = self.0.signed_blocks.lock();
        blocks.truncate(Timing::BLOCKS_AHEAD_MAX as usize);
        blocks.push_front(block);
    }

    /// Says of a request of `block` whether its signature has been checked. Asking the pool about each
    /// would have execution wait for the pool's lock.
    pub(crate) fn is_checked_in(&self, block: Digest) -> impl Fn(&Request) -> bool + use<> {
        let (are_all, intake) = (self.0.signed_blocks.lock().contains(&block), self.clone());
        move |request| are_all || intake.pool().holds(request)
    }

    /// Forgets requests that a confirmed block has used up.
    pub(crate) fn retire<'a>(&self, confirmed: impl Iterator<Item = &'a Request>) {
        let (now, round_trip) = ((self.0.clock)(), self.0.status.borrow().round_trip);
        let head = self.0.replica.head();
        self.change(|pool| pool.retire_block((now, round_trip), confirmed, head.state()));
        self.0.is_starved.store(self.pool().is_starved(now), Ordering::Relaxed);
        self.wake_sender();
    }

    /// See [`Pool::sweep`]. It also notes views that ended with no block, as a flood can make them all do,
    /// and times a view that began with requests late already.
    pub(crate) fn sweep(&self, cutoff: SystemTime, checks: usize) {
        let head = self.0.replica.head();
        let (now, Status { view, round_trip, .. }) =
            ((self.0.clock)(), self.0.status.borrow().clone());
        self.change(|pool| {
            pool.sweep(head.state(), cutoff, checks);
            if self.0.swept_view.swap(view, Ordering::Relaxed) != view || pool.was_late() {
                pool.note_view((now, round_trip), head.state());
            }
            self.0.is_starved.store(pool.is_starved(now), Ordering::Relaxed);
        });
    }

    /// Whether the newest confirmed block had [`BUSY_REQUESTS`].
    pub(crate) fn is_quay_busy(&self) -> bool {
        self.0.replica.head().executed.requests() >= BUSY_REQUESTS
    }

    /// The date of the newest confirmed block, and how many requests it had.
    pub(crate) fn last_block(&self) -> (u64, usize) {
        let head = self.0.replica.head();
        (head.header().time_ms, head.executed.requests())
    }

    pub(crate) fn seat(&self) -> Seat {
        self.0.seat
    }

    /// The newest confirmed block's.
    pub(crate) fn height(&self) -> QuayHeight {
        self.0.replica.head().height()
    }

    pub(crate) fn pool(&self) -> MutexGuard<'_, Pool> {
        self.0.pool.lock()
    }

    /// Changes when a stream in the pool has grown.
    pub(crate) fn arrivals(&self) -> watch::Receiver<()> {
        self.0.arrivals.subscribe()
    }

    pub(crate) fn note_arrivals(&self) {
        self.0.arrivals.send_replace(());
    }

    /// Has the task that sends this sequencer's stream see whether a round of messages is due.
    pub(crate) fn wake_sender(&self) {
        self.0.sender.notify_one();
    }

    /// Waits for a call of [`Intake::wake_sender`] since the last wait.
    pub(crate) async fn sender_woken(&self) {
        self.0.sender.notified().await;
    }

    fn change(&self, change: impl FnOnce(&mut Pool)) {
        let mut pool = self.pool();
        change(&mut pool);
        self.0.pooled.set(pool.len().try_into().unwrap_or(i64::MAX));
    }

    async fn take_aside(
        &self,
        requests: Vec<Request>,
        is_repeat: bool,
    ) -> Vec<Result<(), TurnedAway>> {
        if requests.len() <= CHECKED_IN_PLACE_MAX {
            return self.take_as(requests, is_repeat);
        }
        let (intake, count) = (self.clone(), requests.len());
        let place = node_runtime::worker_place().await;
        let take = move || {
            let _place = place;
            intake.take_as(requests, is_repeat)
        };
        let taken = tokio::task::spawn_blocking(take).await;
        taken.unwrap_or_else(|_| vec![Err(TurnedAway::Busy); count])
    }
}

impl Sink for Intake {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        self.take_aside(requests, false).boxed()
    }

    fn submit_again(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        self.take_aside(requests, true).boxed()
    }

    fn wake(&self) {
        (self.0.wake_quay)();
    }

    fn is_starved(&self) -> bool {
        self.0.is_starved.load(Ordering::Relaxed)
    }
}

/// Load shedding for one call.
struct Door<'a> {
    state: &'a State,
    is_repeat: bool,
    now: SystemTime,
    /// The call's work that has been let through to have its signatures checked.
    ahead_us: BTreeMap<Share, u64>,
}

impl Door<'_> {
    /// Whether `request` may come in, and the share that it would hold part of.
    fn admit(&self, pool: &mut Pool, request: &Request) -> Result<Option<Share>, Rejection> {
        let is_repeat = self.is_repeat;
        let mut admit_as = |is_repeat| {
            let Some(share) = pool.share_for(request, is_repeat, self.state) else {
                return Ok(None);
            };
            let ahead_us = self.ahead_us.get(&share).copied().unwrap_or_default();
            pool.admit((share, ahead_us), self.now, self.state).map_err(overloaded)?;
            Ok(Some(share))
        };
        // A flood of any kind can fill the repeats' share, since callers say what is a repeat.
        admit_as(is_repeat).or_else(|why| if is_repeat { admit_as(false) } else { Err(why) })
    }

    /// Keeps room for a request from the rest of its call. Other calls don't see that, so a forgery
    /// takes nothing from them.
    fn reserve(&mut self, pool: &mut Pool, request: &Request) -> Result<(), Rejection> {
        if let Some(share) = self.admit(pool, request)? {
            *self.ahead_us.entry(share).or_default() += request.work_us().1;
        }
        Ok(())
    }

    /// Pools a signed request.
    fn enter(&self, pool: &mut Pool, request: Request) -> Result<(), TurnedAway> {
        let share = self.admit(pool, &request).map_err(TurnedAway::Rejected)?;
        pool.insert_own(share, self.now, request, self.state).map(drop).map_err(busy)
    }
}

/// A rejection that tells the client to try again after `wait`, when the queue will have drained.
fn overloaded(wait: Duration) -> Rejection {
    let retry_seconds = wait.as_secs_f64().ceil().min(RETRY_SECONDS_MAX.into()) as u8;
    Rejection::Overloaded { retry_seconds }
}

/// No such reason is a rejection. Each passes with the next blocks, after which Quay's state decides.
fn busy(reason: Unpooled) -> TurnedAway {
    tracing::debug!(?reason, "turned a request away");
    match reason {
        Unpooled::Full => TurnedAway::Busy,
        Unpooled::Rival => TurnedAway::Waits("another request with this nonce is waiting"),
        Unpooled::Copy => TurnedAway::COPY,
        Unpooled::FeesPromised => {
            TurnedAway::Waits("the balance is promised as the fees of requests that are waiting")
        }
    }
}

#[cfg(test)]
mod tests {
    use quay_state::{AccountKey, Action, Amount, Genesis, Nonce, Rules};

    use super::*;

    /// The transfers that the least budget lets wait.
    const ROOM: u64 = 44;

    /// An overloaded sequencer whose clock stands still, and an honest transfer for each nonce. Those
    /// from 1,000 to 10,999 are taken.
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
        for nonce in 1_000..11_000 {
            pool.insert((Seat(0), now), forged(nonce), head.state()).unwrap();
        }
        for seconds in [2, 3] {
            pool.note_view((now + Duration::from_secs(seconds), Duration::ZERO), head.state());
        }
        assert_eq!(pool.own_budget(), Some(quay_state::WorkBudget::MIN));
        let ((_sender, status), monitor) =
            (watch::channel(Status::default()), node_runtime::Monitor::new("test"));
        let intake =
            Intake::new((Seat(0), replica, status), pool, move || now, || (), monitor.metrics());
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
        assert_eq!(answer_after(ROOM), Ok(()), "a forgery has taken its place");
    }

    #[test]
    fn nor_does_a_signed_one_that_is_not_pooled_though_one_that_is_does() {
        let (intake, sign, _folder) = overloaded_intake();
        let rival = TurnedAway::Waits("another request with this nonce is waiting");
        assert_eq!(intake.take(vec![sign(1_000)]), [Err(rival)]);
        assert!(intake.take((0..ROOM).map(&sign).collect()).iter().all(Result::is_ok));
        let next = intake.take(vec![sign(ROOM)]).remove(0);
        assert!(matches!(next, Err(TurnedAway::Rejected(Rejection::Overloaded { .. }))));
    }

    #[test]
    fn a_request_that_has_expired_in_the_pool_is_rejected_before_any_sweep() {
        let (intake, sign, _folder) = overloaded_intake();
        let Request { expiry_s, .. } = sign(0);
        assert_eq!(intake.take(vec![sign(0)]), [Ok(())]);
        let offer_again = |verdict: Rejection| {
            intake.check_and_pool(vec![sign(0)], |_, _| Err(verdict.clone()), false).remove(0)
        };
        let expired = Rejection::Expired { expiry_s };
        assert_eq!(offer_again(expired.clone()), Err(TurnedAway::Rejected(expired)));
        let passing = Rejection::FeeUnpayable { balance: Amount::ZERO };
        assert_eq!(offer_again(passing), Ok(()), "the pool's copy could still land");
    }

    /// Anyone can call a request a repeat, and so fill their share with free ones.
    #[test]
    fn a_repeat_has_its_own_kinds_room_once_the_repeats_is_full() {
        const REPEATS_ROOM: u64 = 616;
        let (intake, sign, _folder) = overloaded_intake();
        let answers = intake.take_as((0..1_000).map(sign).collect(), true);
        assert_eq!(answers.iter().flatten().count() as u64, REPEATS_ROOM + ROOM);
    }
}
