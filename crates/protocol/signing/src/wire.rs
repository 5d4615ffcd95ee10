//! What signers and the aggregator send each other.
//!
//! Points and scalars travel as plain bytes. A relay then pays nothing to decode them, and a
//! malformed one reaches the code that can name its sender.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{SigningBatchId, key_set::tagged_hash};

/// A signer's public nonces: two compressed points for each message and each of its keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonces {
    /// The batch that they are for.
    pub batch: SigningBatchId,
    /// The nonces, in the order of the messages.
    pub bytes: Bytes,
}

/// All signers' nonces: for MuSig2 their sums, and for FROST one signer's after another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AggregatedNonces {
    /// The batch that they are for.
    pub batch: SigningBatchId,
    /// In the order of the messages.
    pub bytes: Bytes,
}

/// A signer's shares of the signatures, 32 bytes for each message and each of its keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares {
    /// The batch that they are for.
    pub batch: SigningBatchId,
    /// A hash of the nonces that they answer, so that an honest answer to an earlier attempt at
    /// the same batch isn't taken for a bad share.
    pub answers: [u8; 32],
    /// The shares, in the order of the messages.
    pub bytes: Bytes,
}

pub(crate) fn answers(own: &Nonces, aggregated: &AggregatedNonces) -> [u8; 32] {
    tagged_hash("ferrybridge/nonces", &[&own.bytes, &aggregated.bytes])
}

/// Splits `bytes` into exactly `count` items; `None` if the length or any item is wrong.
pub(crate) fn parse_all<const SIZE: usize, Item>(
    bytes: &[u8],
    count: usize,
    parse: impl Fn(&[u8; SIZE]) -> Option<Item>,
) -> Option<Vec<Item>> {
    let (chunks, rest) = bytes.as_chunks::<SIZE>();
    if chunks.len() != count || !rest.is_empty() {
        return None;
    }
    chunks.iter().map(parse).collect()
}
