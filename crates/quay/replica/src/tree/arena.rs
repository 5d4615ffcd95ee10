//! The nodes of many versions of a subtrie, in two lists.
//!
//! A version adds the nodes that it changes, and names the rest by their places. So it counts no
//! references, which would cost a cache miss for every node. New nodes take the places of those that
//! only dropped versions had, or else are appended.
//! A large shard keeps wallets' small rows only from a write to the next compaction: their tables have them too.

use std::ops::Range;

use nomt_core::{
    hasher::NodeHasher,
    trie::{InternalData, KeyPath, LeafData, TERMINATOR},
};
use quay_proof::Hasher;
use quay_state::{Digest, Subtrie, WalletRows};

use super::{
    reuse::Reuse,
    rows::{DROPPABLE_BYTES_MAX, Hash, Row, side, sort, split},
};

/// The subtries at this depth each have their own memory, so that threads can share a large block,
/// and no block has to compact more than a small part of the trie.
pub(super) const SHARD_DEPTH: usize = 6;
/// Compaction drops the inner hashes of subtries this small, which would double the memory.
pub(super) const MAX_BUCKET_ROWS: usize = 8;

#[derive(Default)]
pub(super) struct Arena {
    pub(super) branches: Vec<Branch>,
    pub(super) rows: Vec<Row>,
    pub(super) reuse: Reuse,
    /// Whether it drops no row, so that no write has to fetch one.
    pub(super) keeps_wallets: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Branch {
    pub(super) children: [Node; 2],
    pub(super) hashes: [Hash; 2],
}

/// A subtrie, by its place in an arena.
#[derive(Clone, Copy, Default)]
pub(super) enum Node {
    #[default]
    Empty,
    /// From one row to [`MAX_BUCKET_ROWS`]. The arena has `kept` of them, sorted by path: either
    /// all, or those that are not droppable.
    Bucket {
        start: u32,
        kept: u8,
        count: u8,
    },
    Branch(u32),
}

impl Node {
    /// Where a bucket's kept rows are.
    fn kept_rows(self) -> Range<usize> {
        match self {
            Self::Bucket { start, kept, .. } => start as usize..start as usize + usize::from(kept),
            _ => 0..0,
        }
    }

    /// How many of a bucket's rows must be fetched from their tables.
    pub(super) fn dropped_rows(self) -> usize {
        match self {
            Self::Bucket { kept, count, .. } => usize::from(count - kept),
            _ => 0,
        }
    }

    /// How many rows it has, unless it is a branch.
    fn count(self) -> Option<usize> {
        match self {
            Self::Empty => Some(0),
            Self::Bucket { count, .. } => Some(count.into()),
            Self::Branch(_) => None,
        }
    }
}

fn place(index: usize) -> u32 {
    index.try_into().expect("2^32 nodes would take 270 GiB in one shard")
}

/// Buckets that have dropped rows, in order.
#[derive(Default)]
pub(super) struct Lacking {
    buckets: Vec<Subtrie>,
    /// The paths of their rows that are too large to drop.
    kept: Vec<KeyPath>,
}

impl Lacking {
    fn add(&mut self, bucket: Subtrie, kept: &[Row]) {
        self.buckets.push(bucket);
        let large = kept.iter().filter(|row| row.size_bytes > DROPPABLE_BYTES_MAX);
        self.kept.extend(large.map(|row| row.path));
    }

    /// The rows that they have dropped, in order.
    pub(super) fn fetch(&self, wallets: &WalletRows) -> Vec<Row> {
        Row::of_wallets(wallets, &self.buckets, &self.kept)
    }
}

impl Arena {
    fn push_branch(&mut self, branch: Branch) -> u32 {
        self.branches.push(branch);
        place(self.branches.len() - 1)
    }

    /// A place for a branch, which the caller must fill.
    pub(super) fn new_branch(&mut self) -> u32 {
        self.reuse.branches.take().unwrap_or_else(|| self.push_branch(Branch::default()))
    }

    /// Adds a bucket that keeps its one row.
    pub(super) fn new_leaf(&mut self, row: &Row) -> Node {
        let start = self.reuse.rows.take().unwrap_or_else(|| place(self.rows.len()));
        match self.rows.get_mut(start as usize) {
            Some(free) => *free = *row,
            None => self.rows.push(*row),
        }
        Node::Bucket { start, kept: 1, count: 1 }
    }

    /// Appends a bucket of `count` rows. Any that are not among the sorted `rows` were dropped.
    pub(super) fn push_bucket(&mut self, rows: &[Row], count: usize, keeps_all: bool) -> Node {
        let start = self.rows.len();
        if keeps_all || self.keeps_wallets {
            self.rows.extend_from_slice(rows);
        } else {
            self.rows.extend(rows.iter().filter(|row| !row.is_droppable));
        }
        self.bucket_from(start, count)
    }

    fn bucket_from(&self, start: usize, count: usize) -> Node {
        match (count as u8, (self.rows.len() - start) as u8) {
            (0, _) => Node::Empty,
            (count, kept) => Node::Bucket { start: place(start), kept, count },
        }
    }

    /// Puts all of a bucket's rows in `rows`, given those that it has dropped.
    pub(super) fn whole_bucket(&self, bucket: Node, dropped: &[Row], rows: &mut Vec<Row>) {
        let kept = &self.rows[bucket.kept_rows()];
        rows.clear();
        rows.extend_from_slice(dropped);
        rows.extend_from_slice(kept);
        if !kept.is_empty() && !dropped.is_empty() {
            sort(rows);
        }
    }

    /// Adds the siblings along `path` below `top`, and gives the row that it ends at.
    pub(super) fn follow(
        &self,
        top: Node,
        path: &KeyPath,
        siblings: &mut Vec<Digest>,
        wallets: &WalletRows,
    ) -> Option<Row> {
        let mut node = top;
        while let Node::Branch(at) = node {
            let (branch, side) = (&self.branches[at as usize], side(path, siblings.len()));
            siblings.push(Digest(branch.hashes[1 - side]));
            node = branch.children[side];
        }
        let (mut lacking, mut bucket) = (Lacking::default(), Vec::new());
        if node.dropped_rows() > 0 {
            lacking.add(Subtrie::above(*path, siblings.len() as u8), &self.rows[node.kept_rows()]);
        }
        self.whole_bucket(node, &lacking.fetch(wallets), &mut bucket);
        let mut rows = &bucket[..];
        while rows.len() > 1 {
            let depth = siblings.len();
            let (halves, side) = (split(rows, depth), side(path, depth));
            siblings.push(Digest(hash_rows(halves[1 - side], depth + 1)));
            rows = halves[side];
        }
        rows.first().copied()
    }

    /// Brings the nodes along the paths of `changes` into the cache. Going down all paths in step
    /// lets their misses overlap, where one path at a time would wait for each in turn.
    ///
    /// It adds to `lacking`, in order, the buckets on those paths that have dropped rows.
    pub(super) fn prefetch(&self, top: Node, changes: &[Row], lacking: &mut Lacking) {
        if let Node::Empty = top {
            return;
        }
        let mut walks = vec![(top, SHARD_DEPTH as u8); changes.len()];
        let (mut read, mut is_walking) = (0, true);
        while std::mem::take(&mut is_walking) {
            for ((node, depth), change) in walks.iter_mut().zip(changes) {
                if let Node::Branch(at) = *node {
                    let branch = &self.branches[at as usize];
                    read ^= branch.hashes[0][0] ^ branch.hashes[1][31];
                    *node = branch.children[side(&change.path, usize::from(*depth))];
                    (*depth, is_walking) = (*depth + 1, true);
                }
            }
        }
        let mut last = None;
        for (&(node, depth), change) in walks.iter().zip(changes) {
            self.rows[node.kept_rows()].iter().for_each(|row| read ^= row.path[0]);
            if node.dropped_rows() > 0 && last.is_none_or(|last| last < Digest(change.path)) {
                let bucket = Subtrie::above(change.path, depth);
                last = Some(Digest(*bucket.paths().end()));
                lacking.add(bucket, &self.rows[node.kept_rows()]);
            }
        }
        std::hint::black_box(read);
    }

    /// As [`Arena::copy`], but a subtrie of at most `small_bytes` leaves only its hash, in its parent.
    /// It gives the size too, for which no row counts as less than a dropped one may be.
    pub(super) fn outline(&mut self, old: &Self, node: Node, small_bytes: u64) -> (Node, u64) {
        let Node::Branch(at) = node else {
            let sizes = old.rows[node.kept_rows()].iter().map(|row| row.size_bytes);
            let kept: u64 = sizes.map(|size| u64::from(size.max(DROPPABLE_BYTES_MAX))).sum();
            let bytes = kept + node.dropped_rows() as u64 * u64::from(DROPPABLE_BYTES_MAX);
            return (if bytes > small_bytes { self.copy(old, node) } else { Node::Empty }, bytes);
        };
        let Branch { children, hashes } = &old.branches[at as usize];
        let [left, right] = children.map(|child| self.outline(old, child, small_bytes));
        let bytes = left.1 + right.1;
        if bytes <= small_bytes {
            return (Node::Empty, bytes);
        }
        let branch = Branch { children: [left.0, right.0], hashes: *hashes };
        (Node::Branch(self.push_branch(branch)), bytes)
    }

    /// Copies one version's nodes from `old`, joins its small subtries into buckets, and drops
    /// the rows that it can.
    pub(super) fn copy(&mut self, old: &Self, node: Node) -> Node {
        let at = match node {
            Node::Branch(at) => at,
            Node::Empty => return node,
            Node::Bucket { kept: 0, count, .. } => {
                return Node::Bucket { start: 0, kept: 0, count };
            }
            Node::Bucket { count, .. } => {
                return self.push_bucket(&old.rows[node.kept_rows()], count.into(), false);
            }
        };
        let (start, Branch { children: [left, right], hashes }) =
            (self.rows.len(), &old.branches[at as usize]);
        let children = [self.copy(old, *left), self.copy(old, *right)];
        match (children[0].count(), children[1].count()) {
            (Some(left), Some(right)) if left + right <= MAX_BUCKET_ROWS => {
                // A shard that has shrunk may have dropped one half's rows while it was large.
                if self.keeps_wallets && self.rows.len() - start < left + right {
                    self.rows.extract_if(start.., |row| row.is_droppable).for_each(drop);
                }
                self.bucket_from(start, left + right)
            }
            _ => Node::Branch(self.push_branch(Branch { children, hashes: *hashes })),
        }
    }
}

/// What `nomt_core::update::build_trie` gives, without its allocations and its walks over bits.
fn hash_rows(rows: &[Row], depth: usize) -> Hash {
    match rows {
        [] => TERMINATOR,
        [row] => Hasher::hash_leaf(&LeafData { key_path: row.path, value_hash: row.value_hash }),
        _ => {
            let [left, right] = split(rows, depth).map(|half| hash_rows(half, depth + 1));
            Hasher::hash_internal(&InternalData { left, right })
        }
    }
}
