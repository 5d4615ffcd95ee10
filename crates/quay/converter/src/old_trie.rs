//! The Merkle root of an earlier release's rows. A key's place in the trie depends on its table, and
//! today's tables may differ.

use nomt_core::update::build_trie;
use quay_proof::{Hasher, Leaf};
use quay_state::{Digest, codec};
use sha2::{Digest as _, Sha256};

/// How many consecutive numbers of a table's keys were neighbours, under rules 2 to 4.
fn neighbours(prefix: u8) -> Option<u64> {
    match prefix {
        14 | 35 | 39 => Some(1),
        9 | 32 | 50 | 51 | 168 | 169 => Some(128),
        33 | 81 | 233 => Some(u64::MAX),
        _ => None,
    }
}

/// Where earlier releases put the stored `key` in the trie.
pub(crate) fn path_of(key: &[u8]) -> Digest {
    let mut path: [u8; 32] = Sha256::digest(key).into();
    if let Ok(((prefix, number), _)) = codec::decode_prefix::<(u8, u64)>(key)
        && let Some(run) = neighbours(prefix)
    {
        path[..2].copy_from_slice(&Leaf::start_of((prefix, number / run)));
    }
    Digest(path)
}

/// The root of `rows`, whose places `path_of` gives. There is none if a key comes twice.
pub(crate) fn root<'a>(
    rows: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    path_of: fn(&[u8]) -> Digest,
) -> Option<Digest> {
    let leaves = rows.map(|(key, value)| (path_of(key).0, Sha256::digest(value).into()));
    let mut leaves = Vec::from_iter(leaves);
    leaves.sort_unstable();
    let are_distinct = leaves.windows(2).all(|pair| pair[0].0 != pair[1].0);
    are_distinct.then(|| Digest(build_trie::<Hasher>(0, leaves, |_| ())))
}
