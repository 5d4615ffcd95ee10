use bitcoin::{Amount, FeeRate};
use serde::{Deserialize, Serialize};

use super::stamp::Stamp;
use crate::{
    Coin, Context, Draft, Error,
    draft::V3,
    fee::{self, Fee},
};

/// Void: baton → next baton. It pays nobody, and once it is buried no payout of the batch can be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Void {
    /// The lane's baton, which pays the fee.
    pub baton: Coin,
    /// The fee rate. To raise it, Quay seals another Void, which conflicts with this one.
    pub fee_rate: FeeRate,
}

impl Void {
    /// The seal alone signs it.
    pub fn draft(&self, context: &Context) -> Result<Draft, Error> {
        self.moving(context, context)
    }

    /// The same, for a baton that was made under the `old` roster and moves to the `new`.
    pub fn moving(&self, old: &Context, new: &Context) -> Result<Draft, Error> {
        let baton = new.baton();
        let inputs = vec![old.baton().spend(self.baton)];
        let outputs =
            Fee::at(self.fee_rate).rest_to(baton.script_pubkey(), 0, &inputs, Vec::new())?;
        Draft::v3(inputs, outputs)
    }

    /// The same, stating the `amount` of the harbour payout that will spend its baton. Two sides of
    /// a fork then approve one transaction only if both have set that much aside.
    pub fn announcing(&self, amount: Amount, old: &Context, new: &Context) -> Result<Draft, Error> {
        let (lock_time, sequence) = Stamp::Announcement.write(fee::sum([amount])?.to_sat());
        let inputs = vec![old.baton().spend(self.baton).with_sequence(sequence)];
        let outputs =
            Fee::at(self.fee_rate).rest_to(new.baton().script_pubkey(), 0, &inputs, Vec::new())?;
        Draft::new(V3, lock_time, inputs, outputs)
    }
}
