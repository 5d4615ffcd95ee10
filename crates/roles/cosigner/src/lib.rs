//! Signing over the network, for operators and sequencers alike.
//!
//! A caller only ever names something in Quay's state. The signer derives the transactions from its
//! own confirmed copy, and checks them against its own view of Keelchain.
//!
//! ```text
//! Peers ──TLS───▶ routes ──▶ SignerService ──▶ Cosigner
//! asks            who asks   waits             decides and signs, with no I/O
//! ```
//!
//! `journal/signing-rounds.md` says why the rounds have this shape.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod attendance;
mod call;
pub mod checks;
mod cosigner;
pub mod duties;
mod ejections;
mod envelope;
mod feed;
mod funding;
mod part;
pub mod payout_relay;
mod peers;
mod refusal;
mod resolver;
mod routes;
mod scheme;
mod seals;
mod session;
mod signer_service;
mod signing_store;
pub mod stopping;
pub mod takes;
pub mod twins;
mod work;
mod workers;

pub use call::{Answer, Call};
pub use cosigner::Cosigner;
pub use ejections::Ejections;
pub use envelope::{Envelope, Identity, keypair};
pub use feed::Feed;
pub use funding::Funding;
pub use part::{Part, graph_batch};
pub use peers::{CallError, Peers, member_client};
pub use refusal::Refusal;
pub use resolver::Resolver;
pub use routes::{credentials, routes};
pub use scheme::{Collector, Task, by_key};
pub use seals::SealError;
pub use signer_service::{Respond, SignerService};
pub use signing_store::{SignedGraph, SigningStore};
pub use workers::Workers;
