//! Schnorr signatures over batches of messages: by one key, or by many together with MuSig2.
//!
//! A MuSig2 session has two rounds and one aggregator, whom nobody has to trust:
//!
//! ```text
//! each signer                       aggregator
//! Batch::begin        ── Nonces ──▶ Aggregator::add_nonces
//!                     ◀─ AggregatedNonces ── aggregate_nonces
//! SecretNonces::sign  ── Shares ──▶ add_shares
//! Batch::verify       ◀─ signatures ──────── finish
//! ```
//!
//! [`frost`] has the same two rounds, for a key that any quorum of its holders can sign with.
//!
//! [`shared`] makes keys whose whole secret several members hold.
//!
//! Nothing here does I/O. The caller must know who really sent each message.

mod aggregator;
mod batch;
mod error;
pub mod frost;
mod key_set;
pub mod shared;
mod signer;
mod single;
mod tweaks;
mod wire;

use std::sync::LazyLock;

use bitcoin::secp256k1::{All, Secp256k1};
pub use bitcoin::secp256k1::{Keypair, XOnlyPublicKey, schnorr::Signature};

pub use aggregator::Aggregator;
pub use batch::{Batch, SigningBatchId};
pub use error::Error;
pub use key_set::KeySet;
pub use secp256k1::musig::PUBNONCE_SERIALIZED_SIZE as NONCE_BYTES;
pub use signer::{SecretNonces, entropy};
pub use single::{Message, sign, verify};
pub use wire::{AggregatedNonces, Nonces, Shares};

/// The process's one context for the `bitcoin` crate's curve operations.
pub static SECP: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);
