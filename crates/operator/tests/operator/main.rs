//! The operator's decisions, against the real state machine and the real mempool in one thread.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

#[path = "../../../ledger/tests/bridge/electing.rs"]
mod electing;
#[allow(dead_code, reason = "the ledger's tests use the rest")]
#[path = "../../../ledger/tests/bridge/moves.rs"]
mod moves;
#[allow(dead_code, reason = "the ledger's tests use the rest")]
#[path = "../../../ledger/tests/bridge/seating.rs"]
mod seating;
#[allow(dead_code, reason = "the ledger's tests use the rest")]
#[path = "../../../ledger/tests/bridge/world.rs"]
mod world;

mod backlog;
mod claims;
mod crew;
mod guarding;
mod heirs;
mod payouts;
mod rolls;
mod second_graphs;
mod seeds;
mod snapshots;
mod trust;
