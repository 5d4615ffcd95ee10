//! The public side of a user's Keelchain key, in the forms that other wallets read: output
//! descriptors (BIP 380 and 386) and PSBTs (BIP 174 and 371).

use std::{fmt, str::FromStr, sync::LazyLock};

use bitcoin::{
    Address, NetworkKind, Psbt, TapLeafHash, XOnlyPublicKey,
    bip32::{ChildNumber, KeySource, Xpub},
    key::Secp256k1,
    secp256k1::VerifyOnly,
};
use miniscript::{
    DescriptorPublicKey,
    descriptor::{Wildcard, checksum},
};
use tx_graph::{Draft, output::KeyOutput};

use crate::Error;

static CURVE: LazyLock<Secp256k1<VerifyOnly>> = LazyLock::new(Secp256k1::verification_only);

/// A single-key taproot wallet. Its coins are at its first receiving address.
#[derive(Clone, Debug)]
pub struct Descriptor {
    text: String,
    key: XOnlyPublicKey,
    source: KeySource,
    /// The parent of its receiving keys, if it has more than one.
    receiving: Option<Xpub>,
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

    /// Its receiving key number `index`, which is below 2^31.
    pub(crate) fn key_at(&self, index: u32) -> Option<XOnlyPublicKey> {
        let child = self.receiving?.ckd_pub(&CURVE, ChildNumber::from_normal_idx(index).ok()?);
        Some(child.ok()?.to_x_only_pub())
    }

    /// The same wallet, as if its first key were the one at `path` below its receiving keys' parent.
    pub(crate) fn at(&self, path: &[u32]) -> Option<Self> {
        let steps = path.iter().map(|index| ChildNumber::from_normal_idx(*index).ok());
        let steps: Vec<_> = steps.collect::<Option<_>>()?;
        let key = self.receiving?.derive_pub(&CURVE, &steps).ok()?.to_x_only_pub();
        let (fingerprint, first) = &self.source;
        let path = [first.as_ref().split_last()?.1, &steps].concat();
        Some(Self { key, source: (*fingerprint, path.into()), ..self.clone() })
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
            let parent = match &receiving {
                DescriptorPublicKey::XPub(it) if it.wildcard == Wildcard::Unhardened => {
                    Some(it.xkey.derive_pub(&CURVE, &it.derivation_path).ok()?)
                }
                _ => None,
            };
            let first = receiving.at_derivation_index(0).ok()?;
            Some(Self {
                text: whole.to_string(),
                key: first.derive_public_key(&CURVE).into(),
                receiving: parent,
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
