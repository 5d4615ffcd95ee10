//! How many paying requests may wait at one sequencer's door. No I/O.
//!
//! A bound in bytes is a wait of seconds on one machine and of minutes on another. So the bound is a
//! time, multiplied by the pace of the last blocks (Little's law). While requests take longer than
//! that time the bound shrinks, and while they take less it grows.
//!
//! It applies only once waits are long and not falling, or the timeouts have had to stretch. A short stall
//! does neither, since the queue that it leaves drains. `journal/no-cliff.md` has the measurements.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use quay_client::wire::Urgency;

/// The wait that transfers are held to. More urgent requests may wait a multiple of it.
pub(super) const WAIT: Duration = Duration::from_secs(1);
/// Or this many round trips to a quorum, if that is longer: distance is no overload.
const ROUND_TRIPS: u32 = 6;
/// The pace is that of so many blocks. An overload ends when as many have come with nobody turned away.
const BLOCKS_KEPT: usize = 8;
/// No overload begins with a queue as short as this, which any stall can leave.
const BACKLOG_MIN: usize = 512;
/// A whole block's worth is an overload in any case. A sequencer that has just started has seen no
/// other sign of one, and would get all that the others turn away.
const WAITING_MAX: usize = 4096;

/// A confirmed block that took from the queue.
pub(super) struct Draw {
    pub at: SystemTime,
    pub taken: usize,
    /// How long those had waited, on average.
    pub waited: Duration,
    pub round_trip: Duration,
}

/// A request at the door.
#[derive(Clone, Copy)]
pub(crate) struct Ask {
    pub urgency: Urgency,
    pub now: SystemTime,
    /// More leaders than can be faulty have lately had too little time. A flood can bring that about
    /// before any block is confirmed.
    pub are_timeouts_stretched: bool,
}

/// The latest blocks that took from one queue.
#[derive(Default)]
pub(super) struct Pace {
    /// Oldest first.
    draws: VecDeque<Draw>,
    /// For how many more blocks the bound applies.
    overloaded_blocks: usize,
}

impl Pace {
    pub(super) fn note(&mut self, draw: Draw) {
        self.draws.push_back(draw);
        self.draws.drain(..self.draws.len().saturating_sub(BLOCKS_KEPT));
        self.overloaded_blocks = self.overloaded_blocks.saturating_sub(1);
    }

    /// Whether a request may join `waiting` others. If not, it says how long those will take.
    pub(super) fn admit(&mut self, ask: Ask, waiting: usize) -> Result<(), Duration> {
        // The least that may wait keeps crossings going when it is faults that make blocks slow.
        let (most, waiting_min) = match ask.urgency {
            Urgency::Transfer => (self.wait(), 16),
            Urgency::Crossing => (self.wait() * 2, 64),
            Urgency::Repeat => (self.wait() * 4, 128),
        };
        let is_slow = ask.are_timeouts_stretched || self.is_falling_behind();
        let backlog = if is_slow { BACKLOG_MIN } else { WAITING_MAX };
        let is_overloaded = self.overloaded_blocks > 0 || waiting > backlog;
        let wait = self.time_for(waiting, ask.now).unwrap_or(Duration::MAX);
        if !is_overloaded || waiting <= waiting_min || wait <= most {
            return Ok(());
        }
        self.overloaded_blocks = BLOCKS_KEPT;
        Err(wait)
    }

    fn is_falling_behind(&self) -> bool {
        let mut waits = self.draws.iter().rev().map(|draw| draw.waited);
        waits
            .next()
            .zip(waits.next())
            .is_some_and(|(last, before)| last >= before && before > self.wait())
    }

    /// A starved machine is slow to echo too, but not every time.
    fn wait(&self) -> Duration {
        let round_trip = self.draws.iter().map(|draw| draw.round_trip).min();
        WAIT.max(round_trip.unwrap_or_default() * ROUND_TRIPS)
    }

    fn time_for(&self, requests: usize, now: SystemTime) -> Option<Duration> {
        let span = now.duration_since(self.draws.front()?.at).ok()?;
        let taken: usize = self.draws.iter().skip(1).map(|draw| draw.taken).sum();
        (span * u32::try_from(requests).ok()?).checked_div(u32::try_from(taken).ok()?)
    }
}
