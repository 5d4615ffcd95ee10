//! Encrypting a customer's reference, so that only copies of the service can read it. No I/O.

use chacha20poly1305::{ChaCha20Poly1305, KeyInit, aead::Aead};
use quay_state::{Blob, Digest};
use serde::Serialize;
use tx_graph::DepositTerms;
use wallet::Customers;

const NONCE_BYTES: usize = 12;
/// A reference is padded to a multiple of this, so that a label's length says little of it.
const PADDED_BYTES: usize = 32;

/// What all who have a refund descriptor share.
#[derive(Clone)]
pub(crate) struct LabelKey(DepositTerms);

impl LabelKey {
    /// The secret is the descriptor's last public key. No customer gets that, so Quay never sees it,
    /// and it is the same however the descriptor is written.
    pub fn of(customers: &Customers) -> Self {
        Self(customers.terms(Customers::INDEX_END - 1))
    }

    /// A secret for another `purpose`, which all who have the descriptor can work out for `subject`.
    pub fn derive(&self, purpose: &str, subject: &impl Serialize) -> [u8; 32] {
        Digest::of("wallet/secret", &(self.0.account, self.0.refund_key, purpose, subject)).0
    }

    /// Each address has a key of its own, so a label that is copied to another address is unreadable.
    fn cipher(&self, terms: &DepositTerms) -> ChaCha20Poly1305 {
        let key =
            Digest::of("wallet/label", &(self.0.account, self.0.refund_key, terms.refund_key));
        ChaCha20Poly1305::new(&key.0.into())
    }

    pub fn seal(&self, terms: &DepositTerms, reference: &str) -> Blob {
        let (nonce, mut padded) =
            (rand::random::<[u8; NONCE_BYTES]>(), reference.as_bytes().to_vec());
        padded.resize(padded.len().next_multiple_of(PADDED_BYTES), 0);
        let sealed = self.cipher(terms).encrypt(&nonce.into(), &*padded);
        [&nonce[..], &sealed.expect("a reference is short")].concat().into()
    }

    /// The reference in a label, unless somebody without this key wrote the label.
    pub fn open(&self, terms: &DepositTerms, label: &[u8]) -> Option<String> {
        let (nonce, sealed) = label.split_first_chunk::<NONCE_BYTES>()?;
        let padded = self.cipher(terms).decrypt(&(*nonce).into(), sealed).ok()?;
        Some(str::from_utf8(&padded).ok()?.trim_end_matches('\0').to_owned())
    }
}

#[cfg(test)]
mod tests {
    use quay_state::{AccountId, bridge::LABEL_BYTES_MAX};
    use wallet::Keys;

    use super::*;
    use crate::names::NAME_BYTES_MAX;

    #[test]
    fn a_label_is_read_only_at_its_own_address_and_with_its_own_descriptor() {
        let [own, other] = [(); 2].map(|()| {
            let descriptor = Keys::from_mnemonic(&Keys::new_mnemonic()).descriptor;
            Customers::new(AccountId([1; 32]), descriptor).unwrap()
        });
        let (key, terms, longest) = (LabelKey::of(&own), own.terms(1), "x".repeat(NAME_BYTES_MAX));
        let label = key.seal(&terms, &longest);
        assert!(label.len() <= LABEL_BYTES_MAX);
        assert_eq!(key.open(&terms, &label), Some(longest));
        assert_eq!(key.open(&own.terms(2), &label), None);
        assert_eq!(LabelKey::of(&other).open(&terms, &label), None);
        assert_eq!(key.seal(&terms, "a").len(), key.seal(&terms, "customer 12345").len());
    }
}
