//! Claim: stake output → Take connector, Release connector.
//!
//! It pays no fee, so an honest one is mined only together with the Release that pays for it.

use params::DUST_VALUE;

use crate::{
    ClaimTag, Claimant, Coin, Context, Covenant, Draft, Error, Lot, OperatorId, fee,
    output::TakeConnector,
};

pub(crate) fn draft(
    context: &Context,
    covenant: &Covenant,
    lot: &Lot,
    (operator, stake_output): (OperatorId, Coin),
    take_connector: &TakeConnector,
) -> Result<Draft, Error> {
    let claimant = Claimant::Operator(operator);
    let value = stake_output.value;
    if lot.value > context.params().lot_max {
        return Err(Error::LotValue(lot.value));
    }
    if value < context.params().least_stake_size() {
        return Err(Error::StakeSize(value));
    }
    let stake_output = context.spend_stake_output(claimant, stake_output)?;
    let outputs = [
        take_connector.holding(fee::less(value, DUST_VALUE)?),
        covenant.release_connector().holding(DUST_VALUE),
    ];
    ClaimTag { lot: lot.number, claimant }.draft(stake_output, outputs)
}
