//! The rows that a block changed, in their stored form.

use serde::Serialize;

use crate::codec::{self, Blob};

/// Few enough to stay in a cache.
const BATCH_BYTES: usize = 64 << 10;

/// A change to one row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Write<'a> {
    /// As in [`crate::Entry`].
    pub key: &'a [u8],
    /// The new value, or `None` if the row is gone.
    pub value: Option<&'a [u8]>,
}

/// Changes to rows, each row once. They are read once and dropped, so they share one buffer.
#[derive(Default)]
pub struct Writes {
    bytes: Vec<u8>,
    places: Vec<Place>,
}

/// Offsets into the buffer. A value starts where its key ends.
struct Place {
    key_start: usize,
    key_end: usize,
    value_end: Option<usize>,
}

impl Writes {
    /// Encodes one more change.
    pub fn push(&mut self, key: &impl Serialize, value: Option<&impl Serialize>) {
        let key_start = self.bytes.len();
        codec::append(&mut self.bytes, key);
        let key_end = self.bytes.len();
        let value_end = value.map(|value| {
            codec::append(&mut self.bytes, value);
            self.bytes.len()
        });
        self.places.push(Place { key_start, key_end, value_end });
    }

    /// Encodes `rows` of the table `prefix`, and shows them to `take` a few at a time.
    pub(crate) fn in_batches<'a, K: Serialize + 'a, V: Serialize + 'a>(
        prefix: u8,
        rows: impl Iterator<Item = (&'a K, &'a V)>,
        take: &mut dyn FnMut(&Self),
    ) {
        let mut batch = Self::default();
        rows.for_each(|(key, value)| {
            batch.push(&(prefix, key), Some(value));
            if batch.bytes.len() >= BATCH_BYTES {
                take(&batch);
                batch.bytes.clear();
                batch.places.clear();
            }
        });
        take(&batch);
    }

    /// The keys and values of the rows that are not removed. They go on sharing one buffer.
    pub fn into_rows(self) -> impl Iterator<Item = (Blob, Blob)> {
        let bytes = bytes::Bytes::from(self.bytes);
        self.places.into_iter().filter_map(move |Place { key_start, key_end, value_end }| {
            Some((Blob(bytes.slice(key_start..key_end)), Blob(bytes.slice(key_end..value_end?))))
        })
    }

    /// In the order that they were added.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Write<'_>> {
        self.places.iter().map(|place| Write {
            key: &self.bytes[place.key_start..place.key_end],
            value: place.value_end.map(|end| &self.bytes[place.key_end..end]),
        })
    }
}
