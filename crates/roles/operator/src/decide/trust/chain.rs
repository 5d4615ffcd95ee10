//! What [`Trust`](super::Trust) is shown of the operator's replica.

use params::KeelHeight;
use quay_state::{
    Digest, QuayHeight, State,
    bridge::{AttestationTarget, Facts},
};
use serde::{Deserialize, Serialize};
use tx_graph::RosterId;

/// The blocks that a replica has executed, or has applied if it is light.
pub trait Chain {
    /// Some of the blocks that directly follow `height`, in order. It is empty if the replica skipped
    /// or has dropped the first of them.
    fn blocks_after(&self, height: QuayHeight) -> Vec<ChainBlock>;

    /// The parent that the block after `height` names, if the replica has that block.
    fn parent_after(&self, height: QuayHeight) -> Option<Digest> {
        self.blocks_after(height).first().map(|child| child.parent)
    }

    /// The digest of the block at `height` and the state after it, if that was a recent target of
    /// attestation.
    fn target_state(&self, height: QuayHeight) -> Option<(Digest, State)>;
}

/// A block, without its requests.
#[derive(Debug, Clone)]
pub struct ChainBlock {
    /// Its height.
    pub height: QuayHeight,
    /// Its parent's digest.
    pub parent: Digest,
    /// Its own.
    pub digest: Digest,
    /// What it says of Keelchain.
    pub facts: Option<Facts>,
}

/// A replica's newest block.
#[derive(Clone, Copy)]
pub struct ChainHead<'a> {
    /// Its height.
    pub height: QuayHeight,
    /// Its digest.
    pub digest: Digest,
    /// The state after it.
    pub state: &'a State,
    /// Whether the replica has every block from before the operator started.
    pub is_caught_up: bool,
}

/// A trusted block, from which an operator can go on checking.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Foothold {
    /// Its height.
    pub height: QuayHeight,
    /// Its digest.
    pub digest: Digest,
    /// The roster after it.
    pub roster: RosterId,
    /// The newest Keelchain block that it takes as buried.
    pub buried: KeelHeight,
}

impl Foothold {
    /// The genesis, whose digest is never compared.
    pub const GENESIS: Self = Self {
        height: QuayHeight::GENESIS,
        digest: Digest([0; 32]),
        roster: RosterId(0),
        buried: KeelHeight(0),
    };

    pub(super) fn at(ChainHead { height, digest, state, .. }: ChainHead) -> Self {
        Self { height, digest, roster: state.roster_id(), buried: state.keelchain().buried.height }
    }

    pub(super) fn attested(target: &AttestationTarget) -> Self {
        let AttestationTarget { height, digest, roster, buried, .. } = *target;
        Self { height, digest, roster, buried }
    }

    /// Whether `target` is no older than this block by any measure. Captors choose Quay's heights, so
    /// they could otherwise use the key of an operator that has left, or an attestation from a fork
    /// that they froze before the thief spent its coins.
    pub(super) fn may_precede(&self, target: &AttestationTarget) -> bool {
        self.height <= target.height && self.roster <= target.roster && self.buried <= target.buried
    }
}
