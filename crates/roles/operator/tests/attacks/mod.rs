//! Attacks on the vault from independent reviews. Each test states what should hold.
//!
//! Here Takes need a seal. `unsealed.rs` plays the same attacks on a bridge where they don't, so
//! build worlds from [`stage::cast`], and list a new module in both files.
//!
//!     cargo test -p operator --test operator --test attacks_unsealed
#![allow(dead_code, reason = "some helpers serve only `late.rs`, which needs the lock off")]

mod branches;
mod bumps;
mod floor;
mod freezes;
mod growth;
mod halts;
mod migrated;
mod parked;
mod pools;
mod squeeze;
pub(crate) mod stage;
mod stakes;
pub(crate) mod stranger;
mod theft;
mod turnover;

const SEALED_TAKES: bool = true;
