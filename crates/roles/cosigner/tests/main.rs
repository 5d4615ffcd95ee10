//! The cosigner's tests.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod cosigner;
