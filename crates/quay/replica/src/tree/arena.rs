//! The nodes of many versions of a subtrie, in two lists that only grow.
//!
//! A version appends the nodes that it changes, and names the rest by their places. So it counts no
//! references and frees nothing, each of which would cost a cache miss for every node.

use std::ops::Range;

use nomt_core::{
    hasher::NodeHasher,
    trie::{InternalData, KeyPath, LeafData, TERMINATOR},
};
use quay_proof::Hasher;
use quay_state::Digest;

use super::rows::{Hash, Row, side, split};

/// The subtries at this depth each have their own memory, so that threads can share a large block,
/// and no block has to compact more than a small part of the trie.
pub(super) const SHARD_DEPTH: usize = 6;
/// Compaction drops the inner hashes of subtries this small, which would double the memory.
pub(super) const MAX_BUCKET_ROWS: usize = 8;

#[derive(Default)]
pub(super) struct Arena {
    pub(super) branches: Vec<Branch>,
    pub(super) rows: Vec<Row>,
}

#[derive(Clone, Copy)]
pub(super) struct Branch {
    pub(super) children: [Node; 2],
    pub(super) hashes: [Hash; 2],
}

/// A subtrie, by its place in an arena.
#[derive(Clone, Copy, Default)]
pub(super) enum Node {
    #[default]
    Empty,
    /// From one row to [`MAX_BUCKET_ROWS`], sorted by path.
    Bucket {
        start: u32,
        count: u8,
    },
    Branch(u32),
}

impl Node {
    pub(super) fn bucket(rows: Range<usize>) -> Self {
        match rows.len() {
            0 => Self::Empty,
            count => Self::Bucket { start: place(rows.start), count: count as u8 },
        }
    }

    /// Where its rows are, unless it is a branch.
    pub(super) fn rows(self) -> Option<Range<usize>> {
        match self {
            Self::Empty => Some(0..0),
            Self::Bucket { start, count } => {
                Some(start as usize..start as usize + usize::from(count))
            }
            Self::Branch(_) => None,
        }
    }
}

fn place(index: usize) -> u32 {
    index.try_into().expect("2^32 nodes would take 270 GiB in one shard")
}

impl Arena {
    pub(super) fn push_branch(&mut self, branch: Branch) -> u32 {
        self.branches.push(branch);
        place(self.branches.len() - 1)
    }

    /// Adds the siblings along `path` below `top`, and gives the row that it ends at.
    pub(super) fn follow(
        &self,
        top: Node,
        path: &KeyPath,
        siblings: &mut Vec<Digest>,
    ) -> Option<Row> {
        let mut node = top;
        while let Node::Branch(at) = node {
            let (branch, side) = (&self.branches[at as usize], side(path, siblings.len()));
            siblings.push(Digest(branch.hashes[1 - side]));
            node = branch.children[side];
        }
        let mut rows = &self.rows[node.rows()?];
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
    pub(super) fn prefetch(&self, top: Node, changes: &[Row]) {
        let mut walks = Vec::from_iter(changes.iter().map(|change| (top, &change.path)));
        let (mut depth, mut read) = (SHARD_DEPTH, 0);
        while !walks.is_empty() {
            walks.retain_mut(|(node, path)| {
                if let Node::Branch(at) = *node {
                    let branch = &self.branches[at as usize];
                    read ^= branch.hashes[0][0] ^ branch.hashes[1][31];
                    *node = branch.children[side(path, depth)];
                    return true;
                }
                self.rows[node.rows().unwrap_or_default()]
                    .iter()
                    .for_each(|row| read ^= row.path[0]);
                false
            });
            depth += 1;
        }
        std::hint::black_box(read);
    }

    /// Copies one version's nodes from `old`, and joins its small subtries into buckets.
    pub(super) fn copy(&mut self, old: &Self, node: Node) -> Node {
        let start = self.rows.len();
        if let Node::Branch(at) = node {
            let Branch { children: [left, right], hashes } = &old.branches[at as usize];
            let children = [self.copy(old, *left), self.copy(old, *right)];
            if self.rows.len() - start > MAX_BUCKET_ROWS {
                return Node::Branch(self.push_branch(Branch { children, hashes: *hashes }));
            }
        }
        self.rows.extend_from_slice(&old.rows[node.rows().unwrap_or_default()]);
        Node::bucket(start..self.rows.len())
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
