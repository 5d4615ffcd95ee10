//! The transaction graph's tests.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod deposit_keys;
mod descriptions;
mod on_keelchain;
mod sizes;
mod terms;
