use std::sync::Arc;

use bitcoin::{
    FeeRate, Script, ScriptBuf, TapNodeHash, Witness, XOnlyPublicKey,
    absolute::LockTime,
    hashes::{Hash, sha256},
    transaction::Version,
};

use crate::{
    Coin, Condition, Draft, Error, Leaf, Taproot, commitment,
    taproot::{join, unspendable_key},
};

/// The Keelchain half of a swap: a hashed timelock contract. One key takes it with a secret, at any
/// time, and another takes it back after a height.
#[derive(Clone, Debug)]
pub struct SwapOutput {
    pub(super) taproot: Taproot,
    claim: TapNodeHash,
    refund: Arc<Leaf>,
    refund_height: u32,
}

fn claim_leaf(key: XOnlyPublicKey, hash: [u8; 32], preimage: Option<[u8; 32]>) -> Arc<Leaf> {
    Leaf::new(vec![Condition::Key(key), Condition::Sha256 { hash, preimage }], None)
}

impl SwapOutput {
    /// The node of the path by which `key` takes it with the secret of `hash`. A refund needs only this
    /// much of that path.
    pub fn claim_node(key: XOnlyPublicKey, hash: [u8; 32]) -> TapNodeHash {
        claim_leaf(key, hash, None).node()
    }

    /// Where a funding leaves dust, by which `key` alone finds it. Nobody can spend that: a claimer that
    /// could would pin a waiting funding under a large child, and keep the funder from cancelling it.
    pub fn marker_script(key: XOnlyPublicKey) -> ScriptBuf {
        let tree = commitment("swap", &key.serialize());
        Taproot::new(unspendable_key("swap"), Some(tree)).script_pubkey().into()
    }

    /// `refund_key` can take it back in any block after `refund_height`.
    pub fn new(claim: TapNodeHash, refund_key: XOnlyPublicKey, refund_height: u32) -> Self {
        let conditions = vec![Condition::Key(refund_key), Condition::After(refund_height)];
        let refund = Leaf::new(conditions, None);
        let taproot = Taproot::new(unspendable_key("swap"), Some(join(claim, refund.node())));
        Self { taproot, claim, refund, refund_height }
    }

    /// Pays `coin` to `to`, and shows the secret. `key` signs it.
    pub fn claim(
        &self,
        coin: Coin,
        (key, secret): (XOnlyPublicKey, [u8; 32]),
        to: &Script,
        fee_rate: FeeRate,
    ) -> Result<Draft, Error> {
        let leaf = claim_leaf(key, sha256::Hash::hash(&secret).to_byte_array(), Some(secret));
        let input = self.taproot.spend_by_leaf(coin, &leaf, &[self.refund.node()]);
        Draft::emptying(vec![input], to, fee_rate)
    }

    /// Pays `coin` to `to`. The refund key signs it.
    pub fn refund(&self, coin: Coin, to: &Script, fee_rate: FeeRate) -> Result<Draft, Error> {
        let inputs = vec![self.taproot.spend_by_leaf(coin, &self.refund, &[self.claim])];
        let outputs = Draft::emptying(inputs.clone(), to, fee_rate)?.unsigned().output.clone();
        Draft::new(Version::TWO, LockTime::from_consensus(self.refund_height), inputs, outputs)
    }

    /// The secret in the witness of a spend of one, unless that is a refund.
    pub fn secret_in(witness: &Witness) -> Option<[u8; 32]> {
        witness.nth(0)?.try_into().ok()
    }
}
