//! What a sequencer knows of the leader and of its peers, each time that it looks over its pool.

use std::time::{Duration, SystemTime};

use consensus::{Seat, Turn};
use quay_state::QuayHeight;

pub(crate) struct Look {
    pub now: SystemTime,
    pub turn: Turn,
    pub leader: Seat,
    /// Of the leader's newest block.
    pub height: QuayHeight,
    /// A turn's first view is left to the engine's timeouts, so complaints can't halt Quay.
    pub is_first_view: bool,
    /// How much a wait may grow.
    pub patience: Duration,
    /// By seat: how much of each stream a quorum has reported.
    pub spread: Vec<u64>,
    /// How long a peer may hold a request before it reports it.
    pub report_gap: Duration,
    /// The peers that have complained of this turn.
    pub plaintiffs: Vec<Seat>,
}
