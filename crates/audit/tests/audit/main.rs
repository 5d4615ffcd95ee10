//! The real rules are played against a real Keelchain in memory, and written down as a run would
//! be. The audit must pass each honest story, and name the right promise for each doctored one.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod doctored_answers;
mod doctored_ledgers;
mod doctored_waits;
mod honest;
#[allow(dead_code, reason = "shared with the ledger's tests")]
#[path = "../../../ledger/tests/bridge/moves.rs"]
mod moves;
mod plays;
#[allow(dead_code, reason = "shared with the ledger's tests")]
#[path = "../../../ledger/tests/bridge/seating.rs"]
mod seating;
mod story;
mod unusable;
#[allow(dead_code, reason = "shared with the ledger's tests")]
#[path = "../../../ledger/tests/bridge/world.rs"]
mod world;
