//! A clock that runs only while Quay is taking requests, for the grace after a lock's timeout.
//!
//! A beat ends once it has lasted long enough, and more sequencers than can cheat have each made a
//! block in it. So a halt of any length, or a stretch of cheats' blocks alone, uses up one beat.

use serde::{Deserialize, Serialize};

use crate::{SequencerIndex, Slot};

/// The whole beats from a lock's timeout until it returns. With turns of 30 s they take 10 minutes.
pub const GRACE_BEATS: u64 = 5;
/// The same for a lock from before a refounding: a week, since its payee needs the new network file.
pub const INHERITED_GRACE_BEATS: u64 = GRACE_BEATS * 6 * 24 * 7;

const BEAT_TURNS: u64 = 4;
/// A client needs some seconds to find that Quay is back, however short the turns are.
const BEAT_MS_MIN: u64 = 2_000;

/// Its row exists only while some lock is overdue, so other blocks pay nothing for it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockClock {
    /// How many beats have ended.
    pub beat: u64,
    began_ms: u64,
    /// Who has made a block in this beat, until there are enough.
    proposers: Vec<SequencerIndex>,
}

impl LockClock {
    /// The clock as `beat` begins, with the block in `slot`.
    pub(crate) fn beginning(beat: u64, slot: Slot) -> Self {
        Self { beat, began_ms: slot.time_ms, proposers: Vec::new() }
    }

    /// The clock after the block in `slot`.
    pub(crate) fn after(mut self, slot: Slot, cheats_max: usize, turn_ms: u64) -> Self {
        if self.proposers.len() <= cheats_max && !self.proposers.contains(&slot.proposer) {
            self.proposers.push(slot.proposer);
        }
        let beat_ms = turn_ms.saturating_mul(BEAT_TURNS).max(BEAT_MS_MIN);
        let has_ended = self.proposers.len() > cheats_max
            && slot.time_ms.saturating_sub(self.began_ms) >= beat_ms;
        if has_ended { Self::beginning(self.beat + 1, slot) } else { self }
    }
}
