//! Naming a part of the Merkle trie.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The paths that share their first `depth` bits. The default is all of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtrie {
    path: [u8; 32],
    depth: u8,
}

impl Subtrie {
    /// The subtrie at `depth` that holds `path`.
    pub fn above(path: [u8; 32], depth: u8) -> Self {
        Self { path, depth }
    }

    /// How far it is below the root.
    pub fn depth(&self) -> usize {
        self.depth.into()
    }

    /// Its left and right halves, unless it is deeper than any two rows can share.
    pub fn halves(&self) -> Option<[Self; 2]> {
        let (first, last) = self.paths().into_inner();
        let depth = self.depth.checked_add(1)?;
        Some([first, last].map(|path| Self { path, depth }))
    }

    /// Its paths.
    pub fn paths(&self) -> RangeInclusive<[u8; 32]> {
        let (mut first, mut last, at) = (self.path, self.path, self.depth() / 8);
        let free = u8::MAX >> (self.depth % 8);
        (first[at], last[at]) = (first[at] & !free, last[at] | free);
        first[at + 1..].fill(0);
        last[at + 1..].fill(u8::MAX);
        first..=last
    }

    /// The first 64 bits of its paths.
    pub(crate) fn starts(&self) -> RangeInclusive<u64> {
        let free = u64::MAX.unbounded_shr(self.depth.into());
        start_of(&self.path) & !free..=start_of(&self.path) | free
    }
}

pub(crate) fn start_of(path: &[u8; 32]) -> u64 {
    u64::from_be_bytes(path.as_chunks().0[0])
}
