use std::sync::Arc;

use bitcoin::TapNodeHash;

use super::claimant_paths::ClaimantPaths;
use crate::{Coin, Context, Covenant, Error, Input, Leaf, Lot, OperatorId, Taproot, taproot::join};

/// A Claim's first output, which holds the stake. The Take, the Challenge and the Veto all spend
/// it, so whichever is mined decides the claim.
///
/// Until `take_blocks` it can be spent only with the covenant's signature: by the pre-signed
/// transactions that kill the claim. A path that the operator could use sooner would
/// let it pin the Challenge out of the mempool.
#[derive(Clone, Debug)]
pub struct TakeConnector {
    pub(super) taproot: Taproot,
    own: ClaimantPaths,
    veto_leaf: Option<Arc<Leaf>>,
    lot_node: TapNodeHash,
    /// The lot's commitment, joined with the veto path if there is one.
    beside_own: TapNodeHash,
}

impl TakeConnector {
    /// The Take connector of `operator`'s claim on `lot`.
    pub fn new(
        context: &Context,
        covenant: &Covenant,
        lot: &Lot,
        operator: OperatorId,
    ) -> Result<Self, Error> {
        let own = context.operator(operator)?.take_connector_paths.clone();
        let veto_leaf = context.params().veto_is_on().then(|| covenant.veto_leaf().clone());
        let lot_node = lot.commitment();
        let beside_own = veto_leaf.as_ref().map_or(lot_node, |veto| join(veto.node(), lot_node));
        let taproot = Taproot::remembered(covenant.signers(), join(own.node, beside_own));
        Ok(Self { taproot, own, veto_leaf, lot_node, beside_own })
    }

    /// Spends it in the pre-signed Challenge.
    pub fn spend_by_covenant(&self, coin: Coin) -> Input {
        self.taproot.spend_by_key(coin)
    }

    /// Spends it in the Take, after `take_blocks`: with the operator's key and the seal.
    pub fn spend_in_take(&self, coin: Coin) -> Input {
        let siblings = [self.own.alone.node(), self.beside_own];
        self.taproot.spend_by_leaf(coin, &self.own.sealed, &siblings).after(self.own.take_blocks)
    }

    /// Spends it with the operator's key alone, after `stake_blocks`.
    pub fn spend_by_operator(&self, coin: Coin) -> Input {
        let siblings = [self.own.sealed.node(), self.beside_own];
        self.taproot.spend_by_leaf(coin, &self.own.alone, &siblings).after(self.own.stake_blocks)
    }

    /// Spends it in the pre-signed Veto; `None` if the veto is off.
    pub fn spend_by_veto(&self, coin: Coin) -> Option<Input> {
        let siblings = [self.lot_node, self.own.node];
        Some(self.taproot.spend_by_leaf(coin, self.veto_leaf.as_ref()?, &siblings))
    }
}
