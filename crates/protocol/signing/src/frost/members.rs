//! Who shares a key, and the randomness that each of them brings to it.

use frost_secp256k1_tr::Identifier;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
use serde::{Deserialize, Serialize};

use crate::{
    Error, KeySet, Keypair, XOnlyPublicKey,
    key_set::{even_secret, tagged_hash},
};

/// The holders of a key, each known by a key of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Members {
    pub(super) keys: Vec<XOnlyPublicKey>,
    pub(super) threshold: u16,
}

impl Members {
    pub(super) fn new(keys: Vec<XOnlyPublicKey>, threshold: usize) -> Result<Self, Error> {
        KeySet::new(keys.iter().copied())?;
        let (signers, threshold) = (keys.len(), u16::try_from(threshold).unwrap_or(u16::MAX));
        let fits = (2..=signers).contains(&threshold.into()) && signers < u16::MAX.into();
        fits.then_some(Self { keys, threshold }).ok_or(Error::Threshold { signers, threshold })
    }

    pub(super) fn id(&self) -> [u8; 32] {
        let keys: Vec<_> = self.keys.iter().flat_map(XOnlyPublicKey::serialize).collect();
        tagged_hash("ferrybridge/frost/members", &[&self.threshold.to_be_bytes(), &keys])
    }

    /// Each member's number in FROST, which is its place counted from 1.
    pub(super) fn numbered(&self) -> impl Iterator<Item = (Identifier, &XOnlyPublicKey)> {
        (1..=u16::MAX).filter_map(|number| Identifier::try_from(number).ok()).zip(&self.keys)
    }

    pub(super) fn number(&self, key: &XOnlyPublicKey) -> Result<Identifier, Error> {
        let found = self.numbered().find(|(_, member)| *member == key);
        found.map(|(number, _)| number).ok_or(Error::NotASigner(*key))
    }

    /// The members that a failure of the library names.
    pub(super) fn culprits(&self, error: &frost_secp256k1_tr::Error) -> Vec<XOnlyPublicKey> {
        let culprits = error.culprits();
        self.numbered().filter(|(number, _)| culprits.contains(number)).map(|it| *it.1).collect()
    }

    /// The key that opens the boxes for `keypair`'s holder.
    pub(super) fn mailbox(&self, keypair: &Keypair) -> crypto_box::SecretKey {
        crypto_box::SecretKey::generate(&mut self.stream(keypair, b"mailbox"))
    }

    /// A random stream that only `keypair`'s holder can know, and that it gets again after any
    /// restart.
    ///
    /// It differs for each list of members. If it did not, those who join and leave would between
    /// them collect enough points of one polynomial. Never draw a signing nonce from it.
    pub(super) fn stream(&self, keypair: &Keypair, purpose: &[u8]) -> ChaCha20Rng {
        let secret = even_secret(keypair).secret_bytes();
        let parts = [&secret[..], &self.id(), purpose];
        ChaCha20Rng::from_seed(tagged_hash("ferrybridge/frost/stream", &parts))
    }
}

impl From<frost_secp256k1_tr::Error> for Error {
    fn from(error: frost_secp256k1_tr::Error) -> Self {
        Self::Frost(error.to_string())
    }
}
