//! Every spending path of the graph, played with real keys in one process.
//!
//! The same [`Story`] list is sent to a running Keelchain, checked against Bitcoin's consensus
//! engine and measured for the size table, so a path can't be in one and missing from another.
//! [`founding`] gives the same [`Cast`] a whole bridge in memory, and [`world`] plays it by hand.

mod cast;
mod forge;
pub mod founding;
mod ordinary_spends;
mod size_table;
mod stories;
mod story;
pub mod world;

pub use cast::{Cast, keypair};
pub use forge::{Keyring, SignatureSlot, forge_seal};
pub use ordinary_spends::{Argument, OrdinarySpend, Wrapping};
pub use size_table::size_table;
pub use stories::{first_sweep, stories};
pub use story::{Faucet, Step, Story, imaginary_faucet};
