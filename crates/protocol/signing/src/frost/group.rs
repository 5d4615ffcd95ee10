//! A finished FROST key, and one member's share of it.

use std::sync::OnceLock;

use frost_secp256k1_tr::Identifier;
use frost_secp256k1_tr::keys::{EvenY, KeyPackage, PublicKeyPackage, reconstruct};
use serde::{Deserialize, Serialize};

use super::{Heir, members::Members, transcript::Transcript};
use crate::{Error, Keypair, SECP, XOnlyPublicKey};

/// A key that nobody holds whole, with the public record from which each member gets its share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    key: XOnlyPublicKey,
    transcript: Transcript,
    #[serde(skip)]
    public: OnceLock<Result<PublicKeyPackage, Error>>,
    #[serde(skip)]
    heirs: Vec<Heir>,
}

/// One member's secret part of a group's key.
pub struct KeyShare {
    pub(super) member: XOnlyPublicKey,
    pub(super) group: XOnlyPublicKey,
    pub(super) package: KeyPackage,
}

impl Group {
    pub(super) fn new(transcript: Transcript) -> Result<Self, Error> {
        let point = transcript.public()?.verifying_key().serialize()?;
        let key = XOnlyPublicKey::from_slice(&point[1..]).expect("it is a compressed point");
        Ok(Self { key, transcript, public: OnceLock::new(), heirs: Vec::new() })
    }

    /// The key that a script names.
    pub fn key(&self) -> XOnlyPublicKey {
        self.key
    }

    /// The same key, for which these heirs sign too.
    pub fn with_heirs(&self, heirs: Vec<Heir>) -> Self {
        // Otherwise each copy would derive it again.
        let _cached = self.public();
        Self { heirs, ..self.clone() }
    }

    /// Who made the key.
    pub fn members(&self) -> &[XOnlyPublicKey] {
        &self.holders().keys
    }

    /// How many of them it takes to sign.
    pub fn threshold(&self) -> usize {
        self.holders().threshold.into()
    }

    /// Recovers a member's share. It takes tens of milliseconds, so keep it, in memory only.
    pub fn share(&self, keypair: &Keypair) -> Result<KeyShare, Error> {
        let package = match self.heir(&keypair.x_only_public_key().0) {
            Some(heir) => heir.collect(&self.holders().mailbox(keypair), self.public()?)?,
            None => self.transcript.collect(keypair)?.into_even_y(None),
        };
        Ok(KeyShare { member: keypair.x_only_public_key().0, group: self.key, package })
    }

    /// The whole secret, for a test that holds a quorum's keys and has no use for rounds.
    pub fn joint_keypair(&self, members: &[Keypair]) -> Result<Keypair, Error> {
        let shares = members.iter().map(|member| Ok(self.share(member)?.package));
        let secret = reconstruct(&shares.collect::<Result<Vec<_>, Error>>()?)?;
        Ok(Keypair::from_seckey_slice(&SECP, &secret.serialize())
            .expect("it is a scalar, not zero"))
    }

    /// A holder's number in FROST.
    pub(super) fn number(&self, key: &XOnlyPublicKey) -> Result<Identifier, Error> {
        self.heir(key).map_or_else(|| self.holders().number(key), |heir| Ok(heir.number))
    }

    pub(super) fn mailbox_of(&self, key: &XOnlyPublicKey) -> Result<[u8; 32], Error> {
        self.heir(key).map_or_else(|| self.transcript.mailbox_of(key), |heir| Ok(heir.mailbox))
    }

    fn heir(&self, key: &XOnlyPublicKey) -> Option<&Heir> {
        self.heirs.iter().find(|heir| heir.key == *key)
    }

    pub(super) fn holders(&self) -> &Members {
        &self.transcript.members
    }

    pub(super) fn public(&self) -> Result<&PublicKeyPackage, Error> {
        let derive = || Ok(self.transcript.public()?.into_even_y(None));
        self.public.get_or_init(derive).as_ref().map_err(Clone::clone)
    }
}
