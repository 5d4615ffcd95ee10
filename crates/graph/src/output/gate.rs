use std::sync::Arc;

use bitcoin::TapNodeHash;

use crate::{Coin, Context, Covenant, Error, Input, Leaf, Lot, OperatorId, Taproot, taproot::join};

/// A claim's stake, and the second input of its Take: whoever spends it first decides the claim.
///
/// Until `take_blocks` it has no spend but fixed, pre-signed ones that kill the claim. A path that
/// the operator could use sooner would let it block the Challenge in the mempool.
#[derive(Clone, Debug)]
pub struct GateOutput {
    pub(super) taproot: Taproot,
    take_blocks: u16,
    take_leaf: Arc<Leaf>,
    veto_leaf: Option<Arc<Leaf>>,
    lot_node: TapNodeHash,
    /// The lot's commitment, joined with the veto path if there is one.
    beside_take: TapNodeHash,
}

impl GateOutput {
    /// The gate of `operator`'s claim on `lot`.
    pub fn new(
        context: &Context,
        covenant: &Covenant,
        lot: &Lot,
        operator: OperatorId,
    ) -> Result<Self, Error> {
        let take_leaf = context.operator(operator)?.take_leaf.clone();
        let veto_leaf = context.params().veto_is_on().then(|| covenant.veto_leaf().clone());
        let lot_node = lot.commitment();
        let beside_take = veto_leaf.as_ref().map_or(lot_node, |veto| join(veto.node(), lot_node));
        let taproot = Taproot::remembered(covenant.signers(), join(take_leaf.node(), beside_take));
        let take_blocks = context.params().take_blocks;
        Ok(Self { taproot, take_blocks, take_leaf, veto_leaf, lot_node, beside_take })
    }

    /// Spends it in the pre-signed Challenge, or in an early Take.
    pub fn spend_by_covenant(&self, coin: Coin) -> Input {
        self.taproot.spend_by_key(coin)
    }

    /// Spends it with the operator's key, after `take_blocks`.
    pub fn spend_by_operator(&self, coin: Coin) -> Input {
        self.taproot
            .spend_by_leaf(coin, &self.take_leaf, &[self.beside_take])
            .after(self.take_blocks)
    }

    /// Spends it in the pre-signed Veto; `None` if the veto is off.
    pub fn spend_by_veto(&self, coin: Coin) -> Option<Input> {
        let siblings = [self.lot_node, self.take_leaf.node()];
        Some(self.taproot.spend_by_leaf(coin, self.veto_leaf.as_ref()?, &siblings))
    }
}
