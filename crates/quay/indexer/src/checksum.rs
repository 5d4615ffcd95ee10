//! The checksum that ends the body of each entry, total and counter, and the compression of packs.

use quay_state::{Blob, Digest, codec};
use serde::{Serialize, de::DeserializeOwned};

const CHECKSUM_BYTES: usize = 8;
/// A pack is written once and kept for good, and the level makes no difference to reading it.
const COMPRESSION_LEVEL: i32 = 9;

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

/// `value`, encoded and compressed.
pub(crate) fn compress(value: &impl Serialize) -> Blob {
    let compressed = zstd::bulk::compress(&codec::encode(value), COMPRESSION_LEVEL);
    compressed.expect("compressing into memory can't fail").into()
}

/// The reverse of [`compress`], for bytes whose checksum has been checked.
pub(crate) fn decompress<T: DeserializeOwned>(compressed: &[u8]) -> Option<T> {
    let size_bytes = zstd::zstd_safe::get_frame_content_size(compressed).ok()??;
    codec::decode(&zstd::bulk::decompress(compressed, size_bytes as usize).ok()?).ok()
}
