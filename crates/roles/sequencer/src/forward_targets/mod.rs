//! Which sequencers are sent this one's requests. No I/O.
//!
//! A sequencer that is sent a request checks it in a small batch, pools it and later drops it. One
//! that first meets it in a block only checks it, among hundreds. So while Quay is busy and
//! healthy, only those about to lead are sent requests. Each is sent all that still wait, so a
//! request that one leader leaves out is with the next before its turn.

#[cfg(test)]
mod tests;

use std::time::{Duration, SystemTime};

use consensus::{Seat, Status};

/// A sign of load or of trouble counts for this long, so that one odd block changes nothing.
const REMEMBERED: Duration = Duration::from_secs(2);

/// What a sequencer sees as it is about to pass requests on.
pub(crate) struct Signs<'a> {
    pub status: &'a Status,
    /// Whether the newest confirmed block was a busy one.
    pub is_busy: bool,
    /// Whether a request that came in through this sequencer has waited too long.
    pub is_overdue: bool,
    /// How long one sequencer leads.
    pub turn: Duration,
}

#[derive(Default)]
pub(crate) struct ForwardTargets {
    busy_until: Option<SystemTime>,
    troubled_until: Option<SystemTime>,
}

impl ForwardTargets {
    /// Whom to send requests to: the leader and the next leader while Quay is busy and healthy, or
    /// else `None` for everyone. On slow links a turn can be over before a request arrives, and a
    /// backlog would reach each leader all at once, just as it is busiest.
    pub fn leaders(&mut self, signs: &Signs, now: SystemTime) -> Option<[Seat; 2]> {
        if signs.is_busy {
            self.busy_until = Some(now + REMEMBERED);
        }
        let may_miss_the_turn = signs.status.is_far && signs.turn < 4 * signs.status.round_trip;
        if signs.is_overdue || may_miss_the_turn || signs.status.backoff > 0 {
            self.troubled_until = Some(now + REMEMBERED);
        }
        let leaders = [signs.status.leader?, signs.status.next_leader?];
        (Some(now) < self.busy_until && Some(now) >= self.troubled_until).then_some(leaders)
    }
}
