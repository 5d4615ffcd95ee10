//! The files through which the harness and the library that slows a node's syncs talk.

/// Names the node's folder, which holds both files.
pub const FOLDER_VARIABLE: &str = "SLOW_SYNCS_FOLDER";
/// A line for each fault in force: `delay_ms stall_ms stall_one_in seed`.
pub const ORDERS_FILE: &str = "slow-syncs";
/// A byte for each sync that was held up.
pub const TALLY_FILE: &str = "slow-syncs.tally";
/// Stands for a sync that was only delayed.
pub const SLOWED: u8 = b'.';
/// Stands for one that stalled as well.
pub const STALLED: u8 = b'!';
