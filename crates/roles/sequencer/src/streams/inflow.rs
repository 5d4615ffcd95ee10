//! One peer's stream as it comes in, before and after its signatures are checked.

use std::collections::VecDeque;

use bytes::Bytes;
use consensus::Seat;
use quay_state::Request;

use super::outflow::WINDOW_BYTES_MAX;
use super::wire::{BATCH_BYTES, Position, Span, decode_batch};

/// What may wait for the checks. An honest sender's window keeps it below this.
const QUEUED_BYTES_MAX: u64 = WINDOW_BYTES_MAX + 2 * BATCH_BYTES;
const QUEUED_MESSAGES_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Inflow {
    /// How much has been checked and pooled.
    pub held: Position,
    /// How much will have been, once what is queued has.
    pub received: Position,
    /// The pass in which a message went missing, until the sender has gone back.
    pub lost_in: Option<u32>,
    pub queued_bytes: u64,
    queued: VecDeque<(Span, Bytes)>,
}

/// The next stretch of a peer's stream, to be checked and pooled.
pub(crate) struct Delivery {
    pub origin: Seat,
    /// Whether the peer has begun a new stream, so that its earlier one must be forgotten.
    pub is_new: bool,
    /// What is held once this is pooled.
    pub(super) end: Position,
    /// Each batch, after the offset below which its requests are held already.
    batches: Vec<(u64, Span, Bytes)>,
}

impl Delivery {
    pub fn size_bytes(&self) -> usize {
        self.batches.iter().map(|(.., batch)| batch.len()).sum()
    }

    /// Its requests, with their offsets. Decoding is slow, so it must not run on the engine's thread.
    pub fn requests(&self) -> impl Iterator<Item = (u64, Request)> {
        self.batches.iter().flat_map(|(held, span, batch)| {
            decode_batch(*span, batch).filter(move |(offset, _)| offset >= held)
        })
    }
}

impl Inflow {
    /// Queues a message, unless it brings nothing new. One that finds no room is as good as lost.
    pub fn push(&mut self, span: Span, batch: Bytes) {
        let is_news = span.stream != self.held.stream || span.to > self.held.offset;
        let size_bytes = self.queued_bytes + batch.len() as u64;
        if is_news && size_bytes <= QUEUED_BYTES_MAX && self.queued.len() < QUEUED_MESSAGES_MAX {
            let offset = self.received.offset_in(span.stream);
            let offset = if span.from <= offset { offset.max(span.to) } else { offset };
            self.received = Position { stream: span.stream, offset };
            self.queued_bytes = size_bytes;
            self.queued.push_back((span, batch));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    /// Takes about [`BATCH_BYTES`] off the queue, so that no peer's flood holds up the others' checks.
    pub fn take(&mut self, origin: Seat) -> Option<Delivery> {
        let stream = self.queued.front()?.0.stream;
        let mut end = Position { stream, offset: self.held.offset_in(stream) };
        let (mut batches, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < BATCH_BYTES
            && let Some((span, batch)) = self.queued.pop_front_if(|(span, _)| span.stream == stream)
        {
            size_bytes += batch.len() as u64;
            self.lost_in = (span.from > end.offset).then_some(span.pass);
            if self.lost_in.is_none() {
                batches.push((end.offset, span, batch));
                end.offset = end.offset.max(span.to);
            }
        }
        self.queued_bytes -= size_bytes;
        Some(Delivery { origin, is_new: stream != self.held.stream, end, batches })
    }
}
