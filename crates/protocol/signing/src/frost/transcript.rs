//! The public record of a DKG, and what one member can work out from it.
//!
//! A member keeps nothing between rounds: it draws its polynomial again from its own key.

use std::collections::BTreeMap;

use bytes::Bytes;
use frost_secp256k1_tr::{
    Identifier,
    keys::{
        KeyPackage, PublicKeyPackage, SigningShare, Tweak,
        dkg::{self, round1, round2},
    },
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::members::Members;
use crate::{Error, Keypair, XOnlyPublicKey};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Transcript {
    pub(super) members: Members,
    pub(super) openings: BTreeMap<XOnlyPublicKey, Opening>,
    pub(super) dealings: BTreeMap<XOnlyPublicKey, Dealing>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Opening {
    /// The member's commitment to its secret polynomial, with a proof that it knows the secret.
    commitment: Bytes,
    /// The X25519 key that the others encrypt its points to.
    mailbox: [u8; 32],
}

/// A point of the dealer's polynomial for each other member, in a box that only that member opens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Dealing(BTreeMap<KeyBytes, Bytes>);

/// A member's key, unparsed: parsing one takes a square root, and anyone can send thousands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct KeyBytes([u8; 32]);

impl Serialize for KeyBytes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            const_hex::serde::no_prefix::serialize(self.0, to)
        } else {
            self.0.serialize(to)
        }
    }
}

impl<'de> Deserialize<'de> for KeyBytes {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            const_hex::deserialize(from)
        } else {
            Deserialize::deserialize(from)
        }
        .map(Self)
    }
}

type ByMember<Package> = BTreeMap<Identifier, Package>;

impl Transcript {
    pub(super) fn open(&self, keypair: &Keypair) -> Result<Opening, Error> {
        Ok(Opening {
            commitment: self.polynomial(keypair)?.1.serialize()?.into(),
            mailbox: self.members.mailbox(keypair).public_key().to_bytes(),
        })
    }

    pub(super) fn deal(&self, keypair: &Keypair) -> Result<Dealing, Error> {
        let (_, points) = self.evaluate(keypair, &self.others_commitments(keypair)?)?;
        let mut boxes = BTreeMap::new();
        for (number, member) in self.members.numbered() {
            let Some(point) = points.get(&number) else { continue };
            let mailbox = self.mailbox_of(member)?;
            let purpose = [&b"box"[..], &member.serialize(), &mailbox].concat();
            let mut random = self.members.stream(keypair, &purpose);
            let sealed = crypto_box::PublicKey::from(mailbox)
                .seal(&mut random, &point.signing_share().serialize())
                .map_err(|_| Error::BadContribution(*member))?;
            boxes.insert(KeyBytes(member.serialize()), sealed.into());
        }
        Ok(Dealing(boxes))
    }

    /// Checks all that was dealt to this member, and adds it up.
    pub(super) fn collect(&self, keypair: &Keypair) -> Result<KeyPackage, Error> {
        let (me, mailbox) = (keypair.x_only_public_key().0, self.members.mailbox(keypair));
        let commitments = self.others_commitments(keypair)?;
        let (own, _) = self.evaluate(keypair, &commitments)?;
        let unbox = |dealer: &XOnlyPublicKey| {
            let point = mailbox
                .unseal(self.dealings.get(dealer)?.0.get(&KeyBytes(me.serialize()))?)
                .ok()?;
            SigningShare::deserialize(&point).ok().map(round2::Package::new)
        };
        let dealers = self.members.numbered().filter(|(_, dealer)| **dealer != me);
        let points = dealers
            .map(|(number, dealer)| Ok((number, unbox(dealer).ok_or(bad(dealer))?)))
            .collect::<Result<_, Error>>()?;
        Ok(dkg::part3(&own, &commitments, &points).map_err(|error| self.blame(error))?.0)
    }

    /// The group's key and each member's public share of it, as [`dkg::part3`] has them.
    pub(super) fn public(&self) -> Result<PublicKeyPackage, Error> {
        let packages = self.commitments()?;
        let commitments = packages.iter().map(|(number, it)| (*number, it.commitment())).collect();
        Ok(PublicKeyPackage::from_dkg_commitments(&commitments)?.tweak::<&[u8]>(None))
    }

    fn polynomial(
        &self,
        keypair: &Keypair,
    ) -> Result<(round1::SecretPackage, round1::Package), Error> {
        let Members { keys, threshold } = &self.members;
        let number = self.members.number(&keypair.x_only_public_key().0)?;
        let random = self.members.stream(keypair, b"polynomial");
        Ok(dkg::part1(number, keys.len() as u16, *threshold, random)?)
    }

    pub(super) fn mailbox_of(&self, member: &XOnlyPublicKey) -> Result<[u8; 32], Error> {
        Ok(self.opening(member)?.mailbox)
    }

    /// Checks the others' proofs, and gives the point for each.
    fn evaluate(
        &self,
        keypair: &Keypair,
        others: &ByMember<round1::Package>,
    ) -> Result<(round2::SecretPackage, ByMember<round2::Package>), Error> {
        dkg::part2(self.polynomial(keypair)?.0, others).map_err(|error| self.blame(error))
    }

    fn others_commitments(&self, keypair: &Keypair) -> Result<ByMember<round1::Package>, Error> {
        let me = keypair.x_only_public_key().0;
        let number = self.members.number(&me)?;
        if *self.opening(&me)? != self.open(keypair)? {
            return Err(bad(&me));
        }
        let mut commitments = self.commitments()?;
        commitments.remove(&number);
        Ok(commitments)
    }

    /// Every member's commitment, checked for its degree: a higher one would quietly raise the
    /// threshold.
    fn commitments(&self) -> Result<ByMember<round1::Package>, Error> {
        let has_degree = |package: &round1::Package| {
            let terms = package.commitment().serialize();
            terms.is_ok_and(|terms| terms.len() == usize::from(self.members.threshold))
        };
        let parse = |(number, member)| {
            let package = round1::Package::deserialize(&self.opening(member)?.commitment);
            Ok((number, package.ok().filter(has_degree).ok_or(bad(member))?))
        };
        self.members.numbered().map(parse).collect()
    }

    fn opening(&self, member: &XOnlyPublicKey) -> Result<&Opening, Error> {
        self.openings.get(member).ok_or(bad(member))
    }

    fn blame(&self, error: frost_secp256k1_tr::Error) -> Error {
        self.members.culprits(&error).first().map_or_else(|| error.into(), bad)
    }
}

fn bad(member: &XOnlyPublicKey) -> Error {
    Error::BadContribution(*member)
}
