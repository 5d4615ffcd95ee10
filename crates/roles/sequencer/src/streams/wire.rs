//! What sequencers say on the channel for requests: a [`Heading`], and then any requests.

use bytes::Bytes;
use consensus::Turn;
use params::KeelHeight;
use quay_state::{MAX_REQUEST_BYTES, Request, codec};
use serde::{Deserialize, Serialize};

use crate::pool::Selected;

/// A batch takes no further request once it is this large.
pub(super) const BATCH_BYTES: u64 = 512 << 10;
/// More than any honest message takes.
const MESSAGE_BYTES_MAX: usize = BATCH_BYTES as usize + 2 * MAX_REQUEST_BYTES;
/// A genesis has no more sequencers than this.
pub(crate) const SEATS_MAX: usize = 255;

/// Tells a sequencer's stream from those of its earlier runs. It is drawn at each start, so a stream
/// needs no disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamId(pub u32);

/// A place in one seat's stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub stream: StreamId,
    pub offset: u64,
}

impl Position {
    /// How much of `stream` the holder of this position has.
    pub fn offset_in(self, stream: StreamId) -> u64 {
        if self.stream == stream { self.offset } else { 0 }
    }
}

/// Why a voter couldn't rebuild a stream's part of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lack {
    /// It holds the stream only up to this offset.
    After(u64),
    /// It has dropped some of the requests, or was sent others in their places.
    Differs,
}

/// What a sequencer tells all of its peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Report {
    /// By seat: how much of each stream it has checked and pooled.
    #[serde(deserialize_with = "codec::at_most::<SEATS_MAX, _, _>")]
    pub held: Vec<Position>,
    /// Its newest Keelchain block, if it follows Keelchain.
    pub tip: Option<KeelHeight>,
    /// The last turn that it wanted ended.
    pub complaint: Option<Turn>,
    /// The longest that it has taken to execute a block in this turn.
    pub execution_ms: u16,
}

/// The stretch of the sender's stream that a message carries. Requests in it that no longer wait are
/// left out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Span {
    pub stream: StreamId,
    /// How many times the sender has gone back in its stream for this receiver.
    pub pass: u32,
    pub from: u64,
    pub to: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Heading {
    pub span: Span,
    /// The pass of the receiver's stream in which the sender found that a message was lost.
    pub lost_in: Option<u32>,
    pub report: Report,
}

impl Heading {
    /// A message's heading, and its batch still encoded.
    pub fn split(message: &Bytes) -> Option<(Self, Bytes)> {
        (message.len() <= MESSAGE_BYTES_MAX).then_some(())?;
        let (heading, batch) = codec::decode_prefix::<Self>(message).ok()?;
        Some((heading, message.slice_ref(batch)))
    }
}

/// Encodes `requests`, which start at `from` or later, until about `room_bytes` are used. Returns the
/// batch, and the offset of the first request that it leaves out.
pub(super) fn encode_batch(
    requests: impl Iterator<Item = Selected>,
    mut from: u64,
    room_bytes: u64,
) -> (Vec<u8>, Option<u64>) {
    let mut batch = Vec::new();
    for Selected { request, offset, size_bytes, .. } in requests {
        if batch.len() as u64 >= room_bytes.min(BATCH_BYTES) {
            return (batch, Some(offset));
        }
        codec::append(&mut batch, &(offset - from, &*request));
        from = offset + size_bytes as u64;
    }
    (batch, None)
}

/// The requests of a batch with their offsets, as far as it is well formed.
pub(super) fn decode_batch(span: Span, mut batch: &[u8]) -> impl Iterator<Item = (u64, Request)> {
    let mut from = span.from;
    std::iter::from_fn(move || {
        let ((hole_bytes, request), rest) = codec::decode_prefix::<(u64, Request)>(batch).ok()?;
        let offset = from.checked_add(hole_bytes)?;
        (from, batch) = (offset.checked_add(request.size_bytes() as u64)?, rest);
        (from <= span.to).then_some((offset, request))
    })
}
