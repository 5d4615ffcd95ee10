//! The index of the pool's requests by their streams and offsets.

use std::collections::BTreeMap;
use std::sync::Arc;

use consensus::Seat;
use quay_state::Request;

use super::line::Line;

#[derive(Default)]
pub(super) struct Streamed {
    /// Each request with its size, by its stream and its offset.
    pub streams: BTreeMap<Seat, Line<(Arc<Request>, usize)>>,
    /// The length of this sequencer's stream.
    pub own_end: u64,
    /// By seat: how much of that stream a quorum has reported.
    pub spread: Vec<u64>,
}

impl Streamed {
    pub fn remove(&mut self, origin: Seat, offset: u64) {
        self.streams.get_mut(&origin).and_then(|stream| stream.remove(offset));
    }
}
