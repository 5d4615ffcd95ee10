//! Attestations: one operator's signed word that a Quay block follows from the genesis.
//!
//! A certificate shows only that a quorum of sequencers signed a state. An operator that didn't execute
//! the blocks draws on the vault only once another has, and has attested. With the veto on, Quay asks
//! for no attestations and takes none.
//!
//! Quay asks for one block at a time, its *target* (`targets`). `rota` says who is to answer.
//!
//! | from | when | to |
//! | --- | --- | --- |
//! | no target | a block approves a draw on the vault, an operator asks, a sequencer reports a restart, or 64 MiB of blocks have passed | that block is the target |
//! | no target | a block brings a Keelchain block, after some activity | that block is the target |
//! | a target | a sitting operator signs it | attested, in place of the last attestation |
//! | a target | the roster changes | that block is the target |
//!
//! # Invariants
//!
//! Kept by the transitions:
//! - The target is above the attested block, and names the present roster.
//! - An attestation is no activity, so it causes no further target.
//!
//! `journal/trust-in-quay.md` has the design.

mod rota;
mod rows;
mod targets;

pub use rows::{Attestation, AttestationTarget, Attesting};
