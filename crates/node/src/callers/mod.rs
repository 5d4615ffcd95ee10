//! Who is connected to a server and what each holds, so that when room runs out it is the
//! greediest address that goes without. Otherwise idle calls could keep every member out for good.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// An address is hung up on only for one that holds this many times less, so equals leave each other be.
const GREED: usize = 2;
/// One subscriber has all the IPv6 addresses that share these bits.
const SUBSCRIBER_MASK: u128 = u128::MAX << 64;

/// One address's connections, oldest first.
type Lines = BTreeMap<u64, Arc<Line>>;

#[derive(Default)]
struct Line {
    held_bytes: AtomicUsize,
    hung_up: CancellationToken,
}

/// A server's connections.
#[derive(Default)]
pub(crate) struct Callers {
    by_address: Mutex<BTreeMap<IpAddr, Lines>>,
    accepted: AtomicU64,
}

/// The connection that a call came on. [`serve`](crate::serve) puts it in each request's extensions.
#[derive(Clone)]
pub struct Caller {
    callers: Arc<Callers>,
    address: IpAddr,
    serial: u64,
    line: Arc<Line>,
}

/// Memory that counts against a [`Caller`] until this is dropped.
pub struct Held(Arc<Line>, usize);

impl Callers {
    /// Past `connections_max`, the address with the most connections loses its oldest.
    pub(crate) fn admit(self: &Arc<Self>, address: IpAddr, connections_max: usize) -> Caller {
        let address = match address.to_canonical() {
            IpAddr::V6(whole) => Ipv6Addr::from_bits(whole.to_bits() & SUBSCRIBER_MASK).into(),
            v4 @ IpAddr::V4(_) => v4,
        };
        let (serial, line) = (self.accepted.fetch_add(1, Ordering::Relaxed), Arc::default());
        let mut by_address = self.by_address.lock();
        if by_address.values().map(Lines::len).sum::<usize>() >= connections_max {
            let most = by_address.values_mut().max_by_key(|lines| lines.len());
            most.and_then(Lines::pop_first).inspect(|(_, oldest)| oldest.hung_up.cancel());
        }
        by_address.entry(address).or_default().insert(serial, Arc::clone(&line));
        Caller { callers: self.clone(), address, serial, line }
    }
}

impl Caller {
    /// Counts `size_bytes` against it.
    pub fn hold(&self, size_bytes: usize) -> Held {
        self.line.held_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        Held(self.line.clone(), size_bytes)
    }

    /// Hangs up on enough of the greediest address's connections to free `size_bytes`, if that
    /// address holds far more than this caller's would. Returns whether it did.
    pub fn make_room(&self, size_bytes: usize) -> bool {
        let held_bytes = |lines: &Lines| lines.values().map(|it| it.held_bytes()).sum::<usize>();
        let mut by_address = self.callers.by_address.lock();
        let own_bytes = by_address.get(&self.address).map_or(0, held_bytes) + size_bytes;
        let greediest = by_address.values_mut().max_by_key(|lines| held_bytes(lines));
        let Some(lines) = greediest.filter(|it| held_bytes(it) > GREED * own_bytes) else {
            return false;
        };
        let mut largest = Vec::from_iter(lines.iter().map(|(at, it)| (it.held_bytes(), *at)));
        largest.sort_unstable_by_key(|line| Reverse(*line));
        let mut freed_bytes = 0;
        for (line_bytes, serial) in largest {
            if freed_bytes < size_bytes {
                lines.remove(&serial).inspect(|line| line.hung_up.cancel());
                freed_bytes += line_bytes;
            }
        }
        true
    }

    /// Drives the connection until it ends, or has to make room for another.
    pub(crate) async fn attend<T>(self, connection: impl Future<Output = T>) -> Option<T> {
        let ending = self.line.hung_up.run_until_cancelled(connection).await;
        let mut by_address = self.callers.by_address.lock();
        let lines = by_address.entry(self.address).or_default();
        lines.remove(&self.serial);
        if lines.is_empty() {
            by_address.remove(&self.address);
        }
        ending
    }
}

impl Line {
    fn held_bytes(&self) -> usize {
        self.held_bytes.load(Ordering::Relaxed)
    }
}

impl Held {
    /// Counts `other`'s bytes, which must be the same caller's, for as long as these.
    pub fn merge(&mut self, mut other: Self) {
        self.1 += std::mem::take(&mut other.1);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.0.held_bytes.fetch_sub(self.1, Ordering::Relaxed);
    }
}
