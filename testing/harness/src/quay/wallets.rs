//! Funded wallets, ranked from the busiest down.

use quay_state::{AccountId, AccountKey, Amount, Digest, NetworkId, Nonce, Signer};
use rayon::prelude::*;

/// The richest wallet's coins. Wallet `n` has one `n`th of them, so the busy wallets are the rich.
const RICHEST: Amount = Amount::from_int_btc(100_000);

/// Wallets with the same keys and balances on every run.
pub struct Wallets {
    signers: Vec<Signer>,
    ids: Vec<AccountId>,
}

impl Wallets {
    /// The first `count` wallets' keys.
    pub fn keys(count: usize) -> Vec<AccountKey> {
        (0..count).into_par_iter().map(Self::key).collect()
    }

    pub(crate) fn key(rank: usize) -> AccountKey {
        AccountKey::from_seed(Digest::of("harness/wallet", &rank).0)
    }

    /// What the wallet of this rank holds in the genesis.
    pub fn opening_balance(rank: usize) -> Amount {
        RICHEST / (rank as u64 + 1)
    }

    /// Wallets that have sent nothing yet on `network`.
    pub fn new(keys: Vec<AccountKey>, network: NetworkId) -> Self {
        let ids = keys.iter().map(AccountKey::id).collect();
        let signer = |key| Signer::new(key, network, Nonce(0), quay_client::wall_clock_ms);
        Self { signers: keys.into_iter().map(signer).collect(), ids }
    }

    /// Every wallet's account, by rank.
    pub fn ids(&self) -> &[AccountId] {
        &self.ids
    }

    /// The signer of the wallet of this rank.
    pub fn signer(&self, rank: usize) -> &Signer {
        &self.signers[rank]
    }
}
