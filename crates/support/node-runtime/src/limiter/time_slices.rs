//! Deficit round robin over the thread that serves calls.
//!
//! A party that has used its slice waits until every other ready task has run and the sockets have
//! been read. With nobody else to serve that takes microseconds, so no capacity is held back.

use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Instant;

use tokio::sync::Mutex;

const SLICE_US: u64 = 5_000;
/// A body over this size may take milliseconds to decode.
const SMALL_BODY_BYTES: usize = 16 << 10;

/// What a party's time is spent on. Each kind has a queue of its own, so that small calls don't
/// wait behind large ones: a proxy's users are all one party.
#[derive(Clone, Copy)]
pub(super) enum Work {
    /// Reading, parsing heads, and writing.
    Connection,
    SmallCall,
    LargeCall,
    /// Making the pieces of a streamed answer.
    Stream,
}

/// One party's time, by the kind of [`Work`].
#[derive(Default)]
pub(super) struct TimeSlices([Queue; 4]);

#[derive(Default)]
struct Queue {
    spent_us: AtomicU64,
    waiting: Mutex<()>,
}

impl Work {
    pub(super) fn call(body_bytes: usize) -> Self {
        if body_bytes <= SMALL_BODY_BYTES { Self::SmallCall } else { Self::LargeCall }
    }
}

impl TimeSlices {
    /// Polls `work` once, when this party has time for it, and charges what that took.
    pub(super) async fn step<T>(
        &self,
        kind: Work,
        work: impl Future<Output = T> + Unpin,
    ) -> Poll<T> {
        let queue = &self.0[kind as usize];
        queue.wait_for_slice().await;
        let began = Instant::now();
        let step = futures::poll!(work);
        queue.spent_us.fetch_add(began.elapsed().as_micros() as u64, Ordering::Relaxed);
        step
    }
}

impl Queue {
    async fn wait_for_slice(&self) {
        let is_spent = || self.spent_us.load(Ordering::Relaxed) >= SLICE_US;
        if !is_spent() {
            return;
        }
        let _first = self.waiting.lock().await;
        // A step that took many slices is paid for with as many rounds.
        while is_spent() {
            tokio::task::yield_now().await;
            self.spent_us.fetch_sub(SLICE_US, Ordering::Relaxed);
        }
    }
}
