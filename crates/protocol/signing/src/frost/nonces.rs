//! FROST's public nonces on the wire.
//!
//! Each signer needs every other's, and a compressed point takes a square root to read. So the
//! aggregator reads them once, and passes them on whole.

use bitcoin::secp256k1::{
    PublicKey,
    constants::{PUBLIC_KEY_SIZE, UNCOMPRESSED_PUBLIC_KEY_SIZE},
};
use frost_secp256k1_tr::round1::{NonceCommitment, SigningCommitments};

use crate::wire;

/// A nonce as its signer sends it.
pub(super) const COMPRESSED_BYTES: usize = 2 * PUBLIC_KEY_SIZE;
/// A nonce as the aggregator passes it on.
pub(super) const WHOLE_BYTES: usize = 2 * UNCOMPRESSED_PUBLIC_KEY_SIZE;

/// One signer's nonce for one sighash: its hiding point, and its binding point.
#[derive(Clone, Copy, Debug)]
pub(super) struct PublicNonce([PublicKey; 2]);

impl PublicNonce {
    /// Reads exactly `count` nonces of `SIZE` bytes; `None` if any point is not on the curve.
    pub(super) fn parse_all<const SIZE: usize>(bytes: &[u8], count: usize) -> Option<Vec<Self>> {
        wire::parse_all(bytes, count, |nonce: &[u8; SIZE]| {
            let (hiding, binding) = nonce.split_at(SIZE / 2);
            Some(Self([PublicKey::from_slice(hiding).ok()?, PublicKey::from_slice(binding).ok()?]))
        })
    }

    pub(super) fn whole(&self) -> impl Iterator<Item = u8> {
        self.0.iter().flat_map(PublicKey::serialize_uncompressed)
    }

    pub(super) fn commitments(self) -> SigningCommitments {
        let [hiding, binding] = self.0.map(|point| {
            let point = k256::PublicKey::from_sec1_bytes(&point.serialize_uncompressed());
            NonceCommitment::new(point.expect("both libraries encode points alike").to_projective())
        });
        SigningCommitments::new(hiding, binding)
    }
}
