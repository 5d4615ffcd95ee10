//! The inner hashes of a Merkle trie, cached in memory and shared between forks.
//!
//! `nomt_core` defines the trie: its shape, its hashes and how a proof is checked. The root depends
//! only on the entries, never on their history, so this cache is not saved. It is rebuilt at each
//! start. See `journal/state-in-arenas.md`.

mod arena;
mod hashing;
mod rows;
mod shard;

use nomt_core::{
    hasher::NodeHasher,
    trie::{InternalData, TERMINATOR, is_internal},
};
use quay_proof::{Hasher, Leaf, Proof};
use quay_state::{Digest, State, Write};

pub use self::rows::Row;
use crate::hash_pool;
use arena::SHARD_DEPTH;
use rows::{Hash, ROWS_AT_ONCE, side};
use shard::Shard;

const SHARDS: usize = 1 << SHARD_DEPTH;

/// A trie that never changes, and clones in constant time. The default is the empty one.
#[derive(Clone)]
pub struct Tree(std::sync::Arc<Top>);

struct Top {
    /// The hashes down to the shards. The root is at 1, and the children of `n` at `2n` and `2n + 1`.
    hashes: [Hash; 2 * SHARDS],
    shards: [Shard; SHARDS],
}

impl Default for Tree {
    fn default() -> Self {
        // They can share an arena that has no room, since each leaves it for its first row.
        let empty = Shard::default();
        Self::above(std::array::from_fn(|_| empty.clone()))
    }
}

impl Tree {
    /// The trie of all of `state`'s rows.
    pub fn of(state: &State) -> Self {
        let mut tree = TreeBuilder::for_rows(state.row_count());
        state
            .encode_all(|rows| tree.add(rows.iter().filter_map(|row| Some((row.key, row.value?)))));
        tree.finish()
    }

    fn above(shards: [Shard; SHARDS]) -> Self {
        let mut hashes = [TERMINATOR; 2 * SHARDS];
        hashes[SHARDS..].copy_from_slice(&shards.each_ref().map(|shard| shard.hash));
        for at in (1..SHARDS).rev() {
            hashes[at] = match [hashes[2 * at], hashes[2 * at + 1]] {
                [TERMINATOR, only] | [only, TERMINATOR] if !is_internal::<Hasher>(&only) => only,
                [left, right] => Hasher::hash_internal(&InternalData { left, right }),
            };
        }
        Self(Top { hashes, shards }.into())
    }

    /// The hash that a header holds.
    pub fn root(&self) -> Digest {
        Digest(self.0.hashes[1])
    }

    /// The total size of the keys and values.
    pub(crate) fn size_bytes(&self) -> u64 {
        self.0.shards.iter().map(Shard::size_bytes).sum()
    }

    /// This trie with `changes` made. Of two changes to one key, the first counts.
    pub fn with(&self, changes: &[Row]) -> Self {
        let changes = rows::sorted(changes);
        let mut jobs = self.0.shards.clone().map(|shard| (shard, &changes[..0]));
        for own in changes.chunk_by(|one, next| shard_of(one) == shard_of(next)) {
            jobs[shard_of(&own[0])].1 = own;
        }
        hash_pool::each(changes.len(), &mut jobs, &|(shard, changes)| shard.change(changes));
        Self::above(jobs.map(|(shard, _)| shard))
    }

    /// Proves `key`'s value, or that it has none.
    pub fn prove(&self, key: &[u8]) -> Proof {
        let (Top { hashes, shards }, path) = (&*self.0, Leaf::path_of(key).0);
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
        let end = shards[at - SHARDS].follow(&path, &mut siblings);
        let leaf = |row: Row| Leaf { path: Digest(row.path), value_hash: Digest(row.value_hash) };
        Proof { siblings, other: end.filter(|row| row.path != path).map(leaf) }
    }
}

/// Room for the siblings of nearly any proof.
const USUAL_DEPTH_MAX: usize = 32;

fn shard_of(row: &Row) -> usize {
    usize::from(row.path[0] >> (8 - SHARD_DEPTH))
}

/// Makes a trie from a stream of stored keys and values.
pub(crate) struct TreeBuilder([Vec<Row>; SHARDS]);

impl TreeBuilder {
    /// Its lists become the arenas', so they have room for some later changes too.
    pub(crate) fn for_rows(count: usize) -> Self {
        Self(std::array::from_fn(|_| Vec::with_capacity((count + count / 8) / SHARDS)))
    }

    pub(crate) fn add<'a>(&mut self, entries: impl Iterator<Item = (&'a [u8], &'a [u8])>) {
        let mut writes = entries.map(|(key, value)| Write { key, value: Some(value) }).peekable();
        while writes.peek().is_some() {
            let rows = Row::each(&mut Vec::from_iter(writes.by_ref().take(ROWS_AT_ONCE)));
            rows.into_iter().for_each(|row| self.0[shard_of(&row)].push(row));
        }
    }

    /// Of two entries with one key, only one counts, in the size too.
    pub(crate) fn finish(self) -> Tree {
        let count = self.0.iter().map(Vec::len).sum();
        let mut jobs = self.0.map(|rows| (Shard::default(), rows));
        hash_pool::each(count, &mut jobs, &|(shard, rows)| {
            *shard = Shard::of(std::mem::take(rows))
        });
        Tree::above(jobs.map(|(shard, _)| shard))
    }
}

#[cfg(test)]
mod tests;
