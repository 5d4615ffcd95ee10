//! Finds the frames in one direction of an HTTP/2 connection. It only looks on: the HTTP library
//! judges them, and ends a connection that breaks the protocol.

const HEAD_BYTES: usize = 9;

pub(super) const DATA: u8 = 0;
pub(super) const HEADERS: u8 = 1;
pub(super) const RST_STREAM: u8 = 3;
pub(super) const PUSH_PROMISE: u8 = 5;

pub(super) const END_STREAM: u8 = 0x1;
pub(super) const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;

#[derive(Clone, Copy)]
pub(super) struct Frame {
    pub(super) length: usize,
    pub(super) kind: u8,
    flags: u8,
    pub(super) stream: u32,
}

#[derive(Default)]
pub(super) struct Frames {
    /// What has come of the next frame's head, or of the payload of a `HEADERS`.
    kept: Vec<u8>,
    /// The frame that is passing, and how much of it is yet to come.
    passing: Option<(Frame, usize)>,
    /// The longest payload that has been announced.
    pub(super) length_max: usize,
}

impl Frames {
    /// Takes the next `bytes`, and shows `see` each frame that ends in them. Only a `HEADERS` comes
    /// with its payload.
    pub(super) fn pass(&mut self, mut bytes: &[u8], mut see: impl FnMut(Frame, &[u8])) {
        while !bytes.is_empty() {
            let wanted = self.passing.map_or_else(|| HEAD_BYTES - self.kept.len(), |it| it.1);
            let (taken, rest) = bytes.split_at(wanted.min(bytes.len()));
            bytes = rest;
            if self.passing.is_none_or(|(frame, _)| frame.kind == HEADERS) {
                self.kept.extend_from_slice(taken);
            }
            if let Some((_, left)) = &mut self.passing {
                *left -= taken.len();
            } else if let Some(frame) = Frame::parse(&self.kept) {
                self.length_max = self.length_max.max(frame.length);
                self.passing = Some((frame, frame.length));
                self.kept.clear();
            }
            if let Some((frame, _)) = self.passing.take_if(|(_, left)| *left == 0) {
                see(frame, &self.kept);
                self.kept.clear();
            }
        }
    }
}

impl Frame {
    fn parse(head: &[u8]) -> Option<Self> {
        let [high, middle, low, kind, flags, stream @ ..] = *head.first_chunk::<HEAD_BYTES>()?;
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        Some(Self { length, kind, flags, stream: u32::from_be_bytes(stream) & (u32::MAX >> 1) })
    }

    pub(super) fn has(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// Whether this `HEADERS` may add to the connection's table of headers (RFC 7541, section 6).
    pub(super) fn may_index(self, payload: &[u8]) -> bool {
        self.fields(payload).and_then(indexes).unwrap_or(true)
    }

    fn fields(self, mut payload: &[u8]) -> Option<&[u8]> {
        let padding = if self.has(PADDED) { *payload.split_off_first()? } else { 0 };
        let start = if self.has(PRIORITY) { 5 } else { 0 };
        payload.get(start..payload.len().checked_sub(padding.into())?)
    }
}

fn indexes(mut fields: &[u8]) -> Option<bool> {
    while let Some(first) = fields.first() {
        let strings = match first.leading_zeros() {
            0 => integer(&mut fields, 7).map(|_entry| 0)?,
            1 => return Some(true),
            2 => integer(&mut fields, 5).map(|_table_size| 0)?,
            _ => integer(&mut fields, 4).map(|name| if name == 0 { 2 } else { 1 })?,
        };
        for _ in 0..strings {
            let length = integer(&mut fields, 7)?;
            fields = fields.get(length..)?;
        }
    }
    Some(false)
}

fn integer(bytes: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let full = (1 << prefix_bits) - 1;
    let mut value = usize::from(*bytes.split_off_first()?) & full;
    if value < full {
        return Some(value);
    }
    for shift in [0, 7, 14] {
        let byte = *bytes.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
