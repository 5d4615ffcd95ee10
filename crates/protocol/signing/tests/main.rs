//! The signing sessions' tests.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod advisories;
mod frost;
mod sessions;
mod shared;
