//! What sequencers say on the channel for snapshots and handovers.

use ledger::{Blob, Height};
use quay_proof::{CertifiedHeader, SnapshotChunk};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Question(u64, Question),
    Answer(u64, Answer),
    /// The newest that the sender knows. A peer that knows more sends the handovers since.
    Epoch(u64),
    Handovers(Vec<CertifiedHeader>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    Offer,
    Chunk { height: Height, after: Option<Blob> },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Offer(Box<CertifiedHeader>),
    Chunk(SnapshotChunk),
    Unavailable,
}
