//! A wallet's Keelchain addresses, and which to give out next. See `journal/fresh-addresses.md`.
//!
//! A node can list an address's unspent coins, but not its past, so a wallet can't tell a gap from
//! a run of spent addresses. Each chain therefore has a fixed number, and every look covers them all.

use std::collections::HashMap;

use bitcoin::{
    Address, OutPoint, Psbt, Script, ScriptBuf, TxOut, XOnlyPublicKey,
    bip32::{ChildNumber, KeySource},
    key::Secp256k1,
};
use miniscript::{DescriptorPublicKey, ForEachKey, descriptor::Wildcard};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tx_graph::{Coin, Draft, Input, output::KeyOutput};

use crate::Descriptor;

/// Both chains fit in one scan of a node.
pub const ADDRESSES_A_CHAIN: u32 = 500;

/// Where an address is in its wallet: the last two steps of its BIP 32 path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// 0 for receiving, and 1 for change.
    pub chain: usize,
    /// Below [`ADDRESSES_A_CHAIN`].
    pub index: u32,
}

impl Place {
    /// The first address. Its key refunds deposits, so Quay shows everyone whose it is. Withdrawals and
    /// refunds, which are public too, go there, and it is never given out as a fresh one.
    pub const FIRST: Self = Self { chain: 0, index: 0 };
}

/// One of the wallet's own coins.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OwnCoin {
    pub(crate) coin: Coin,
    pub(crate) place: Place,
}

/// Every address that a wallet can have.
pub struct Keychain {
    descriptor: Descriptor,
    chains: Vec<Vec<Entry>>,
    places: HashMap<ScriptBuf, Place>,
}

/// One address of a chain.
struct Entry {
    key: XOnlyPublicKey,
    source: KeySource,
    output: KeyOutput,
}

impl Keychain {
    /// The addresses that `descriptor` names, and then those of `change`. It uses all cores.
    pub(crate) fn new(descriptor: &Descriptor, change: Option<&Descriptor>) -> Self {
        let named = [descriptor].into_iter().chain(change).flat_map(keys_of).take(2);
        let mut chains = Vec::from_iter(named.map_while(|keys| derive(&keys)));
        if chains.is_empty() {
            let (key, source) = (descriptor.key(), descriptor.source().clone());
            chains.push(vec![Entry { key, source, output: KeyOutput::wallet(key) }]);
        }
        let mut places = HashMap::new();
        for (chain, entries) in chains.iter().enumerate() {
            for (index, entry) in (0..).zip(entries) {
                places.entry(entry.output.script_pubkey().into()).or_insert(Place { chain, index });
            }
        }
        Self { descriptor: descriptor.clone(), chains, places }
    }

    /// Where a script is, if it is the wallet's.
    pub fn place_of(&self, script: &Script) -> Option<Place> {
        self.places.get(script).copied()
    }

    /// Whether a script is the wallet's.
    pub fn has(&self, script: &Script) -> bool {
        self.places.contains_key(script)
    }

    /// All of its scripts, in order.
    pub fn scripts(&self) -> Vec<ScriptBuf> {
        self.chains.iter().flatten().map(|entry| entry.output.script_pubkey().into()).collect()
    }

    /// The address at a place that this keychain gave.
    pub fn address(&self, place: Place) -> Address {
        Address::from_script(self.output(place).script_pubkey(), keel_client::NETWORK)
            .expect("a taproot script has an address")
    }

    pub(crate) fn output(&self, place: Place) -> &KeyOutput {
        &self.entry(place).output
    }

    /// An output as one of the wallet's coins, if it is one.
    pub(crate) fn own_coin(&self, outpoint: OutPoint, output: &TxOut) -> Option<OwnCoin> {
        let coin = Coin { outpoint, value: output.value };
        Some(OwnCoin { coin, place: self.place_of(&output.script_pubkey)? })
    }

    pub(crate) fn spend(&self, own: &OwnCoin) -> Input {
        self.output(own.place).spend(own.coin)
    }

    /// Whether it has more than its first address, as a descriptor with no wildcard doesn't.
    pub(crate) fn has_fresh_addresses(&self) -> bool {
        self.places.len() > 1
    }

    /// The next receiving address that is not in use, if there is one.
    pub(crate) fn next_receiving(
        &self,
        cursors: Cursors,
        is_in_use: impl Fn(Place) -> bool,
    ) -> Option<Place> {
        self.onwards(0, cursors).find(|place| !is_in_use(*place))
    }

    /// The next change address that is not in use, or else any. A descriptor that names no chain for
    /// change gets its change at receiving addresses, since its signer may know no others.
    pub(crate) fn next_change(&self, cursors: Cursors, is_in_use: impl Fn(Place) -> bool) -> Place {
        let onwards = || self.onwards(self.chains.len() - 1, cursors);
        onwards().find(|place| !is_in_use(*place)).or(onwards().next()).unwrap_or(Place::FIRST)
    }

    /// Once round a chain, from its cursor.
    fn onwards(&self, chain: usize, cursors: Cursors) -> impl Iterator<Item = Place> {
        let (count, from) = (self.chains[chain].len() as u32, cursors.0[chain] % ADDRESSES_A_CHAIN);
        let places = (from..from + count).map(move |step| Place { chain, index: step % count });
        places.filter(|place| *place != Place::FIRST)
    }

    /// A draft for an outside signer, which finds its keys and its change by their BIP 32 paths.
    pub fn psbt(&self, draft: &Draft) -> Psbt {
        let mut psbt = self.descriptor.psbt(draft);
        let entry_of = |script: &Script| Some(self.entry(self.place_of(script)?));
        let origins = |entry: &Entry| [(entry.key, (Vec::new(), entry.source.clone()))].into();
        for (input, spent) in psbt.inputs.iter_mut().zip(draft.prevouts()) {
            if let Some(entry) = entry_of(&spent.script_pubkey) {
                input.tap_key_origins = origins(entry);
            }
        }
        for (described, output) in psbt.outputs.iter_mut().zip(&draft.unsigned().output) {
            if let Some(entry) = entry_of(&output.script_pubkey) {
                (described.tap_internal_key, described.tap_key_origins) =
                    (Some(entry.key), origins(entry));
            }
        }
        psbt
    }

    fn entry(&self, Place { chain, index }: Place) -> &Entry {
        &self.chains[chain][index as usize]
    }
}

/// A descriptor's chains: one, or one for each path of a multipath key (BIP 389).
fn keys_of(descriptor: &Descriptor) -> Vec<DescriptorPublicKey> {
    let whole: miniscript::Descriptor<DescriptorPublicKey> =
        descriptor.to_string().parse().expect("a descriptor prints as it was parsed");
    let mut chains = Vec::new();
    whole.for_each_key(|keys| {
        chains = keys.clone().into_single_keys();
        true
    });
    chains
}

/// A chain's addresses, unless it has no wildcard.
fn derive(keys: &DescriptorPublicKey) -> Option<Vec<Entry>> {
    let DescriptorPublicKey::XPub(extended) = keys else { return None };
    (extended.wildcard == Wildcard::Unhardened).then_some(())?;
    let curve = Secp256k1::verification_only();
    let parent = extended.xkey.derive_pub(&curve, &extended.derivation_path).ok()?;
    let (fingerprint, path) = (keys.master_fingerprint(), keys.full_derivation_path()?);
    let entry = |index| {
        let child = ChildNumber::from(index);
        let key = parent.ckd_pub(&curve, child).ok()?.to_x_only_pub();
        Some(Entry {
            key,
            source: (fingerprint, path.child(child)),
            output: KeyOutput::wallet(key),
        })
    };
    (0..ADDRESSES_A_CHAIN).into_par_iter().map(entry).collect()
}

/// How far a wallet has come along each chain. Past a chain's end it goes round again.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Cursors([u32; 2]);

impl Cursors {
    /// Takes in an address that has been used, perhaps by another copy of the wallet. After the first
    /// round that says nothing, since any address may hold an old coin.
    pub(crate) fn note(&mut self, Place { chain, index }: Place) {
        self.0[chain] = self.0[chain].max(index + 1);
    }

    /// Moves on past an address that was just chosen as the next.
    pub(crate) fn pass(&mut self, Place { chain, index }: Place) {
        self.0[chain] = match self.0[chain] {
            first_round @ ..ADDRESSES_A_CHAIN => first_round.max(index + 1),
            _ => ADDRESSES_A_CHAIN + index + 1,
        };
    }

    /// Whether the receiving chain has been round once, so that it gives old addresses again.
    pub(crate) fn has_gone_round(self) -> bool {
        self.0[0] > ADDRESSES_A_CHAIN
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const XPUB: &str = "tpubDDHnNFFb1gf8znzVu5rDsYzbFpJbwocsRVZyjoWGD7shbfJoVwfMFUGRGvdaEkSoYpYuXWUesqnQ6awT39RA4tBbrcXpj8oFCYSjVGgrwir";

    #[test]
    fn each_address_is_given_once_in_a_round_and_later_rounds_skip_those_in_use() {
        let descriptor = format!("tr({XPUB}/<0;1>/*)").parse().unwrap();
        let (keychain, mut cursors) = (Keychain::new(&descriptor, None), Cursors::default());
        let mut take = |count, is_in_use: fn(Place) -> bool| {
            Vec::from_iter((0..count).map_while(|_| {
                let place = keychain.next_receiving(cursors, is_in_use)?;
                cursors.pass(place);
                cursors.note(Place { chain: 0, index: 3 });
                Some(place.index)
            }))
        };
        assert_eq!(take(2, |_| false), [1, 4]);
        assert_eq!(BTreeSet::from_iter(take(495, |_| false)), (5..500).collect());
        assert_eq!(take(3, |place| place.index == 3), [1, 2, 4]);
        assert_eq!(take(1_000, |_| false).iter().filter(|index| **index == 77).count(), 2);
        assert_eq!(take(1, |_| true), [0; 0]);
        assert_eq!(keychain.next_change(cursors, |_| true), Place { chain: 1, index: 0 });
    }
}
