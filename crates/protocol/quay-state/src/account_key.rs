//! An account's key, and its signatures on digests.

use ed25519_zebra::{SigningKey, VerificationKeyBytes, batch};

use crate::{AccountId, Digest, Signature};

/// The y-coordinates of the curve's eight points of small order, as they are sent: 0, 1, -1, those
/// of order 8, and the two that can also be written with the modulus added.
pub(crate) const SMALL_ORDER_YS: [[u8; 32]; 7] = [
    [0; 32],
    y(1, 0, 0),
    y(0xec, 0xff, 0x7f),
    y(0xed, 0xff, 0x7f),
    y(0xee, 0xff, 0x7f),
    *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\
       \xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
    *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\
       \x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
];

const fn y(first: u8, middle: u8, last: u8) -> [u8; 32] {
    let mut bytes = [middle; 32];
    (bytes[0], bytes[31]) = (first, last);
    bytes
}

impl AccountId {
    /// Whether ZIP 215 lets anyone sign for this key, as it does for all zeros. Quay takes no
    /// signature of such a key's.
    pub(crate) fn is_anyones(self) -> bool {
        let mut y = self.0;
        y[31] &= 0x7f;
        SMALL_ORDER_YS.contains(&y)
    }

    /// Whether one secret key, and no other, signs for it.
    pub fn has_an_owner(self) -> bool {
        ed25519_zebra::VerificationKey::try_from(self.0).is_ok() && !self.is_anyones()
    }
}

/// A secret key, and the account that it signs for.
#[derive(Clone)]
pub struct AccountKey {
    secret: SigningKey,
    account: AccountId,
}

impl AccountKey {
    /// The key with this RFC 8032 seed, for the account whose id it is.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let secret = SigningKey::from(seed);
        Self { account: AccountId(VerificationKeyBytes::from(&secret).into()), secret }
    }

    /// The same key, for an account whose policy names it.
    pub fn acting_for(self, account: AccountId) -> Self {
        Self { account, ..self }
    }

    /// The account that the key signs for.
    pub fn id(&self) -> AccountId {
        self.account
    }

    /// The key as a policy names it.
    pub fn public_key(&self) -> AccountId {
        AccountId(VerificationKeyBytes::from(&self.secret).into())
    }

    /// Signs a bare digest. No request's or vote's message is that short, so the signature can't
    /// pass for either.
    pub(crate) fn sign_digest(&self, digest: Digest) -> Signature {
        self.sign_bytes(&digest.0)
    }

    pub(crate) fn sign_bytes(&self, message: &[u8]) -> Signature {
        Signature(self.secret.sign(message).to_bytes())
    }
}

pub(crate) fn is_signed_digest(key: AccountId, digest: Digest, signature: &Signature) -> bool {
    let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
    !key.is_anyones()
        && batch::Item::from((key.0.into(), signature, &digest.0)).verify_single().is_ok()
}
