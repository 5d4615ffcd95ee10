//! Proof that a sequencer signed two votes that contradict each other.

use std::collections::BTreeMap;

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{
    ConflictingNotarize, Finalize, Notarization, Notarize, Nullify, Proposal,
};
use commonware_consensus::types::View;
use commonware_cryptography::certificate::Attestation;
use commonware_cryptography::sha256::Digest;
use commonware_utils::Participant;
use serde::{Deserialize, Serialize};

use crate::committee::signature_bytes;
use crate::{Activity, Committee, Scheme, Seat};

/// Two votes of one sequencer in one view, which none signs together that is honest and has its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// Who signed them.
    pub sequencer: Seat,
    /// The epoch in which it held that seat.
    pub epoch: u64,
    /// Their view.
    pub view: u64,
    /// The votes.
    pub votes: [SignedVote; 2],
}

/// One side of a piece of [`Evidence`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedVote {
    /// What was voted for.
    #[serde(flatten)]
    pub ballot: Ballot,
    /// The ed25519 signature.
    #[serde(with = "const_hex::serde::no_prefix")]
    pub signature: [u8; 64],
}

/// What a vote says about its view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "vote", rename_all = "snake_case")]
pub enum Ballot {
    /// The block is valid.
    Notarize {
        /// The view of the block's parent.
        parent_view: u64,
        /// The block's digest.
        #[serde(with = "const_hex::serde::no_prefix")]
        block: [u8; 32],
    },
    /// The block is to be confirmed.
    Finalize {
        /// The view of the block's parent.
        parent_view: u64,
        /// The block's digest.
        #[serde(with = "const_hex::serde::no_prefix")]
        block: [u8; 32],
    },
    /// The rest of the turn is to be skipped.
    Nullify,
}

type Side = (Ballot, Attestation<Scheme>);

fn notarize(Notarize { proposal, attestation }: Notarize<Scheme, Digest>) -> Side {
    let Proposal { parent, payload, .. } = proposal;
    (Ballot::Notarize { parent_view: parent.get(), block: payload.0 }, attestation)
}

fn finalize(Finalize { proposal, attestation }: Finalize<Scheme, Digest>) -> Side {
    let Proposal { parent, payload, .. } = proposal;
    (Ballot::Finalize { parent_view: parent.get(), block: payload.0 }, attestation)
}

impl Evidence {
    /// Whether the votes are for two different blocks, which no honest sequencer signs.
    ///
    /// The only other pair is a vote to finalize and a vote to skip. An honest sequencer signs that
    /// pair if it lost the first vote with its disk, and Quay can't go on without the second.
    pub fn is_equivocation(&self) -> bool {
        self.votes.iter().all(|vote| vote.ballot != Ballot::Nullify)
    }

    /// The evidence in a conflict that the engine reported. Its signatures are not checked here.
    pub(crate) fn from_conflict(committee: &Committee, conflict: &Activity) -> Option<Self> {
        // The engine keeps the two votes private, and encodes them one after the other.
        let (first, second) = match conflict {
            Activity::ConflictingNotarize(both) => {
                let (first, second) = DecodeExt::decode(both.encode()).ok()?;
                (notarize(first), notarize(second))
            }
            Activity::ConflictingFinalize(both) => {
                let (first, second) = DecodeExt::decode(both.encode()).ok()?;
                (finalize(first), finalize(second))
            }
            Activity::NullifyFinalize(both) => {
                let (Nullify { attestation, .. }, second) =
                    DecodeExt::decode(both.encode()).ok()?;
                ((Ballot::Nullify, attestation), finalize(second))
            }
            _ => return None,
        };
        let signed = |(ballot, attestation): &Side| {
            Some(SignedVote {
                ballot: *ballot,
                signature: signature_bytes(&attestation.signature)?,
            })
        };
        Some(Self {
            sequencer: committee.seat_of(first.1.signer)?,
            epoch: committee.epoch(),
            view: conflict.view().get(),
            votes: [signed(&first)?, signed(&second)?],
        })
    }
}

/// Catches a sequencer that tells each peer only one thing, which the engine doesn't report: its
/// vote to this node differs from its vote inside a certificate that others made.
#[derive(Default)]
pub(crate) struct CrossCheck(BTreeMap<(View, Participant), Notarize<Scheme, Digest>>);

impl CrossCheck {
    /// The newest views' votes, of a few dozen sequencers.
    const VOTES_MAX: usize = 512;

    pub fn remember(&mut self, vote: &Notarize<Scheme, Digest>) {
        self.0.insert((vote.view(), vote.attestation.signer), vote.clone());
        if self.0.len() > Self::VOTES_MAX {
            self.0.pop_first();
        }
    }

    pub fn conflicts(&self, notarization: &Notarization<Scheme, Digest>) -> Vec<Activity> {
        let Notarization { proposal, certificate } = notarization;
        let votes = certificate.signers.iter().zip(&certificate.signatures);
        votes
            .filter_map(|(signer, signature)| {
                let told = self.0.get(&(proposal.view(), signer))?;
                (told.proposal != *proposal).then(|| {
                    let attestation = Attestation { signer, signature: signature.clone() };
                    let other = Notarize { proposal: proposal.clone(), attestation };
                    Activity::ConflictingNotarize(ConflictingNotarize::new(told.clone(), other))
                })
            })
            .collect()
    }
}
