//! What Quay remembers of operators' own UTXOs, so that an operator can't fund a Payout and also
//! double-spend it.

use bitcoin::OutPoint;
use tx_graph::OperatorId;

use crate::State;
use crate::bridge::{BatchId, FundingLock, Step};

/// How many set-aside UTXOs Quay remembers for each operator. Its own payments spend at most 65 of
/// its float in a block, so this lasts until they are buried.
const COINS_ASIDE_MAX: usize = 512;

impl State {
    /// Whether an operator's coin may fund a Payout of `batch`.
    pub fn may_fund(&self, operator: OperatorId, coin: OutPoint, batch: BatchId) -> bool {
        let allows = |it: &FundingLock| {
            it.batch == batch || self.is_race_over(it) || self.is_behind(it, batch)
        };
        self.funding_locks.get(&(operator, coin)).is_none_or(allows)
            && !self.coins_aside_by(operator).contains(&coin)
    }

    /// Whether a funding lock's attempt can no longer be mined, unless there is a reorg.
    pub fn is_race_over(&self, funding_lock: &FundingLock) -> bool {
        self.spender(&funding_lock.baton).is_some()
    }

    /// Whether a funding lock's attempt waits for `batch`, which a reorg has left unpaid ahead of it
    /// in its lane. Its coin may be the only one that can pay that batch. The two Payouts are never
    /// in a mempool together, so neither can be used to evict the other.
    pub fn is_behind(&self, funding_lock: &FundingLock, batch: BatchId) -> bool {
        let both = self.batches.get(&batch).zip(self.batches.get(&funding_lock.batch));
        batch < funding_lock.batch
            && both
                .is_some_and(|(ahead, locked)| ahead.lane == locked.lane && ahead.mined.is_none())
    }

    /// The UTXOs that an operator has set aside, and may have signed payments of its own with.
    pub fn coins_aside_by(&self, operator: OperatorId) -> &[OutPoint] {
        self.coins_aside.get(&operator).map_or(&[], |coins| coins)
    }
}

impl Step<'_> {
    /// Sets UTXOs aside for an operator's own payment. From now on no Payout that they fund is
    /// approved, even one offered before a restart: anyone who kept the payment could broadcast it
    /// as a double-spend, and get the operator barred.
    ///
    /// This also drops a UTXO's funding lock if its Payout can no longer be mined, as an offer for
    /// another batch would.
    pub(crate) fn set_aside(&mut self, operator: OperatorId, coins: &[OutPoint]) {
        for key in coins.iter().map(|coin| (operator, *coin)) {
            if self
                .funding_locks
                .get(&key)
                .is_some_and(|funding_lock| self.is_race_over(funding_lock))
            {
                self.funding_locks.remove(&key);
            }
        }
        let all = [self.coins_aside_by(operator), coins].concat();
        self.coins_aside.insert(operator, all[all.len().saturating_sub(COINS_ASIDE_MAX)..].into());
    }

    /// Bars an operator from paying, for double-spending a Payout's funding. The bar outlasts the 2
    /// hours of every batch that it could have been stalling by replacement cycling.
    pub(crate) fn bar(&mut self, operator: OperatorId) {
        let until = self.tip() + 2 * params::Params::PAYOUT_BLOCKS;
        self.operators.update(&operator, |operator| operator.barred_until = until);
    }
}
