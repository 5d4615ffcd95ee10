use std::sync::Arc;

use crate::{
    Coin, Error, Input, Leaf, Sealer, Taproot,
    taproot::{join, unspendable_key},
};

/// An output that the seal spends: a baton, an escape output or one of Quay's stake outputs. The
/// last two may have a recovery leaf as well.
///
/// Each kind has its own unspendable key, which gives it its own script at no cost in bytes.
#[derive(Clone, Debug)]
pub struct SealedOutput {
    pub(super) taproot: Taproot,
    leaf: Arc<Leaf>,
    recovery_leaf: Option<Arc<Leaf>>,
}

impl SealedOutput {
    pub(crate) fn baton(sealer: &Sealer) -> Self {
        Self::new("baton", sealer, None)
    }

    pub(super) fn new(purpose: &str, sealer: &Sealer, recovery_leaf: Option<Arc<Leaf>>) -> Self {
        let leaf = Leaf::new(Vec::new(), Some(sealer));
        let tree = recovery_leaf.iter().map(|it| it.node()).fold(leaf.node(), join);
        Self { taproot: Taproot::new(unspendable_key(purpose), Some(tree)), leaf, recovery_leaf }
    }

    /// Spends it with the seal.
    pub fn spend(&self, coin: Coin) -> Input {
        let sibling = self.recovery_leaf.as_ref().map(|it| it.node());
        self.taproot.spend_by_leaf(coin, &self.leaf, sibling.as_slice())
    }

    pub(crate) fn spend_by_recovery(&self, coin: Coin) -> Result<Input, Error> {
        let leaf = self.recovery_leaf.as_ref().ok_or(Error::NoRecoveryLeaf)?;
        Ok(self.taproot.spend_by_leaf(coin, leaf, &[self.leaf.node()]))
    }
}
