//! A quorum of sequencers' votes to confirm a block.
//!
//! These are the consensus engine's own finalize votes. Their message is short enough to spell out
//! here, so that a client needn't link the engine; the sequencer's tests check that the two agree.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};

use ed25519_zebra::{SigningKey, VerificationKeyBytes, batch};
use quay_state::{AccountId, Digest, Network, QuayHeight, SequencerIndex, Signature, codec};
use serde::{Deserialize, Serialize};

use crate::Committees;

/// More certificates than a follower's client reads ahead of its replica.
const PASSED_KEPT: usize = 128;

/// Proof that a block, and so every block before it, is confirmed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// How many handovers came before the block.
    pub epoch: u64,
    /// The engine's view in which the block was proposed.
    pub view: u64,
    /// The view of its parent.
    pub parent_view: u64,
    /// In ascending order of sequencer.
    pub signatures: Vec<(SequencerIndex, Signature)>,
}

/// Why a certificate proves nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum CertificateError {
    #[error("the certificate has {votes} votes, and needs {quorum}")]
    TooFewVotes { votes: usize, quorum: usize },
    #[error("the certificate's votes are repeated or out of order")]
    Unordered,
    #[error("there is no sequencer {0}")]
    UnknownSequencer(SequencerIndex),
    #[error("a vote is forged, or is for another block or network")]
    BadSignature,
    #[error("no handover to epoch {0} is known")]
    UnknownEpoch(u64),
    #[error("the committee of epoch {0} did not sit at that height")]
    OutOfOffice(u64),
}

/// How many sequencers confirm a block: 9 of 12, or 3 of 4.
pub fn quorum(network: &Network) -> usize {
    params::quorum(network.sequencers.len())
}

/// What the engine puts in front of every vote, so that a vote is void on any other network.
pub fn vote_namespace(network: &Network) -> Vec<u8> {
    [b"ferrybridge/quay/vote".as_slice(), &network.id.0].concat()
}

/// Whether each key signed `message`. A follower's client and its replica take nothing on trust, and
/// so ask the same in turn. The answer depends on the arguments alone, so the last few are remembered.
fn are_signed(message: &[u8], votes: &[(AccountId, Signature)]) -> bool {
    static PASSED: Mutex<VecDeque<Digest>> = Mutex::new(VecDeque::new());
    let passed = || PASSED.lock().unwrap_or_else(PoisonError::into_inner);
    let question = Digest::of("quay/votes", &(message, votes));
    if passed().contains(&question) {
        return true;
    }
    let mut verifier = batch::Verifier::new();
    for (key, signature) in votes {
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        verifier.queue((key.0.into(), signature, message));
    }
    let are_signed = verifier.verify(rand::rng()).is_ok();
    if are_signed {
        let mut passed = passed();
        passed.push_front(question);
        passed.truncate(PASSED_KEPT);
    }
    are_signed
}

impl Certificate {
    /// Checks that a quorum of its epoch confirmed the header whose digest is `block`.
    pub fn verify(
        &self,
        committees: &impl Committees,
        block: &Digest,
    ) -> Result<(), CertificateError> {
        let keys = committees.keys(self.epoch).ok_or(CertificateError::UnknownEpoch(self.epoch))?;
        let network = committees.network();
        let (votes, quorum) = (self.signatures.len(), quorum(network));
        if votes < quorum.max(1) {
            return Err(CertificateError::TooFewVotes { votes, quorum });
        }
        if !self.signatures.is_sorted_by(|(before, _), (after, _)| before < after) {
            return Err(CertificateError::Unordered);
        }
        let message = self.message(network, block);
        let votes = self.signatures.iter().map(|&(index, signature)| {
            let key = keys.get(usize::from(index.0));
            Ok((*key.ok_or(CertificateError::UnknownSequencer(index))?, signature))
        });
        let are_signed = are_signed(&message, &votes.collect::<Result<Vec<_>, _>>()?);
        are_signed.then_some(()).ok_or(CertificateError::BadSignature)
    }

    /// The votes of the newest committee's keys with these seeds, for tests and cheats that need a
    /// chain without an engine. A seed that is no sequencer's is left out.
    pub fn sign(
        committees: &impl Committees,
        block: &Digest,
        view: u64,
        seeds: &[[u8; 32]],
    ) -> Self {
        let (epoch, parent_view) =
            (committees.epoch_at(QuayHeight(u64::MAX)), view.saturating_sub(1));
        let mut signed = Self { epoch, view, parent_view, signatures: Vec::new() };
        let message = signed.message(committees.network(), block);
        let seats = || (0..=u8::MAX).zip(committees.keys(epoch).unwrap_or_default());
        signed.signatures.extend(seeds.iter().filter_map(|&seed| {
            let key = SigningKey::from(seed);
            let account = AccountId(VerificationKeyBytes::from(&key).into());
            let (seat, _) = seats().find(|(_, seated)| **seated == account)?;
            Some((SequencerIndex(seat), Signature(key.sign(&message).to_bytes())))
        }));
        signed.signatures.sort_unstable();
        signed
    }

    /// The engine writes lengths and integers as varints, as the ledger's codec does.
    fn message(&self, network: &Network, block: &Digest) -> Vec<u8> {
        let namespace = [vote_namespace(network).as_slice(), b"_FINALIZE"].concat();
        codec::encode(&(namespace, self.epoch, self.view, self.parent_view, block.0))
    }
}
