//! The wallet's tests that start no cluster.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod bumps;
mod fees;
mod vectors;
