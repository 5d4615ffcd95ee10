//! `frost-secp256k1-tr`'s ciphersuite as a signer uses it, over points that keep their encoding.
//!
//! With the library's own points, over half of a signer's time goes on decoding nonces and encoding
//! them again, and on multiplying the generator without a table. The protocol here is still
//! `frost-core`'s, the hashes the ciphersuite's, and the arithmetic `k256`'s and libsecp256k1's. The
//! tests hold nonces and shares equal to the library's, and the aggregator uses the library as it
//! is. See `journal/absent-operator.md`.

use std::ops::{Add, Mul, Sub};

use bitcoin::secp256k1::{PublicKey, SecretKey};
use frost_core::{
    BindingFactor, Challenge, Ciphersuite, Error, Group, GroupCommitment, GroupError, VerifyingKey,
    keys::KeyPackage,
    round1::{Nonce, SigningNonces},
    round2::{self, SignatureShare},
};
use frost_secp256k1_tr::{Secp256K1Group, Secp256K1ScalarField, Secp256K1Sha256TR as Library};
use k256::{ProjectivePoint, Scalar, elliptic_curve::point::AffineCoordinates};

use crate::SECP;

/// The ciphersuite, and its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Suite;

/// A point on the curve.
#[derive(Clone, Copy, Eq)]
pub(super) struct Point {
    projective: ProjectivePoint,
    /// The same point, if it came in the form that takes no inversion to encode.
    affine: Option<PublicKey>,
}

impl From<PublicKey> for Point {
    fn from(affine: PublicKey) -> Self {
        let point = k256::PublicKey::from_sec1_bytes(&affine.serialize_uncompressed())
            .expect("both libraries encode points alike");
        Self { projective: point.to_projective(), affine: Some(affine) }
    }
}

impl From<ProjectivePoint> for Point {
    fn from(projective: ProjectivePoint) -> Self {
        Self { projective, affine: None }
    }
}

impl From<Point> for ProjectivePoint {
    fn from(point: Point) -> Self {
        point.projective
    }
}

impl PartialEq for Point {
    fn eq(&self, other: &Self) -> bool {
        self.projective == other.projective
    }
}

impl Add for Point {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        (self.projective + other.projective).into()
    }
}

impl Sub for Point {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        (self.projective - other.projective).into()
    }
}

impl Mul<Scalar> for Point {
    type Output = Self;

    fn mul(self, scalar: Scalar) -> Self {
        match SecretKey::from_slice(&scalar.to_bytes()) {
            Ok(secret) if self == Suite::generator() => secret.public_key(&SECP).into(),
            _ => (self.projective * scalar).into(),
        }
    }
}

impl Group for Suite {
    type Field = Secp256K1ScalarField;
    type Element = Point;
    type Serialization = [u8; 33];

    fn cofactor() -> Scalar {
        Secp256K1Group::cofactor()
    }

    fn identity() -> Point {
        Secp256K1Group::identity().into()
    }

    fn generator() -> Point {
        Secp256K1Group::generator().into()
    }

    fn serialize(point: &Point) -> Result<[u8; 33], GroupError> {
        match point.affine {
            Some(affine) => Ok(affine.serialize()),
            None => Secp256K1Group::serialize(&point.projective),
        }
    }

    fn deserialize(bytes: &[u8; 33]) -> Result<Point, GroupError> {
        PublicKey::from_slice(bytes).map(Point::from).or(Err(GroupError::MalformedElement))
    }
}

impl Ciphersuite for Suite {
    const ID: &'static str = Library::ID;

    type Group = Self;
    type HashOutput = [u8; 32];
    type SignatureSerialization = [u8; 64];

    fn H1(message: &[u8]) -> Scalar {
        Library::H1(message)
    }

    fn H2(message: &[u8]) -> Scalar {
        Library::H2(message)
    }

    fn H3(message: &[u8]) -> Scalar {
        Library::H3(message)
    }

    fn H4(message: &[u8]) -> [u8; 32] {
        Library::H4(message)
    }

    fn H5(message: &[u8]) -> [u8; 32] {
        Library::H5(message)
    }

    fn challenge(
        nonce: &Point,
        key: &VerifyingKey<Self>,
        message: &[u8],
    ) -> Result<Challenge<Self>, Error<Self>> {
        let key = VerifyingKey::new(key.to_element().projective);
        let challenge = Library::challenge(&nonce.projective, &key, message);
        Ok(Challenge::from_scalar(challenge.or(Err(Error::MalformedVerifyingKey))?.to_scalar()))
    }

    /// BIP 340 wants the signature's nonce to have an even y, so signers negate theirs if it has
    /// not. The key has one already: see [`super::Group::share`].
    fn compute_signature_share(
        sum: &GroupCommitment<Self>,
        nonces: &SigningNonces<Self>,
        binding_factor: BindingFactor<Self>,
        lambda: Scalar,
        key: &KeyPackage<Self>,
        challenge: Challenge<Self>,
    ) -> SignatureShare<Self> {
        let negated = |nonce: &Nonce<Self>| Nonce::from_scalar(-nonce.to_scalar());
        let is_odd = sum.clone().to_element().projective.to_affine().y_is_odd();
        let nonces = match is_odd.into() {
            true => {
                &SigningNonces::from_nonces(negated(nonces.hiding()), negated(nonces.binding()))
            }
            false => nonces,
        };
        round2::compute_signature_share(nonces, binding_factor, lambda, key, challenge)
    }
}
