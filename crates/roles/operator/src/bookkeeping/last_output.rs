//! Whether a Payout's last output is change, or a withdrawal to the operator's own wallet. The
//! transaction doesn't say, so Quay must.

use std::collections::BTreeMap;

use bitcoin::{Amount, TxOut, Txid};
use books::units;
use params::KeelHeight;
use quay_state::{State, bridge::BatchId};

/// A Payout's last output, which pays its operator's wallet.
#[derive(Debug, Clone, Copy)]
pub(super) struct LastOutput {
    pub value: Amount,
    /// How many withdrawals the Payout has if this is one, and their sum.
    pub withdrawals: (usize, Amount),
    pub is_withdrawal: bool,
}

impl LastOutput {
    /// `outputs` are all that follow the receipt.
    pub fn of(outputs: &[TxOut]) -> Option<Self> {
        let withdrawals = (outputs.len(), outputs.iter().map(|it| it.value).sum());
        Some(Self { value: outputs.last()?.value, withdrawals, is_withdrawal: false })
    }
}

/// What one of Quay's states knows of the sizes of batches.
pub(super) struct BatchSizes<'a> {
    state: &'a State,
    unburied: BTreeMap<Txid, BatchId>,
    /// The first block whose Payouts Quay has tallied, or has yet to.
    known_from: KeelHeight,
}

impl<'a> BatchSizes<'a> {
    pub fn new(state: &'a State, known_from: KeelHeight) -> Self {
        let unburied = state.attempts.iter().map(|(&(batch, txid), _)| (txid, batch)).collect();
        Self { state, unburied, known_from }
    }

    /// Whether `last` is a withdrawal, in a Payout of that block which earns `credit`.
    pub fn is_withdrawal(
        &self,
        (txid, block): (Txid, u32),
        credit: i64,
        last: &LastOutput,
    ) -> bool {
        let (state, (count, sum)) = (self.state, last.withdrawals);
        if let Some(batch) = self.unburied.get(&txid).and_then(|id| state.settled_by(*id, txid)) {
            return batch.withdrawals.len() == count;
        }
        if block >= self.known_from.0 {
            return state.payouts_to_payer.get(&txid).is_some_and(|it| *it as usize == count);
        }
        // Rules 3 kept no record, so this goes by whether such withdrawals could have earned it.
        let settings = state.settings();
        let least = sum + sum / 1_000_000 * u64::from(settings.fee_millionths);
        last.value >= settings.withdrawal_min && units(least) <= credit
    }
}
