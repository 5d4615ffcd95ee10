//! Checks what a Quay node says, with no I/O and no copy of the state.
//!
//! A [`Succession`] proves who the sequencers are, their [`Certificate`] proves a header,
//! and a header's roots prove values and outcomes. A proof says nothing of how recent it is: the
//! caller compares its height with the last that it saw.

mod answers;
mod certificate;
mod chain;
mod committees;
mod error;
mod invoice;
mod light;
mod piece;
mod succession;
mod trie;

pub use answers::{MAX_KEYS, ProvenOutcome, ProvenOutcomes, ProvenRead, ProvenValue};
pub use certificate::{Certificate, CertificateError, quorum, vote_namespace};
pub use chain::{
    AnyRun, CertifiedHeader, MAX_CHUNK_BYTES, MAX_CHUNK_ENTRIES, MAX_RUN_BYTES, Run, SnapshotChunk,
};
pub use committees::Committees;
pub use error::ProofError;
pub use invoice::{BadInvoiceProof, InvoiceProof};
pub use light::{LightBlock, LightRun};
pub use piece::SnapshotPiece;
pub use succession::{MAX_HANDOVERS, Succession};
pub use trie::{Hasher, Leaf, Proof};
