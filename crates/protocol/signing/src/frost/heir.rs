//! One who holds a share by a repair, and the labelled boxes in which that came.

use bytes::Bytes;
use frost_core::keys::repairable::{Sigma, repair_share_part3};
use frost_secp256k1_tr::{
    Identifier,
    keys::{KeyPackage, PublicKeyPackage},
};

use crate::{Error, XOnlyPublicKey};

/// The public record from which an heir gets its share after any restart.
#[derive(Clone, Debug)]
pub struct Heir {
    pub(super) key: XOnlyPublicKey,
    pub(super) number: Identifier,
    pub(super) mailbox: [u8; 32],
    pub(super) sums: Vec<Letter>,
}

/// A sealed box that must hold `label`, and then a scalar.
#[derive(Clone, Debug)]
pub(super) struct Letter {
    pub(super) sender: XOnlyPublicKey,
    pub(super) label: [u8; 32],
    pub(super) sealed: Bytes,
}

impl Heir {
    /// Its share, checked against the public one that the DKG gave.
    pub(super) fn collect(
        &self,
        mailbox: &crypto_box::SecretKey,
        public: &PublicKeyPackage,
    ) -> Result<KeyPackage, Error> {
        let sums = open_all(&self.sums, mailbox, Sigma::deserialize)?;
        let share = repair_share_part3(&sums, self.number, public)?;
        let is_right = public.verifying_shares().get(&self.number) == Some(share.verifying_share());
        is_right.then_some(share).ok_or(Error::Frost("a helper spoilt a share's repair".into()))
    }
}

pub(super) fn open_all<Scalar>(
    letters: &[Letter],
    mailbox: &crypto_box::SecretKey,
    parse: fn(&[u8]) -> Result<Scalar, frost_secp256k1_tr::Error>,
) -> Result<Vec<Scalar>, Error> {
    let open = |it: &Letter| parse(mailbox.unseal(&it.sealed).ok()?.strip_prefix(&it.label)?).ok();
    letters.iter().map(|it| open(it).ok_or(Error::BadContribution(it.sender))).collect()
}
