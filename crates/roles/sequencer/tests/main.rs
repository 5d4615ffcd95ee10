//! The sequencer's tests that start no cluster.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod config;
mod last_facts;
