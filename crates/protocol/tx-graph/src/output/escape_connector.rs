use std::sync::Arc;

use bitcoin::TapNodeHash;

use crate::{Coin, Context, Covenant, Error, EscapeKind, Input, Leaf, Lot, Taproot, taproot::join};

/// The output of Quay's claim on a lot, which both the Escape and its veto spend. That claim has no
/// Release connector, because an operator's veto of it can't be answered.
#[derive(Clone, Debug)]
pub struct EscapeConnector {
    pub(super) taproot: Taproot,
    escape_blocks: u16,
    escape_leaf: Arc<Leaf>,
    veto_leaf: Arc<Leaf>,
    recovery_leaf: Option<Arc<Leaf>>,
    lot_node: TapNodeHash,
    /// The escape leaf's sibling. The recovery leaf is in here, where it lengthens no other path.
    deepest: TapNodeHash,
}

impl EscapeConnector {
    /// The Escape connector of each of Quay's claims on `lot`.
    pub fn new(
        context: &Context,
        covenant: &Covenant,
        lot: &Lot,
        kind: EscapeKind,
    ) -> Result<Self, Error> {
        if context.params().veto_is_on() {
            return Err(Error::EscapeOff);
        }
        let escape_blocks = context.params().escape_blocks;
        let paths = context.escape_paths(kind);
        let (escape_leaf, recovery_leaf) = (paths.sealed_leaf.clone(), paths.recovery_leaf.clone());
        let (veto_leaf, lot_node) = (covenant.veto_leaf().clone(), lot.commitment());
        let deepest = recovery_leaf.iter().map(|it| it.node()).fold(lot_node, join);
        let tree = join(veto_leaf.node(), join(escape_leaf.node(), deepest));
        let taproot = Taproot::new(covenant.key(), Some(tree));
        Ok(Self {
            taproot,
            escape_blocks,
            escape_leaf,
            veto_leaf,
            recovery_leaf,
            lot_node,
            deepest,
        })
    }

    /// Spends it with the seal, after `escape_blocks`.
    pub fn spend_by_seal(&self, coin: Coin) -> Input {
        let siblings = [self.deepest, self.veto_leaf.node()];
        self.taproot.spend_by_leaf(coin, &self.escape_leaf, &siblings).after(self.escape_blocks)
    }

    /// Spends it by the recovery leaf, after `escape_blocks`.
    pub fn spend_by_recovery(&self, coin: Coin) -> Result<Input, Error> {
        let leaf = self.recovery_leaf.as_ref().ok_or(Error::NoRecoveryLeaf)?;
        let siblings = [self.lot_node, self.escape_leaf.node(), self.veto_leaf.node()];
        Ok(self.taproot.spend_by_leaf(coin, leaf, &siblings).after(self.escape_blocks))
    }

    /// Spends it in the pre-signed veto, which any one operator completes.
    pub fn spend_by_veto(&self, coin: Coin) -> Input {
        let sibling = join(self.escape_leaf.node(), self.deepest);
        self.taproot.spend_by_leaf(coin, &self.veto_leaf, &[sibling])
    }
}
