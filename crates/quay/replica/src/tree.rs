//! The inner hashes of a Merkle trie, cached in memory and shared between forks.
//!
//! `nomt_core` defines the trie: its shape, its hashes and how a proof is checked. The root depends
//! only on the entries, never on their history, so this cache is not saved. It is rebuilt at each
//! start. It reads wallets' rows from the state's own tables. See `journal/state-in-arenas.md` and
//! `journal/ten-million-wallets.md`.

mod arena;
mod hashing;
mod reuse;
mod rows;
mod shard;
mod update;

use nomt_core::{
    hasher::NodeHasher,
    trie::{InternalData, KeyPath, TERMINATOR, is_internal},
};
use quay_proof::{Hasher, Leaf, Proof, SnapshotPiece};
use quay_state::{Digest, State, Subtrie, WalletRows, Write};

pub use self::rows::Row;
use crate::hash_pool;
use arena::SHARD_DEPTH;
use hashing::Hashing;
use rows::{Hash, ROWS_AT_ONCE, side};
use shard::Shard;

const SHARDS: usize = 1 << SHARD_DEPTH;
/// The changes whose shards are hashed together: enough to fill the lanes, and to stay in a cache.
const CHANGES_AT_ONCE: usize = 192;

/// A trie that never changes, and clones in constant time. The default is the empty one.
#[derive(Clone)]
pub struct Tree(std::sync::Arc<Top>);

struct Top {
    /// The hashes down to the shards. The root is at 1, and the children of `n` at `2n` and `2n + 1`.
    hashes: [Hash; 2 * SHARDS],
    shards: [Shard; SHARDS],
    wallets: WalletRows,
}

impl Default for Tree {
    fn default() -> Self {
        // They can share an arena that has no room, since each leaves it for its first row.
        let empty = Shard::default();
        Self::above(std::array::from_fn(|_| empty.clone()), WalletRows::default())
    }
}

impl Tree {
    /// The trie of all of `state`'s rows.
    pub fn of(state: &State) -> Self {
        let mut tree = TreeBuilder::for_rows(0);
        state.encode_other_rows(|rows| {
            tree.add(rows.iter().filter_map(|row| Some((row.key, row.value?))));
        });
        tree.finish_with(state.wallet_rows(), state.row_count())
    }

    fn above(shards: [Shard; SHARDS], wallets: WalletRows) -> Self {
        let mut hashes = [TERMINATOR; 2 * SHARDS];
        hashes[SHARDS..].copy_from_slice(&shards.each_ref().map(|shard| shard.hash));
        for at in (1..SHARDS).rev() {
            hashes[at] = match [hashes[2 * at], hashes[2 * at + 1]] {
                [TERMINATOR, only] | [only, TERMINATOR] if !is_internal::<Hasher>(&only) => only,
                [left, right] => Hasher::hash_internal(&InternalData { left, right }),
            };
        }
        Self(Top { hashes, shards, wallets }.into())
    }

    /// The hash that a header holds.
    pub fn root(&self) -> Digest {
        Digest(self.0.hashes[1])
    }

    /// The total size of the keys and values.
    pub(crate) fn size_bytes(&self) -> u64 {
        self.0.shards.iter().map(Shard::size_bytes).sum()
    }

    /// This trie with `changes` made, which leave its state with `wallets`. Of two changes to one
    /// key, the first counts.
    pub fn with(&self, changes: &[Row], wallets: WalletRows) -> Self {
        let (changes, mut shards) = (rows::sorted(changes), self.0.shards.clone());
        let mut each_shards =
            changes.chunk_by(|one, next| shard_of(one) == shard_of(next)).peekable();
        let mut jobs =
            Vec::from_iter(shards.iter_mut().enumerate().filter_map(|(number, shard)| {
                Some((shard, each_shards.next_if(|own| shard_of(&own[0]) == number)?))
            }));
        let together = (jobs.len() * CHANGES_AT_ONCE).checked_div(changes.len()).unwrap_or(0);
        let mut groups = Vec::from_iter(jobs.chunks_mut(together.max(1)));
        hash_pool::each(changes.len(), &mut groups, &|group| {
            Shard::change_together(group, &self.0.wallets);
        });
        Self::above(shards, wallets)
    }

    /// Proves `key`'s value, or that it has none.
    pub fn prove(&self, key: &[u8]) -> Proof {
        self.prove_path(Leaf::path_of(key).0)
    }

    /// A copy without the nodes of any subtrie that is sure to hold `small_bytes` at most.
    pub(crate) fn outline(&self, small_bytes: u64) -> Outline {
        let shards = self.0.shards.each_ref().map(|shard| shard.outline(small_bytes));
        Outline(Self::above(shards, self.0.wallets.clone()))
    }

    fn prove_path(&self, path: KeyPath) -> Proof {
        let Top { hashes, shards, wallets } = &*self.0;
        let (mut siblings, mut at) = (Vec::with_capacity(USUAL_DEPTH_MAX), 1);
        for depth in 0..SHARD_DEPTH {
            if is_internal::<Hasher>(&hashes[at]) {
                at = 2 * at + side(&path, depth);
                siblings.push(Digest(hashes[at ^ 1]));
            } else {
                // The path has ended. Go on to the shard that holds the leaf there, if there is one.
                at = 2 * at + usize::from(hashes[2 * at] == TERMINATOR);
            }
        }
        let end = shards[at - SHARDS].follow(&path, &mut siblings, wallets);
        let leaf = |row: Row| Leaf { path: Digest(row.path), value_hash: Digest(row.value_hash) };
        Proof { siblings, other: end.filter(|row| row.path != path).map(leaf) }
    }
}

/// The upper nodes of a trie. It shares no arena with the trie, so keeping it holds no old nodes in memory.
pub(crate) struct Outline(Tree);

impl Outline {
    /// The hashes beside the way from the root to where `path` ends, or enters a small subtrie.
    pub(crate) fn siblings(&self, path: &KeyPath) -> Vec<Digest> {
        self.0.prove_path(*path).siblings
    }
}

/// The hash that `piece` gives the subtrie that was asked for, unless its entries are not distinct
/// rows of `own`.
pub(crate) fn hash_above(own: Subtrie, piece: &SnapshotPiece) -> Option<Digest> {
    let writes = piece.entries.iter().map(|it| Write { key: &it.key, value: Some(&it.value) });
    let (rows, paths) = (rows::sorted(&Row::each(&mut Vec::from_iter(writes))), own.paths());
    let mut ends = rows.first().into_iter().chain(rows.last());
    if rows.len() < piece.entries.len() || !ends.all(|row| paths.contains(&row.path)) {
        return None;
    }
    let mut hashing = Hashing::default();
    let slot = hashing.of_rows(&rows, own.depth());
    hashing.want(slot);
    let join = |left, right: &Digest| Hasher::hash_internal(&InternalData { left, right: right.0 });
    Some(Digest(piece.siblings.iter().rfold(hashing.run()[0], join)))
}

/// Room for the siblings of nearly any proof.
const USUAL_DEPTH_MAX: usize = 32;

fn shard_of(row: &Row) -> usize {
    usize::from(row.path[0] >> (8 - SHARD_DEPTH))
}

/// Makes a trie from a stream of stored keys and values.
pub(crate) struct TreeBuilder([Vec<Row>; SHARDS]);

impl TreeBuilder {
    pub(crate) fn for_rows(count: usize) -> Self {
        Self(std::array::from_fn(|_| Vec::with_capacity(count / SHARDS)))
    }

    pub(crate) fn add<'a>(&mut self, entries: impl Iterator<Item = (&'a [u8], &'a [u8])>) {
        let mut writes = entries.map(|(key, value)| Write { key, value: Some(value) }).peekable();
        while writes.peek().is_some() {
            let rows = Row::each(&mut Vec::from_iter(writes.by_ref().take(ROWS_AT_ONCE)));
            rows.into_iter().for_each(|row| self.0[shard_of(&row)].push(row));
        }
    }

    /// The trie of the entries and of `wallets`, which are `count` rows in all.
    fn finish_with(self, wallets: WalletRows, count: usize) -> Tree {
        let mut jobs: [_; SHARDS] = std::array::from_fn(|number| (Shard::default(), number));
        hash_pool::each_widely(count, &mut jobs, &|(shard, number)| {
            let path = [(*number << (8 - SHARD_DEPTH)) as u8; 32];
            let (subtrie, others) = (Subtrie::above(path, SHARD_DEPTH as u8), &self.0[*number]);
            // The estimates differ, since an arena's spare room varies with the last digit.
            *shard =
                Shard::of(subtrie, &rows::sorted(others), &wallets, count / SHARDS + *number % 10);
        });
        Tree::above(jobs.map(|(shard, _)| shard), wallets)
    }
}

#[cfg(test)]
mod tests;
