//! The simulation's tests.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod known_seeds;
mod simulation;
