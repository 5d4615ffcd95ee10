//! The size of the budget of work, as sequencers report it. `work.rs` has what it buys.

use serde::{Deserialize, Serialize};

/// Microseconds of CPU time in each millisecond, if every share were used in full.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WorkBudget(pub u32);
