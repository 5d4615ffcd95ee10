//! The stake outputs that Claims spend: one from each of a lot's claimants (`claimants`).
//!
//! Operators register whole trees of them (`stake_outputs`), and anyone can pay for Quay's
//! (`donations`). An operator that does is repaid out of fees (`debts`). With the veto on,
//! a plan waits for an operator that has too few (`shortages`).
//!
//! ```text
//! in stock --- a plan takes it ---> assigned --- its Sweep is buried ---> in a lot
//!    ^                                 |                                    | the lot leaves
//!    |      every plan that shares it  |                                    | the vault
//!    +---------- is discarded ---------+                                    |
//!    +-------------------------- its claimant had no claim approved --------+
//!                                                         otherwise: used <-+
//! ```
//!
//! Quay's own are written off once too few of the sequencers that could seal them are left.
//!
//! # Invariants
//!
//! No check of the state covers these. The transitions keep them:
//! - Two lots hold a stake output at once only if their Sweeps conflict, so one at most is mined.
//! - One whose claim Quay approved is never handed out again.
//! - With the veto off, every planned lot has one of Quay's, and so an Escape.
//! - With the veto on, a new lot leaves out a seated operator only if that had time to buy more.

mod claimants;
mod debts;
mod donations;
mod rows;
mod shortages;
mod stake_outputs;

pub use claimants::LOT_CLAIMANTS;
pub use rows::{StakeAssignment, StakeDebt, StakeOutput, StakeShortage, StakeStock, StakeTerms};
pub use shortages::quay_stake_outputs_at_rest;
pub use stake_outputs::{LOT_PER_LARGE, QUAY_STAKE_OUTPUTS_RESERVED};
