//! The bridge's routes, over a Quay that is played by hand against a Keelchain in memory.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod heads;
#[allow(dead_code, reason = "shared with the ledger's tests")]
#[path = "../../../ledger/tests/bridge/moves.rs"]
mod moves;
mod pages;
mod room;
mod served;
mod stories;
mod vectors;
#[allow(dead_code, reason = "shared with the ledger's tests")]
#[path = "../../../ledger/tests/bridge/world.rs"]
mod world;
