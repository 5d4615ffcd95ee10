//! The certified headers that a client has checked: its floor, its cache and its watch for forks.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use quay_proof::{CertifiedHeader, Succession};
use quay_state::QuayHeight;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::error::{Failure, Fork};

/// How many checked headers are cached: about a megabyte, and at full speed half a minute of
/// blocks.
const MAX_HEADS: usize = 1024;

#[derive(Default)]
pub(crate) struct Heads {
    checked: RwLock<Checked>,
    fork: OnceLock<Arc<Fork>>,
    /// Told when the floor may have risen, and of a fork.
    news: Notify,
}

#[derive(Default)]
struct Checked {
    /// A height that Quay has reached, on the caller's word.
    given: QuayHeight,
    /// The highest that was certified by a committee which, as far as is known, still sat then.
    proven: QuayHeight,
    by_height: BTreeMap<QuayHeight, Arc<CertifiedHeader>>,
    /// When the latest read that a node has answered was sent.
    asked: Option<Instant>,
}

impl Heads {
    pub(crate) fn floor(&self) -> QuayHeight {
        let checked = self.checked.read();
        checked.given.max(checked.proven)
    }

    /// Waits until the floor is above `height`, or a fork is known.
    pub(crate) async fn passed(&self, height: QuayHeight) {
        loop {
            let news = self.news.notified();
            if self.floor() > height || self.fork.get().is_some() {
                return;
            }
            news.await;
        }
    }

    /// The date of the highest header that is cached, or 0.
    pub(crate) fn newest_time_ms(&self) -> u64 {
        self.checked.read().by_height.last_key_value().map_or(0, |(_, head)| head.header.time_ms)
    }

    pub(crate) fn floor_as_of(&self) -> Option<Instant> {
        self.checked.read().asked
    }

    /// Notes that a node has shown its newest header to a read that was sent at `asked`.
    pub(crate) fn note_answer(&self, asked: Instant) {
        let mut checked = self.checked.write();
        checked.asked = checked.asked.max(Some(asked));
    }

    pub(crate) fn raise_floor(&self, height: QuayHeight) {
        let mut checked = self.checked.write();
        checked.given = checked.given.max(height);
        self.news.notify_waiters();
    }

    /// Raises the floor to a height that the newest known committee has certified.
    pub(crate) fn recall(&self, height: QuayHeight) {
        let mut checked = self.checked.write();
        checked.proven = checked.proven.max(height);
        self.news.notify_waiters();
    }

    /// Ends the newest known committee's epoch at height `last`, and forgets whatever it certified
    /// above that, which must be false.
    pub(crate) fn end_epoch(&self, last: QuayHeight) {
        let mut checked = self.checked.write();
        checked.proven = last;
        checked.by_height.retain(|height, _| *height <= last);
        self.news.notify_waiters();
    }

    pub(crate) fn fork(&self) -> Option<Arc<Fork>> {
        self.fork.get().cloned()
    }

    /// Records a fork, and returns the first that was recorded.
    pub(crate) fn report(
        &self,
        first: Arc<CertifiedHeader>,
        second: Arc<CertifiedHeader>,
    ) -> Failure {
        let fork = self.fork.get_or_init(|| Arc::new(Fork { first, second })).clone();
        self.news.notify_waiters();
        Failure::Fork(fork)
    }

    /// Checks a header's certificate, unless the header is known, and raises the floor to it.
    /// The certificate returned is one that was checked, which may not be the one given.
    pub(crate) fn check(
        &self,
        succession: &Succession,
        head: &CertifiedHeader,
    ) -> Result<Arc<CertifiedHeader>, Failure> {
        let height = head.header.height;
        if let Some(known) = self.checked.read().by_height.get(&height)
            && known.header == head.header
        {
            return Ok(known.clone());
        }
        head.verify(succession).map_err(Failure::lied)?;

        let head = Arc::new(head.clone());
        let mut checked = self.checked.write();
        let mut neighbours =
            checked.by_height.range(QuayHeight(height.0.saturating_sub(1))..=height.next());
        if let Some((_, rival)) = neighbours.find(|(_, known)| contradict(known, &head)) {
            return Err(self.report(rival.clone(), head));
        }
        checked.proven = checked.proven.max(height);
        self.news.notify_waiters();
        checked.by_height.insert(height, head.clone());
        if checked.by_height.len() > MAX_HEADS {
            checked.by_height.pop_first();
        }
        Ok(head)
    }
}

/// Whether two headers at most one height apart are on different chains.
fn contradict(one: &CertifiedHeader, other: &CertifiedHeader) -> bool {
    let (one, other) = (&one.header, &other.header);
    match one.height.cmp(&other.height) {
        std::cmp::Ordering::Less => other.parent != one.digest(),
        std::cmp::Ordering::Equal => one != other,
        std::cmp::Ordering::Greater => one.parent != other.digest(),
    }
}
