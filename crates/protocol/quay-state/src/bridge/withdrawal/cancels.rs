//! Taking back a withdrawal that is in no batch, and so in no transaction that could be mined.
//!
//! A cancelled withdrawal pays no operator's fee, so it must not go on taking others' room or
//! moving their fees. See `journal/cancelling.md`.

use crate::bridge::{BridgeRefusal, ReclaimForm, Step, Task, WithdrawalId, WithdrawalStatus};
use crate::{AccountId, State};

impl State {
    pub(crate) fn may_cancel(
        &self,
        from: AccountId,
        id: WithdrawalId,
    ) -> Result<(), BridgeRefusal> {
        let withdrawal = self.withdrawals.get(&id).ok_or(BridgeRefusal::Unknown)?;
        match withdrawal.status {
            _ if withdrawal.account != from => Err(BridgeRefusal::NotYours),
            // A deep reorg may have undone the Void that put it back in the queue.
            WithdrawalStatus::Queued => self.check_no_deep_reorg(),
            WithdrawalStatus::Batched(_) | WithdrawalStatus::Escaping => {
                Err(BridgeRefusal::NotQueued)
            }
            WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_) => {
                Err(BridgeRefusal::Unknown)
            }
        }
    }
}

impl Step<'_> {
    pub(crate) fn cancel(&mut self, id: WithdrawalId) -> Result<(), BridgeRefusal> {
        if !self.without_deadline.contains(&id) {
            self.traffic.upsert((), |it| it.so_far = it.so_far.saturating_sub(1));
            self.schedule(Task::FreeCancelledRoom);
        }
        self.reclaim(id, ReclaimForm::OnQuay)
    }

    /// Counting the backlog reads the whole queue, so a block does it once for all of its cancels.
    pub(crate) fn free_cancelled_room(&mut self) {
        if self.resume::<()>(Task::FreeCancelledRoom).is_some() {
            self.count_backlog();
        }
    }
}
