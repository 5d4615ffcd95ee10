use bitcoin::{FeeRate, ScriptBuf, TxIn, opcodes::all::OP_CSV};
use params::Params;
use serde::{Deserialize, Serialize};

use crate::{Coin, Context, DepositTerms, Draft, Error, RosterAnnouncement};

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
    /// Whether `input`, which spends a deposit, takes the Refund's leaf: the only one that ends in a
    /// timelock. Its nSequence shows nothing, since a spend by any other path can copy that.
    pub fn is_path_of(input: &TxIn) -> bool {
        let leaf = input.witness.taproot_leaf_script();
        leaf.is_some_and(|leaf| leaf.script.as_bytes().ends_with(&[OP_CSV.to_u8()]))
    }

    /// The refund key signs it. `context` is that of the roster that the address was made under.
    pub fn draft(&self, context: &Context) -> Result<Draft, Error> {
        self.draft_by(RosterAnnouncement::of(context), context.params())
    }

    /// Like [`Self::draft`], for a depositor that knows only that roster's announcement.
    pub fn draft_by(
        &self,
        roster_announcement: RosterAnnouncement,
        params: &Params,
    ) -> Result<Draft, Error> {
        let deposit = roster_announcement.spend_by_refund(params, &self.terms, self.deposit);
        Draft::emptying(vec![deposit], &self.destination, self.fee_rate)
    }
}
