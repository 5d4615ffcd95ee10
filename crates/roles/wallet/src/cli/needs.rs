//! Words that say what else their wallet needs to be restored.
//!
//! A wallet that acts for another account, or has an outside signer, can't be restored from its words
//! alone. Such a wallet gets 15 words of BIP 39: 128 random bits, and then 32 bits of a hash of those
//! and of what is needed. So `restore` can refuse to open another wallet in its place. `needs.ts` in
//! the TypeScript client is the same.

use bip39::Mnemonic;
use bitcoin::hashes::{Hash, sha256};

use crate::Keys;

const SECRET_BYTES: usize = 16;
const TAG_BYTES: usize = 4;

/// The options that a wallet was made with.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Needs {
    pub(super) account: bool,
    pub(super) signer: bool,
}

impl Needs {
    /// What `mnemonic` says that it needs. Words from elsewhere, or of an earlier release, say nothing.
    pub(super) fn of(mnemonic: &Mnemonic) -> Self {
        let entropy = mnemonic.to_entropy();
        let (secret, tag) = entropy.split_at(SECRET_BYTES);
        [(true, false), (false, true), (true, true)]
            .map(|(account, signer)| Self { account, signer })
            .into_iter()
            .find(|needs| needs.tag(secret) == tag)
            .unwrap_or_default()
    }

    /// New words that state these needs. There are twelve if nothing is needed.
    pub(super) fn new_mnemonic(self) -> Mnemonic {
        let twelve = Keys::new_mnemonic();
        if self == Self::default() {
            return twelve;
        }
        let secret = twelve.to_entropy();
        Mnemonic::from_entropy(&[&secret[..], &self.tag(&secret)].concat())
            .expect("BIP 39 allows 160 bits")
    }

    /// The options that are needed and not `given`, such as "--account and --signer".
    pub(super) fn missing_from(self, given: Self) -> Option<&'static str> {
        match (self.account && !given.account, self.signer && !given.signer) {
            (true, true) => Some("--account and --signer"),
            (true, false) => Some("--account"),
            (false, true) => Some("--signer"),
            (false, false) => None,
        }
    }

    fn tag(self, secret: &[u8]) -> [u8; TAG_BYTES] {
        let flags = u8::from(self.account) | u8::from(self.signer) << 1;
        let hash = sha256::Hash::hash(&[b"ferrybridge/needs", secret, &[flags]].concat());
        *hash.as_byte_array().first_chunk().expect("a hash is longer than a tag")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_state_the_needs_that_the_shared_vectors_give() {
        let vectors = include_str!("../../../../../testing/wallet-vectors.json");
        let vectors: serde_json::Value = serde_json::from_str(vectors).unwrap();
        for case in vectors["needs"].as_array().unwrap() {
            let needs = Needs { account: case["account"] == true, signer: case["signer"] == true };
            assert_eq!(Needs::of(&case["text"].as_str().unwrap().parse().unwrap()), needs);
            assert_eq!(Needs::of(&needs.new_mnemonic()), needs);
        }
    }
}
