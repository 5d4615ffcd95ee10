//! The lender: it pays a depositor out of its own Quay coins after one confirmation, and gets the
//! mint later. Nothing in the bridge depends on it, and only it can lose.
//!
//! [`Lender`] decides, with no I/O and no memory but Quay's state. [`run`] shows it a replica of Quay
//! and its own Keelchain node, and sends its offers.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod cli;
mod config;
mod decide;
mod gauges;
mod position;
mod process;
mod statement;

pub use config::{Config, KEY_PURPOSE, account_key};
pub use decide::{Lender, Policy};
pub use position::Position;
pub use process::{main, run};
