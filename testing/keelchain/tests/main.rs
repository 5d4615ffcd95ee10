//! The simulated Keelchain's tests.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod bip341;
mod core_client;
mod flood;
mod ledger;
mod malformed;
mod script;
