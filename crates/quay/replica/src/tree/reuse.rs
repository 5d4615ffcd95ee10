//! Which places of an arena no version can reach any more.
//!
//! Each version lists the nodes of its parent that it replaced. Those are free once every earlier
//! version is dropped, provided that all later ones descend from it. A fork breaks that line, so it
//! forgets the lists that still wait, and leaves their nodes to the next compaction.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

/// Keeps one version's nodes from being reused, for as long as any clone lives.
#[derive(Clone, Default)]
pub(super) struct Version(Arc<()>);

/// The places of one list's replaced nodes, oldest first.
#[derive(Default)]
pub(super) struct Places {
    replaced: VecDeque<u32>,
    /// How many at the front are free.
    free: usize,
    /// How many at the back belong to the version that is being made.
    newest: usize,
}

impl Places {
    pub(super) fn free(&self) -> usize {
        self.free
    }

    pub(super) fn take(&mut self) -> Option<u32> {
        self.free = self.free.checked_sub(1)?;
        self.replaced.pop_front()
    }

    /// Notes that the version that is being made doesn't have its parent's node at `place`.
    pub(super) fn replace(&mut self, place: u32) {
        self.replaced.push_back(place);
        self.newest += 1;
    }
}

#[derive(Default)]
pub(super) struct Reuse {
    pub(super) branches: Places,
    pub(super) rows: Places,
    /// From the oldest that may be alive, each with how many of its branches and rows still wait.
    versions: VecDeque<(Weak<()>, [usize; 2])>,
}

impl Reuse {
    /// Begins a child of `parent`.
    pub(super) fn begin(&mut self, parent: &Version) {
        let is_parent = |(newest, _): &(Weak<()>, _)| newest.as_ptr() == Arc::as_ptr(&parent.0);
        if !self.versions.back().is_some_and(is_parent) {
            self.versions.iter_mut().for_each(|(_, waiting)| *waiting = [0; 2]);
            for places in [&mut self.branches, &mut self.rows] {
                places.replaced.truncate(places.free);
            }
        }
        while self.versions.pop_front_if(|(version, _)| version.strong_count() == 0).is_some()
            && let Some((_, waiting)) = self.versions.front_mut()
        {
            let [branches, rows] = std::mem::take(waiting);
            self.branches.free += branches;
            self.rows.free += rows;
        }
    }

    /// Ends the version that is being made.
    pub(super) fn finish(&mut self) -> Version {
        let waiting = [&mut self.branches.newest, &mut self.rows.newest].map(std::mem::take);
        let version = Version::default();
        self.versions.push_back((Arc::downgrade(&version.0), waiting));
        version
    }
}
