//! How far this sequencer has sent its stream to one peer, and how much more it may send.
//!
//! Votes share the connection. If a stream filled the socket's buffer they would wait behind it, views
//! would time out, and the backlog would grow. So the unreported bytes are kept to what was both sent
//! and reported within the last [`WINDOW_SPAN`], and the rest waits in the pool.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use super::wire::Span;

/// What may be on its way to a peer that has lately taken nothing.
pub(super) const WINDOW_BYTES_MIN: u64 = 128 << 10;
/// What a peer queues for its signature checks.
pub(super) const WINDOW_BYTES_MAX: u64 = 3 << 20;
/// The window grows while reports come back in under half of this, as they do between continents. So a
/// vote waits about that long on a full link.
const WINDOW_SPAN: Duration = Duration::from_millis(1_500);
/// A batch takes at most this part of the window, or half of the least. A peer reports only whole
/// batches, so a few large ones would say little of its pace.
const BATCHES_A_WINDOW: u64 = 4;
/// A peer can make this node go back in its stream only this often.
const REWIND_GAP: Duration = Duration::from_millis(250);

struct Batch {
    sent: SystemTime,
    end: u64,
    size_bytes: u64,
}

#[derive(Default)]
pub(super) struct Outflow {
    pub pass: u32,
    /// The offset from which the next batch starts.
    pub cursor: u64,
    unreported: VecDeque<Batch>,
    reported: VecDeque<Batch>,
    rewound: Option<SystemTime>,
}

impl Outflow {
    /// How many more bytes may be sent now.
    pub fn room_bytes(&self, now: SystemTime) -> u64 {
        let lately = self.reported.iter().filter(|batch| now < batch.sent + WINDOW_SPAN);
        let lately_bytes: u64 = lately.map(|batch| batch.size_bytes).sum();
        let window_bytes = (WINDOW_BYTES_MIN + lately_bytes).min(WINDOW_BYTES_MAX);
        let unreported_bytes = self.unreported.iter().map(|batch| batch.size_bytes).sum();
        let batch_bytes = (window_bytes / BATCHES_A_WINDOW).max(WINDOW_BYTES_MIN / 2);
        window_bytes.saturating_sub(unreported_bytes).min(batch_bytes)
    }

    pub fn note_sent(&mut self, span: Span, size_bytes: u64, now: SystemTime) {
        self.cursor = span.to;
        if size_bytes > 0 {
            self.unreported.push_back(Batch { sent: now, end: span.to, size_bytes });
        }
    }

    /// The peer holds the stream up to `offset`, and has missed a message of the pass `lost_in`.
    pub fn note_report(&mut self, offset: u64, lost_in: Option<u32>, now: SystemTime) {
        self.reported.retain(|batch| now < batch.sent + WINDOW_SPAN);
        while let Some(batch) = self.unreported.pop_front_if(|batch| batch.end <= offset) {
            self.reported.push_back(batch);
        }
        if lost_in == Some(self.pass) && self.rewound.is_none_or(|at| now >= at + REWIND_GAP) {
            (self.pass, self.cursor) = (self.pass.wrapping_add(1), offset.min(self.cursor));
            self.unreported.clear();
            self.rewound = Some(now);
        }
    }
}
