//! Checks that withdrawals, batches, lanes and escape outputs agree.

use bitcoin::OutPoint;
use tx_graph::Payout;

use crate::{
    State,
    bridge::{
        Defect, Row, Subject, WithdrawalStatus,
        defect::{Checked, agrees, present, sum},
    },
};

impl State {
    /// An escape output is watched, and pays one batch at most, and none while Quay waits for a
    /// Sweep of it.
    pub(crate) fn check_escape_outputs(&self) -> Checked {
        for (&outpoint, escape_output) in self.escape_outputs.iter() {
            self.check_watched(outpoint, Subject::EscapeOutput)?;
            if let Some(id) = escape_output.batch {
                let batch = present(self.batches.get(&id), Row::Batch(id))?;
                let pays_it = batch.escape_outputs.iter().any(|coin| coin.outpoint == outpoint);
                let is_awaited = escape_output.plans.iter().any(|it| self.open_plans.contains(it));
                agrees(pays_it && !is_awaited, Row::EscapeOutput(outpoint))?;
            }
        }
        Ok(())
    }

    /// Every withdrawal in escrow is on exactly one way out of it.
    pub(crate) fn check_withdrawals(&self) -> Checked {
        for (id, withdrawal) in self.withdrawals.iter() {
            let is_on_its_way = match withdrawal.status {
                WithdrawalStatus::Queued if self.without_deadline.contains(id) => {
                    self.standby.contains(id)
                }
                WithdrawalStatus::Queued => self.queued.contains(id),
                WithdrawalStatus::Batched(batch) => {
                    present(self.batches.get(&batch), Row::Batch(batch))?.withdrawals.contains(id)
                }
                WithdrawalStatus::Escaping => {
                    self.escaping.contains(id)
                        && self.escape_queue.contains(&(withdrawal.escape_rank(), *id))
                }
                WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_) => true,
            };
            agrees(is_on_its_way, Row::Withdrawal(*id))?;
        }
        let undated = self.undated.iter().map(|(id, _)| id);
        for id in undated.chain(self.without_deadline.iter().map(|(id, _)| id)) {
            present(self.withdrawals.get(id), Row::Withdrawal(*id))?;
        }
        let queued = self.queued.iter().chain(self.standby.iter());
        let queued = queued.map(|(id, _)| (id, WithdrawalStatus::Queued));
        let escaping =
            self.escape_queue.iter().map(|((_, id), _)| (id, WithdrawalStatus::Escaping));
        queued.chain(escaping).try_for_each(|(id, status)| {
            let row = present(self.withdrawals.get(id), Row::Withdrawal(*id))?;
            agrees(row.status == status, Row::Withdrawal(*id))
        })
    }

    /// A batch earns exactly its withdrawals' escrow, and whatever settles it would be noticed.
    pub(crate) fn check_batches(&self) -> Checked {
        for (&id, batch) in self.batches.iter() {
            let lane = present(self.lanes.get(&batch.lane), Row::Lane(batch.lane))?;
            let rows = batch.withdrawals.iter().filter_map(|it| self.withdrawals.get(it));
            let rows = Vec::from_iter(rows.filter(|it| it.status == WithdrawalStatus::Batched(id)));
            let escrow = (sum(rows.iter().map(|it| it.amount)), sum(rows.iter().map(|it| it.fee)));
            let batons = self.settings().baton_value * self.lanes_opened_by(batch) as u64;
            let is_whole = rows.len() == batch.withdrawals.len()
                && escrow == (batch.amount - batons, batch.fees);
            agrees(is_whole && lane.batches.contains(&id), Row::Batch(id))?;
            for outpoint in batch.escape_outputs.iter().map(|coin| coin.outpoint) {
                self.unless_stolen(
                    present(self.escape_outputs.get(&outpoint), Row::EscapeOutput(outpoint))
                        .map(drop),
                )?;
            }
        }
        for (&id, lane) in self.lanes.iter() {
            self.unless_stolen(self.check_watched(lane.baton.outpoint, Subject::Baton(id)))?;
            for &batch in &lane.batches {
                present(self.batches.get(&batch), Row::Batch(batch))?;
            }
        }
        for (key, _) in self.remainders.iter() {
            agrees(self.attempts.contains(key), Row::Batch(key.0))?;
        }
        for (key, _) in self.outgrown.iter() {
            agrees(self.remainders.contains(key), Row::Batch(key.0))?;
        }
        if let Some(id) = self.growing_batch() {
            let batch = present(self.batches.get(&id), Row::Batch(id))?;
            let last = self.lanes.get(&batch.lane).and_then(|lane| lane.batches.last());
            let is_unmined = batch.mined.is_none() && self.parts_of(id).is_empty();
            agrees(is_unmined && last == Some(&id), Row::Batch(id))?;
        }
        let voiding = self.voiding_since.iter().map(|(id, _)| id);
        for id in self.mined_parts.iter().map(|(id, _)| id).chain(voiding) {
            present(self.batches.get(id), Row::Batch(*id))?;
        }
        self.attempts.iter().try_for_each(|(&(id, txid), _)| {
            let lane = present(self.batches.get(&id), Row::Batch(id))?.lane;
            let baton = OutPoint::new(txid, Payout::BATON_VOUT);
            self.unless_stolen(self.check_watched(baton, Subject::Baton(lane)))
        })
    }

    /// Excuses what a rogue seal may have taken, which has its own alarm.
    fn unless_stolen(&self, checked: Checked) -> Checked {
        match checked {
            Err(Defect::Missing(Row::Watch(outpoint) | Row::EscapeOutput(outpoint)))
                if self.alarms.contains(&outpoint) =>
            {
                Ok(())
            }
            other => other,
        }
    }
}
