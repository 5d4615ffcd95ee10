//! What can go wrong, grouped by who has to act on it.

#![allow(missing_docs, reason = "each variant's message describes it and its fields")]

use quay_proof::ProofError;
use quay_state::bridge::UnknownRules;
use quay_state::{Digest, EntryError, GenesisError, InvalidBody, QuayHeight, codec::DecodeError};

/// Why a block is not a valid child of its parent.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum InvalidBlock {
    #[error("its height or parent digest doesn't follow its parent")]
    NotAChild,
    #[error("it is dated before its parent")]
    TimeReversed,
    #[error("its body is not the one that its header names")]
    WrongBody,
    #[error("a request's signature is bad")]
    BadSignature,
    #[error(transparent)]
    Body(#[from] InvalidBody),
    #[error("its header misstates the resulting state or outcomes")]
    WrongResult,
    #[error("its entry in the bridge log can't be applied: {0}")]
    BadEntry(#[from] EntryError),
}

/// Why the disk can't be used.
#[derive(Debug, Clone, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Disk(#[from] store::Error),
    #[error("can't write a checkpoint: {0}")]
    Checkpoint(String),
    #[error(
        "the blocks and checkpoint files are from another network, or don't fit together \
         (move both away, and the node syncs afresh): {0}"
    )]
    Damaged(String),
    #[error("its blocks are intact, but too new: {0}")]
    TooNew(#[from] UnknownRules),
    #[error("its node is running: stop it, and run this again")]
    Running,
    #[error(
        "it is a light operator's, which has no accounts: use a sequencer's, a relay's or a full operator's"
    )]
    Light,
    #[error(transparent)]
    Io(std::sync::Arc<std::io::Error>),
    #[error("only a devnet's node may set `pretend_rules`")]
    Pretending,
    #[error(transparent)]
    Genesis(#[from] GenesisError),
}

impl StoreError {
    pub(crate) fn damaged(reason: impl ToString) -> Self {
        Self::Damaged(reason.to_string())
    }
}

impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> Self {
        Self::Io(error.into())
    }
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        Self::damaged(error)
    }
}

/// Why blocks or a snapshot were not taken.
#[derive(Debug, Clone, thiserror::Error)]
pub enum ConfirmError {
    #[error("the blocks are not certified: {0}")]
    Unproven(#[from] ProofError),
    #[error("the blocks start at {first}, but the head is at {head}")]
    Gap { head: QuayHeight, first: QuayHeight },
    #[error("Quay has forked: {ours} and {theirs} are both certified at height {height}")]
    Conflict { height: QuayHeight, ours: Digest, theirs: Digest },
    #[error("the sequencers certified an invalid block at height {height}: {reason}")]
    Invalid { height: QuayHeight, reason: InvalidBlock },
    #[error("the sequencers certified a state at height {0} that no blocks could have led to")]
    Rewritten(QuayHeight),
    #[error("the state at height {0} is from a node that runs the earlier release")]
    EarlierRules(QuayHeight),
    #[error("the blocks are for a full replica and this is a light one, or the reverse")]
    OtherKind,
    #[error(transparent)]
    UnknownRules(#[from] UnknownRules),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl ConfirmError {
    /// Whether the replica has stopped, and an alarm is due. Otherwise the fault is the sender's,
    /// and another peer may do better.
    pub fn is_fatal(&self) -> bool {
        !matches!(
            self,
            Self::Unproven(_) | Self::Gap { .. } | Self::EarlierRules(_) | Self::OtherKind
        )
    }
}

/// Why old blocks can't be served.
#[derive(Debug, Clone, thiserror::Error)]
pub enum HistoryError {
    #[error("blocks below height {oldest} are no longer kept")]
    Pruned { oldest: QuayHeight },
    /// A sequencer that was away fetches the blocks that it missed without their certificates.
    /// Those that voted for them have certificates in between.
    #[error("this node has no certificate near enough to height {0}")]
    LongRun(QuayHeight),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Why a snapshot can't be served, or can't be believed.
#[derive(Debug, Clone, thiserror::Error)]
pub enum SnapshotError {
    #[error("no snapshot is held at height {0}")]
    NotHeld(QuayHeight),
    #[error("the snapshot's header is not certified: {0}")]
    Unproven(#[from] ProofError),
    #[error(transparent)]
    Entry(#[from] EntryError),
    #[error("the state has no such subtrie, or it is not wanted")]
    NoSuchSubtrie,
    #[error("a piece doesn't have the hash that the root gives it")]
    FalsePiece,
    #[error("no peer gives the rest of the snapshot")]
    NoPeers,
    #[error("the snapshot comes too slowly")]
    TooSlow,
    #[error("the snapshot is larger than its header says")]
    TooLarge,
    #[error("the snapshot's entries don't have the root in its header")]
    WrongRoot,
}
