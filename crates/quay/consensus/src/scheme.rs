//! commonware's ed25519 votes, with the rejoin rule in front of the key.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use commonware_consensus::simplex::scheme::Namespace;
use commonware_consensus::simplex::types::Subject;
use commonware_cryptography::Digest;
use commonware_cryptography::certificate::{
    self, AssemblyError, Attestation, Membership, Verification, Verifier, verify_then_assemble,
};
use commonware_cryptography::ed25519::certificate::{Certificate, Generic};
use commonware_cryptography::ed25519::{PublicKey, Signature};
use commonware_parallel::Strategy;
use commonware_utils::N3f1;
use commonware_utils::iter::NonEmpty;
use commonware_utils::ordered::Set;
use rand_core::CryptoRng;

use crate::rejoin::Guard;
use crate::{Committee, Member};

type Ed25519 = Generic<Namespace>;

/// Whether the key has signed a vote that the log has yet to save. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct UnsavedVote(Arc<AtomicBool>);

impl UnsavedVote {
    pub fn note(&self) {
        self.0.store(true, SeqCst);
    }

    pub fn take(&self) -> bool {
        self.0.swap(false, SeqCst)
    }
}

/// The last view that the key has voted to skip. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct LastSkip(Arc<AtomicU64>);

impl LastSkip {
    pub fn view(&self) -> u64 {
        self.0.load(SeqCst)
    }
}

/// How votes are signed and checked. Every vote of a sequencer is signed here and nowhere else.
#[derive(Clone, Debug)]
pub struct Scheme {
    ed25519: Ed25519,
    guard: Guard,
    unsaved_vote: UnsavedVote,
    last_skip: LastSkip,
}

impl Scheme {
    /// A scheme that checks votes and signs none.
    pub fn verifier(committee: &Committee) -> Self {
        let ed25519 = Ed25519::verifier(committee.namespace(), committee.participants().clone());
        let (guard, unsaved_vote, last_skip) = Default::default();
        Self { ed25519, guard, unsaved_vote, last_skip }
    }

    pub(crate) fn signer(
        Member { committee, key, .. }: &Member,
        guard: Guard,
        unsaved_vote: UnsavedVote,
        last_skip: LastSkip,
    ) -> Self {
        let participants = committee.participants().clone();
        let ed25519 = Ed25519::signer(committee.namespace(), participants, key.clone())
            .expect("a member's key is in its committee");
        Self { ed25519, guard, unsaved_vote, last_skip }
    }
}

impl Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PublicKey;
    type Certificate = Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Self::Subject<'_, D>,
        certificate: &Certificate,
        strategy: &impl Strategy,
    ) -> bool {
        self.ed25519.verify_certificate::<Self, _>(rng, subject, certificate, strategy)
    }

    fn is_batchable() -> bool {
        Ed25519::is_batchable()
    }

    fn max_certificate_size(participants: u32) -> usize {
        Ed25519::max_certificate_size(participants)
    }

    fn certificate_codec_config(&self) -> usize {
        self.ed25519.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> usize {
        Ed25519::certificate_codec_config_unbounded()
    }
}

impl certificate::Scheme for Scheme {
    type Signature = Signature;

    fn me(&self) -> Option<Membership> {
        self.ed25519.signer_index().map(Membership::Signer)
    }

    fn participants(&self) -> &Set<PublicKey> {
        &self.ed25519.participants
    }

    fn sign<D: Digest>(&self, subject: Self::Subject<'_, D>) -> Option<Attestation<Self>> {
        let allowed = match subject {
            Subject::Nullify { round } => self.guard.may_skip(round.view()),
            Subject::Notarize { proposal } | Subject::Finalize { proposal } => {
                self.guard.may_endorse(proposal.round.view())
            }
        };
        if allowed && let Subject::Nullify { round } = subject {
            self.last_skip.0.store(round.view().get(), SeqCst);
        }
        allowed.then(|| self.ed25519.sign(subject)).flatten().inspect(|_| self.unsaved_vote.note())
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Self::Subject<'_, D>,
        attestation: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        self.ed25519.verify_attestation(subject, attestation)
    }

    fn verify_attestations<R, D, I>(
        &self,
        rng: &mut R,
        subject: Self::Subject<'_, D>,
        attestations: I,
        strategy: &impl Strategy,
    ) -> Verification<Self>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>>,
    {
        self.ed25519.verify_attestations(rng, subject, attestations, strategy)
    }

    fn optimistic_assemble<'a, R, D, I, J>(
        &self,
        rng: &mut R,
        subject: Self::Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Certificate, Verification<Self>>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        verify_then_assemble::<Self, _, D, _, _>(self, rng, subject, pending, verified, strategy)
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        attestations: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Certificate, AssemblyError> {
        self.ed25519.assemble::<Self, _>(attestations)
    }

    fn is_attributable() -> bool {
        Ed25519::is_attributable()
    }
}
