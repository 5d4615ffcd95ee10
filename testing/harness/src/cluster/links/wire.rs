//! One direction of a trunk, which sends one chunk at a time.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::geography::Trunk;

/// A connection may queue this far ahead. Timers are coarser than a chunk's time on a fast trunk,
/// so waiting for each chunk would leave it idle.
const QUEUE: Duration = Duration::from_millis(5);

pub(super) struct Wire {
    trunk: Trunk,
    free_at: Mutex<Instant>,
}

impl Wire {
    pub fn new(trunk: Trunk) -> Self {
        Self { trunk, free_at: Mutex::new(Instant::now()) }
    }

    pub fn delay(&self) -> Duration {
        self.trunk.delay
    }

    /// Waits for a chunk's turn, and returns when its last byte leaves. A connection waits with one
    /// chunk at a time, so busy connections get equal shares.
    pub async fn send(&self, bytes: usize) -> Instant {
        let now = Instant::now();
        let Some(rate) = self.trunk.bits_per_second else { return now };
        let length = Duration::from_secs_f64(8.0 * bytes as f64 / rate);
        let start = {
            let mut free_at = self.free_at.lock();
            let start = now.max(*free_at);
            *free_at = start + length;
            start
        };
        if start > now + QUEUE {
            tokio::time::sleep_until(start - QUEUE).await;
        }
        start + length
    }
}
