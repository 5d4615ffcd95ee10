//! The public side of a user's Keelchain key, in the forms that other wallets read: output
//! descriptors (BIP 380 and 386) and PSBTs (BIP 174 and 371).

use std::{fmt, str::FromStr};

use bitcoin::{
    Address, NetworkKind, Psbt, TapLeafHash, XOnlyPublicKey, bip32::KeySource, key::Secp256k1,
};
use miniscript::{DescriptorPublicKey, descriptor::checksum};
use tx_graph::{Draft, output::KeyOutput};

use crate::Error;

/// A single-key taproot wallet, of which only the first receiving address is used.
#[derive(Clone, Debug)]
pub struct Descriptor {
    text: String,
    key: XOnlyPublicKey,
    source: KeySource,
}

impl Descriptor {
    /// The key of that address. It also refunds deposits.
    pub fn key(&self) -> XOnlyPublicKey {
        self.key
    }

    /// The fingerprint of the wallet's master key, and the path from it to that key.
    pub fn source(&self) -> &KeySource {
        &self.source
    }

    /// A draft for an outside signer, which finds its key and its change by their BIP 32 paths.
    pub fn psbt(&self, draft: &Draft) -> Psbt {
        let mut psbt = draft.psbt();
        for input in &mut psbt.inputs {
            let leaves = input.tap_scripts.values();
            let hashes = leaves.map(|(script, version)| TapLeafHash::from_script(script, *version));
            input.tap_key_origins.insert(self.key, (hashes.collect(), self.source.clone()));
        }
        let own = KeyOutput::wallet(self.key);
        for (entry, output) in psbt.outputs.iter_mut().zip(&psbt.unsigned_tx.output) {
            if output.script_pubkey == *own.script_pubkey() {
                entry.tap_internal_key = Some(self.key);
                entry.tap_key_origins.insert(self.key, (Vec::new(), self.source.clone()));
            }
        }
        psbt
    }
}

impl FromStr for Descriptor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let whole: miniscript::Descriptor<DescriptorPublicKey> = text.trim().parse().ok()?;
            let miniscript::Descriptor::Tr(taproot) = &whole else { return None };
            let keys = taproot.internal_key();
            if taproot.tap_tree().is_some() || keys.xkey_network() != Some(NetworkKind::Test) {
                return None;
            }
            let receiving = keys.clone().into_single_keys().into_iter().next()?;
            let first = receiving.at_derivation_index(0).ok()?;
            Some(Self {
                text: whole.to_string(),
                key: first.derive_public_key(&Secp256k1::verification_only()).into(),
                source: (first.master_fingerprint(), first.full_derivation_path()?),
            })
        };
        parse().ok_or(Error::Descriptor)
    }
}

impl fmt::Display for Descriptor {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.text)
    }
}

/// A descriptor that watches one address. A deposit's tree has leaves that aren't Miniscript, so
/// `tr()` can't describe it.
pub(crate) fn watching(address: &Address) -> String {
    let (body, mut engine) = (format!("addr({address})"), checksum::Engine::new());
    engine.input(&body).expect("a descriptor may hold any character of an address");
    format!("{body}#{}", engine.checksum())
}
