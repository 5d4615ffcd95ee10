//! The archive: a Merkle mountain range over every finished crossing, in the order that they ended.
//!
//! The state holds only its peaks. An indexer keeps the leaves and the inner nodes, and proves a
//! leaf by its path to a peak. So a crossing of any age is proven under the newest header.

use ckb_merkle_mountain_range::{
    self as mmr, Merge, MerkleProof, helper::get_peaks, leaf_index_to_pos,
};
use serde::{Deserialize, Serialize};

use crate::{Digest, Entry, codec};

/// A bound that no honest Quay reaches, and below which no position overflows.
const LEAVES_MAX: u64 = 1 << PATH_MAX;
const PATH_MAX: usize = 48;

/// A mountain range, as far as is needed to extend it and to check its leaves.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// How many leaves it has.
    pub leaves: u64,
    /// The root of a perfect tree for each bit that is set in `leaves`, largest first.
    pub peaks: Vec<Digest>,
}

/// A finished crossing with its place in the archive.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archived {
    /// How many crossings ended before it.
    pub index: u64,
    /// Its key in the state, and its final row.
    pub entry: Entry,
    /// The siblings on the way to its peak, lowest first.
    #[serde(deserialize_with = "codec::at_most::<PATH_MAX, _, _>")]
    pub path: Vec<Digest>,
}

/// Consecutive leaves, for an indexer that lacks them. The last one's path proves them all.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// All but the last.
    #[serde(deserialize_with = "codec::at_most::<{ Stretch::LEAVES_MAX }, _, _>")]
    pub entries: Vec<Entry>,
    /// The last.
    pub last: Archived,
}

impl Stretch {
    /// About 200 KB.
    pub const LEAVES_MAX: usize = 1_024;

    /// Whether these are the leaves that `whole` has right after those of `prefix`.
    pub fn lies_between(&self, prefix: &Archive, whole: &Archive) -> bool {
        let mut prefix = prefix.clone();
        self.entries.iter().all(|entry| prefix.push(entry).is_some())
            && whole.begins_with(&prefix, &self.last)
    }
}

/// A node of the range: its position in post-order, and its hash.
pub type ArchiveNode = (u64, Digest);

impl Archive {
    /// Appends a leaf, and returns the nodes that it made. A malformed range, which only a captured
    /// Quay's snapshot could hold, takes none.
    pub fn push(&mut self, entry: &Entry) -> Option<Vec<ArchiveNode>> {
        self.is_well_formed().then_some(())?;
        let mut top = (node_count(self.leaves), leaf_hash(entry));
        let mut made = vec![top];
        // As in adding one to a binary number, each carry joins two mountains of one height.
        for _ in 0..self.leaves.trailing_ones() {
            top = (top.0 + 1, node_hash(&self.peaks.pop()?, &top.1));
            made.push(top);
        }
        self.peaks.push(top.1);
        self.leaves += 1;
        Some(made)
    }

    /// Whether `leaf` is in this range.
    pub fn proves(&self, leaf: &Archived) -> bool {
        self.mountain_of(leaf.index).is_some_and(|(nth, height)| {
            let proof = MerkleProof::<_, Hasher>::new(node_count(1 << height), leaf.path.clone());
            let position = leaf_index_to_pos(leaf.index % (1 << height));
            leaf.path.len() == height as usize
                && proof.verify(self.peaks[nth], vec![(position, leaf_hash(&leaf.entry))])
                    == Ok(true)
        })
    }

    /// Whether this range begins with all of `prefix`'s leaves and then `next`. The left siblings on
    /// a leaf's path are the peaks of all that came before it in its mountain.
    fn begins_with(&self, prefix: &Self, next: &Archived) -> bool {
        let Some((nth, _)) = self.mountain_of(next.index).filter(|_| self.proves(next)) else {
            return false;
        };
        let left = next.path.iter().enumerate().filter(|(level, _)| (next.index >> level) & 1 == 1);
        let peaks = self.peaks[..nth].iter().chain(left.rev().map(|(_, sibling)| sibling));
        prefix.leaves == next.index && peaks.eq(&prefix.peaks)
    }

    /// Where the peaks of a range of so many leaves are.
    pub fn peak_positions(leaves: u64) -> Vec<u64> {
        get_peaks(node_count(leaves.min(LEAVES_MAX)))
    }

    /// Where the nodes of a leaf's path are, in a range of so many leaves.
    pub fn path_positions(index: u64, leaves: u64) -> Vec<u64> {
        let height =
            if index < leaves && leaves < LEAVES_MAX { (index ^ leaves).ilog2() } else { 0 };
        let sibling = |level: u32| {
            let last_leaf = ((((index >> level) ^ 1) + 1) << level) - 1;
            leaf_index_to_pos(last_leaf) + u64::from(level)
        };
        (0..height).map(sibling).collect()
    }

    /// Which of the peaks is over a leaf, and how far above it.
    fn mountain_of(&self, index: u64) -> Option<(usize, u32)> {
        (self.is_well_formed() && index < self.leaves).then_some(())?;
        let height = (index ^ self.leaves).ilog2();
        Some(((self.leaves >> (height + 1)).count_ones() as usize, height))
    }

    fn is_well_formed(&self) -> bool {
        self.leaves < LEAVES_MAX && self.peaks.len() == self.leaves.count_ones() as usize
    }
}

struct Hasher;

impl Merge for Hasher {
    type Item = Digest;

    fn merge(left: &Digest, right: &Digest) -> mmr::Result<Digest> {
        Ok(node_hash(left, right))
    }
}

fn node_hash(left: &Digest, right: &Digest) -> Digest {
    Digest::of("archive/node", &(left, right))
}

fn leaf_hash(entry: &Entry) -> Digest {
    Digest::of("archive/leaf", entry)
}

/// How many nodes a range of so many leaves has.
fn node_count(leaves: u64) -> u64 {
    leaves.checked_sub(1).map_or(0, mmr::leaf_index_to_mmr_size)
}
