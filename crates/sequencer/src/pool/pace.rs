//! How fast blocks empty a queue, and so how long it may grow. No I/O.
//!
//! A bound in bytes is a wait of seconds on one machine and of minutes on another. Only blocks that
//! left a backlog behind show what Quay can do: a stall or a quiet spell says nothing of that, so
//! neither turns anybody away.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

/// The wait past which newcomers are turned away. It is well under a client's longest patience, so
/// that a request that was taken isn't sent to a second node as well.
pub(super) const WAIT_MAX: Duration = Duration::from_secs(4);
/// A request that this many blocks have left behind is in a backlog. Fewer may just have been on
/// their way when it came.
const BLOCKS_MIN: usize = 5;
/// The pace is that of at most this many.
const BLOCKS_KEPT: usize = 12;

/// A confirmed block that took from the queue.
struct Draw {
    at: SystemTime,
    /// How many requests had arrived by then.
    arrivals: u64,
    taken: usize,
}

/// The latest blocks that took from one queue, oldest first.
#[derive(Default)]
pub(super) struct Pace(VecDeque<Draw>);

impl Pace {
    /// Notes that a block has taken so many of the queue's requests.
    pub(super) fn note(&mut self, at: SystemTime, arrivals: u64, taken: usize) {
        if taken > 0 {
            self.0.push_back(Draw { at, arrivals, taken });
            self.0.drain(..self.0.len().saturating_sub(BLOCKS_KEPT));
        }
    }

    /// How long `requests` would take at the pace of the blocks that left `arrival` behind, if
    /// enough have.
    pub(super) fn wait(&self, arrival: u64, requests: usize) -> Option<Duration> {
        let first = self.0.partition_point(|draw| draw.arrivals < arrival);
        if self.0.len() - first < BLOCKS_MIN {
            return None;
        }
        let span = self.0.back()?.at.duration_since(self.0[first].at).ok()?;
        let taken: usize = self.0.range(first + 1..).map(|draw| draw.taken).sum();
        Some(span * u32::try_from(requests).ok()? / u32::try_from(taken).ok()?)
    }
}
