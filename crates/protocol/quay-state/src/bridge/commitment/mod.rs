//! Quay commitments: sealed Keelchain transactions that name a Quay block.
//!
//! Sequencers that all come back on old images of their disks can't tell that from a power cut. So
//! after users' requests, mints and restarts, Quay approves a commitment (`approving`, `restarts`).
//! Each spends a baton, which every older state watches. An older state lacks the approval, and its
//! sequencers then wait for the missing blocks or for their owners' consent.
//!
//! Commitments borrow a lane that has no batches (`lending`). The lane takes none until they are buried.
//!
//! | from | when | to |
//! | --- | --- | --- |
//! | approved | a Keelchain block holds it | mined |
//! | approved | it pays too little, or something urgent is newer | approved, beside a dearer rival |
//! | mined | a reorg takes it | approved |
//! | mined | it is buried (`burying`) | gone, with its rivals, and its output is the lane's baton |
//! | unknown to Quay | it is buried | *adopted*: likewise, and the lane's batches need new offers |
//!
//! # Invariants
//!
//! Checked by `lending`:
//! - The baton that each approved commitment would make is watched.
//!
//! Kept by the transitions:
//! - A commitment moves no coins of the vault, and keeps its baton under the same seal.
//! - Lending leaves at least the lanes that the admission of withdrawals counts on.
//!
//! `journal/quay-commitments.md` has the design.

mod approving;
mod burying;
mod lending;
mod restarts;
mod rows;

pub use rows::{Commitment, Committing, MinedCommitment, Restart};
