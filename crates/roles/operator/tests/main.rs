//! The operator's tests.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod admitted;
mod audit;
mod changes_of_members;
mod known;
mod lone_burst;
mod members_walk;
mod operator;
mod stake_inflation;
mod starving;
