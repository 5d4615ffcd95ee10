//! The operator. It fronts withdrawals with its own coins, claims lots to be repaid, signs graphs
//! and guards the vault.
//!
//! [`Operator`] decides, with no I/O and no clock: an [`Observation`] of both ledgers goes in and
//! [`Duty`]s come out. It works them out afresh each time, so its key and its configuration are all
//! that it needs after a crash. Its [`Vetoer`] sends Vetoes, independently of the rest. [`run`]
//! joins both to the network.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod bookkeeping;
pub mod cli;
mod config;
mod decide;
mod founders;
mod policy;
mod process;

pub use bookkeeping::Bookkeeper;
pub use config::{Config, KEY_PURPOSE, account_key};
pub use decide::{
    Approvals, Breach, Briefing, Chain, ChainBlock, ChainHead, Duty, FactChecker, Findings,
    Foothold, Keys, Mempool, Mirrored, OBJECTIONS_MAX, Observation, OpenBatch, Operator, Rival,
    Spending, StakeOutputStatus, Trust, TrustRecord, VetoShare, Vetoer, Wallet, open_batches,
};
pub use policy::Policy;
pub use process::{Conduct, Honest, Node, SigningLog, StakeOutputCount, main, run};
