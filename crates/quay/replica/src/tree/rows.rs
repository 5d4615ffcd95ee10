//! Turning changed keys and values into what the trie holds of them.

use commonware_cryptography::{Hasher, Sha256};
use commonware_parallel::Sequential;
use nomt_core::trie::KeyPath;
use quay_proof::Leaf;
use quay_state::{Digest, Subtrie, WalletRows, Write};

use crate::hash_pool;

/// One key's place in the trie and its new content.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Row {
    pub(super) path: KeyPath,
    pub(super) value_hash: [u8; 32],
    /// The size of the key and value. Zero marks a removal, and a key is never empty.
    pub(super) size_bytes: u32,
    /// Whether it is small and among [`WalletRows`], so that the trie need not keep it.
    pub(super) is_droppable: bool,
}

impl Row {
    #[cfg(test)]
    pub(crate) fn new(key: &[u8], value: Option<&[u8]>) -> Self {
        let Leaf { path, value_hash } = Leaf::new(key, value.unwrap_or_default());
        Self {
            path: path.0,
            value_hash: value_hash.0,
            size_bytes: size_bytes(Write { key, value }),
            is_droppable: is_droppable(Write { key, value }),
        }
    }

    /// A row for each of `writes`, in another order. Hashing them together is quicker.
    pub fn each(writes: &mut [Write]) -> Vec<Self> {
        let count = writes.len();
        if count > ROWS_AT_ONCE {
            let (left, right) = writes.split_at_mut(count / 2);
            let (mut rows, more) =
                hash_pool::both(count, || Self::each(left), || Self::each(right));
            rows.extend(more);
            return rows;
        }
        Self::each_here(writes)
    }

    /// The wallets' rows in `subtries` that are not `kept`, in the order of paths.
    pub(super) fn of_wallets(
        wallets: &WalletRows,
        subtries: &[Subtrie],
        kept: &[KeyPath],
    ) -> Vec<Self> {
        if subtries.is_empty() {
            return Vec::new();
        }
        sorted(&Self::each_here(&mut Vec::from_iter(wallets.under_except(subtries, kept).iter())))
    }

    /// As [`Row::each`], on the caller's thread, so the caller may hold an arena's lock.
    fn each_here(writes: &mut [Write]) -> Vec<Self> {
        writes.sort_by_key(|write| (write.key.len(), write.value.map(<[u8]>::len)));
        let keys = Vec::from_iter(writes.iter().map(|write| write.key));
        let values = Vec::from_iter(writes.iter().map(|write| write.value.unwrap_or_default()));
        // Neighbours mostly come one after another.
        let mut last = None;
        let hashes = hash_each(&keys).zip(hash_each(&values));
        let row = |(write, (mut path, value_hash)): (&Write, (KeyPath, _))| {
            if let Some(own) = quay_state::neighbourhood(write.key) {
                let known = last.filter(|(neighbourhood, _)| *neighbourhood == own);
                let (_, start) = *last.insert(known.unwrap_or_else(|| (own, Leaf::start_of(own))));
                path[..start.len()].copy_from_slice(&start);
            }
            let is_droppable = is_droppable(*write);
            Self { path, value_hash, size_bytes: size_bytes(*write), is_droppable }
        };
        writes.iter().zip(hashes).map(row).collect()
    }
}

/// A larger row stays in the trie. Otherwise each proof of a neighbour would hash it again, for free.
pub(super) const DROPPABLE_BYTES_MAX: u32 = 256;

fn is_droppable(write: Write) -> bool {
    quay_state::is_wallet_key(write.key) && size_bytes(write) <= DROPPABLE_BYTES_MAX
}

fn size_bytes(Write { key, value }: Write) -> u32 {
    let size_bytes = value.map_or(0, |value| key.len() + value.len());
    size_bytes.try_into().expect("a row is far smaller than 4 GiB")
}

pub(super) type Hash = [u8; 32];

/// The SHA-256 of each message. Those of one length should be next to each other.
pub(super) fn hash_each<M: AsRef<[u8]> + Sync>(
    messages: &[M],
) -> impl Iterator<Item = Hash> + use<M> {
    Sha256::hash_many(messages, &Sequential).into_iter().map(|digest| digest.0)
}

/// [`hash_each`] for a trie's nodes. A processor without sixteen lanes can still interleave two of these.
pub(super) fn hash_nodes(nodes: &[[Hash; 2]]) -> Vec<Hash> {
    if has_lanes() && nodes.len() >= LANES_FILLED_MIN {
        return hash_each(nodes.as_flattened().as_flattened().as_chunks::<64>().0).collect();
    }
    let (mut hashes, (pairs, odd)) = (Vec::with_capacity(nodes.len()), nodes.as_chunks());
    for [[a, b], [c, d]] in pairs {
        let (one, other) = Sha256::hash_pair(&[a, b], &[c, d], &Sequential);
        hashes.extend([one.0, other.0]);
    }
    hashes.extend(odd.iter().map(|[left, right]| Sha256::hash(&[left, right]).0));
    hashes
}

/// With fewer messages than this, the library leaves its lanes unused.
const LANES_FILLED_MIN: usize = 7;

fn has_lanes() -> bool {
    #[cfg(target_arch = "x86_64")]
    return std::arch::is_x86_feature_detected!("avx512bw");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// The changes that are hashed together: enough to fill a level, and few enough to stay in a cache.
pub(super) const ROWS_AT_ONCE: usize = 512;

/// The first of `rows` for each path, in the order of paths.
pub(super) fn sorted(rows: &[Row]) -> Vec<Row> {
    // Sorting by the paths' first bytes moves a quarter of the memory, and leaves next to nothing to do.
    let start = |row: &Row| u64::from_be_bytes(row.path.as_chunks().0[0]);
    let mut order =
        Vec::from_iter(rows.iter().zip(0..).map(|(row, at)| u128::from(start(row)) << 64 | at));
    order.sort_unstable();
    let mut rows = Vec::from_iter(order.into_iter().map(|key| rows[key as u64 as usize]));
    sort(&mut rows);
    rows.dedup_by_key(|row| row.path);
    rows
}

/// Sorts rows that are mostly in the order of paths already.
pub(super) fn sort(rows: &mut [Row]) {
    rows.sort_by_key(|row| Digest(row.path));
}

/// Which child `path` goes to at `depth`: 0 is left.
pub(super) fn side(path: &KeyPath, depth: usize) -> usize {
    usize::from(path[depth / 8] >> (7 - depth % 8) & 1)
}

/// The sorted `rows` of a subtrie at `depth`, by the child that each goes to.
pub(super) fn split(rows: &[Row], depth: usize) -> [&[Row]; 2] {
    rows.split_at(rows.partition_point(|row| side(&row.path, depth) == 0)).into()
}
