//! One version of the subtrie under a prefix, and how the next is made from it.

use std::{cell::Cell, ops::Range, sync::Arc};

use nomt_core::trie::KeyPath;
use parking_lot::RwLock;
use quay_state::Digest;

use super::{
    arena::{Arena, Branch, MAX_BUCKET_ROWS, Node, SHARD_DEPTH},
    hashing::{Hashing, Slot},
    rows::{Hash, ROWS_AT_ONCE, Row, split},
};

/// More than nearly any change appends. If one does append more, the arena's list just grows.
const BRANCHES_A_CHANGE: usize = 24;

thread_local! {
    /// Kept for its buffers.
    static HASHING: Cell<Hashing> = Cell::default();
}

#[derive(Clone, Default)]
pub(super) struct Shard {
    /// Shared with other versions. The lock is for the lists' growth: no node in them ever changes
    /// once the version that added it is made.
    arena: Arc<RwLock<Arena>>,
    top: Node,
    pub(super) hash: Hash,
    size: Size,
}

#[derive(Clone, Copy, Default)]
struct Size {
    rows: usize,
    bytes: u64,
}

impl Size {
    fn add(&mut self, row: &Row) {
        (self.rows, self.bytes) = (self.rows + 1, self.bytes + u64::from(row.size_bytes));
    }

    fn remove(&mut self, row: &Row) {
        (self.rows, self.bytes) = (self.rows - 1, self.bytes - u64::from(row.size_bytes));
    }
}

impl Shard {
    /// The shard of these rows, which may be in any order.
    pub(super) fn of(mut rows: Vec<Row>) -> Self {
        rows.sort_unstable_by_key(|row| Digest(row.path));
        rows.dedup_by_key(|row| row.path);
        let (all, mut size) = (0..rows.len(), Size::default());
        rows.iter().for_each(|row| size.add(row));
        let arena = Arena {
            branches: Vec::with_capacity(rows.len() / 5 + spare_branches(rows.len())),
            rows,
        };
        let mut shard = Self { arena: Arc::new(arena.into()), size, ..Self::default() };
        shard.append(|update, _| update.build(all, SHARD_DEPTH));
        shard
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.size.bytes
    }

    /// See [`Arena::follow`].
    pub(super) fn follow(&self, path: &KeyPath, siblings: &mut Vec<Digest>) -> Option<Row> {
        self.arena.read().follow(self.top, path, siblings)
    }

    /// Makes sorted changes to distinct paths. Clones don't see them.
    pub(super) fn change(&mut self, changes: &[Row]) {
        if changes.is_empty() {
            return;
        }
        let old = self.arena.read();
        if old.rows.len() + changes.len() > old.rows.capacity()
            || old.branches.len() + branches_for(self.size.rows, changes.len())
                > old.branches.capacity()
        {
            // The full arena stays as it is, until the last version in it is dropped.
            let mut new = arena_for(self.size.rows, changes.len());
            self.top = new.copy(&old, self.top);
            drop(old);
            self.arena = Arc::new(new.into());
        } else {
            drop(old);
        }
        self.append(|update, top| {
            if let Node::Branch(_) = top {
                update.arena.prefetch(top, changes);
            }
            update.change(top, SHARD_DEPTH, changes)
        });
    }

    /// Moves on to the version that `make` makes of this one's top.
    fn append(&mut self, make: impl FnOnce(&mut Update, Node) -> (Node, Slot)) {
        let arena = &mut *self.arena.write();
        let mut hashing = HASHING.take();
        let mut update = Update { arena, hashing: &mut hashing, size: &mut self.size };
        let (top, slot) = make(&mut update, self.top);
        (self.top, self.hash) = (top, hashing.finish(&mut arena.branches, slot));
        HASHING.set(hashing);
    }

    /// The memory that its arena has taken.
    #[cfg(test)]
    pub(super) fn arena_bytes(&self) -> usize {
        let arena = self.arena.read();
        arena.rows.capacity() * size_of::<Row>() + arena.branches.capacity() * size_of::<Branch>()
    }
}

/// About the most branches that `changes` append to a shard of `rows`.
fn branches_for(rows: usize, changes: usize) -> usize {
    (changes * BRANCHES_A_CHANGE).min(2 * rows) + changes / 4
}

/// The room that a new arena has for later changes: about a third of it. That varies, by the last digit
/// of `rows`, so that the shards don't all fill in one block.
fn spare_branches(rows: usize) -> usize {
    rows * (6 + rows % 10) / 25
}

/// An arena for `rows`, the next `changes`, and some later ones.
fn arena_for(rows: usize, changes: usize) -> Arena {
    let spare_branches = spare_branches(rows);
    Arena {
        branches: Vec::with_capacity(rows / 5 + spare_branches + branches_for(rows, changes)),
        rows: Vec::with_capacity(rows + spare_branches / 6 + changes),
    }
}

/// Appends the nodes of a new version. Each step gives a subtrie, and the slot of its hash.
struct Update<'a> {
    arena: &'a mut Arena,
    hashing: &'a mut Hashing,
    size: &'a mut Size,
}

impl Update<'_> {
    fn change(&mut self, node: Node, depth: usize, changes: &[Row]) -> (Node, Slot) {
        let (children, hashes) = match (node, node.rows().unwrap_or_default()) {
            (Node::Branch(at), _) => {
                let branch = self.arena.branches[at as usize];
                (branch.children, Some(branch.hashes))
            }
            (_, rows) if rows.len() <= 1 => {
                return self.replace(self.arena.rows[rows].first().copied(), depth, changes);
            }
            // A bucket is opened along the changed paths, so the next write to them hashes less.
            (_, rows) => (self.halves(rows, depth).map(Node::bucket), None),
        };
        let changes = split(changes, depth);
        let mut child = |side: usize| match (children[side], changes[side], &hashes) {
            (node, [], Some(hashes)) => (node, self.hashing.known(hashes[side])),
            (node, [], None) => self.build(node.rows().unwrap_or_default(), depth + 1),
            (node, changes, _) => self.change(node, depth + 1, changes),
        };
        let (left, right) = (child(0), child(1));
        self.join(left, right)
    }

    /// Makes `changes` to a subtrie that has at most the one row `old`.
    fn replace(&mut self, old: Option<Row>, depth: usize, changes: &[Row]) -> (Node, Slot) {
        let (start, rows) = (self.arena.rows.len(), &mut self.arena.rows);
        rows.extend(changes.iter().filter(|change| change.size_bytes > 0));
        rows[start..].iter().for_each(|row| self.size.add(row));
        match old {
            Some(old) if changes.iter().any(|change| change.path == old.path) => {
                self.size.remove(&old)
            }
            Some(old) => {
                rows.insert(start + rows[start..].partition_point(|row| row.path < old.path), old)
            }
            None => {}
        }
        self.build(start..self.arena.rows.len(), depth)
    }

    /// The subtrie of sorted rows that are in the arena already.
    fn build(&mut self, rows: Range<usize>, depth: usize) -> (Node, Slot) {
        if rows.len() <= MAX_BUCKET_ROWS {
            return (
                Node::bucket(rows.clone()),
                self.hashing.of_rows(&self.arena.rows[rows], depth),
            );
        }
        let build = if rows.len() > ROWS_AT_ONCE { Self::build_apart } else { Self::build };
        let [left, right] = self.halves(rows, depth).map(|half| build(self, half, depth + 1));
        self.join(left, right)
    }

    /// As [`Update::build`], but hashed at once, while its rows are in the cache.
    fn build_apart(&mut self, rows: Range<usize>, depth: usize) -> (Node, Slot) {
        let hashing = &mut Hashing::default();
        let (node, slot) =
            Update { arena: self.arena, hashing, size: self.size }.build(rows, depth);
        (node, self.hashing.known(hashing.finish(&mut self.arena.branches, slot)))
    }

    fn halves(&self, rows: Range<usize>, depth: usize) -> [Range<usize>; 2] {
        let middle = rows.start + split(&self.arena.rows[rows.clone()], depth)[0].len();
        [rows.start..middle, middle..rows.end]
    }

    fn join(&mut self, left: (Node, Slot), right: (Node, Slot)) -> (Node, Slot) {
        match [left.0, right.0] {
            // A leaf with no sibling moves up.
            [Node::Empty | Node::Bucket { count: 1, .. }, Node::Empty] => left,
            [Node::Empty, Node::Bucket { count: 1, .. }] => right,
            children => {
                let at = self.arena.push_branch(Branch { children, hashes: Default::default() });
                (Node::Branch(at), self.hashing.of_children([left.1, right.1], Some(at)))
            }
        }
    }
}
