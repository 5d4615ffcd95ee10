//! Quay's claim: Quay's stake output → Escape connector, anchor.

use params::ANCHOR_VALUE;

use crate::{
    ClaimTag, Claimant, Context, Draft, Error, Input, Lot, fee,
    output::{EscapeConnector, anchor},
};

pub(crate) const TAKE_CONNECTOR_VOUT: u32 = 0;
/// The fee of Quay's claim is one Escape's stake divided by this: about 40 times the normal rate. No
/// Release pays for this claim by CPFP, and its users may have no coins.
const STAKE_PER_FEE: u64 = 4;

pub(crate) fn draft(
    context: &Context,
    lot: &Lot,
    stake_output: Input,
    take_connector: &EscapeConnector,
) -> Result<Draft, Error> {
    let cost = context.params().escape_stake() / STAKE_PER_FEE + ANCHOR_VALUE;
    let stake = fee::less(stake_output.prevout.value, cost)?;
    let tag = ClaimTag { lot: lot.number, claimant: Claimant::Quay };
    tag.draft(stake_output, [take_connector.holding(stake), anchor::output()])
}
