//! What Quay keeps for readers: finished crossings (`history`, `archive`), totals for operators' and
//! lenders' books (`tallies`), and whether crossings are moving (`delays`).
//!
//! ```text
//! open --- it ends ---> in the state and in the archive --- finished_blocks ---> in the archive only
//! ```
//!
//! `history` also keeps the list of rows to look at again at some height, each a [`Record`].
//!
//! # Invariants
//!
//! No check of the state covers these. The transitions keep them:
//! - The archive only grows. A crossing is added once, when no reorg can change how it ended.
//! - No rule reads a tally or a delay, so neither can move money.

mod archive;
mod delays;
mod history;
mod operator_index;
mod rows;
mod tallies;

pub use archive::{Archive, ArchiveNode, Archived, Stretch};
pub use history::{Cursor, Finished};
pub use operator_index::OperatorIndex;
pub use rows::{
    CrossingId, Delays, FinishedCounts, FinishedPage, LastMined, Record, Tallied, Tally,
};
