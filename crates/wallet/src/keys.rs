//! A user's keys, all from one BIP 39 mnemonic.

use bip39::Mnemonic;
use bitcoin::{
    Address, ScriptBuf, XOnlyPublicKey,
    bip32::{DerivationPath, Xpriv},
    key::{Keypair, Secp256k1},
    secp256k1::rand,
};
use graph::{DepositTerms, output::KeyOutput};
use keel_client::NETWORK;
use ledger::AccountKey;

/// BIP 86's first address, so that any Bitcoin wallet with the mnemonic sees the same coins.
const KEELCHAIN_PATH: &str = "m/86'/1'/0'/0/0";
/// The secret at this path seeds the account's ed25519 key. It is hardened all the way, so it says
/// nothing of the other.
const QUAY_PATH: &str = "m/7829'/0'";

/// One user's keys on both ledgers.
#[derive(Clone)]
pub struct Keys {
    /// Spends on Quay.
    pub account: AccountKey,
    /// Spends on Keelchain, and refunds deposits.
    pub keelchain: Keypair,
}

impl Keys {
    /// Twelve new words.
    pub fn new_mnemonic() -> Mnemonic {
        Mnemonic::from_entropy(&rand::random::<[u8; 16]>()).expect("BIP 39 allows 128 bits")
    }

    /// The keys of a mnemonic.
    pub fn from_mnemonic(mnemonic: &Mnemonic) -> Self {
        let secp = Secp256k1::signing_only();
        let derive = |path: &str| {
            let path: DerivationPath = path.parse().expect("the paths are constants");
            Xpriv::new_master(NETWORK, &mnemonic.to_seed(""))
                .and_then(|master| master.derive_priv(&secp, &path))
                .expect("a hash is a valid key but once in 2^127 tries")
        };
        Self {
            account: AccountKey::from_seed(derive(QUAY_PATH).private_key.secret_bytes()),
            keelchain: derive(KEELCHAIN_PATH).to_keypair(&secp),
        }
    }

    /// What this user's deposit addresses commit to.
    pub fn terms(&self) -> DepositTerms {
        DepositTerms { account: self.account.id().0, refund_key: self.public_key() }
    }

    /// The user's plain Keelchain output.
    pub fn output(&self) -> KeyOutput {
        KeyOutput::wallet(self.public_key())
    }

    /// Its script.
    pub fn script(&self) -> ScriptBuf {
        self.output().script_pubkey().into()
    }

    /// Its address.
    pub fn address(&self) -> Address {
        Address::from_script(&self.script(), NETWORK).expect("a taproot script has an address")
    }

    fn public_key(&self) -> XOnlyPublicKey {
        self.keelchain.x_only_public_key().0
    }
}
