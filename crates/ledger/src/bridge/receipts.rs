//! Operators' credit. Each part of it is tied to one output that only a payout could have made.

use bitcoin::{Amount, OutPoint};
use graph::{Coin, Merge, OperatorId};
use params::Height;
use serde::{Deserialize, Serialize};

use super::{BridgeEvent, BridgeRefusal, LotId, Mined, Step, Subject};
use crate::State;

/// A buried output that stands for payouts not yet repaid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The little that it holds on Keelchain.
    pub value: Amount,
    /// What it is worth on Quay.
    pub credit: Amount,
    /// The block that made it.
    pub mined: Height,
    /// What it backs.
    pub hold: Hold,
}

/// What a receipt is being used for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hold {
    /// Nothing.
    Free,
    /// A Merge. It can be named in another, at a higher fee.
    Merge {
        /// The receipt that it would make.
        merged: Coin,
        /// The key that would own that.
        to: OperatorId,
    },
    /// The Release of this lot.
    Release(LotId),
}

impl State {
    /// An operator's receipts.
    pub fn receipts_of(&self, operator: OperatorId) -> impl Iterator<Item = (Coin, &Receipt)> {
        let first = (operator, OutPoint { vout: 0, ..OutPoint::null() });
        let own = self.receipts.range(first..).take_while(move |(key, _)| key.0 == operator);
        own.map(|((_, outpoint), it)| (Coin { outpoint: *outpoint, value: it.value }, it))
    }

    /// What these receipts are worth. The caller's draft has shown that none is named twice.
    pub(super) fn credit_of(
        &self,
        operator: OperatorId,
        coins: &[Coin],
        is_usable: impl Fn(Hold) -> bool,
    ) -> Result<Amount, BridgeRefusal> {
        let credit = |coin: &Coin| match self.receipts.get(&(operator, coin.outpoint)) {
            Some(receipt) if !is_usable(receipt.hold) => Err(BridgeRefusal::ReceiptHeld),
            Some(receipt) if receipt.value == coin.value => Ok(receipt.credit),
            _ => Err(BridgeRefusal::Unknown),
        };
        coins.iter().map(credit).sum()
    }
}

impl Step<'_> {
    pub(super) fn add_receipt(
        &mut self,
        operator: OperatorId,
        coin: Coin,
        credit: Amount,
        mined: Height,
    ) {
        if credit > Amount::ZERO {
            let receipt = Receipt { value: coin.value, credit, mined, hold: Hold::Free };
            self.receipts.insert((operator, coin.outpoint), receipt);
            self.watch(coin.outpoint, Subject::Receipt(operator));
        }
    }

    pub(super) fn remove_receipt(&mut self, operator: OperatorId, outpoint: OutPoint) -> Amount {
        self.watches.remove(&outpoint);
        self.receipts.remove(&(operator, outpoint)).map_or(Amount::ZERO, |receipt| receipt.credit)
    }

    pub(super) fn hold(&mut self, operator: OperatorId, coins: &[Coin], hold: Hold) {
        for coin in coins {
            self.receipts.update(&(operator, coin.outpoint), |receipt| receipt.hold = hold);
        }
    }

    /// Credit may pass between the keys of one operator, since a lot can be claimed only by the key
    /// that it was made for. The merged receipt still descends from the payouts behind it.
    pub(super) fn merge(
        &mut self,
        operator: OperatorId,
        merge: &Merge,
    ) -> Result<(), BridgeRefusal> {
        if merge.operator != operator || self.heir_of(merge.to) != self.heir_of(operator) {
            return Err(BridgeRefusal::NotYours);
        }
        let draft = merge.draft(self.latest_context())?;
        let merged = draft.coin(Merge::RECEIPT_VOUT).ok_or(BridgeRefusal::Unbuildable)?;
        self.credit_of(operator, &merge.receipts, |hold| !matches!(hold, Hold::Release(_)))?;
        self.hold(operator, &merge.receipts, Hold::Merge { merged, to: merge.to });
        Ok(())
    }

    /// A receipt in a Merge can be cashed too: the merged one is then worth that much less.
    pub(super) fn cash_in(
        &mut self,
        operator: OperatorId,
        outpoint: OutPoint,
    ) -> Result<(), BridgeRefusal> {
        let receipt = self.receipts.get(&(operator, outpoint)).ok_or(BridgeRefusal::Unknown)?;
        if let Hold::Release(_) = receipt.hold {
            return Err(BridgeRefusal::ReceiptHeld);
        }
        let credit = self.remove_receipt(operator, outpoint);
        self.pay_on_quay(operator, credit);
        Ok(())
    }

    /// A receipt spent in a way that Quay didn't expect is cashed in, so no credit is stranded. So
    /// is one that was on its way to a key that has gone since.
    pub(super) fn bury_receipt_spend(
        &mut self,
        operator: OperatorId,
        outpoint: OutPoint,
        by: Mined,
    ) {
        match self.receipts.get(&(operator, outpoint)).map(|receipt| receipt.hold) {
            Some(Hold::Merge { merged, to })
                if merged.outpoint.txid == by.txid
                    && (to == operator || self.check_serving(to).is_ok()) =>
            {
                let so_far = self.remove_receipt(to, merged.outpoint);
                let credit = so_far + self.remove_receipt(operator, outpoint);
                return self.add_receipt(to, merged, credit, by.height);
            }
            Some(Hold::Release(lot)) => self.settle_reservation(lot, by),
            _ => {}
        }
        let credit = self.remove_receipt(operator, outpoint);
        self.pay_on_quay(operator, credit);
    }

    pub(super) fn pay_on_quay(&mut self, operator: OperatorId, amount: Amount) {
        let account = self.operators.get(&self.heir_of(operator)).map(|heir| heir.account);
        if let Some(account) = account.filter(|_| amount > Amount::ZERO) {
            self.credit(account, amount);
            self.emit(BridgeEvent::CashedIn { operator, amount });
        }
    }
}
