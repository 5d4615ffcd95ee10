//! Hostile input for everything that reads from outside. `scripts/fuzz` runs it under libFuzzer.
//!
//! An input is a [`Tape`] of choices: which valid message to start from, and how to damage it. So
//! even a short input gets past the outer checks, and no corpus has to follow the formats around.
#![allow(clippy::unwrap_used, reason = "a panic is how a target reports what it found")]

#[allow(dead_code, reason = "the operator's tests use the rest")]
#[path = "../../operator/tests/operator/crew.rs"]
mod crew;
#[allow(dead_code, reason = "the ledger's tests use the rest")]
#[path = "../../ledger/tests/bridge/electing.rs"]
mod electing;
#[allow(dead_code, reason = "the ledger's tests use the rest")]
#[path = "../../ledger/tests/bridge/moves.rs"]
mod moves;
#[allow(dead_code, reason = "the ledger's tests use the rest")]
#[path = "../../ledger/tests/bridge/seating.rs"]
mod seating;
#[allow(dead_code, reason = "the audit's tests use the rest")]
#[path = "../../audit/tests/audit/story.rs"]
mod story;
#[allow(dead_code, reason = "the ledger's tests use the rest")]
#[path = "../../ledger/tests/bridge/world.rs"]
mod world;

mod chain;
mod history;
mod mangle;
mod tape;
mod targets;

pub use tape::Tape;
pub use targets::{TARGETS, Target};
