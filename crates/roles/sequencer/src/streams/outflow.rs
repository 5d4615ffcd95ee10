//! How far this sequencer has sent its stream to one peer, and how much more it may send.
//!
//! Votes share the connection. If a stream filled the socket's buffer they would wait behind it, views
//! would time out, and the backlog would grow. So the unreported bytes are kept to what the peer has
//! shown that it can take in [`WINDOW_SPAN`], and the rest waits in the pool.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use super::wire::Span;

/// What may be on its way to a peer that has lately taken nothing.
pub(super) const WINDOW_BYTES_MIN: u64 = 128 << 10;
/// What a peer queues for its signature checks.
pub(super) const WINDOW_BYTES_MAX: u64 = 3 << 20;
/// It is longer than a report takes to come back between continents, so the window grows while the link
/// has room. It also bounds how long a vote waits on a full link.
const WINDOW_SPAN: Duration = Duration::from_millis(750);
/// A peer can make this node go back in its stream only this often.
const REWIND_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Outflow {
    pub pass: u32,
    /// The offset from which the next batch starts.
    pub cursor: u64,
    /// The end and the size of each batch that the peer has yet to report.
    unreported: VecDeque<(u64, u64)>,
    /// When the peer reported how many bytes, within the last [`WINDOW_SPAN`].
    reported: VecDeque<(SystemTime, u64)>,
    rewound: Option<SystemTime>,
}

impl Outflow {
    /// How many more bytes may be sent now.
    pub fn room_bytes(&self, now: SystemTime) -> u64 {
        let lately = self.reported.iter().filter(|(at, _)| now < *at + WINDOW_SPAN);
        let window_bytes = WINDOW_BYTES_MIN + lately.map(|(_, bytes)| bytes).sum::<u64>();
        let unreported_bytes = self.unreported.iter().map(|(_, bytes)| bytes).sum();
        window_bytes.min(WINDOW_BYTES_MAX).saturating_sub(unreported_bytes)
    }

    pub fn note_sent(&mut self, span: Span, size_bytes: usize) {
        self.cursor = span.to;
        if size_bytes > 0 {
            self.unreported.push_back((span.to, size_bytes as u64));
        }
    }

    /// The peer holds the stream up to `offset`, and has missed a message of the pass `lost_in`.
    pub fn note_report(&mut self, offset: u64, lost_in: Option<u32>, now: SystemTime) {
        self.reported.retain(|(at, _)| now < *at + WINDOW_SPAN);
        while let Some((_, bytes)) = self.unreported.pop_front_if(|(end, _)| *end <= offset) {
            self.reported.push_back((now, bytes));
        }
        if lost_in == Some(self.pass) && self.rewound.is_none_or(|at| now >= at + REWIND_GAP) {
            (self.pass, self.cursor) = (self.pass.wrapping_add(1), offset.min(self.cursor));
            self.unreported.clear();
            self.rewound = Some(now);
        }
    }
}
