//! What the HTTP library holds for one connection, judged by what has passed over it.
//!
//! The library's buffers and tables grow to fit a connection's busiest moment, and never shrink. So
//! neither does its price. `tests/prices.rs` holds each price to the memory that is allocated.

use std::collections::BTreeMap;

use super::frames::{
    DATA, END_HEADERS, END_STREAM, Frame, Frames, HEADERS, PUSH_PROMISE, RST_STREAM,
};

/// The most calls at once on one connection.
pub(crate) const STREAMS_A_CONNECTION_MAX: u32 = 1024;
/// The most that a call's line and headers take, and the longest frame.
pub(crate) const HEAD_BYTES_MAX: usize = 16 << 10;
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// What any connection costs before its first byte: its task and HTTP/1's buffers.
pub(super) const CONNECTION_BYTES: usize = 24 << 10;
/// What HTTP/2 adds.
pub(super) const HTTP2_BYTES: usize = 28 << 10;
/// Those prices include a small call, so that a full server can refuse it and needn't hang up.
const SMALL_USE_BYTES: usize = 4 << 10;
/// HTTP/1 keeps a map with room for the most headers that a call has had.
const HEADER_BYTES: usize = 256;
const HTTP1_HEADERS_MAX: usize = 100;
/// A stream's slots in the library's tables, and the head of an answer that can't leave.
const STREAM_BYTES: usize = 3 << 10;
/// The slot of a frame that waits to be read.
const FRAME_BYTES: usize = 640;
/// The library remembers up to twice as many streams that it has reset as may be open.
const RESETS_MAX: usize = 2 * STREAMS_A_CONNECTION_MAX as usize;
const RESET_BYTES: usize = 1 << 10;
/// What is read passes through two buffers, each of which may double.
const BUFFER_BYTES_A_BYTE: usize = 4;
/// An entry in the table of headers keeps alive both buffers that it passed through. They start at
/// this size together.
const PINNED_BYTES: usize = 12 << 10;
const TABLE_ENTRIES_MAX: usize = 128;
/// Headers that are spread over frames wait, partly decoded, for the last of up to seven.
const SPREAD_HEAD_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(super) struct Footprint {
    read_bytes: usize,
    is_http1: bool,
    lines: usize,
    /// What has been read in this turn, and the most in any.
    turn_bytes: usize,
    turn_bytes_max: usize,
    incoming: Frames,
    outgoing: Frames,
    tables: Tables,
}

#[derive(Default)]
struct Tables {
    /// What each open stream takes.
    open: BTreeMap<u32, usize>,
    slot_bytes: usize,
    slot_bytes_max: usize,
    /// The part of `slot_bytes` whose streams ended in this turn. Their calls have yet to let go.
    ended_bytes: usize,
    resets: usize,
    indexing_heads: usize,
    spread_heads: usize,
}

impl Footprint {
    /// Starts a turn: one poll of the connection, after which it pays for what it has read.
    pub(super) fn begin_turn(&mut self) {
        self.turn_bytes = 0;
        self.tables.slot_bytes -= std::mem::take(&mut self.tables.ended_bytes);
    }

    /// Whether reading must wait for the next turn. HTTP/2 is paid for before its first call is read.
    pub(super) fn is_turn_over(&self) -> bool {
        let has_begun_http2 = !self.is_http1 && self.read_bytes == PREFACE.len();
        self.turn_bytes >= HEAD_BYTES_MAX || (has_begun_http2 && self.turn_bytes > 0)
    }

    pub(super) fn note_read(&mut self, bytes: &[u8]) {
        let expected = PREFACE.get(self.read_bytes..).unwrap_or_default();
        let (preface, frames) = bytes.split_at(expected.len().min(bytes.len()));
        self.is_http1 |= !expected.starts_with(preface);
        self.read_bytes += bytes.len();
        self.turn_bytes += bytes.len();
        self.turn_bytes_max = self.turn_bytes_max.max(self.turn_bytes);
        if !self.is_http1 {
            self.incoming.pass(frames, |frame, payload| self.tables.note_read(frame, payload));
        } else if self.lines < HTTP1_HEADERS_MAX {
            self.lines += bytes.iter().filter(|byte| **byte == b'\n').count();
        }
    }

    pub(super) fn note_written(&mut self, bytes: &[u8]) {
        if !self.is_http1 {
            self.outgoing.pass(bytes, |frame, _| self.tables.note_written(frame));
        }
    }

    /// The connection's price, beyond [`CONNECTION_BYTES`].
    pub(super) fn grown_bytes(&self) -> usize {
        if self.is_http1 || self.read_bytes < PREFACE.len() {
            let buffer_bytes = BUFFER_BYTES_A_BYTE * self.read_bytes.min(HEAD_BYTES_MAX);
            let header_bytes = HEADER_BYTES * self.lines.min(HTTP1_HEADERS_MAX);
            return (buffer_bytes + header_bytes).saturating_sub(SMALL_USE_BYTES);
        }
        let Tables { slot_bytes_max, resets, indexing_heads, spread_heads, .. } = self.tables;
        let longest = self.turn_bytes_max.max(self.incoming.length_max).min(HEAD_BYTES_MAX);
        let buffer_bytes = BUFFER_BYTES_A_BYTE * longest;
        let pinned_bytes = indexing_heads.min(TABLE_ENTRIES_MAX) * (PINNED_BYTES + buffer_bytes);
        let used_bytes = buffer_bytes
            + slot_bytes_max
            + resets.min(RESETS_MAX) * RESET_BYTES
            + pinned_bytes.min(BUFFER_BYTES_A_BYTE * self.read_bytes)
            + spread_heads.min(TABLE_ENTRIES_MAX) * SPREAD_HEAD_BYTES;
        HTTP2_BYTES + used_bytes.saturating_sub(SMALL_USE_BYTES)
    }
}

impl Tables {
    fn note_read(&mut self, frame: Frame, payload: &[u8]) {
        match frame.kind {
            HEADERS | PUSH_PROMISE => {
                self.spread_heads += usize::from(!frame.has(END_HEADERS));
                self.indexing_heads += usize::from(frame.may_index(payload));
                self.take_slots(frame.stream, STREAM_BYTES);
            }
            DATA if self.open.contains_key(&frame.stream) => {
                self.take_slots(frame.stream, FRAME_BYTES);
            }
            RST_STREAM => self.end(frame.stream),
            _ => {}
        }
    }

    fn note_written(&mut self, frame: Frame) {
        match frame.kind {
            DATA | HEADERS if frame.has(END_STREAM) => self.end(frame.stream),
            RST_STREAM => {
                self.resets += 1;
                self.end(frame.stream);
            }
            _ => {}
        }
    }

    fn take_slots(&mut self, stream: u32, size_bytes: usize) {
        *self.open.entry(stream).or_default() += size_bytes;
        self.slot_bytes += size_bytes;
        self.slot_bytes_max = self.slot_bytes_max.max(self.slot_bytes);
    }

    fn end(&mut self, stream: u32) {
        self.ended_bytes += self.open.remove(&stream).unwrap_or(0);
    }
}
