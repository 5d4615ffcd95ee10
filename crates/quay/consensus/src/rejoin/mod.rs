//! The rule that keeps a restarted sequencer from contradicting votes that it has forgotten.
//!
//! A sequencer can't always tell an old disk from a current one, so it does this on every start:
//!
//! 1. It asks its peers for their newest certificates, and waits for a quorum less one to answer.
//! 2. Those prove that the network has reached some view, the *frontier*, and bound the views in
//!    which this key can have voted before.
//! 3. It endorses no block in those views. It may vote to skip them, so that a network which needs
//!    its vote, as after a restart of every sequencer, moves past them.
//!
//! That bound fails if many sequencers have lost their disks together. So one whose [`Memory`] may
//! not be intact signs nothing until enough peers have answered from intact disks, however long that
//! takes. And every sequencer asks its [`Witnesses`], and signs nothing until enough of them have
//! answered, and it holds the newest block that any of them proves.
//!
//! `journal/rejoin.md` has the argument, and the case that it leaves open.
//! `journal/pipelined-views.md` widens its bounds for votes that run ahead of the current view.

mod exchange;
mod guard;
mod haste;
mod memory;
#[cfg(test)]
mod model;
mod standing;
#[cfg(test)]
mod tests;
mod witnesses;

pub use exchange::Message;
pub(crate) use exchange::{Answers, Exchange, Primed};
pub(crate) use guard::{Doubt, Guard, Reach};
pub(crate) use haste::Haste;
pub use memory::{Disk, LogEnd, Memory};
pub(crate) use standing::RejoinStanding;
pub(crate) use witnesses::Inquiry;
pub use witnesses::{Testimony, Witnesses};
