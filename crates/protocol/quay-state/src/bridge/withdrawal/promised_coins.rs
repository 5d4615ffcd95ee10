//! Keeping the coins that a deadline was confirmed on from withdrawals that are late or have none.
//!
//! An operator can't do that alone, since Quay may confirm a deadline while its offer is on the way.
//! So Quay orders the two, and the later one gives way. This never holds up a Payout that a
//! withdrawal in time waits for. See `journal/promised-coins.md`.

use bitcoin::Amount;
use tx_graph::OperatorId;

use super::liquidity::sum;
use crate::State;
use crate::bridge::{Batch, BatchId};

impl State {
    /// The most of a batch that `operator` may offer to pay. It may always raise an offer's fee.
    pub fn payable_max(&self, operator: OperatorId, id: BatchId) -> Amount {
        let limit = self.batches.get(&id).and_then(|batch| {
            (!self.is_owed(id, batch) && !batch.withdrawals.is_empty()).then_some(())?;
            let spare = self.liquid().spare(operator).filter(|it| *it < batch.amount)?;
            (!self.is_in_the_way(id, batch)).then(|| sum([self.offered_by(operator, id), spare]))
        });
        limit.unwrap_or(Amount::MAX)
    }

    /// What `operator`'s offers for a batch have taken off its wallet.
    pub(super) fn offered_by(&self, operator: OperatorId, id: BatchId) -> Amount {
        let offered = self.batches.get(&id).map(|batch| self.offered_beside_owed(id, batch));
        offered.and_then(|mut it| it.remove(&operator)).unwrap_or_default()
    }

    /// Whether withdrawals wait for this batch's lane: behind it, or in the queue while batches that
    /// aren't owed hold more lanes than those with no deadline are ever given.
    fn is_in_the_way(&self, id: BatchId, batch: &Batch) -> bool {
        let is_last = self.lanes.get(&batch.lane).is_some_and(|it| it.batches.last() == Some(&id));
        let is_queue_shut_out = || {
            let unmined = self.operators_lanes().flat_map(|lane| self.unmined_batches(lane));
            let (owed, others): (Vec<_>, Vec<_>) =
                unmined.partition(|(id, batch)| self.is_owed(*id, batch));
            owed.len() < ((owed.len() + others.len()) / 2).max(1)
        };
        !is_last || (!self.queued.is_empty() && self.free_lanes().is_empty() && is_queue_shut_out())
    }
}
