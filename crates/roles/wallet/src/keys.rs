//! A user's keys, all from one BIP 39 mnemonic.

use bip39::Mnemonic;
use bitcoin::{
    Address, ScriptBuf,
    bip32::{ChildNumber, DerivationPath, Xpriv, Xpub},
    key::{Keypair, Secp256k1},
    secp256k1::rand,
};
use keel_client::NETWORK;
use quay_state::AccountKey;
use tx_graph::{DepositTerms, output::KeyOutput};

use crate::{Descriptor, Error};

/// BIP 86's first account, whose first address is used, so that any Bitcoin wallet with the mnemonic
/// sees the same coins.
const KEELCHAIN_ACCOUNT: &str = "86'/1'/0'";
/// The secret at this path seeds the account's ed25519 key. The path is hardened all the way, so
/// that key says nothing of the Keelchain key.
const QUAY_PATH: &str = "m/7829'/0'";

/// One user's keys on both ledgers.
#[derive(Clone)]
pub struct Keys {
    /// Spends on Quay.
    pub account: AccountKey,
    /// The key that spends on Keelchain, and refunds deposits.
    pub descriptor: Descriptor,
    /// Missing if an outside wallet has it.
    keypair: Option<Keypair>,
    /// The parent of that key and of customers' refund keys.
    chain: Option<Xpriv>,
}

impl Keys {
    /// Twelve new words.
    pub fn new_mnemonic() -> Mnemonic {
        Mnemonic::from_entropy(&rand::random::<[u8; 16]>()).expect("BIP 39 allows 128 bits")
    }

    /// The keys of a mnemonic.
    pub fn from_mnemonic(mnemonic: &Mnemonic) -> Self {
        let secp = Secp256k1::signing_only();
        const VALID: &str = "a hash is a valid key but once in 2^127 tries";
        let master = Xpriv::new_master(NETWORK, &mnemonic.to_seed("")).expect(VALID);
        let derive = |path: &str| {
            let path: DerivationPath = path.parse().expect("the paths are constants");
            master.derive_priv(&secp, &path).expect(VALID)
        };
        let xpub = Xpub::from_priv(&secp, &derive(KEELCHAIN_ACCOUNT));
        let descriptor =
            format!("tr([{}/{KEELCHAIN_ACCOUNT}]{xpub}/0/*)", master.fingerprint(&secp));
        Self {
            account: AccountKey::from_seed(derive(QUAY_PATH).private_key.secret_bytes()),
            descriptor: descriptor.parse().expect("it has the form that is asked for"),
            keypair: Some(derive(&format!("{KEELCHAIN_ACCOUNT}/0/0")).to_keypair(&secp)),
            chain: Some(derive(&format!("{KEELCHAIN_ACCOUNT}/0"))),
        }
    }

    /// The same Quay account, with an outside wallet's key on Keelchain.
    pub fn with_signer(self, descriptor: Descriptor) -> Self {
        Self { descriptor, keypair: None, chain: None, ..self }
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

    /// The user's plain Keelchain output.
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
