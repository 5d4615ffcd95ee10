//! The inner hashes of a Merkle trie, cached in memory and shared between forks.
//!
//! `nomt_core` defines the trie: its shape, its hashes and how a proof is checked. The root depends
//! only on the entries, never on their history, so this cache is not saved. It is rebuilt at each
//! start, and an old version is freed when its last holder lets go. See `journal/state-store.md`.

mod hashing;
mod rows;

use std::sync::Arc;

use nomt_core::{
    hasher::NodeHasher,
    trie::{InternalData, KeyPath, LeafData, TERMINATOR},
};
use quay_proof::{Hasher, Leaf, Proof};
use quay_state::{Digest, Entry, State};

pub use self::rows::Row;
use crate::hash_pool;
use rows::{Hash, ROWS_AT_ONCE};

/// Subtries this small are hashed afresh when they change. Caching them would double the memory.
const MAX_BUCKET_LEAVES: usize = 8;

#[derive(Clone, Default)]
struct Subtrie {
    hash: [u8; 32],
    node: Node,
}

#[derive(Clone)]
enum Node {
    /// Sorted by path.
    Bucket(Arc<[Row]>),
    /// Holds more leaves than a bucket can.
    Branch(Arc<[Subtrie; 2]>),
}

impl Default for Node {
    fn default() -> Self {
        Self::Bucket(Arc::default())
    }
}

/// A trie that clones in constant time. The default is the empty one.
#[derive(Clone, Default)]
pub struct Tree {
    top: Subtrie,
    size_bytes: u64,
}

impl Tree {
    /// The trie of all of `state`'s rows.
    pub fn of(state: &State) -> Self {
        let mut tree = TreeBuilder::default();
        state.entries().for_each(|entry| tree.add(&entry));
        tree.finish()
    }

    /// The hash that a header holds.
    pub fn root(&self) -> Digest {
        Digest(self.top.hash)
    }

    /// The total size of the keys and values.
    pub(crate) fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Makes `changes`, copying only the parts that a clone shares. Of two changes to one key,
    /// the first counts.
    pub(crate) fn absorb(&mut self, mut changes: Vec<Row>) {
        changes.sort_by_key(|row| Digest(row.path));
        changes.dedup_by_key(|row| row.path);
        self.size_bytes += total_bytes(&changes);
        self.size_bytes -= self.top.absorb(0, &changes);
        self.top.rehash(0);
    }

    /// This trie with `changes` made.
    pub fn with(&self, changes: Vec<Row>) -> Self {
        let mut tree = self.clone();
        tree.absorb(changes);
        tree
    }

    /// Proves `key`'s value, or that it has none.
    pub fn prove(&self, key: &[u8]) -> Proof {
        let path = Leaf::path_of(key).0;
        let mut siblings = Vec::new();
        let mut subtrie = &self.top;
        let mut rows: &[Row] = loop {
            match &subtrie.node {
                Node::Bucket(rows) => break rows,
                Node::Branch(children) => {
                    let side = side(&path, siblings.len());
                    siblings.push(Digest(children[1 - side].hash));
                    subtrie = &children[side];
                }
            }
        };
        while rows.len() > 1 {
            let depth = siblings.len();
            let (halves, side) = (split(rows, depth), side(&path, depth));
            siblings.push(Digest(hash_rows(halves[1 - side], depth + 1)));
            rows = halves[side];
        }
        let leaf = |row: &Row| Leaf { path: Digest(row.path), value_hash: Digest(row.value_hash) };
        Proof { siblings, other: rows.first().filter(|row| row.path != path).map(leaf) }
    }
}

/// Makes a trie from a stream of entries.
#[derive(Default)]
pub(crate) struct TreeBuilder {
    tree: Tree,
    waiting: Vec<Row>,
}

impl TreeBuilder {
    /// How many rows are added to the trie at once. It is large enough that a branch is hashed only
    /// a few times, and small beside the trie itself.
    const MAX_WAITING_ROWS: usize = 500_000;

    pub(crate) fn add(&mut self, entry: &Entry) {
        self.waiting.push(Row::new(&entry.key, Some(&entry.value)));
        if self.waiting.len() == Self::MAX_WAITING_ROWS {
            self.tree.absorb(std::mem::take(&mut self.waiting));
        }
    }

    pub(crate) fn finish(mut self) -> Tree {
        self.tree.absorb(self.waiting);
        self.tree
    }
}

impl Subtrie {
    /// The subtrie of these sorted rows. Its hash may be left [`STALE`].
    fn build(depth: usize, rows: &[Row]) -> Self {
        if rows.len() <= MAX_BUCKET_LEAVES {
            let hash = if rows.is_empty() { TERMINATOR } else { STALE };
            return Self { hash, node: Node::Bucket(rows.into()) };
        }
        let [left, right] = split(rows, depth).map(|half| {
            move || {
                let mut child = Self::build(depth + 1, half);
                if rows.len() > ROWS_AT_ONCE {
                    child.rehash(depth + 1);
                }
                child
            }
        });
        let children = hash_pool::both(rows.len(), left, right).into();
        Self { hash: STALE, node: Node::Branch(Arc::new(children)) }
    }

    /// Applies sorted changes, and returns the size of the rows that they replace. It may be left
    /// [`STALE`].
    fn absorb(&mut self, depth: usize, changes: &[Row]) -> u64 {
        match &mut self.node {
            _ if changes.is_empty() => 0,
            Node::Branch(children) => {
                let children = Arc::make_mut(children);
                let ([left, right], halves) = (&mut *children, split(changes, depth));
                let absorb = |child: &mut Self, half| {
                    let replaced_bytes = child.absorb(depth + 1, half);
                    if changes.len() > ROWS_AT_ONCE {
                        child.rehash(depth + 1);
                    }
                    replaced_bytes
                };
                let replaced_bytes = hash_pool::both(
                    changes.len(),
                    || absorb(left, halves[0]),
                    || absorb(right, halves[1]),
                );
                match (&children[0].node, &children[1].node) {
                    (Node::Bucket(left), Node::Bucket(right))
                        if left.len() + right.len() <= MAX_BUCKET_LEAVES =>
                    {
                        *self = Self::build(depth, &[&left[..], &right[..]].concat());
                    }
                    _ => self.hash = STALE,
                }
                replaced_bytes.0 + replaced_bytes.1
            }
            Node::Bucket(old) if old.is_empty() && changes.iter().all(|row| row.size_bytes > 0) => {
                *self = Self::build(depth, changes);
                0
            }
            Node::Bucket(old) => {
                let mut rows = Vec::with_capacity(old.len() + changes.len());
                let kept = |row: &&Row| changes.iter().all(|change| change.path != row.path);
                rows.extend(old.iter().filter(kept));
                let replaced_bytes = total_bytes(old) - total_bytes(&rows);
                rows.extend(changes.iter().filter(|change| change.size_bytes > 0));
                rows.sort_unstable_by_key(|row| Digest(row.path));
                *self = Self::build(depth, &rows);
                replaced_bytes
            }
        }
    }
}

fn total_bytes(rows: &[Row]) -> u64 {
    rows.iter().map(|row| u64::from(row.size_bytes)).sum()
}

/// What `nomt_core::update::build_trie` gives, without its allocations and its walks over bits.
fn hash_rows(rows: &[Row], depth: usize) -> [u8; 32] {
    match rows {
        [] => TERMINATOR,
        [row] => Hasher::hash_leaf(&LeafData { key_path: row.path, value_hash: row.value_hash }),
        _ => {
            let [left, right] = split(rows, depth).map(|half| hash_rows(half, depth + 1));
            Hasher::hash_internal(&InternalData { left, right })
        }
    }
}

/// Which child `path` goes to at `depth`: 0 is left.
fn side(path: &KeyPath, depth: usize) -> usize {
    usize::from(path[depth / 8] >> (7 - depth % 8) & 1)
}

fn split(rows: &[Row], depth: usize) -> [&[Row]; 2] {
    rows.split_at(rows.partition_point(|row| side(&row.path, depth) == 0)).into()
}

#[cfg(test)]
mod tests;

/// Stands for the hash of a subtrie that has changed. Nobody can find one that hashes to this.
pub(crate) const STALE: Hash = [0xff; 32];
