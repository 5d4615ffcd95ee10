//! Why something was not converted.

use std::{io, path::PathBuf};

use quay_proof::ProofError;
use quay_state::{EntryError, QuayHeight, codec::DecodeError};
use replica::StoreError;

/// Why something was not converted. The old files are as they were.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum Error {
    #[error(
        "it holds block {held}, which is above the final state's {last}: \
         halt Quay, and take the final state from a node that has every block"
    )]
    Ahead { held: QuayHeight, last: QuayHeight },
    #[error("the final state doesn't follow from the blocks that this node holds")]
    Unrelated,
    #[error("it holds this release's copy of Quay already")]
    Current,
    #[error(
        "it has both this release's files and an earlier release's, as when a backup is poured \
         over a converted folder: restore the backup into an empty folder"
    )]
    Mixed,
    #[error("can't use the final state {}: {reason}", file.display())]
    Unreadable { file: PathBuf, reason: String },
    #[error("the final state is false: its header is not certified: {0}")]
    Uncertified(#[from] ProofError),
    #[error("the final state is false: its entries don't have the root in its header")]
    WrongRoot,
    #[error("a converted row is not one of today's: {0}")]
    Row(#[from] EntryError),
    #[error("an earlier release's row or block can't be read: {0}")]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Disk(#[from] store::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}
