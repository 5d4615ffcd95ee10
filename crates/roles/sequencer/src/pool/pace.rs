//! Load shedding: how many paying requests may wait at one sequencer. No I/O.
//!
//! A bound in bytes is a wait of seconds on one machine and of minutes on another. So the bound is a
//! time, multiplied by the pace of the last blocks (Little's law). While requests take longer than
//! that time the bound shrinks, and while they take less it grows.
//!
//! It applies only once waits are long and not falling, or the timeouts have had to stretch. A short stall
//! does neither, since the queue that it leaves drains. `journal/no-cliff.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use quay_client::wire::Urgency;

/// The wait that transfers are held to. More urgent requests may wait a multiple of it.
pub(super) const WAIT: Duration = Duration::from_secs(1);
/// The wait is this many round trips to a quorum instead, if that is longer, so that distance isn't
/// taken for overload.
const ROUND_TRIPS: u32 = 6;
/// A queue's pace is measured over this many blocks. An overload ends when as many have come with
/// nobody turned away.
const BLOCKS_KEPT: usize = 8;
/// The usual time between Quay's blocks is measured over this many.
const GAPS_KEPT: usize = 5;
/// A request waits for one block to end, and then for its own.
const BLOCKS_A_REQUEST: u32 = 2;
/// No overload begins with a queue as short as this, which any stall can leave.
const BACKLOG_MIN: usize = 512;
/// A queue longer than this, a whole block's worth, is always an overload. A sequencer that has
/// just started has seen no other sign of one, and would get all that the others turn away.
const WAITING_MAX: usize = 4096;

/// At any load a sequencer lets in one request of each kind in this time. Twelve sequencers then
/// take about thirty times the transfers of production's peak.
const TRICKLE_GAP: Duration = Duration::from_millis(125);
/// A call counts as at most this many requests, a client's batch, so that one large call can't stop
/// the trickle for long.
const COUNTED_MAX: u32 = 128;

/// A confirmed block that took from the queue.
pub(super) struct Draw {
    pub at: SystemTime,
    /// How many requests it took, with those that it made invalid.
    pub taken: usize,
    /// How long those had waited, on average.
    pub waited: Duration,
    pub round_trip: Duration,
}

/// A request that asks to be admitted.
#[derive(Clone, Copy)]
pub(crate) struct Ask {
    pub urgency: Urgency,
    pub now: SystemTime,
    /// More leaders than can be faulty have lately had too little time. A flood can bring that about
    /// before any block is confirmed.
    pub are_timeouts_stretched: bool,
    pub is_behind_keelchain: bool,
}

/// How a request was admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admitted {
    /// The queue has room for it.
    InTime,
    /// It is one of the few that get in at any load, and is to be charged once it is pooled.
    ByTrickle,
}

/// The latest blocks that took from one queue.
#[derive(Default)]
pub(super) struct QueuePace {
    /// Oldest first.
    draws: VecDeque<Draw>,
    /// How long the latest blocks took, whichever queues they took from, and when the last came.
    gaps: VecDeque<Duration>,
    last_block: Option<SystemTime>,
    /// For how many more blocks the bound applies.
    overloaded_blocks: usize,
    /// For each urgency, when the next request may be let in despite an overload. See
    /// [`TRICKLE_GAP`].
    next_few: BTreeMap<Urgency, SystemTime>,
}

impl QueuePace {
    /// Records the time between blocks. An empty block was waiting for work, and so counts as
    /// quick.
    pub(super) fn note_block(&mut self, now: SystemTime, is_empty: bool) {
        let last = self.last_block.replace(now).filter(|_| !is_empty);
        self.gaps.push_back(last.and_then(|it| now.duration_since(it).ok()).unwrap_or_default());
        self.gaps.drain(..self.gaps.len().saturating_sub(GAPS_KEPT));
    }

    pub(super) fn note(&mut self, draw: Draw) {
        self.draws.push_back(draw);
        self.draws.drain(..self.draws.len().saturating_sub(BLOCKS_KEPT));
        self.overloaded_blocks = self.overloaded_blocks.saturating_sub(1);
    }

    /// Whether a request may join `waiting` others. If not, it says how long those will take.
    pub(super) fn admit(&mut self, ask: Ask, waiting: usize) -> Result<Admitted, Duration> {
        let is_slow = ask.are_timeouts_stretched || self.is_falling_behind();
        let backlog = if is_slow { BACKLOG_MIN } else { WAITING_MAX };
        if self.overloaded_blocks == 0 && waiting <= backlog {
            return Ok(Admitted::InTime);
        }
        let wait = self.time_for(waiting, ask.now).unwrap_or(Duration::MAX);
        // Slow blocks take all that waits, and so leave this queue empty half of the time.
        let slow_wait = wait.max(self.usual_gap() * BLOCKS_A_REQUEST);
        let in_time = |fits: bool| fits.then_some(Admitted::InTime);
        let is_due = self.next_few.get(&ask.urgency).is_none_or(|next| *next <= ask.now);
        let trickle = is_due.then_some(Admitted::ByTrickle);
        let admitted = match ask.urgency {
            Urgency::Transfer => in_time(slow_wait <= self.wait()).or(trickle),
            // A withdrawal's two hours run on Keelchain, and Quay catches up only with short blocks.
            Urgency::Crossing if ask.is_behind_keelchain => trickle,
            // A crossing may always join a short queue, so they go on when it is faults that
            // make blocks slow.
            Urgency::Crossing => in_time(waiting <= 32 || wait <= self.wait() * 2),
            Urgency::Repeat => in_time(waiting <= 128 || wait <= self.wait() * 4),
        };
        if admitted.is_none() {
            self.overloaded_blocks = BLOCKS_KEPT;
        }
        admitted.ok_or(slow_wait)
    }

    /// Counts one request against the few of its kind that get in at any load.
    pub(super) fn charge(&mut self, urgency: Urgency, now: SystemTime) {
        let next = self.next_few.entry(urgency).or_insert(now);
        *next = (now.max(*next) + TRICKLE_GAP).min(now + TRICKLE_GAP * COUNTED_MAX);
    }

    pub(super) fn is_starved(&self) -> bool {
        self.overloaded_blocks > 0 && self.usual_gap() * BLOCKS_A_REQUEST > self.wait()
    }

    /// The usual time between blocks. It is the median, so that neither a stall nor a dead leader
    /// moves it.
    fn usual_gap(&self) -> Duration {
        let mut gaps = Vec::from_iter(self.gaps.iter().copied());
        gaps.sort_unstable();
        gaps.get(GAPS_KEPT / 2).copied().unwrap_or_default()
    }

    fn is_falling_behind(&self) -> bool {
        let mut waits = self.draws.iter().rev().map(|draw| draw.waited);
        waits
            .next()
            .zip(waits.next())
            .is_some_and(|(last, before)| last >= before && before > self.wait())
    }

    /// The wait that transfers are held to now. It uses the shortest recent round trip, since a
    /// starved machine is also slow to answer pings, but not every time.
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
