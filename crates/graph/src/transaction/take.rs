//! Take: lot, gate → the operator.
//!
//! The covenant signs only the inputs. The operator's signature on the gate fixes the outputs, so
//! it chooses the fee on the day.

use bitcoin::{FeeRate, Script};
use params::Params;

use crate::{Covenant, Draft, Error, Input, Lot, fee::Fee};

/// The lot waits as long as the gate. Otherwise a Claim that was mined before its lot existed
/// could take the lot at once.
pub(crate) fn inputs(params: &Params, covenant: &Covenant, lot: &Lot, gate: Input) -> [Input; 2] {
    [covenant.lot().spend_to_any_outputs(lot.coin()).after(params.take_blocks), gate]
}

pub(crate) fn draft(
    inputs: &[Input; 2],
    destination: &Script,
    fee_rate: FeeRate,
) -> Result<Draft, Error> {
    Draft::v2(inputs.to_vec(), Fee::at(fee_rate).rest_to(destination, 0, inputs, Vec::new())?)
}
