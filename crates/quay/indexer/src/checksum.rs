//! The checksum that ends the body of each entry, total and counter.

use quay_state::{Blob, Digest, codec};
use serde::{Serialize, de::DeserializeOwned};

const CHECKSUM_BYTES: usize = 8;

/// A row's body: `value`, and a checksum of that and the row's key.
pub(crate) fn seal(key: impl Serialize, value: &impl Serialize) -> Vec<u8> {
    let body = codec::encode(value);
    [&body, &checksum(key, &body)[..CHECKSUM_BYTES]].concat()
}

/// The value in a body, if that is as it was sealed.
pub(crate) fn unseal<T: DeserializeOwned>(key: impl Serialize, sealed: &[u8]) -> Option<T> {
    codec::decode(verified(key, sealed)?).ok()
}

/// The encoded value in a body, if that is as it was sealed.
pub(crate) fn verified(key: impl Serialize, sealed: &[u8]) -> Option<&[u8]> {
    let (body, sum) = sealed.split_last_chunk::<CHECKSUM_BYTES>()?;
    checksum(key, body).starts_with(sum).then_some(body)
}

fn checksum(key: impl Serialize, body: &[u8]) -> [u8; 32] {
    Digest::of("indexer/row", &(key, Blob::from(body.to_vec()))).0
}

/// The value in a body, if that is as it was sealed under the key that `key_of` finds in it.
pub(crate) fn unseal_alone<T: DeserializeOwned, K: Serialize>(
    sealed: &[u8],
    key_of: impl Fn(&T) -> K,
) -> Option<T> {
    let (body, _) = sealed.split_last_chunk::<CHECKSUM_BYTES>()?;
    unseal(key_of(&codec::decode(body).ok()?), sealed)
}
