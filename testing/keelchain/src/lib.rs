//! Keelchain: a simulated base ledger with Bitcoin's formats, a limited script and a real fee
//! market. It knows nothing of the bridge.
//!
//! [`Ledger`] is all of its rules, with no I/O and no clock. [`Node`] adds a disk, a miner that
//! keeps a pace or other nodes to follow, Bitcoin Core's JSON-RPC, and test controls on a second port.
//!
//! ```
//! let node = keelchain::Node::start(keelchain::Config::for_tests())?;
//! println!("calls go to {}, controls to {}", node.rpc_url(), node.control_url());
//! # Ok::<(), keelchain::NodeError>(())
//! ```

pub mod chain;
mod encoding;
mod error;
mod gossip;
mod ledger;
pub mod mempool;
mod network;
mod node;
mod rejection;
mod rpc;
pub mod script;
mod service;
mod transaction;

pub use error::NodeError;
pub use ledger::{
    FaucetError, Ledger, PackageOutcome, Purse, Reorg, ReorgError, Rules, Strangers, Submission,
};
pub use mempool::Floor;
pub use node::{Config, Node};
pub use rejection::Rejection;
pub use service::Spacing;
pub use transaction::{Candidate, Prepared, Verified};
