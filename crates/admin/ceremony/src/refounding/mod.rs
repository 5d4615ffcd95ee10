//! Founding a bridge in the place of one that can't go on. See `journal/refounding.md`.
//!
//! The old vault moves first, to the new founders' escape script (`vault`, `moves`). The books close
//! afterwards, at a buried cut-off: the old Quay's debts are corrected by what Keelchain shows
//! (`debts`, `payouts`), and paid out of what arrived (`shares`). So the new Quay needs no rule of
//! its own for this, and never owes more than it holds.

mod books;
mod chain;
mod debts;
mod mints;
mod moves;
mod old_bridge;
mod payouts;
mod predecessor;
mod settlement;
mod shares;
mod strays;
#[cfg(test)]
mod tests;
mod vault;

pub(crate) use chain::{Chain, NodeAt, coins_of};
pub(crate) use moves::{Move, Signatures, complete};
pub(crate) use old_bridge::OldBridge;
pub use predecessor::Predecessor;
pub(crate) use settlement::Settlement;
