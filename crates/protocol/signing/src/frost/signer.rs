//! What a quorum signs in one session, and a signer's side of it.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{TapSighash, hashes::Hash};
use frost_secp256k1_tr::{
    Identifier, SigningPackage,
    round1::{self, SigningNonces},
    round2,
};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use super::{
    Group, KeyShare,
    nonces::{PublicNonce, WHOLE_BYTES},
};
use crate::{
    AggregatedNonces, Error, Nonces, Shares, SigningBatchId, XOnlyPublicKey, key_set::tagged_hash,
    wire,
};

/// Sighashes that one quorum of a group signs in one session, for scripts that name the group's
/// key. All of that quorum must answer both rounds. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Batch {
    pub(super) id: SigningBatchId,
    pub(super) group: Arc<Group>,
    pub(super) signers: Arc<BTreeMap<XOnlyPublicKey, Identifier>>,
    pub(super) sighashes: Arc<[TapSighash]>,
}

/// A signer's secret nonces for one batch. Like [`crate::SecretNonces`], they can't be cloned,
/// printed or saved, and signing consumes them.
pub struct SecretNonces {
    batch: Batch,
    share: Arc<KeyShare>,
    secrets: Vec<SigningNonces>,
    public: Nonces,
}

impl Batch {
    /// Each signer builds the batch from sighashes that it derived itself, never from a peer's.
    pub fn new(
        group: Arc<Group>,
        signers: impl IntoIterator<Item = XOnlyPublicKey>,
        sighashes: Vec<TapSighash>,
    ) -> Result<Self, Error> {
        let numbered = signers.into_iter().map(|key| Ok((key, group.number(&key)?)));
        let signers = numbered.collect::<Result<BTreeMap<_, _>, Error>>()?;
        let threshold = group.holders().threshold;
        if signers.len() != usize::from(threshold) {
            return Err(Error::Threshold { signers: signers.len(), threshold });
        }
        let keys = signers.keys().map(XOnlyPublicKey::serialize);
        let contents = keys.chain(sighashes.iter().map(|sighash| sighash.to_byte_array()));
        let contents: Vec<_> = contents.flatten().collect();
        let id = tagged_hash("ferrybridge/frost/batch", &[&group.key().serialize(), &contents]);
        Ok(Self {
            id: SigningBatchId(id),
            group,
            signers: signers.into(),
            sighashes: sighashes.into(),
        })
    }

    /// Whose key the signatures will be under.
    pub fn group(&self) -> &Group {
        &self.group
    }

    /// Round one: draws a fresh random nonce for each sighash. Whoever can make `entropy` repeat
    /// learns the share.
    pub fn begin(
        &self,
        share: Arc<KeyShare>,
        entropy: impl Fn() -> [u8; 32],
    ) -> Result<(SecretNonces, Nonces), Error> {
        if share.group != self.group.key() || !self.signers.contains_key(&share.member) {
            return Err(Error::NotASigner(share.member));
        }
        let mut random = ChaCha20Rng::from_seed(entropy());
        let (mut secrets, mut bytes) = (Vec::new(), Vec::new());
        for _ in self.sighashes.iter() {
            let (secret, public) = round1::commit(share.package.signing_share(), &mut random);
            secrets.push(secret);
            bytes.extend(public.hiding().serialize()?);
            bytes.extend(public.binding().serialize()?);
        }
        let public = Nonces { batch: self.id, bytes: bytes.into() };
        Ok((SecretNonces { batch: self.clone(), share, secrets, public: public.clone() }, public))
    }

    /// What is signed for each sighash, given each signer's nonces in the order of their keys.
    pub(super) fn packages<'a>(
        &'a self,
        nonces: &'a [&[PublicNonce]],
    ) -> impl Iterator<Item = SigningPackage> + 'a {
        self.sighashes.iter().enumerate().map(move |(nth, sighash)| {
            let each =
                self.signers.values().copied().zip(nonces.iter().map(|own| own[nth].commitments()));
            SigningPackage::new(each.collect(), sighash.as_byte_array())
        })
    }
}

impl SecretNonces {
    /// Round two. A lying aggregator can spoil the session but learns nothing from the shares.
    pub fn sign(self, all: &AggregatedNonces) -> Result<Shares, Error> {
        if all.batch != self.batch.id {
            return Err(Error::OtherBatch);
        }
        let (signers, count) = (self.batch.signers.len(), self.secrets.len());
        let nonces = PublicNonce::parse_all::<WHOLE_BYTES>(&all.bytes, signers * count)
            .ok_or(Error::BadAggregatedNonces)?;
        let nonces: Vec<_> = (0..signers).map(|nth| &nonces[nth * count..][..count]).collect();
        let mut bytes = Vec::new();
        for (package, secret) in self.batch.packages(&nonces).zip(&self.secrets) {
            let share = round2::sign(&package, secret, &self.share.package);
            bytes.extend(share.map_err(|_| Error::BadAggregatedNonces)?.serialize());
        }
        let answers = wire::answers(&self.public, all);
        Ok(Shares { batch: self.batch.id, answers, bytes: bytes.into() })
    }
}
