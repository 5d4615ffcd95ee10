//! Following Quay with no vote: every certificate is checked, and every block executed, unless
//! an operator has [wanted](Wanted) a light replica.
//!
//! A node [opens](open_replica) its replica, and [`follow()`] keeps that up to date. A [`Forwarder`]
//! passes its callers' requests on to the sequencers. Relays, operators, lenders and sequencers that
//! wait for a seat all do this. A command that needs the state only once can [`download`] it.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod archiving;
mod attested;
mod copy;
mod feeder;
mod follow;
mod forward;
mod freshness;
mod holders;
mod kinds;
mod lineage;
mod mending;
mod opening;
mod showing;
mod syncing;
mod trouble;
mod upkeep;

pub use archiving::keep_archive;
pub use follow::{download, download_newest, follow, follow_into, follow_sharing};
pub use forward::Forwarder;
pub use holders::OtherNodes;
pub use indexer::LeafStore;
pub use kinds::Wanted;
pub use mending::{Sources, keep_whole};
pub use opening::{open_replica, read_genesis};
pub use trouble::Stopped;
pub use upkeep::{expect_blocks, heed_rules, keelchain_known};
