use bitcoin::FeeRate;
use params::DUST_VALUE;
use serde::{Deserialize, Serialize};

use crate::{Coin, Context, Covenant, Draft, Error, OperatorId, fee::Fee};

/// Redeem: lot, receipts → change receipt, the operator's wallet. It repays an operator that can
/// make no Claim on the lot, and the lot pays its fee.
///
/// Quay seals it only if the receipts are worth the lot. It spends both at once, so neither can go
/// without the other, and there is nothing to challenge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redeem {
    /// Whose receipts they are.
    pub operator: OperatorId,
    /// Whose wallet gets the lot: the same key's, or a later key's of the same operator.
    pub to: OperatorId,
    /// The receipts, each with the coins that it holds on Keelchain.
    pub receipts: Vec<Coin>,
    /// The fee rate.
    pub fee_rate: FeeRate,
}

impl Redeem {
    /// Where the change receipt is. There always is one, even if it is worth nothing on Quay.
    pub const RECEIPT_VOUT: u32 = 0;

    /// The seal and the operator sign it. `covenant` is the lot's, and `context` is that of any
    /// roster that knows both keys.
    pub fn draft(&self, context: &Context, covenant: &Covenant, lot: Coin) -> Result<Draft, Error> {
        if self.receipts.is_empty() {
            return Err(Error::Empty("receipt"));
        }
        let (receipt, wallet) = (context.receipt(self.operator)?, context.wallet(self.to)?);
        let mut inputs = vec![covenant.lot().spend_by_seal(lot, self.operator)?];
        inputs.extend(receipt.spend_all(&self.receipts));
        let change = vec![receipt.holding(DUST_VALUE)];
        let outputs = Fee::at(self.fee_rate).rest_to(wallet.script_pubkey(), 1, &inputs, change)?;
        Draft::v2(inputs, outputs)
    }
}
