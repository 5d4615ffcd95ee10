use bitcoin::{Amount, FeeRate, Transaction, TxOut, VarInt, opcodes::all::OP_RETURN};
use serde::{Deserialize, Serialize};

use super::stamp::Stamp;
use crate::{
    Coin, Context, Draft, Error, OperatorId,
    draft::V3,
    fee::{self, Fee},
};

/// Payout: baton, funding → next baton, receipt, users, change. An operator fronts one batch.
///
/// All payouts of a batch spend the same baton, so at most one is mined. It is v3, which bounds the
/// child with which a cheat can pin its own Payout to keep an honest one out of the mempool.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payout {
    /// Who pays.
    pub operator: OperatorId,
    /// The lane's baton.
    pub baton: Coin,
    /// What the next baton holds. The operator makes up any more than this one holds.
    pub next_baton_value: Amount,
    /// The coins that the receipt holds on Keelchain: dust, or enough to pay for a Release.
    pub receipt_value: Amount,
    /// Confirmed coins of the operator's wallet.
    pub funding: Vec<Coin>,
    /// The batch, and any [padding](Self::padding).
    /// A Payout that earns no credit has only new lanes' batons here, if anything.
    pub users: Vec<TxOut>,
    /// What the receipt is worth on Quay: the batch's amounts and fees. It is written in nLockTime
    /// and the baton's nSequence. Otherwise two sides of a fork could approve one Payout at two
    /// values, one reading its last output as a user's and the other as change.
    pub credit: Amount,
    /// The fee rate.
    pub fee_rate: FeeRate,
}

impl Payout {
    /// Where the next baton is, here and in every other transaction that spends a baton.
    pub const BATON_VOUT: u32 = 0;
    /// Where the receipt is.
    pub const RECEIPT_VOUT: u32 = 1;
    /// Where the users' outputs begin. The change, if any, follows them.
    pub const FIRST_USER_VOUT: u32 = 2;

    /// The credit that a Payout states.
    pub fn credit_stated_by(payout: &Transaction) -> Option<Amount> {
        Stamp::Credit.read(payout.lock_time, payout.input.first()?.sequence).map(Amount::from_sat)
    }

    /// An `OP_RETURN` that takes the room of outputs of `size_bytes`, or two bytes less at most.
    pub fn padding(size_bytes: usize) -> TxOut {
        let room = size_bytes.saturating_sub(Amount::SIZE);
        let mut script = vec![OP_RETURN.to_u8()];
        script.resize(room.saturating_sub(VarInt::from(room).size()).max(1), 0);
        TxOut { value: Amount::ZERO, script_pubkey: script.into() }
    }

    /// The seal and the operator sign it.
    pub fn draft(&self, context: &Context) -> Result<Draft, Error> {
        self.moving(context, context, context)
    }

    /// Like [`Self::draft`], for a baton that was made under the `old` roster and moves to the
    /// `new`. The operator may have joined since, so its scripts come from the `latest`.
    pub fn moving(&self, old: &Context, new: &Context, latest: &Context) -> Result<Draft, Error> {
        let (operator, baton) = (latest.operator(self.operator)?, new.baton());
        let (lock_time, sequence) = Stamp::Credit.write(fee::sum([self.credit])?.to_sat());
        let mut inputs = vec![old.baton().spend(self.baton).with_sequence(sequence)];
        inputs.extend(operator.wallet.spend_all(&self.funding));
        let mut outputs = vec![
            baton.holding(self.next_baton_value),
            operator.receipt.holding(self.receipt_value),
        ];
        outputs.extend_from_slice(&self.users);
        let outputs =
            Fee::at(self.fee_rate).change_to(operator.wallet.script_pubkey(), &inputs, outputs)?;
        Draft::new(V3, lock_time, inputs, outputs)
    }
}
