//! Appending the nodes of a shard's next version.

use super::{
    arena::{Arena, Branch, MAX_BUCKET_ROWS, Node},
    hashing::{Hashing, Job, Slot},
    rows::{Hash, Row, split},
};

/// What a shard holds.
#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    pub(super) rows: usize,
    /// Those that are not droppable, and so are always in the arena.
    pub(super) other_rows: usize,
    pub(super) bytes: u64,
}

impl Size {
    pub(super) fn add(&mut self, row: &Row) {
        self.rows += 1;
        self.other_rows += usize::from(!row.is_droppable);
        self.bytes += u64::from(row.size_bytes);
    }

    fn remove(&mut self, row: &Row) {
        self.rows -= 1;
        self.other_rows -= usize::from(!row.is_droppable);
        self.bytes -= u64::from(row.size_bytes);
    }
}

/// What the shards that are hashed together share. It is kept for its buffers.
#[derive(Default)]
pub(super) struct Workspace {
    pub(super) hashing: Hashing,
    /// The new branches, each with the job whose inputs are its hashes.
    pub(super) unhashed: Vec<(u32, Job)>,
    bucket: Vec<Row>,
    merged: Vec<Row>,
}

impl Workspace {
    pub(super) fn clear(&mut self) {
        self.hashing.clear();
        self.unhashed.clear();
    }
}

/// Each step gives a subtrie, and its hash.
pub(super) struct Update<'a, 'r> {
    pub(super) arena: &'a mut Arena,
    pub(super) size: &'a mut Size,
    pub(super) workspace: &'a mut Workspace,
    /// The wallets' rows that the buckets still to be changed lack, in order.
    pub(super) fetched: &'a mut &'r [Row],
}

impl Update<'_, '_> {
    /// Makes sorted changes, of which there is one at least, to the subtrie `node`.
    pub(super) fn change(&mut self, node: Node, depth: usize, changes: &[Row]) -> (Node, Slot) {
        let Node::Branch(at) = node else {
            let mut rows = std::mem::take(&mut self.workspace.bucket);
            let fetched = self.fetched.split_off(..node.dropped_rows());
            let fetched = fetched.expect("a trie's wallet rows are those that it was made from");
            self.arena.whole_bucket(node, fetched, &mut rows);
            let opened = self.open(&rows, depth, changes);
            self.workspace.bucket = rows;
            return opened;
        };
        let Branch { children, hashes } = self.arena.branches[at as usize];
        let changes = split(changes, depth);
        let mut child = |side: usize| match changes[side] {
            [] => (children[side], Slot::Known(hashes[side])),
            changes => self.change(children[side], depth + 1, changes),
        };
        let (left, right) = (child(0), child(1));
        self.join(left, right)
    }

    /// Changes a bucket's `rows`. It gets branches along the changed paths, and keeps the changed
    /// rows, so the next write to those hashes less and fetches nothing.
    fn open(&mut self, rows: &[Row], depth: usize, changes: &[Row]) -> (Node, Slot) {
        match (rows, changes) {
            (_, []) => self.build(rows, depth, false),
            ([] | [_], _) => self.replace(rows.first(), depth, changes),
            _ => {
                let (rows, changes) = (split(rows, depth), split(changes, depth));
                let left = self.open(rows[0], depth + 1, changes[0]);
                let right = self.open(rows[1], depth + 1, changes[1]);
                self.join(left, right)
            }
        }
    }

    /// Makes `changes` to a subtrie that has at most the one row `old`.
    fn replace(&mut self, old: Option<&Row>, depth: usize, changes: &[Row]) -> (Node, Slot) {
        let mut rows = std::mem::take(&mut self.workspace.merged);
        rows.clear();
        rows.extend(changes.iter().filter(|change| change.size_bytes > 0));
        rows.iter().for_each(|row| self.size.add(row));
        match old {
            Some(old) if changes.iter().any(|change| change.path == old.path) => {
                self.size.remove(old)
            }
            Some(old) => rows.insert(rows.partition_point(|row| row.path < old.path), *old),
            None => {}
        }
        let built = self.build(&rows, depth, true);
        self.workspace.merged = rows;
        built
    }

    /// The subtrie of sorted rows.
    pub(super) fn build(&mut self, rows: &[Row], depth: usize, keeps_all: bool) -> (Node, Slot) {
        if rows.len() <= MAX_BUCKET_ROWS {
            let bucket = self.arena.push_bucket(rows, rows.len(), keeps_all);
            return (bucket, self.workspace.hashing.of_rows(rows, depth));
        }
        let [left, right] = split(rows, depth);
        let left = self.build(left, depth + 1, keeps_all);
        let right = self.build(right, depth + 1, keeps_all);
        self.join(left, right)
    }

    pub(super) fn join(&mut self, left: (Node, Slot), right: (Node, Slot)) -> (Node, Slot) {
        match [left.0, right.0] {
            // A leaf with no sibling moves up.
            [Node::Empty | Node::Bucket { count: 1, .. }, Node::Empty] => left,
            [Node::Empty, Node::Bucket { count: 1, .. }] => right,
            children => {
                let at = self.arena.push_branch(Branch { children, hashes: Default::default() });
                let job = self.workspace.hashing.of_children(left.1, right.1);
                self.workspace.unhashed.push((at, job));
                (Node::Branch(at), Slot::Pending(job))
            }
        }
    }

    /// Hashes a subtrie now. No other job may be pending.
    pub(super) fn settle(&mut self, (node, slot): (Node, Slot)) -> (Node, Hash) {
        let Workspace { hashing, unhashed, .. } = self.workspace;
        hashing.want(slot);
        let hash = hashing.run()[0];
        fill(self.arena, unhashed, hashing);
        self.workspace.clear();
        (node, hash)
    }
}

/// Gives new branches their hashes, once `hashing` has run.
pub(super) fn fill(arena: &mut Arena, unhashed: &[(u32, Job)], hashing: &Hashing) {
    unhashed.iter().for_each(|&(at, job)| arena.branches[at as usize].hashes = hashing.inputs(job));
}
