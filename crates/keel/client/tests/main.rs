//! The Keelchain client's tests.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod client;
mod endless;
mod follower;
mod funded;
mod network;
mod quirks;
