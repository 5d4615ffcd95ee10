use bitcoin::{Amount, FeeRate, ScriptBuf, TxOut, consensus};
use params::ANCHOR_VALUE;
use serde::{Deserialize, Serialize};

use crate::{Coin, Context, Draft, Error, fee::Fee, output::anchor, taproot::labelled_hash};

/// A Void whose fee is at least its baton divided by this has an anchor, since the baton can pay
/// for few more raises. On a cheaper one, a stranger's child would only make those raises dearer.
const BATON_PER_ANCHORED_FEE: u64 = 3;
/// The anchor comes out of the fee, which must be this many times larger.
const FEE_PER_ANCHOR_MIN: u64 = 100;

/// Void: baton → next baton. It pays nobody, and once it is buried no payout of the batch can be
/// mined. One that takes much of the baton has an anchor too, so that anyone can add to its fee.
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

    /// Like [`Self::draft`], for a baton that was made under the `old` roster and moves to the
    /// `new`.
    pub fn moving(&self, old: &Context, new: &Context) -> Result<Draft, Error> {
        let (inputs, baton) = (vec![old.baton().spend(self.baton)], new.baton());
        let mut outputs =
            Fee::at(self.fee_rate).rest_to(baton.script_pubkey(), 0, &inputs, Vec::new())?;
        let least =
            (self.baton.value / BATON_PER_ANCHORED_FEE).max(ANCHOR_VALUE * FEE_PER_ANCHOR_MIN);
        if self.baton.value - outputs[0].value >= least {
            outputs.push(anchor::output());
        }
        Draft::v3(inputs, outputs)
    }

    /// An escape announcement: like [`Self::moving`], with an `OP_RETURN` that commits to the
    /// `users` whom the escape payout will pay, and to their fees. Two sides of a fork then approve
    /// the same transaction only if both hold that very escrow.
    pub fn announcing(
        &self,
        (users, user_fees): (&[TxOut], Amount),
        old: &Context,
        new: &Context,
    ) -> Result<Draft, Error> {
        let mut escrow = consensus::serialize(&user_fees);
        escrow.extend(users.iter().flat_map(consensus::serialize));
        let script_pubkey = ScriptBuf::new_op_return(labelled_hash("announcement", &escrow));
        let later = vec![TxOut { value: Amount::ZERO, script_pubkey }];
        let (inputs, baton) = (vec![old.baton().spend(self.baton)], new.baton());
        let outputs = Fee::at(self.fee_rate).rest_to(baton.script_pubkey(), 0, &inputs, later)?;
        Draft::v3(inputs, outputs)
    }
}
