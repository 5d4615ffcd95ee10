//! The real rules are played against a real Keelchain in memory, and written down as a run would
//! be. The audit must pass each honest story, and name the right promise for each doctored one.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod advances;
mod archive;
mod doctored_answers;
mod doctored_ledgers;
mod doctored_waits;
mod honest;
mod invoices;
mod locks;
mod overtaking;
mod partial_facts;
mod plays;
mod policies;
mod rescued_lots;
mod room;
mod stake_shares;
mod story;
mod unsweeps;
mod unusable;
