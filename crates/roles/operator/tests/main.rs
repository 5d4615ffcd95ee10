//! The operator's tests.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod attacks;
mod changes_of_members;
mod limits;
mod lone_burst;
mod members_walk;
mod operator;
mod stake_inflation;
mod starving;
mod statements;
