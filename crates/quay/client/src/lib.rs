//! A client of Quay that checks every answer and trusts no single node.
//!
//! Whatever a [`Client`] returns is [`Proven`] by a quorum's certificate. It remembers the highest
//! block that it has seen, its *floor*, and takes no read from below it, so it always sees its own
//! accepted requests. A node that is down, slow, behind or lying costs time, never a wrong answer.
//!
//! ```no_run
//! # use {quay_state::*, quay_client::*};
//! # async fn pay(network: Network, key: AccountKey, shop: AccountId) -> Result<(), Error> {
//! let client = Client::new(network, ["http://10.0.0.1:7000", "http://10.0.0.2:7000"])?;
//! let wallet = client.signer(key);
//! let outcome = client.transfer(&wallet, shop, Amount::from_sat(5_000)).await?;
//! assert!(outcome.value.is_accepted());
//! let left = client.account(&wallet.id()).await?.value.balance;
//! # Ok(()) }
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod archive;
mod bandwidth;
mod blocks;
mod checkpoints;
mod client;
mod error;
mod evidence;
mod forecast;
mod handovers;
mod heads;
mod hedging;
mod holders;
mod invoices;
mod locks;
mod nodes;
mod options;
mod patience;
mod race;
mod reader;
mod reads;
mod rest;
mod sealed;
mod shared;
mod snapshot;
mod submit;
mod submitter;
mod tally;
mod transport;
mod waking;
pub mod wire;

pub use archive::{Found, Lookup};
pub use blocks::Blocks;
pub use checkpoints::CheckpointOffer;
pub use client::{Client, wall_clock_ms};
pub use error::{Error, Fork};
pub use evidence::{Evidence, Proven};
pub use holders::Holder;
pub use options::Options;
pub use snapshot::{SnapshotDownload, SnapshotSources};
