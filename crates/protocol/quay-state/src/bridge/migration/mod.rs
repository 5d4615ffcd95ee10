//! The coins that must move when keys change, since a covenant's keys and a seal's are written into
//! outputs.
//!
//! A migration is a [`SweepPlan`](super::SweepPlan) whose Sweep also spends old lots
//! (`migrations`). All of their signers sign it, or with the veto off, one operator and the seal. An
//! operator's deposit to its own account pays its fee.
//!
//! ```text
//! under old keys --- a fee deposit is planned ---> migrating --- the Sweep is buried ---> new lots
//!    |     ^                                           |
//!    |     +------ given up, and left alone a while ---+
//!    |
//!    +--- nobody can sign, or it failed or is overdue ----> stuck, and so due to be claimed
//! ```
//!
//! Migrations also join small lots (`gathering`), and cut one to fit an operator's credit (`cuts`).
//!
//! `stuck_lots` finds the stuck lots. `resealing` moves the rest when a sequencer is replaced: a
//! baton by a Void, an escape output with its next spend, and the deposits of a withheld Sweep by a
//! new Sweep that conflicts with it.
//!
//! # Invariants
//!
//! Checked with the lots, in `repayment`, and with the plans, in `deposit`:
//! - A migrating lot's plan is one that Quay still waits for.
//!
//! Kept by the transitions:
//! - No sequencer is replaced if that would leave a lot, a baton or an escape output with too few
//!   seated keys to seal it.
//! - A migration mints only its fee deposit, less the fee.
//! - With the veto off, its new lots have an Escape. With it on, they leave out no operator that
//!   is available.
//! - Quay has verified the new graphs of any lots that are moved without their own signers.

mod cuts;
mod gathering;
mod migrations;
mod resealing;
mod rows;
mod stuck_lots;

pub use migrations::MIGRATION_FEE_BLOCKS;
pub use rows::Cut;
pub(crate) use stuck_lots::MIGRATING_BLOCKS;
pub use stuck_lots::StuckLots;
