//! Keys whose whole secret several members hold, so that any one of them can sign with it.
//!
//! Each secret follows from its holder's own key and public data, so a member that lost its disk
//! gets it back. The cryptography is libsecp256k1's ECDH and NaCl's secretbox.

use bitcoin::secp256k1::{Parity, ecdh::shared_secret_point};
use crypto_secretbox::{KeyInit, Nonce, XSalsa20Poly1305, aead::AeadInPlace};
use serde::{Deserialize, Serialize};

use crate::{
    Keypair, SECP, XOnlyPublicKey,
    key_set::{even_secret, tagged_hash},
};

/// The key that only the holders of `own` and `partner` can derive. `domain` names the bridge.
pub fn pair_key(own: &Keypair, partner: &XOnlyPublicKey, domain: &[u8; 32]) -> Keypair {
    keypair_of(tagged_hash("ferrybridge/pair-key", &[&ecdh(own, partner), domain]))
}

/// The key that `dealer` deals for `occasion`. It is the same after any restart.
pub fn dealt_key(dealer: &Keypair, occasion: &[u8; 32]) -> Keypair {
    let secret = even_secret(dealer).secret_bytes();
    keypair_of(tagged_hash("ferrybridge/dealt-key", &[&secret, occasion]))
}

/// A dealt key's secret, encrypted so that only its dealer and one recipient can read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedSecret {
    ciphertext: [u8; 32],
    tag: [u8; 16],
}

impl EncryptedSecret {
    /// Encrypts the secret of `dealt` for `recipient`.
    pub fn new(dealt: &Keypair, dealer: &Keypair, recipient: &XOnlyPublicKey) -> Self {
        let mut ciphertext = even_secret(dealt).secret_bytes();
        let tag = cipher(dealer, recipient, &dealt.x_only_public_key().0)
            .encrypt_in_place_detached(&Nonce::default(), &[], &mut ciphertext)
            .expect("a secretbox fails only on associated data");
        Self { ciphertext, tag: tag.into() }
    }

    /// The secret of `dealt`, or `None` if the dealer encrypted anything else.
    pub fn open(
        &self,
        dealt: &XOnlyPublicKey,
        dealer: &XOnlyPublicKey,
        recipient: &Keypair,
    ) -> Option<Keypair> {
        let mut secret = self.ciphertext;
        cipher(recipient, dealer, dealt)
            .decrypt_in_place_detached(&Nonce::default(), &[], &mut secret, &self.tag.into())
            .ok()?;
        let keypair = Keypair::from_seckey_slice(&SECP, &secret).ok()?;
        (keypair.x_only_public_key().0 == *dealt).then_some(keypair)
    }
}

/// The cipher's key depends on the dealt key, which fixes the plaintext. So no cipher key encrypts
/// two messages, and the nonce can be zero.
fn cipher(own: &Keypair, other: &XOnlyPublicKey, dealt: &XOnlyPublicKey) -> XSalsa20Poly1305 {
    let key = tagged_hash("ferrybridge/dealt-key/cipher", &[&ecdh(own, other), &dealt.serialize()]);
    XSalsa20Poly1305::new(&key.into())
}

/// The ECDH secret of two members, followed by both of their keys, so that it is theirs alone.
fn ecdh(own: &Keypair, other: &XOnlyPublicKey) -> Vec<u8> {
    let point = shared_secret_point(&other.public_key(Parity::Even), &even_secret(own));
    let mut keys = [own.x_only_public_key().0.serialize(), other.serialize()];
    keys.sort_unstable();
    [&point, keys.as_flattened()].concat()
}

fn keypair_of(hash: [u8; 32]) -> Keypair {
    Keypair::from_seckey_slice(&SECP, &hash).expect("nobody can find a hash that is no scalar")
}
