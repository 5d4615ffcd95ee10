//! Whether a batch of requests that is slow should go to another node as well. No I/O.
//!
//! That helps if its node has failed or sits on it, and a later batch has then overtaken it. In a stall
//! or behind a backlog no batch is overtaken, and sending each again would multiply the load just when
//! Quay has least room. So only one batch at a time, the scout, tries further nodes without that sign.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A batch is overtaken by one that was sent at least this much later.
const OVERTAKEN_BY: Duration = Duration::from_millis(200);

/// What a batch waits for.
#[derive(Clone, Copy)]
pub(crate) enum Awaited {
    /// The node's word that it has the batch.
    Acknowledgement,
    Verdict,
}

/// What all of a client's batches share.
#[derive(Default)]
pub(crate) struct Hedging {
    /// By [`Awaited`]: when the latest batch to get that far was sent.
    latest_sent: Mutex<[Option<Instant>; 2]>,
    has_scout: AtomicBool,
}

/// One batch's part in [`Hedging`].
pub(crate) struct Hedger<'a> {
    shared: &'a Hedging,
    is_scout: bool,
}

impl Hedging {
    /// A batch that was `sent` then has got what it `awaited`.
    pub(crate) fn note(&self, awaited: Awaited, sent: Instant) {
        let latest = &mut self.latest_sent.lock()[awaited as usize];
        *latest = (*latest).max(Some(sent));
    }

    pub(crate) fn hedger(&self) -> Hedger<'_> {
        Hedger { shared: self, is_scout: false }
    }
}

impl Hedger<'_> {
    /// Whether to try another node, for a batch that was last `sent` then and has waited long enough.
    pub(crate) fn may_hedge(&mut self, awaited: Awaited, sent: Instant) -> bool {
        if self.shared.latest_sent.lock()[awaited as usize] >= Some(sent + OVERTAKEN_BY) {
            return true;
        }
        self.is_scout = self.is_scout || !self.shared.has_scout.swap(true, Ordering::Relaxed);
        self.is_scout
    }
}

impl Drop for Hedger<'_> {
    fn drop(&mut self) {
        if self.is_scout {
            self.shared.has_scout.store(false, Ordering::Relaxed);
        }
    }
}
