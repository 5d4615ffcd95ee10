//! The harness's tests that start no cluster.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod faults;
mod scenarios;
mod simulated;
