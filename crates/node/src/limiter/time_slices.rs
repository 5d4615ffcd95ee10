//! Deficit round robin over the thread that serves calls.
//!
//! A party that has used its slice waits until every other ready task has run and the sockets have
//! been read. With nobody else to serve that takes microseconds, so no capacity is held back.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Instant;

use tokio::sync::Mutex;

const SLICE_US: u64 = 5_000;
/// A body over this size may take milliseconds to decode.
const SMALL_BODY_BYTES: usize = 16 << 10;

/// One party's time. Its small calls don't wait behind its large ones, as a proxy's users are one party.
#[derive(Default)]
pub(super) struct TimeSlices {
    small: Queue,
    large: Queue,
}

#[derive(Default)]
struct Queue {
    spent_us: AtomicU64,
    waiting: Mutex<()>,
}

impl TimeSlices {
    /// Runs `work` for a call with a body of this size, each step of it in the party's own time.
    pub(super) async fn run<T>(&self, body_bytes: usize, work: impl Future<Output = T>) -> T {
        let queue = if body_bytes <= SMALL_BODY_BYTES { &self.small } else { &self.large };
        let mut work = pin!(work);
        loop {
            queue.wait_for_slice().await;
            let began = Instant::now();
            let step = futures::poll!(work.as_mut());
            queue.spent_us.fetch_add(began.elapsed().as_micros() as u64, Ordering::Relaxed);
            match step {
                Poll::Ready(done) => return done,
                Poll::Pending => futures::pending!(),
            }
        }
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
