//! The spends of receipts that Quay approved. A signed transaction can't be taken back, so each is
//! remembered until one of its receipts is spent, however many have replaced it.

use bitcoin::{Txid, hashes::Hash};
use tx_graph::{Cash, Coin, Merge, OperatorId};

use crate::State;
use crate::bridge::{
    BridgeRefusal, FUNDING_COINS_MAX, OperatorStatus, Receipt, ReceiptSpend, Row, Step,
};

/// The most approved Releases of one receipt, and separately the most Merges and Cashes. With one
/// count, a receipt whose Releases had used it up could never be cashed. Beyond this, use CPFP.
pub const APPROVALS_MAX: usize = 32;
/// A receipt may have one more Merge or Cash approved for each such period of its age: a week. All
/// of its others may name funding that is gone, and Quay can't tell.
const BLOCKS_PER_EXTRA_APPROVAL: u32 = 1_008;

impl State {
    /// The approved spends of an operator's receipts.
    pub fn receipt_spends_of(&self, operator: OperatorId) -> impl Iterator<Item = &ReceiptSpend> {
        let all = self.receipt_spends.range((operator, Txid::all_zeros())..);
        all.take_while(move |(key, _)| key.0 == operator).map(|(_, spend)| spend)
    }

    /// How many more Merges and Cashes of these receipts Quay would approve in a row, at least.
    pub fn approvals_left(&self, operator: OperatorId, receipts: &[Coin]) -> usize {
        let left = |receipt: &Receipt| {
            let spends = receipt.spends.iter().map(|it| self.receipt_spends.get(&(operator, *it)));
            let used =
                spends.filter(|it| !matches!(it, Some(ReceiptSpend::Release { .. }))).count();
            let extra = (self.tip().since(receipt.mined) / BLOCKS_PER_EXTRA_APPROVAL) as usize;
            APPROVALS_MAX.saturating_sub(used).max(usize::from(used < APPROVALS_MAX + extra))
        };
        let rows = receipts.iter().filter_map(|it| self.receipts.get(&(operator, it.outpoint)));
        rows.map(left).min().unwrap_or(APPROVALS_MAX)
    }
}

impl Step<'_> {
    /// Approves a Merge. It may pass credit between the keys of one operator, since a lot can be
    /// claimed only by the key that it was made for. The merged receipt still descends from the
    /// Payouts behind it.
    pub(crate) fn approve_merge(
        &mut self,
        operator: OperatorId,
        merge: &Merge,
    ) -> Result<(), BridgeRefusal> {
        if merge.operator != operator || self.rotated_to(merge.to) != self.rotated_to(operator) {
            return Err(BridgeRefusal::NotYours);
        }
        if self.operators.get(&merge.to).is_none_or(|to| to.operator_status == OperatorStatus::Gone)
        {
            return Err(BridgeRefusal::NotSitting);
        }
        let draft = merge.draft(self.latest_context())?;
        let merged = draft.coin(Merge::RECEIPT_VOUT).ok_or(BridgeRefusal::Unbuildable)?;
        let spend = ReceiptSpend::Merge { merge: merge.clone(), merged };
        self.approve_unsealed((operator, draft.txid()), spend, &merge.funding)
    }

    /// Approves a Cash. A key may cash its receipts whether it sits, is exiting or was ejected.
    pub(crate) fn approve_cash(
        &mut self,
        operator: OperatorId,
        cash: &Cash,
    ) -> Result<(), BridgeRefusal> {
        if cash.operator != operator {
            return Err(BridgeRefusal::NotYours);
        }
        let txid = cash.draft(self.latest_context())?.txid();
        self.approve_unsealed((operator, txid), ReceiptSpend::Cash(cash.clone()), &cash.funding)
    }

    fn approve_unsealed(
        &mut self,
        (operator, txid): (OperatorId, Txid),
        spend: ReceiptSpend,
        funding: &[Coin],
    ) -> Result<(), BridgeRefusal> {
        if let Some(known) = self.receipt_spends.get(&(operator, txid)) {
            let is_same = known.receipts() == spend.receipts();
            return is_same.then_some(()).ok_or(BridgeRefusal::AlreadyDone);
        }
        self.credit_of(operator, spend.receipts(), |receipt| receipt.hold.is_none())?;
        if funding.len() > FUNDING_COINS_MAX || self.approvals_left(operator, spend.receipts()) == 0
        {
            return Err(BridgeRefusal::TooMany);
        }
        self.remember_spend(operator, txid, spend);
        Ok(())
    }

    pub(super) fn remember_spend(&mut self, operator: OperatorId, txid: Txid, spend: ReceiptSpend) {
        for coin in spend.receipts() {
            let listed =
                self.receipts.update(&(operator, coin.outpoint), |it| it.spends.push(txid));
            listed.unwrap_or_else(|| self.miss(Row::Receipt(coin.outpoint)));
        }
        self.receipt_spends.insert((operator, txid), spend);
    }

    /// Forgets a spend that can never be mined, which may leave its other receipts free.
    pub(super) fn forget_spend(&mut self, operator: OperatorId, txid: Txid) {
        let spend = self.receipt_spends.remove(&(operator, txid));
        if let Some(ReceiptSpend::Redeem { lot, .. }) = spend {
            self.redeems.remove(&(lot, (operator, txid)));
        }
        for coin in spend.iter().flat_map(ReceiptSpend::receipts) {
            let unlist = |receipt: &mut Receipt| receipt.spends.retain(|it| *it != txid);
            self.receipts.update(&(operator, coin.outpoint), unlist);
        }
    }
}
