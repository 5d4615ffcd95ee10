//! Adding the nodes of a shard's next version.

use super::{
    arena::{Arena, Branch, MAX_BUCKET_ROWS, Node, SHARD_DEPTH},
    hashing::{Hashing, Job, Slot},
    rows::{Hash, Row, side, split},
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
    pub(super) unhashed: Vec<Unhashed>,
    bucket: Vec<Row>,
}

/// A new branch, which is written to its place once its children are hashed.
pub(super) struct Unhashed {
    at: u32,
    children: [Node; 2],
    /// The job whose inputs are their hashes.
    job: Job,
}

impl Workspace {
    pub(super) fn clear(&mut self) {
        self.hashing.clear();
        self.unhashed.clear();
    }
}

/// All the rows of a bucket, or of a part of one.
#[derive(Clone, Copy)]
struct Bucket<'a> {
    rows: &'a [Row],
    /// Where the arena has them, if it has them all.
    start: Option<u32>,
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
        let Node::Branch(at) = node else { return self.change_bucket(node, depth, changes) };
        let mut children = self.arena.branches[at as usize].children;
        self.arena.reuse.branches.replace(at);
        let hashes = |update: &Self| update.arena.branches[at as usize].hashes;
        let [own, last] = [0, changes.len() - 1].map(|nth| side(&changes[nth].path, depth));
        if own != last {
            let changes = split(changes, depth);
            let left = self.change(children[0], depth + 1, changes[0]);
            let right = self.change(children[1], depth + 1, changes[1]);
            return self.join(left, right);
        }
        match self.change(children[own], depth + 1, changes) {
            // This is most nodes. The side is random, so it is only an index, and never tested.
            (below @ Node::Branch(_), Slot::Pending(job)) => {
                children[own] = below;
                let hashes = hashes(self);
                let job = self.workspace.hashing.above(job, own, hashes);
                self.branch(children, job)
            }
            changed => {
                let other = (children[1 - own], Slot::Known(hashes(self)[1 - own]));
                if own == 0 { self.join(changed, other) } else { self.join(other, changed) }
            }
        }
    }

    #[inline(never)]
    fn change_bucket(&mut self, node: Node, depth: usize, changes: &[Row]) -> (Node, Slot) {
        if let (Node::Empty, SHARD_DEPTH) = (node, depth)
            && changes.iter().all(|change| change.size_bytes > 0)
        {
            changes.iter().for_each(|row| self.size.add(row));
            return self.build(changes, depth, true);
        }
        let mut rows = std::mem::take(&mut self.workspace.bucket);
        let fetched = self.fetched.split_off(..node.dropped_rows());
        let fetched = fetched.expect("a trie's wallet rows are those that it was made from");
        self.arena.whole_bucket(node, fetched, &mut rows);
        let start = match node {
            Node::Bucket { start, .. } if fetched.is_empty() => Some(start),
            _ => None,
        };
        let opened = self.open(Bucket { rows: &rows, start }, depth, changes);
        self.workspace.bucket = rows;
        opened
    }

    /// Changes a bucket. It gets branches along the changed paths, and keeps the changed rows, so
    /// the next write to those hashes less and fetches nothing.
    fn open(
        &mut self,
        Bucket { rows, start }: Bucket,
        depth: usize,
        changes: &[Row],
    ) -> (Node, Slot) {
        match (rows, changes) {
            ([], []) => (Node::Empty, Slot::EMPTY),
            (_, []) => {
                let Some(start) = start else { return self.build(rows, depth, false) };
                let (count, slot) = (rows.len() as u8, self.workspace.hashing.of_rows(rows, depth));
                (Node::Bucket { start, kept: count, count }, slot)
            }
            ([], [change]) => self.leaf(change),
            ([old], [change]) if old.path == change.path => {
                self.size.remove(old);
                start.into_iter().for_each(|start| self.arena.reuse.rows.replace(start));
                self.leaf(change)
            }
            _ => {
                let ([left, right], changes) = (split(rows, depth), split(changes, depth));
                let right = Bucket { rows: right, start: start.map(|it| it + left.len() as u32) };
                let left = self.open(Bucket { rows: left, start }, depth + 1, changes[0]);
                let right = self.open(right, depth + 1, changes[1]);
                self.join(left, right)
            }
        }
    }

    /// The subtrie that has only what `change` leaves.
    fn leaf(&mut self, change: &Row) -> (Node, Slot) {
        if change.size_bytes == 0 {
            return (Node::Empty, Slot::EMPTY);
        }
        self.size.add(change);
        (self.arena.new_leaf(change), self.workspace.hashing.of_leaf(change))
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

    #[inline(always)]
    pub(super) fn join(&mut self, left: (Node, Slot), right: (Node, Slot)) -> (Node, Slot) {
        match [left.0, right.0] {
            // A leaf with no sibling moves up.
            [Node::Empty | Node::Bucket { count: 1, .. }, Node::Empty] => left,
            [Node::Empty, Node::Bucket { count: 1, .. }] => right,
            children => {
                let job = self.workspace.hashing.of_children(left.1, right.1);
                self.branch(children, job)
            }
        }
    }

    #[inline(always)]
    fn branch(&mut self, children: [Node; 2], job: Job) -> (Node, Slot) {
        let at = self.arena.new_branch();
        self.workspace.unhashed.push(Unhashed { at, children, job });
        (Node::Branch(at), Slot::Pending(job))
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
pub(super) fn fill(arena: &mut Arena, unhashed: &[Unhashed], hashing: &Hashing) {
    for &Unhashed { at, children, job } in unhashed {
        arena.branches[at as usize] = Branch { children, hashes: hashing.inputs(job) };
    }
}
