//! What a signer signs and what it refuses, on the ledger tests' world of 4 operators and 4
//! sequencers. Each refusal is shown beside the same call succeeding.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

#[allow(dead_code, reason = "the ledger's tests use the rest")]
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

mod carriage;
mod early;
mod frost;
mod over_http;
mod refusals;
mod resweeps;
mod rolls;
mod table;
mod workers;
