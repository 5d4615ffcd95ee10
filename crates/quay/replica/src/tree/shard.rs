//! One version of the subtrie under a prefix, and how the next is made from it.

use std::{cell::Cell, sync::Arc};

use nomt_core::trie::KeyPath;
use parking_lot::RwLock;
use quay_state::{Digest, Subtrie, WalletRows};

use super::{
    arena::{Arena, Lacking, MAX_BUCKET_ROWS, Node, SHARD_DEPTH},
    hashing::Slot,
    reuse::Version,
    rows::{self, Hash, ROWS_AT_ONCE, Row, split},
    update::{Size, Update, Workspace, fill},
};

/// A shard of up to so many rows keeps its wallets' too, since fetching them is a quarter of a trie's
/// time. That is a state of a million rows, whose copies take 72 MiB. Tests' small states have shards
/// on both sides of it. See `journal/reusing-trie-nodes.md`.
const WHOLE_ROWS_MAX: usize = if cfg!(test) { 4 } else { 16_384 };

thread_local! {
    static WORKSPACE: Cell<Workspace> = Cell::default();
}

#[derive(Clone, Default)]
pub(super) struct Shard {
    /// Shared with other versions. The lock is for the lists' growth: no node changes while a version
    /// that has it is alive.
    arena: Arc<RwLock<Arena>>,
    version: Version,
    top: Node,
    pub(super) hash: Hash,
    size: Size,
}

impl Shard {
    /// The shard at `subtrie`, which has about `count` rows: the sorted `others`, and the wallets'.
    pub(super) fn of(subtrie: Subtrie, others: &[Row], wallets: &WalletRows, count: usize) -> Self {
        let expected = Size { rows: count, other_rows: others.len(), bytes: 0 };
        let (mut arena, mut size) = (arena_for(expected, 0), Size::default());
        let (workspace, fetched) = (&mut Workspace::default(), &mut &[][..]);
        let update = &mut Update { arena: &mut arena, size: &mut size, workspace, fetched };
        let (top, hash) = build(update, subtrie, others, wallets, count);
        Self { version: arena.reuse.finish(), arena: Arc::new(arena.into()), top, hash, size }
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.size.bytes
    }

    /// See [`Arena::follow`].
    pub(super) fn follow(
        &self,
        path: &KeyPath,
        siblings: &mut Vec<Digest>,
        wallets: &WalletRows,
    ) -> Option<Row> {
        self.arena.read().follow(self.top, path, siblings, wallets)
    }

    /// See [`Arena::outline`].
    pub(super) fn outline(&self, small_bytes: u64) -> Self {
        let mut arena = Arena::default();
        let (top, _) = arena.outline(&self.arena.read(), self.top, small_bytes);
        Self { version: arena.reuse.finish(), arena: Arc::new(arena.into()), top, ..*self }
    }

    /// Makes sorted changes to distinct paths, in shards that follow each other and were made from
    /// `wallets`. Clones don't see them. One shard alone has too few to fill the hashing's lanes.
    pub(super) fn change_together(shards: &mut [(&mut Self, &[Row])], wallets: &WalletRows) {
        let mut lacking = Lacking::default();
        for (shard, changes) in shards.iter_mut() {
            shard.make_room(changes.len());
            shard.arena.read().prefetch(shard.top, changes, &mut lacking);
        }
        let fetched = lacking.fetch(wallets);
        let (fetched, mut workspace, mut ends) = (&mut &fetched[..], WORKSPACE.take(), vec![0]);
        for (Self { arena, version, top, size, .. }, changes) in shards.iter_mut() {
            let (arena, workspace) = (&mut *arena.write(), &mut workspace);
            arena.reuse.begin(version);
            let slot;
            (*top, slot) =
                Update { arena, size, workspace, fetched }.change(*top, SHARD_DEPTH, changes);
            *version = arena.reuse.finish();
            workspace.hashing.want(slot);
            ends.push(workspace.unhashed.len());
        }
        let Workspace { hashing, unhashed, .. } = &mut workspace;
        shards.iter_mut().zip(hashing.run()).for_each(|((shard, _), hash)| shard.hash = *hash);
        for ((shard, _), own) in shards.iter().zip(ends.windows(2)) {
            fill(&mut shard.arena.write(), &unhashed[own[0]..own[1]], hashing);
        }
        workspace.clear();
        WORKSPACE.set(workspace);
    }

    fn make_room(&mut self, changes: usize) {
        let old = self.arena.read();
        let (rows, branches) = (
            old.rows.len() - old.reuse.rows.free(),
            old.branches.len() - old.reuse.branches.free(),
        );
        if rows + rows_for(self.size, changes) > old.rows.capacity()
            || branches + branches_for(self.size, changes) > old.branches.capacity()
        {
            // The full arena stays as it is, until the last version in it is dropped.
            let mut new = arena_for(self.size, changes);
            self.top = new.copy(&old, self.top);
            drop(old);
            self.version = new.reuse.finish();
            self.arena = Arc::new(new.into());
        }
    }

    #[cfg(test)]
    pub(super) fn shares_arena_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.arena, &other.arena)
    }

    /// The memory that its arena has taken.
    #[cfg(test)]
    pub(super) fn arena_bytes(&self) -> usize {
        let arena = self.arena.read();
        arena.rows.capacity() * size_of::<Row>()
            + arena.branches.capacity() * size_of::<super::arena::Branch>()
    }
}

/// Builds `subtrie` a few rows at a time, each hashed while it is in the cache.
fn build(
    update: &mut Update,
    subtrie: Subtrie,
    others: &[Row],
    wallets: &WalletRows,
    count: usize,
) -> (Node, Hash) {
    let built = match subtrie.halves().filter(|_| count > ROWS_AT_ONCE) {
        Some(halves) => {
            let others = split(others, subtrie.depth());
            let [left, right] = [0, 1].map(|side| {
                let (node, hash) = build(update, halves[side], others[side], wallets, count / 2);
                (node, Slot::Known(hash))
            });
            update.join(left, right)
        }
        None => {
            let mut rows = Row::of_wallets(wallets, &[subtrie], &[]);
            rows.extend(others);
            rows::sort(&mut rows);
            rows.iter().for_each(|row| update.size.add(row));
            update.build(&rows, subtrie.depth(), false)
        }
    };
    update.settle(built)
}

/// About the most branches that `changes` add to a shard. They share its upper levels. If they do add
/// more, the arena's list just grows.
fn branches_for(size: Size, changes: usize) -> usize {
    let levels = (size.rows / changes.max(1)).max(1).ilog2() as usize + 5;
    (changes * levels).min(2 * size.rows) + changes / 4
}

/// The same of rows. Opening a bucket that has dropped some adds the others again.
fn rows_for(size: Size, changes: usize) -> usize {
    changes + (changes * MAX_BUCKET_ROWS).min(size.rows) * size.other_rows / size.rows.max(1)
}

/// The room that a new arena has for opened buckets, and for the nodes of earlier versions. More would
/// mean less compaction and more memory, so a large shard has less for each row. It varies, by the last
/// digit of `rows`, so that the shards don't all fill in one block.
fn spare_branches(rows: usize) -> usize {
    let counted = if rows <= WHOLE_ROWS_MAX { 2 * rows } else { rows };
    counted.min(28_672) * (6 + rows % 10) / 25
}

/// An arena for a shard, its next `changes`, and some later ones.
fn arena_for(size: Size, changes: usize) -> Arena {
    let (spare_branches, keeps_wallets) = (spare_branches(size.rows), size.rows <= WHOLE_ROWS_MAX);
    let kept_rows = if keeps_wallets { size.rows } else { size.other_rows };
    Arena {
        branches: Vec::with_capacity(size.rows / 5 + spare_branches + branches_for(size, changes)),
        rows: Vec::with_capacity(kept_rows + spare_branches / 5 + rows_for(size, changes)),
        keeps_wallets,
        ..Arena::default()
    }
}
