use bitcoin::XOnlyPublicKey;

use crate::{Coin, Input, Taproot, commitment};

/// An output that one key spends, by the key path alone.
///
/// One key gives several scripts, so that a wallet never spends a stake output or a receipt by
/// mistake, and a watcher can follow stake outputs without following wallets.
#[derive(Clone, Debug)]
pub struct KeyOutput {
    pub(super) taproot: Taproot,
}

impl KeyOutput {
    /// Plain money, an operator's or a user's: the address that BIP 86 gives the key.
    pub fn wallet(key: XOnlyPublicKey) -> Self {
        Self { taproot: Taproot::new(key, None) }
    }

    /// A root, branch or stake output of an operator's stake trees.
    pub fn stake_output(key: XOnlyPublicKey) -> Self {
        Self { taproot: Taproot::new(key, Some(commitment("seed", &[]))) }
    }

    /// A receipt: proof that a payout is on this branch of Keelchain. What it is worth is recorded
    /// on Quay; the few coins in it only pay fees.
    pub fn receipt(key: XOnlyPublicKey) -> Self {
        Self { taproot: Taproot::new(key, Some(commitment("receipt", &[]))) }
    }

    /// Spends it.
    pub fn spend(&self, coin: Coin) -> Input {
        self.taproot.spend_by_key(coin)
    }

    /// Spends each of `coins`.
    pub fn spend_all<'a>(&'a self, coins: &'a [Coin]) -> impl Iterator<Item = Input> + 'a {
        coins.iter().map(|coin| self.spend(*coin))
    }
}
