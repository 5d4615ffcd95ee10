//! The attacks of `mod.rs` with `sealed_takes` off, where the Challenge alone guards the vault.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod branches;
mod bumps;
mod floor;
mod freezes;
mod growth;
mod halts;
mod late;
mod migrated;
mod parked;
mod pools;
mod squeeze;
mod stage;
mod stakes;
mod stranger;
mod theft;
mod turnover;

const SEALED_TAKES: bool = false;
