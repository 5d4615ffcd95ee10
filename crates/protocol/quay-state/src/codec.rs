//! The one binary encoding, used on the wire, on disk and under every hash.
//!
//! Postcard accepts padded integers, so two byte strings can decode to one value. Digests are
//! therefore taken of a value's re-encoding, never of the bytes that arrived.

use std::{fmt, ops::Deref};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const ALWAYS_ENCODES: &str = "the ledger's types have known lengths and encode into memory";
/// Room for a key, an account, or what a transfer's id is taken of.
const USUAL_BYTES: usize = 128;
/// Room for what follows a longer run of bytes, such as the Merkle path after a block's entry.
/// Without it, the next byte would double the buffer and copy the run again.
const TAIL_BYTES: usize = 4096;

/// Why bytes are not a value of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes ended early, or held something impossible.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    /// The value ended before the bytes did.
    #[error("{0} bytes follow the value")]
    Trailing(usize),
}

/// Encodes a value.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    append(&mut bytes, value);
    bytes
}

/// Encodes a value at the end of `bytes`.
pub fn append<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    let appender = Appender(std::mem::take(bytes));
    *bytes = postcard::serialize_with_flavor(value, appender).expect(ALWAYS_ENCODES);
}

/// As postcard's own, which sends even a single byte through an iterator.
struct Appender(Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => {
                if bytes.len() > TAIL_BYTES.max(self.0.capacity() - self.0.len()) {
                    self.0.reserve(bytes.len() + TAIL_BYTES);
                }
                self.0.extend_from_slice(bytes);
            }
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

/// The length of [`encode`]'s result, without allocating it.
pub fn encoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect(ALWAYS_ENCODES)
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::Trailing(rest.len())),
    }
}

/// Decodes the value that `bytes` begin with, and returns the rest unread.
pub fn decode_prefix<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), DecodeError> {
    Ok(postcard::take_from_bytes(bytes)?)
}

/// Decodes a list, and fails once it is longer than `MAX`. It is for lists from outside whose
/// items take far more room in memory than on the wire.
pub fn at_most<'de, const MAX: usize, D, T>(from: D) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    struct List<T>(usize, Vec<T>);

    impl<'de, T: Deserialize<'de>> de::Visitor<'de> for List<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(formatter, "a list of at most {} items", self.0)
        }

        fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut items: A) -> Result<Vec<T>, A::Error> {
            self.1.reserve_exact(items.size_hint().unwrap_or(0).min(self.0));
            while let Some(item) = items.next_element()? {
                if self.1.len() == self.0 {
                    return Err(de::Error::invalid_length(self.0 + 1, &self));
                }
                self.1.push(item);
            }
            Ok(self.1)
        }
    }

    from.deserialize_seq(List(MAX, Vec::new()))
}

/// Decodes a list at the end of a message. Older messages end before the list, which is then empty.
pub(crate) fn or_empty<'de, D, T>(from: D) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    Ok(Vec::deserialize(from).unwrap_or_default())
}

/// Opaque bytes that are cheap to clone: raw in the binary encoding, hex in JSON.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Blob(pub Bytes);

impl Deref for Blob {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl<T: Into<Bytes>> From<T> for Blob {
    fn from(bytes: T) -> Self {
        Self(bytes.into())
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&const_hex::encode(&self.0))
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_bytes(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            const_hex::deserialize::<_, Vec<u8>>(deserializer).map(Self::from)
        } else {
            Bytes::deserialize(deserializer).map(Self)
        }
    }
}

pub(crate) fn serialize_bytes<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() {
        const_hex::serde::no_prefix::serialize(bytes, to)
    } else {
        to.serialize_bytes(bytes)
    }
}

pub(crate) fn deserialize_array<'de, D, const N: usize>(from: D) -> Result<[u8; N], D::Error>
where
    D: Deserializer<'de>,
    [u8; N]: const_hex::FromHex<Error = const_hex::FromHexError>,
{
    if from.is_human_readable() {
        const_hex::deserialize(from)
    } else {
        serde_bytes::deserialize(from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_run_of_bytes_and_a_short_tail_do_not_double_the_buffer() {
        let value = (Blob::from(vec![7; 100_000]), [[9u8; 32]; 32]);
        let bytes = encode(&value);
        assert_eq!(bytes, postcard::to_stdvec(&value).unwrap());
        assert!(bytes.capacity() <= bytes.len() + TAIL_BYTES, "{}", bytes.capacity());
    }
}
