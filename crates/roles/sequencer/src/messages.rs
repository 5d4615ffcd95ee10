//! What sequencers say on the channel for snapshots and handovers.

use quay_proof::{CertifiedHeader, MAX_HANDOVERS, SnapshotPiece};
use quay_state::{QuayHeight, Subtrie, codec};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Question(u64, Question),
    Answer(u64, Answer),
    /// The newest epoch that the sender knows. A peer that knows more sends the handovers since.
    Epoch(u64),
    Handovers(
        #[serde(deserialize_with = "codec::at_most::<MAX_HANDOVERS, _, _>")] Vec<CertifiedHeader>,
    ),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    Offer,
    Piece { height: QuayHeight, subtrie: Subtrie },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Offer(Box<CertifiedHeader>),
    Piece(SnapshotPiece),
    Unavailable,
}
