//! Adding a fee to a transaction that is fixed, through its anchor.

use std::collections::BTreeMap;

use bitcoin::{Amount, FeeRate, Transaction, Txid};
use graph::Coin;

use super::{
    fees::rate_of,
    turn::{Turn, report},
};

/// The coin behind each bump that may still be in the mempool. A higher bump of the same parent
/// reuses it, so a long wait ties up one coin and not one a block.
#[derive(Debug, Default)]
pub(super) struct Bumps {
    earlier: BTreeMap<Txid, Coin>,
    current: BTreeMap<Txid, Coin>,
}

impl Bumps {
    /// Begins a pass over all that may need a bump. What isn't bumped in it is forgotten.
    pub(super) fn begin(&mut self, turn: &mut Turn) {
        self.earlier = std::mem::take(&mut self.current);
        self.earlier.retain(|_, coin| turn.wallet.has(&[*coin]));
        self.earlier.values().for_each(|coin| turn.funds.take(&[*coin]));
    }

    /// Raises `parent`, which pays `fee`, to `fee_rate`, if it is below that and a coin is free.
    pub(super) fn raise(
        &mut self,
        turn: &mut Turn,
        (parent, fee): (&Transaction, Amount),
        fee_rate: FeeRate,
    ) {
        if rate_of(fee, parent.vsize() as u64) >= fee_rate {
            return;
        }
        let txid = parent.compute_txid();
        if let Some(coin) = self.earlier.remove(&txid).or_else(|| turn.funds.take_petty()) {
            self.current.insert(txid, coin);
            report("bump", turn.send_bumped((parent, fee), coin, fee_rate));
        }
    }
}
