//! A user's keys, all from one BIP 39 mnemonic.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use bip39::Mnemonic;
use bitcoin::{
    Address, ScriptBuf, Transaction,
    bip32::{ChildNumber, DerivationPath, Xpriv, Xpub},
    key::{Keypair, Secp256k1},
    secp256k1::rand,
};
use keel_client::NETWORK;
use quay_state::AccountKey;
use tx_graph::{DepositTerms, Draft, output::KeyOutput};

use crate::{Descriptor, Error, Keychain, Place};

/// How many accounts one set of words has. A search for them looks at all, so it can miss none.
pub const ACCOUNTS_MAX: u32 = 10;

/// BIP 86's accounts, so that any Bitcoin wallet with the mnemonic sees the same coins.
const KEELCHAIN_PATH: &str = "86'/1'";
/// The secret at an account's number under this path seeds its ed25519 key. The path is hardened all
/// the way, so that key says nothing of the Keelchain keys.
const QUAY_PATH: &str = "7829'";
const VALID: &str = "a hash is a valid key but once in 2^127 tries";

/// One account's keys on both ledgers.
#[derive(Clone)]
pub struct Keys {
    /// Spends on Quay.
    pub account: AccountKey,
    /// The receiving keys on Keelchain. The first also refunds deposits.
    pub descriptor: Descriptor,
    /// The keys of its change, unless an outside wallet has them.
    pub change_descriptor: Option<Descriptor>,
    /// The first receiving key. Missing if an outside wallet has it.
    keypair: Option<Keypair>,
    /// The parent of that key and of customers' refund keys.
    chain: Option<Xpriv>,
    /// The parent of its change's keys.
    change_chain: Option<Xpriv>,
    master: Xpriv,
    number: u32,
    /// Derived on first use, since a command that stays on Quay needs none of it.
    keychain: Arc<OnceLock<Keychain>>,
}

impl Keys {
    /// Twelve new words.
    pub fn new_mnemonic() -> Mnemonic {
        Mnemonic::from_entropy(&rand::random::<[u8; 16]>()).expect("BIP 39 allows 128 bits")
    }

    /// The keys of a mnemonic's first account.
    pub fn from_mnemonic(mnemonic: &Mnemonic) -> Self {
        Self::derive(Xpriv::new_master(NETWORK, &mnemonic.to_seed("")).expect(VALID), 0)
    }

    fn derive(master: Xpriv, number: u32) -> Self {
        let (secp, account_path) =
            (Secp256k1::signing_only(), format!("{KEELCHAIN_PATH}/{number}'"));
        let derive = |path: &str| {
            let path: DerivationPath = path.parse().expect("the paths are well formed");
            master.derive_priv(&secp, &path).expect(VALID)
        };
        let xpub = Xpub::from_priv(&secp, &derive(&account_path));
        let descriptor = |chain| {
            let text =
                format!("tr([{}/{account_path}]{xpub}/{chain}/*)", master.fingerprint(&secp));
            text.parse().expect("it has the form that is asked for")
        };
        let seed = derive(&format!("{QUAY_PATH}/{number}'")).private_key.secret_bytes();
        Self {
            account: AccountKey::from_seed(seed),
            descriptor: descriptor(0),
            change_descriptor: Some(descriptor(1)),
            keypair: Some(derive(&format!("{account_path}/0/0")).to_keypair(&secp)),
            chain: Some(derive(&format!("{account_path}/0"))),
            change_chain: Some(derive(&format!("{account_path}/1"))),
            master,
            number,
            keychain: Arc::default(),
        }
    }

    /// The keys of the same words' account with this number, which is below [`ACCOUNTS_MAX`]. Words
    /// with an outside signer, or that act for another account, have only the one.
    pub fn sibling(&self, number: u32) -> Option<Self> {
        let is_plain = self.keypair.is_some() && self.account.id() == self.account.public_key();
        match number == self.number {
            true => Some(self.clone()),
            false => (is_plain && number < ACCOUNTS_MAX).then(|| Self::derive(self.master, number)),
        }
    }

    /// The same Quay account, with an outside wallet's keys on Keelchain.
    pub fn with_signer(self, descriptor: Descriptor) -> Self {
        let (change_descriptor, keychain) = Default::default();
        Self {
            descriptor,
            change_descriptor,
            keypair: None,
            chain: None,
            change_chain: None,
            keychain,
            ..self
        }
    }

    /// All of its Keelchain addresses.
    pub fn keychain(&self) -> &Keychain {
        self.keychain
            .get_or_init(|| Keychain::new(&self.descriptor, self.change_descriptor.as_ref()))
    }

    /// The key of one of those.
    pub fn keypair_of(&self, Place { chain, index }: Place) -> Result<Keypair, Error> {
        let parent = if chain == 0 { self.chain } else { self.change_chain };
        let (secp, parent) = (Secp256k1::signing_only(), parent.ok_or(Error::OutsideSigner)?);
        Ok(parent.derive_priv(&secp, &[ChildNumber::from(index)]).expect(VALID).to_keypair(&secp))
    }

    /// Signs a draft that spends coins at any of those.
    pub(crate) fn sign(&self, mut draft: Draft) -> Result<Transaction, Error> {
        let (keychain, spent) = (self.keychain(), draft.prevouts());
        let places = spent.iter().filter_map(|output| keychain.place_of(&output.script_pubkey));
        for place in BTreeSet::from_iter(places) {
            draft = draft.sign(&self.keypair_of(place)?)?;
        }
        Ok(draft.finish()?)
    }

    /// The Keelchain key, unless an outside wallet has it.
    pub fn keypair(&self) -> Result<&Keypair, Error> {
        self.keypair.as_ref().ok_or(Error::OutsideSigner)
    }

    /// The refund key of the customer with this number.
    pub fn keypair_at(&self, index: u32) -> Result<Keypair, Error> {
        self.keypair_along(&[index.into()])
    }

    /// The key at `path` below the parent of customers' keys.
    pub fn keypair_along(&self, path: &[ChildNumber]) -> Result<Keypair, Error> {
        let (secp, chain) = (Secp256k1::signing_only(), self.chain.ok_or(Error::OutsideSigner)?);
        let key = chain.derive_priv(&secp, &path);
        Ok(key.expect("a hash is a valid key but once in 2^127 tries").to_keypair(&secp))
    }

    /// What this user's deposit addresses commit to.
    pub fn terms(&self) -> DepositTerms {
        DepositTerms::new(self.account.id().0, self.descriptor.key())
    }

    /// The output of its [first address](Place::FIRST).
    pub fn output(&self) -> KeyOutput {
        KeyOutput::wallet(self.descriptor.key())
    }

    /// Its script.
    pub fn script(&self) -> ScriptBuf {
        self.output().script_pubkey().into()
    }

    /// Its address.
    pub fn address(&self) -> Address {
        Address::from_script(&self.script(), NETWORK).expect("a taproot script has an address")
    }
}
