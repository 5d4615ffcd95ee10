//! Telling a refounded bridge from the ones that it replaces.
//!
//! Accounts outlive a refounding, and so do the cursors and ids that their owners have saved. Heights
//! start again, so all that is named by one also names its generation.

use serde::{Deserialize, Serialize};

use crate::{State, bridge::WithdrawalId};

/// 190 years of withdrawals at the peak.
const WITHDRAWALS_A_GENERATION: u64 = 10_000_000_000;

/// How many refoundings lie behind a bridge. Those that release b1c5baa3 made don't count.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation(pub u32);

impl Generation {
    /// Whether it replaces no bridge.
    pub fn is_first(&self) -> bool {
        self.0 == 0
    }

    /// The id of its first withdrawal, which is above all of an earlier generation's.
    pub fn first_withdrawal(self) -> WithdrawalId {
        WithdrawalId(u64::from(self.0) * WITHDRAWALS_A_GENERATION)
    }
}

impl State {
    /// It needs no row, since the withdrawals' ids show it.
    pub fn generation(&self) -> Generation {
        Generation((self.next_numbers().withdrawals / WITHDRAWALS_A_GENERATION) as u32)
    }

    /// Makes a genesis the generation after `earlier`'s.
    pub(crate) fn follow_generation_of(&mut self, earlier: &Self) {
        let first = Generation(earlier.generation().0 + 1).first_withdrawal();
        self.counters.upsert((), |counters| counters.withdrawals = first.0);
    }
}
