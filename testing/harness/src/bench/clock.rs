//! A run's time, counted in blocks of offered load.
//!
//! It is the machine's monotonic clock's, not the chain's: traffic keeps arriving, and faults end, while Keelchain
//! is down or reorganising.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// Turns blocks into moments.
#[derive(Debug, Clone, Copy)]
pub(super) struct Clock {
    /// The length of a block.
    pub block: Duration,
    made: Instant,
    made_ms: u64,
    lead_in_blocks: f64,
}

impl Clock {
    /// A clock whose block 0 is `lead_in_blocks` from now.
    pub fn start(block: Duration, lead_in_blocks: u32) -> Self {
        let lead_in_blocks = lead_in_blocks.into();
        Self { block, made: Instant::now(), made_ms: now_ms(), lead_in_blocks }
    }

    /// The moment of `block`, as [`now_ms`] counts.
    pub fn ms_at(&self, block: f64) -> u64 {
        self.made_ms + self.since_made(block).as_millis() as u64
    }

    /// The present, in blocks.
    pub fn now(&self) -> f64 {
        self.made.elapsed().div_duration_f64(self.block) - self.lead_in_blocks
    }

    /// Returns at once if `block` has passed.
    pub async fn wait_until(&self, block: f64) {
        let due = self.made + self.since_made(block);
        if due > Instant::now() {
            tokio::time::sleep_until(due).await;
        }
    }

    fn since_made(&self, block: f64) -> Duration {
        self.block.mul_f64((block + self.lead_in_blocks).max(0.0))
    }
}

/// The record's time. It starts from Unix time, so that logs can be matched with it, and then runs by
/// the monotonic clock, so that a step of the wall clock is no part of any wait.
pub(super) fn now_ms() -> u64 {
    static ORIGIN: LazyLock<(Duration, Instant)> =
        LazyLock::new(|| (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));
    (ORIGIN.0 + ORIGIN.1.elapsed()).as_millis() as u64
}
