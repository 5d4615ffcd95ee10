//! A quiet bridge's newest batch takes in the withdrawals that follow it, and its operator replaces
//! its Payout with a larger one. So a Keelchain block needs about one Payout.
//!
//! Each earlier attempt is then *outgrown*: a partial Payout with no padding, whose remainder is
//! what was added since. See `partial` for why nobody is paid twice.
//!
//! A batch grows only until Quay next learns anything of Keelchain, and never again. So while it
//! grows, none of its attempts has been seen mined, none is a Void or padded, and no batch follows it
//! in its lane. See `journal/growing-batches.md`.

use bitcoin::Txid;
use tx_graph::OperatorId;

use super::rows::GROWN_WITHDRAWALS_MAX;
use crate::State;
use crate::bridge::{
    Attempt, Batch, BatchId, BridgeRefusal, Offer, Payer, Step, WithdrawalId, WithdrawalStatus,
};

impl State {
    /// The one batch that its assigned operator may add queued withdrawals to.
    pub fn growing_batch(&self) -> Option<BatchId> {
        self.growing.get(&()).copied()
    }

    /// The growing batch `id`, as it would be with the queue up to and including `last`.
    pub fn grown(&self, id: BatchId, last: WithdrawalId) -> Result<Batch, BridgeRefusal> {
        let batch = self.batches.get(&id).filter(|_| self.growing_batch() == Some(id));
        let batch = batch.ok_or(BridgeRefusal::NotGrowing)?;
        let added = self.queued.range(..=last).map(|(id, _)| *id).take(GROWN_WITHDRAWALS_MAX);
        let all = Vec::from_iter(batch.withdrawals.iter().copied().chain(added));
        let (amount, fees) = self.amount_and_fees(&all);
        let may_grow = all.len() <= GROWN_WITHDRAWALS_MAX
            && all.is_sorted()
            && !batch.is_reclaimed
            && batch.assigned.is_some()
            && self.is_within_turn(amount - batch.amount)
            && self.front_of(all.iter().copied()).as_ref() == Some(&all);
        may_grow.then_some(()).ok_or(BridgeRefusal::NotGrowing)?;
        Ok(Batch { withdrawals: all.into(), amount, fees, ..batch.clone() })
    }

    /// Whether a batch has grown since this attempt at it was approved.
    pub fn is_outgrown(&self, id: BatchId, txid: Txid) -> bool {
        self.outgrown.contains(&(id, txid))
    }

    /// Whether all of the queue could join the growing batch.
    pub(super) fn has_room_for_queue(&self) -> bool {
        let last = self.queued.iter().next_back().map(|(id, _)| *id);
        self.growing_batch().zip(last).is_some_and(|(id, last)| self.grown(id, last).is_ok())
    }

    fn check_assigned(&self, operator: OperatorId, id: BatchId) -> Result<(), BridgeRefusal> {
        let batch = self.batches.get(&id).ok_or(BridgeRefusal::Unknown)?;
        (batch.assigned == Some(operator)).then_some(()).ok_or(BridgeRefusal::NotYours)
    }
}

impl Step<'_> {
    /// Adds the queue up to `last` to the growing batch, and approves a Payout of them all.
    pub(crate) fn grow_batch(
        &mut self,
        operator: OperatorId,
        id: BatchId,
        (offer, last): (&Offer, WithdrawalId),
    ) -> Result<(), BridgeRefusal> {
        self.check_assigned(operator, id)?;
        let grown = self.grown(id, last)?;
        let added = self.subset(&grown, |it| self.queued.contains(it));
        // Their owners have cancelled them, or an earlier request has added them.
        (!added.withdrawals.is_empty()).then_some(()).ok_or(BridgeRefusal::AlreadyDone)?;
        self.check_offer(operator, id, offer)?;
        let payer = Payer::Operator(operator, offer.clone());
        let draft = self.attempt_draft(&grown, &payer)?;
        let attempt = Attempt::of(payer, &draft)?;

        for txid in Vec::from_iter(self.attempts_at(id).map(|(txid, _)| txid)) {
            let earlier = self.remainders.get(&(id, txid)).map(|it| &*it.withdrawals);
            let is_owed = |it: &WithdrawalId| {
                added.withdrawals.contains(it) || earlier.is_some_and(|ids| ids.contains(it))
            };
            let rest = self.remainder(&grown, is_owed);
            self.remainders.insert((id, txid), rest);
            self.outgrown.insert((id, txid), ());
        }
        for withdrawal in added.withdrawals.iter() {
            self.set_withdrawal_status(*withdrawal, WithdrawalStatus::Batched(id));
        }
        self.turn.update(&(), |turn| turn.given += added.amount);
        self.insert_attempt((id, draft.txid()), grown.lane, attempt);
        self.batches.insert(id, grown);
        self.lock_funding(operator, id, offer);
        // The queue was counted as a batch of its own.
        if self.queued.is_empty() {
            self.count_backlog();
        }
        Ok(())
    }

    /// Ends a batch's growth for an operator that can't pay more, so that the queue needn't wait.
    pub(crate) fn close_batch(
        &mut self,
        operator: OperatorId,
        id: BatchId,
    ) -> Result<(), BridgeRefusal> {
        self.check_assigned(operator, id)?;
        (self.growing_batch() == Some(id)).then_some(()).ok_or(BridgeRefusal::NotGrowing)?;
        self.stop_growth();
        Ok(())
    }

    pub(crate) fn stop_growth(&mut self) {
        self.growing.remove(&());
    }
}
