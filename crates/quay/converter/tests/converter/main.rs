//! The replicas that earlier releases stored, converted with no node running.

#![allow(clippy::unwrap_used, reason = "a panic in a test's helper fails the test")]

mod folders;
mod states;
mod stored;
