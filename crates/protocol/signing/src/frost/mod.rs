//! FROST (RFC 9591): one ordinary signature, from any `threshold` of a key's holders.
//!
//! The arithmetic is `frost-secp256k1-tr`'s. This module batches it, puts it on the same wire as
//! MuSig2, and keeps all that a member must remember in public, so that its own key is enough to
//! come back from an empty disk.
//!
//! ```text
//! once:        Formation ──▶ Group ──(a member's own key)──▶ KeyShare
//! a newcomer:  Repair ──▶ Heir ──▶ Group::with_heirs
//! each batch:  Batch::begin ──▶ SecretNonces::sign, with an Aggregator between the rounds
//! ```

mod aggregator;
mod formation;
mod group;
mod heir;
mod members;
mod nonces;
mod repair;
mod signer;
#[cfg(test)]
mod tests;
mod transcript;

pub use aggregator::Aggregator;
pub use formation::{Contribution, Formation};
pub use group::{Group, KeyShare};
pub use heir::Heir;
pub use repair::{Repair, RepairMessage};
pub use signer::{Batch, SecretNonces};
