//! The one limiter in front of every route of every role.
//!
//! It shares out connections, memory and the processor among parties: an address, or a
//! member that has proved who it is. When room runs out it is the greediest party that goes without.
//! Otherwise idle calls could keep every member out for good.
//!
//! Greed is memory times how long it is held. By memory alone, a few parties that sat on all of it
//! would make an honest follower the greediest whenever its next block was a large one.

mod backpressure;
mod calls;
mod connections;
mod footprint;
mod frames;
mod limits;
mod streams;
#[cfg(test)]
mod tests;
mod time_slices;
mod workers;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::{IpAddr, Ipv6Addr};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{cmp::Reverse, task::Poll};

use backpressure::Backpressure;
pub use calls::{BODY_BYTES_MAX, decoding_bytes};
pub(crate) use connections::Meter;
use footprint::CONNECTION_BYTES;
pub(crate) use footprint::{HEAD_BYTES_MAX, STREAMS_A_CONNECTION_MAX};
use limits::BUDGET_BYTES;
pub use limits::Limits;
use parking_lot::Mutex;
use time_slices::{TimeSlices, Work};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;
use workers::Workers;
pub use workers::{Job, worker_place};

/// While members together hold no more than this, any stranger gives way to them, and they to none.
/// Hundreds of addresses could otherwise share the budget with none of them the greedier.
const MEMBERS_BYTES: usize = BUDGET_BYTES / 4;
/// So much of what a party's new connections hold is no greed: enough for one to shake hands, or to
/// ask for `/health`. A member is a stranger until it has shaken hands, so a full server must let it.
const NEWCOMER_BYTES: usize = 128 << 10;
/// So many of a member's connections don't count against it, when there is no room for another.
const MEMBER_CONNECTIONS: usize = 8;
/// How many refusals may wait for their callers to take them. Each holds a stream and a task.
const REFUSALS_MAX: usize = 4096;
/// For the calls of a connection that was hung up on to end.
const ROOM_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection whose last call came this long ago is not just between two calls.
const IDLE_AFTER: Duration = Duration::from_secs(5);
/// A party is hung up on only for one that holds this many times less, so equals leave each other be.
const GREED: usize = 2;
/// The most addresses that a member can count for. Strangers can get them by the hundred.
pub const SHARES_MAX: usize = 32;
/// The time between samples of what each party holds. It is random, so that nobody can dodge them.
const SAMPLE_GAP_MS: Range<u64> = 50..150;
/// A sample fades by one part in this many at each later one, so it counts for about 25 s.
const SAMPLES_REMEMBERED: usize = 256;
/// A party may hold this much for as long as it likes, as every follower does.
pub const UNSAMPLED_BYTES: usize = 256 << 10;
/// With this many more accounts than listeners, parties that have no connection are forgotten.
const ACCOUNTS_MAX: usize = 8192;
/// One subscriber has all the IPv6 addresses that share these bits.
const SUBSCRIBER_MASK: u128 = u128::MAX << 64;

/// Whose connections are counted together.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Address(IpAddr),
    Member { name: Arc<str>, shares: usize },
}

#[derive(Default)]
struct Account {
    /// Oldest first.
    lines: BTreeMap<u64, Arc<Line>>,
    processor: Arc<Processor>,
    /// The sum of its fading samples. It outlasts the connections, or reconnecting would clear it.
    past_bytes: usize,
}

/// A party's part of the processor.
#[derive(Default)]
struct Processor {
    slices: TimeSlices,
    workers: Workers,
}

type Accounts = BTreeMap<Party, Account>;

/// One connection.
struct Line {
    serial: u64,
    owner: Mutex<(Party, Arc<Processor>)>,
    /// When the present second began, and the calls that were counted in it.
    counted: Mutex<(Instant, u32)>,
    /// Whether it is being served, and has called nothing but `/health`.
    is_new: AtomicBool,
    held_bytes: AtomicUsize,
    streams: AtomicUsize,
    listeners: AtomicUsize,
    /// Whatever its calls hold has a clone of this.
    in_use: Arc<()>,
    opened_at: Instant,
    /// When its last call came.
    called_at: Mutex<Instant>,
    hung_up: CancellationToken,
    backpressure: Backpressure,
}

/// A server's connections and its budget.
pub(crate) struct Limiter {
    limits: Limits,
    accounts: Mutex<Accounts>,
    /// At least the number of lines in `accounts`, so that they are counted only near the limit.
    lines_at_most: AtomicUsize,
    listeners: Arc<Semaphore>,
    /// The most listeners that there have been at once.
    listeners_peak: AtomicUsize,
    budget: Arc<Semaphore>,
    refusals: Arc<Semaphore>,
    accepted: AtomicU64,
    refused: AtomicU64,
    charges: Notify,
}

/// The connection that a call came on. [`serve`](crate::serve) puts it in each request's extensions.
#[derive(Clone)]
pub struct Caller {
    limiter: Arc<Limiter>,
    line: Arc<Line>,
    /// The call's place among the listeners, once it has asked for one.
    listening: Arc<OnceLock<StreamPlace>>,
    in_use: Option<Arc<()>>,
}

/// A part of the budget, which counts against a connection until it is dropped.
pub struct Share {
    line: Arc<Line>,
    size_bytes: usize,
    permit: Option<OwnedSemaphorePermit>,
    _in_use: Option<Arc<()>>,
}

/// One stream's place, which counts against its connection until it is dropped.
pub struct StreamPlace {
    line: Option<Arc<Line>>,
    count: Count,
    _permit: OwnedSemaphorePermit,
}

/// How many places of one kind a connection has.
type Count = fn(&Line) -> &AtomicUsize;

impl Party {
    fn is_member(&self) -> bool {
        matches!(self, Self::Member { .. })
    }

    /// What `amount` of anything weighs against another party's.
    fn weigh(&self, amount: usize) -> usize {
        match self {
            Self::Address(_) => amount * SHARES_MAX,
            Self::Member { shares, .. } => amount * SHARES_MAX / shares,
        }
    }
}

impl Account {
    /// What its new connections hold.
    fn new_bytes(&self) -> usize {
        self.lines.values().filter(|line| line.is_new()).map(|line| line.held_bytes()).sum()
    }

    fn greed_bytes(&self) -> usize {
        self.past_bytes + self.held_bytes().saturating_sub(self.new_bytes().min(NEWCOMER_BYTES))
    }

    /// Among equals, the party with the oldest connection gives way.
    fn age(&self) -> Option<Reverse<u64>> {
        self.lines.keys().next().copied().map(Reverse)
    }

    fn is_unsampled(&self) -> bool {
        self.past_bytes == 0 && self.held_bytes() <= UNSAMPLED_BYTES
    }

    fn held_bytes(&self) -> usize {
        self.lines.values().map(|line| line.held_bytes()).sum()
    }
}

impl Limiter {
    pub(crate) fn within(limits: Limits) -> Arc<Self> {
        Arc::new(Self {
            limits,
            accounts: Mutex::default(),
            lines_at_most: AtomicUsize::new(0),
            listeners: Arc::new(Semaphore::new(limits.listeners)),
            listeners_peak: AtomicUsize::new(0),
            budget: Arc::new(Semaphore::new(limits.budget_bytes)),
            refusals: Arc::new(Semaphore::new(REFUSALS_MAX)),
            accepted: AtomicU64::new(0),
            refused: AtomicU64::new(0),
            charges: Notify::new(),
        })
    }

    /// Notes what each party holds, for ever. While no sample would count, only a new charge can
    /// change that, so an idle server sleeps until one.
    pub(crate) async fn keep_sampling(self: Arc<Self>) {
        loop {
            if self.accounts.lock().values().all(Account::is_unsampled) {
                self.charges.notified().await;
            }
            tokio::time::sleep(Duration::from_millis(fastrand::u64(SAMPLE_GAP_MS))).await;
            self.sample();
        }
    }

    fn listening(&self) -> usize {
        self.limits.listeners - self.listeners.available_permits()
    }

    fn grow_for_listeners(&self) {
        let listening = self.listening();
        let peak = self.listeners_peak.fetch_max(listening, Ordering::Relaxed);
        self.budget.add_permits(listening.saturating_sub(peak) * self.limits.listener_bytes);
    }

    fn budget_bytes(&self) -> usize {
        let peak = self.listeners_peak.load(Ordering::Relaxed);
        self.limits.budget_bytes + peak * self.limits.listener_bytes
    }

    fn sample(&self) {
        let mut accounts = self.accounts.lock();
        let is_crowded = accounts.len() > ACCOUNTS_MAX + self.listening();
        accounts.retain(|_, account| {
            account.past_bytes -= account.past_bytes.div_ceil(SAMPLES_REMEMBERED);
            account.past_bytes += account.held_bytes().saturating_sub(UNSAMPLED_BYTES);
            !account.lines.is_empty() || (account.past_bytes > 0 && !is_crowded)
        });
    }

    /// Past `connections_max`, the party with the most connections loses its oldest.
    pub(crate) fn admit(self: &Arc<Self>, address: IpAddr, connections_max: usize) -> Caller {
        let party = Party::Address(match address.to_canonical() {
            IpAddr::V6(whole) => Ipv6Addr::from_bits(whole.to_bits() & SUBSCRIBER_MASK).into(),
            v4 @ IpAddr::V4(_) => v4,
        });
        let mut accounts = self.accounts.lock();
        let mut lines = self.lines_at_most.load(Ordering::Relaxed);
        if lines >= connections_max {
            lines = accounts.values().map(|it| it.lines.len()).sum();
        }
        self.lines_at_most.store(lines + 1, Ordering::Relaxed);
        if lines >= connections_max {
            let most = accounts.iter_mut().max_by_key(|(party, it)| {
                let free = if party.is_member() { MEMBER_CONNECTIONS } else { 0 };
                (party.weigh(it.lines.len().saturating_sub(free)), it.age())
            });
            let oldest = most.and_then(|(_, account)| account.lines.pop_first());
            oldest.inspect(|(_, line)| line.hung_up.cancel());
        }
        let account = accounts.entry(party.clone()).or_default();
        let line = Arc::new(Line {
            counted: Mutex::new((Instant::now(), 0)),
            serial: self.accepted.fetch_add(1, Ordering::Relaxed),
            owner: Mutex::new((party, account.processor.clone())),
            is_new: AtomicBool::new(false),
            held_bytes: AtomicUsize::new(0),
            streams: AtomicUsize::new(0),
            listeners: AtomicUsize::new(0),
            in_use: Arc::default(),
            opened_at: Instant::now(),
            called_at: Mutex::new(Instant::now()),
            hung_up: CancellationToken::new(),
            backpressure: Backpressure::default(),
        });
        account.lines.insert(line.serial, line.clone());
        Caller { limiter: self.clone(), line, listening: Arc::default(), in_use: None }
    }
}

impl Caller {
    /// Counts a call, and says how many this connection has had counted in the present second.
    pub fn count_call(&self) -> u32 {
        let (mut counted, now) = (self.line.counted.lock(), Instant::now());
        if now >= counted.0 + Duration::from_secs(1) {
            *counted = (now, 0);
        }
        counted.1 += 1;
        counted.1
    }

    /// Counts this connection as `member`'s from now on, once its handshake has proved that.
    /// A member may hold as much as `shares` addresses, so cheats among them can crowd out as many.
    pub fn vouch(&self, member: impl Display, shares: usize) {
        if self.is_vouched() {
            return;
        }
        let party = Party::Member { name: member.to_string().into(), shares };
        let mut accounts = self.limiter.accounts.lock();
        if let Some(line) = self.leave(&mut accounts) {
            let account = accounts.entry(party.clone()).or_default();
            *line.owner.lock() = (party, account.processor.clone());
            account.lines.insert(line.serial, line);
        }
    }

    /// Whether this connection counts as a member's.
    pub fn is_vouched(&self) -> bool {
        self.line.owner.lock().0.is_member()
    }

    /// The memory that all of the server's calls hold now.
    pub fn server_held_bytes(&self) -> usize {
        self.limiter.budget_bytes().saturating_sub(self.limiter.budget.available_permits())
    }

    /// How many calls the server has turned away before they reached a route, or in place of its answer.
    pub fn server_refusals(&self) -> u64 {
        self.limiter.refused.load(Ordering::Relaxed)
    }

    /// Pays for the connection, and drives it until it ends or has to make room for another.
    pub(crate) async fn attend<T>(self, connection: impl Future<Output = T> + Unpin) -> Option<T> {
        self.line.is_new.store(true, Ordering::Relaxed);
        let paid_for = async {
            let _share = self.charge(CONNECTION_BYTES).await?;
            Some(self.line.run(Work::Connection, connection).await)
        };
        let ending = self.line.hung_up.run_until_cancelled(paid_for).await;
        self.leave(&mut self.limiter.accounts.lock());
        ending.flatten()
    }

    /// Takes the connection out of its party's account, if it is still there.
    fn leave(&self, accounts: &mut Accounts) -> Option<Arc<Line>> {
        let party = self.line.owner.lock().0.clone();
        accounts.get_mut(&party)?.lines.remove(&self.line.serial)
    }

    /// Takes `size_bytes` of the budget, from a far greedier party if there is no other room.
    pub async fn charge(&self, size_bytes: usize) -> Option<Share> {
        self.collect(self.reserve(size_bytes)?).await
    }

    /// Decides at once whether there will be room. The memory may be in use already, so it counts
    /// against the caller from now on.
    fn reserve(&self, size_bytes: usize) -> Option<Share> {
        let (mut share, permits) = (self.hold(size_bytes), u32::try_from(size_bytes).ok()?);
        share.permit = self.limiter.budget.clone().try_acquire_many_owned(permits).ok();
        (share.permit.is_some() || self.make_room(size_bytes) || self.close_idle(size_bytes))
            .then_some(share)
    }

    /// Waits for the room that was made for `share`, if any had to be.
    async fn collect(&self, mut share: Share) -> Option<Share> {
        if share.permit.is_none() {
            // Waiters are served first, so whoever was hung up on can't take the room back.
            let freed = self.limiter.budget.clone().acquire_many_owned(share.size_bytes as u32);
            share.permit = Some(tokio::time::timeout(ROOM_TIMEOUT, freed).await.ok()?.ok()?);
        }
        Some(share)
    }

    fn hold(&self, size_bytes: usize) -> Share {
        self.line.held_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        self.limiter.charges.notify_one();
        Share { line: self.line.clone(), size_bytes, permit: None, _in_use: self.in_use.clone() }
    }

    /// Hangs up on enough connections to free `size_bytes`, if parties far greedier than this
    /// caller's hold that much, or strangers hold it out of [`MEMBERS_BYTES`]. A newcomer
    /// takes it from the greediest party, even its own. Returns whether it did.
    fn make_room(&self, size_bytes: usize) -> bool {
        let greed = |party: &Party, it: &Account| party.weigh(it.greed_bytes());
        let mut accounts = self.limiter.accounts.lock();
        let party = self.line.owner.lock().0.clone();
        let is_connected = |account: &&Account| account.lines.contains_key(&self.line.serial);
        let Some(own) = accounts.get(&party).filter(is_connected) else { return false };
        let own_greed = greed(&party, own);
        let is_newcomer = self.line.is_new() && own.new_bytes() <= NEWCOMER_BYTES;
        let members = accounts.iter().filter(|(party, _)| party.is_member());
        let is_reserved = members.map(|(_, it)| it.held_bytes()).sum::<usize>() <= MEMBERS_BYTES;
        let others = accounts.iter_mut().filter(|(other, it)| {
            if is_reserved && other.is_member() != party.is_member() {
                party.is_member()
            } else {
                greed(other, it) > GREED * own_greed || is_newcomer
            }
        });
        let mut greedy = Vec::from_iter(others.map(|(other, it)| (greed(other, it), it)));
        if greedy.iter().map(|(_, account)| account.held_bytes()).sum::<usize>() < size_bytes {
            return false;
        }
        greedy.sort_by_cached_key(|(greed, account)| Reverse((*greed, account.age())));
        let mut freed_bytes = 0;
        for (_, Account { lines, .. }) in greedy {
            let mut largest = Vec::from_iter(lines.iter().map(|(at, it)| (it.held_bytes(), *at)));
            largest.retain(|(_, serial)| *serial != self.line.serial);
            largest.sort_unstable_by_key(|line| Reverse(*line));
            for (line_bytes, serial) in largest {
                if freed_bytes >= size_bytes {
                    return true;
                }
                lines.remove(&serial).inspect(|line| line.hung_up.cancel());
                freed_bytes += line_bytes;
            }
        }
        true
    }

    /// Hangs up on enough of this party's other connections to free `size_bytes`, if those with no
    /// call hold that much. Returns whether it did. One that is used side by side with this one may
    /// only be between two calls, so it is spared.
    fn close_idle(&self, size_bytes: usize) -> bool {
        let mut accounts = self.limiter.accounts.lock();
        let party = self.line.owner.lock().0.clone();
        let is_connected = |it: &&mut Account| it.lines.contains_key(&self.line.serial);
        let Some(Account { lines, .. }) = accounts.get_mut(&party).filter(is_connected) else {
            return false;
        };
        let is_idle = |it: &&Arc<Line>| {
            let called_at = *it.called_at.lock();
            it.serial != self.line.serial
                && !it.is_new()
                && Arc::strong_count(&it.in_use) == 1
                && (called_at < self.line.opened_at || called_at.elapsed() > IDLE_AFTER)
        };
        let (mut idle, mut oldest, mut freed_bytes) =
            (lines.values().filter(is_idle), Vec::new(), 0);
        while freed_bytes < size_bytes {
            let Some(line) = idle.next() else { return false };
            freed_bytes += line.held_bytes();
            oldest.push(line.serial);
        }
        oldest.iter().filter_map(|serial| lines.remove(serial)).for_each(|it| it.hung_up.cancel());
        true
    }
}

/// HTTP/2 gives each call a task. A thousand calls can come in one read, so those that follow a
/// hang-up are dropped at once, and not after every other connection has brought its thousand.
impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Caller {
    fn execute(&self, call: F) {
        if !self.line.hung_up.is_cancelled() {
            #[allow(clippy::disallowed_methods, reason = "its caller sees the call fail")]
            tokio::spawn(call);
        }
    }
}

impl Line {
    /// Runs each step of `work` in the time of the party that this line then belongs to.
    async fn run<T>(&self, kind: Work, mut work: impl Future<Output = T> + Unpin) -> T {
        loop {
            match self.processor().slices.step(kind, &mut work).await {
                Poll::Ready(done) => return done,
                Poll::Pending => futures::pending!(),
            }
        }
    }

    fn is_new(&self) -> bool {
        self.is_new.load(Ordering::Relaxed)
    }

    fn processor(&self) -> Arc<Processor> {
        self.owner.lock().1.clone()
    }

    fn held_bytes(&self) -> usize {
        self.held_bytes.load(Ordering::Relaxed)
    }
}

impl Share {
    /// Holds `other`, which must be the same connection's, for as long as this.
    fn merge(&mut self, mut other: Self) {
        self.size_bytes += std::mem::take(&mut other.size_bytes);
        if let Some((own, more)) = self.permit.as_mut().zip(other.permit.take()) {
            own.merge(more);
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.line.held_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}
