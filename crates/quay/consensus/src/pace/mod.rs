//! How long to wait for a leader, on an engine whose timeouts are fixed.
//!
//! The engine reads time from its runtime, so it is given a [`Paced`] one. Its clock runs slower
//! while a quorum is far away or views keep failing, and its timer fires early for a view that
//! isn't worth the wait. It stands still while a leader [rests](Rest). The [`Pacer`] decides all three. None can affect safety, which in the engine
//! rests on no clock.

mod clock;
mod echoes;
mod pacer;
mod rest;
mod runtime;
mod strikes;
#[cfg(test)]
mod tests;

pub(crate) use clock::EnginePace;
pub(crate) use echoes::{Outlook, Sounding, measure_round_trips};
pub(crate) use pacer::Pacer;
pub(crate) use rest::{Rest, Word};
pub(crate) use runtime::Paced;
