//! The rows about attestations.

use bitcoin::secp256k1::{Keypair, schnorr::Signature};
use params::KeelHeight;
use serde::{Deserialize, Serialize};
use tx_graph::{OperatorId, RosterId};

use crate::bridge::{BridgeRefusal, Member, RosterVersion, Statement};
use crate::{Digest, QuayHeight};

/// The block that an attestation is about.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttestationTarget {
    /// Its height.
    pub height: QuayHeight,
    /// Its digest.
    pub digest: Digest,
    /// The bridge log's hash after it.
    pub bridge_log: Digest,
    /// The roster after it. Only an operator of that roster can attest to it.
    pub roster: RosterId,
    /// The newest Keelchain block that it takes as buried.
    pub buried: KeelHeight,
}

impl AttestationTarget {
    /// Signs the target. `roster` may be any version of the bridge's roster.
    pub fn sign(&self, roster: &RosterVersion, keypair: &Keypair) -> Signature {
        roster.sign(keypair, self.statement())
    }

    fn statement(&self) -> Statement {
        Statement::Attest(Digest::of("bridge/attestation-target", self))
    }
}

/// An operator's word that it has checked a block, and that the blocks before are checked too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The block.
    pub target: AttestationTarget,
    /// The attester.
    pub operator: OperatorId,
    /// By the attester's Keelchain key.
    pub signature: Signature,
}

impl Attestation {
    /// Checks the signature against the target's roster. A captured Quay can write any roster into its
    /// rows, so an operator takes `roster` from its own [`RosterChain`](crate::bridge::RosterChain).
    pub fn verify(&self, roster: &RosterVersion) -> Result<(), BridgeRefusal> {
        let is_seated = roster.roster().operators.contains_key(&self.operator);
        let key = roster.key_of(Member::Operator(self.operator)).filter(|_| is_seated);
        let key = key.ok_or(BridgeRefusal::NotSitting)?;
        roster.check_signed(&key, self.target.statement(), &self.signature)
    }
}

/// What Quay has yet to have attested.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attesting {
    pub(super) pending: Option<PendingTarget>,
    /// How soon the blocks since the last target call for another.
    pub(super) urgency: Urgency,
    /// The size of all blocks so far, in whole strides.
    pub(super) strides: u64,
    /// The same, at the attested block.
    pub(super) attested_strides: u64,
}

/// A target that nobody has attested to yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PendingTarget {
    pub(super) height: QuayHeight,
    /// The block's digest and the bridge log's hash. No state can hold its own, so the next block
    /// fills these in.
    pub(super) hashes: Option<(Digest, Digest)>,
    pub(super) roster: RosterId,
    pub(super) buried: KeelHeight,
    pub(super) strides: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Urgency {
    #[default]
    Idle,
    AtNextKeelchainBlock,
    Now,
}
