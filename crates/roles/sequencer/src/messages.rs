//! What sequencers say on the channel for snapshots, missed blocks and handovers.

use quay_proof::{CertifiedHeader, MAX_HANDOVERS, SnapshotPiece};
use quay_state::{Blob, QuayHeight, Subtrie, codec};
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
    Height,
    Runs { after: QuayHeight },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Offer(Box<CertifiedHeader>),
    Piece(SnapshotPiece),
    Unavailable,
    Height(QuayHeight),
    /// An encoded list of runs, which is decoded only if it was asked for.
    Runs(Blob),
}
