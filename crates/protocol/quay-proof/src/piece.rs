//! A part of a state that can be checked alone.

use nomt_core::trie::TERMINATOR;
use quay_state::{Digest, Entry, Subtrie, codec};
use serde::{Deserialize, Serialize};

use crate::MAX_CHUNK_ENTRIES;

/// The answer to a question for a subtrie: the rows of as much of its left edge as fits, and the
/// hashes of the rest. Together they give the subtrie's own hash, which the asker knows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPiece {
    /// The hash of the right half at each step down to the left, from the top.
    #[serde(deserialize_with = "codec::at_most::<255, _, _>")]
    pub siblings: Vec<Digest>,
    /// All the rows of the subtrie that those steps lead to, in any order.
    #[serde(deserialize_with = "codec::at_most::<MAX_CHUNK_ENTRIES, _, _>")]
    pub entries: Vec<Entry>,
}

impl SnapshotPiece {
    /// The part of `asked` that its entries fill, unless that is deeper than any.
    pub fn subtrie_in(&self, asked: Subtrie) -> Option<Subtrie> {
        self.siblings.iter().try_fold(asked, |above, _| Some(above.halves()?[0]))
    }

    /// The other parts of `asked`, from the right, each with its hash unless it is empty.
    pub fn others_in(&self, asked: Subtrie) -> impl Iterator<Item = (Subtrie, Option<Digest>)> {
        self.siblings.iter().scan(asked, |above, hash| {
            let right;
            [*above, right] = above.halves()?;
            Some((right, Some(*hash).filter(|hash| hash.0 != TERMINATOR)))
        })
    }

    /// Those of them that have rows.
    pub fn rest_of(&self, asked: Subtrie) -> impl Iterator<Item = Subtrie> {
        self.others_in(asked).filter_map(|(subtrie, hash)| hash.and(Some(subtrie)))
    }
}
