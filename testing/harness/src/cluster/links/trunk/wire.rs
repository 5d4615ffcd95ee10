//! What one direction of a trunk does to a packet: queueing, delay and loss. It does no I/O.

use std::time::{Duration, Instant};

use crate::cluster::links::geography::Trunk;

/// A router buffers about one round trip of its link, and short links get at least this much.
const QUEUE_MIN: Duration = Duration::from_millis(50);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Arrives(Instant),
    Lost,
    Overflowed,
}

pub(super) struct Wire {
    trunk: Trunk,
    /// When the last queued packet will have left.
    free_at: Instant,
    dice: fastrand::Rng,
}

impl Wire {
    pub fn new(trunk: Trunk) -> Self {
        Self { trunk, free_at: Instant::now(), dice: fastrand::Rng::new() }
    }

    /// Queues a packet, first in and first out. One that finds the queue full is dropped.
    pub fn send(&mut self, now: Instant, bytes: usize) -> Fate {
        let start = now.max(self.free_at);
        if start - now > QUEUE_MIN.max(2 * self.trunk.delay) {
            return Fate::Overflowed;
        }
        let seconds = self.trunk.bits_per_second.map_or(0.0, |rate| 8.0 * bytes as f64 / rate);
        self.free_at = start + Duration::from_secs_f64(seconds);
        if self.dice.f64() < self.trunk.loss {
            return Fate::Lost;
        }
        Fate::Arrives(self.free_at + self.trunk.delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn packets_queue_for_one_round_trip_and_then_overflow() {
        let trunk = Trunk { delay: 50 * MS, bits_per_second: Some(8e5), ..Trunk::default() };
        let mut wire = Wire::new(trunk);
        let now = Instant::now();
        // Each takes 10 ms to send.
        for sent in 1..=11 {
            assert_eq!(wire.send(now, 1000), Fate::Arrives(now + sent * 10 * MS + trunk.delay));
        }
        assert_eq!(wire.send(now, 1000), Fate::Overflowed);
        assert_eq!(wire.send(now + 10 * MS, 1000), Fate::Arrives(now + 120 * MS + trunk.delay));
    }

    #[test]
    fn the_share_that_is_lost_is_the_trunks() {
        let mut wire = Wire::new(Trunk { loss: 0.01, ..Trunk::default() });
        wire.dice.seed(1);
        let now = Instant::now();
        let lost = (0..100_000).filter(|_| wire.send(now, 1000) == Fate::Lost).count();
        assert!((900..1100).contains(&lost), "{lost}");
    }
}
