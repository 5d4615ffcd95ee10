//! A replica's promises, checked through its public calls.

#![allow(clippy::unwrap_used, reason = "a panic in a test's helper fails the test")]

mod blocks;
mod chain;
mod checkpoints;
mod crashes;
mod damage;
mod folders;
mod light;
mod proofs;
mod pruning;
mod rules;
mod snapshots;
mod sync;
