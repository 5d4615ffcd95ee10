//! Take: lot, Take connector → the operator.
//!
//! The covenant and the seal sign only the inputs. The operator's signature on the Take connector
//! fixes the outputs, so it chooses the fee on the day.

use bitcoin::{FeeRate, Script};
use params::Params;

use crate::{Covenant, Draft, Error, Input, Lot};

/// The Take's inputs. The lot has the same timelock as the Take connector, or a Claim that was
/// mined before its lot existed could take the lot at once.
pub(crate) fn inputs(
    params: &Params,
    covenant: &Covenant,
    lot: &Lot,
    take_connector: Input,
) -> [Input; 2] {
    [covenant.lot().spend_to_any_outputs(lot.coin()).after(params.take_blocks), take_connector]
}

pub(crate) fn draft(
    inputs: &[Input; 2],
    destination: &Script,
    fee_rate: FeeRate,
) -> Result<Draft, Error> {
    Draft::emptying(inputs.to_vec(), destination, fee_rate)
}
