//! Calling and following Keelchain.
//!
//! [`Client`] and [`Follower`] use only calls that Bitcoin Core has too. [`Controls`] drives the
//! simulation, and is for tests alone.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod branch;
mod client;
mod controls;
mod endpoint;
mod error;
mod follower;
mod handoff;
mod login;
mod mempool;
mod nodes;
mod submit;
mod transport;
mod types;
mod urls;

pub use branch::Branch;
pub use client::Client;
pub use controls::{BestChainTimes, Controls, Link, MiningPace, Quirks, Reorg, Reorged};
pub use error::{Error, Refusal, faults};
pub use follower::{Connected, Event, Follower, Mode};
pub use handoff::{BlockGiver, BlockTaker};
pub use login::Cookie;
pub use mempool::Glance;
pub use types::{
    Activity, Coin, HeaderInfo, Located, MempoolEntry, RpcBlockId, Scan, Spender, Unspent,
};
pub use urls::NodeUrls;

/// The network of Keelchain's addresses.
pub const NETWORK: bitcoin::Network = bitcoin::Network::Regtest;
