//! Reads what earlier releases stored, and writes it in today's formats. No other crate knows the old
//! layouts of Quay's rows, blocks and files, and nothing executes old rules.
//!
//! | release | rules | rows | replica's files | genesis |
//! | --- | --- | --- | --- | --- |
//! | 0.1.0 | 2 | `to_rules_3` maps them | version 1 | version 1 |
//! | 0.2.0 | 3 | as 0.3.0's, with fewer tables | version 2 | version 2 |
//! | 0.3.0 | 4 | `to_rules_5` maps them | version 2 | version 2 |
//!
//! Headers, certificates, requests and outcomes are read with today's types. Saved proofs hold their
//! bytes, so those types may gain variants and must keep every old encoding.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

// A unit test shares a file with the integration tests.
#[cfg(test)]
extern crate self as converter;

mod config;
mod error;
mod final_state;
mod folder;
mod halt;
mod old_files;
mod old_format;
mod old_trie;
mod rows;
mod rules_4_blocks;
mod states;
mod to_rules_3;
mod to_rules_5;

pub use config::remove_old_settings;
pub use error::Error;
pub use final_state::{FINAL_STATE_FILE, FinalState};
pub use folder::{Converted, Folder, OLD_FILES_FOLDER, convert, last_state};
pub use old_format::OldFormat;
pub use rows::Rows;
pub use rules_4_blocks::Rules4Blocks;
pub use states::genesis;
