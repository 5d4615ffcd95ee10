//! Ways to keep the only honest operator from its own upkeep and repayment. Each test states what
//! should hold, with production's timeouts and settings.

mod lone;
mod releases;
mod repayment;
mod stake_outputs;
