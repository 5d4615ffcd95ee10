use bitcoin::{FeeRate, ScriptBuf};
use serde::{Deserialize, Serialize};

use crate::{Coin, Context, DepositTerms, Draft, Error, fee::Fee, output::DepositOutput};

/// Refund: deposit → the depositor, after `refund_blocks`. It needs nobody else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refund {
    /// The deposit.
    pub deposit: Coin,
    /// The terms of its address.
    pub terms: DepositTerms,
    /// Where the coins go, less the fee.
    pub destination: ScriptBuf,
    /// The fee rate.
    pub fee_rate: FeeRate,
}

impl Refund {
    /// The refund key signs it. `context` is that of the roster that the address was made under.
    pub fn draft(&self, context: &Context) -> Result<Draft, Error> {
        let inputs = vec![DepositOutput::new(context, &self.terms).spend_by_refund(self.deposit)];
        let outputs = Fee::at(self.fee_rate).rest_to(&self.destination, 0, &inputs, Vec::new())?;
        Draft::v2(inputs, outputs)
    }
}
