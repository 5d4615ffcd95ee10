//! Tests on real processes. Each module starts clusters of its own.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod audit;
mod bench;
mod business;
mod ceremony;
mod cheats;
mod closed_output;
mod committee;
mod hosts;
mod keelchain;
mod light;
mod links;
mod machines;
mod membership;
mod old_seal;
mod operating;
mod passage;
mod quay;
mod recovery;
mod repayment;
mod scenarios;
mod signers;
mod stalls;
mod trust;
mod user_files;
mod verdicts;
mod wallet;
