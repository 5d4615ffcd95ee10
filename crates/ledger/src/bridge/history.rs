//! Forgetting finished crossings, so that the state doesn't grow with time.

use bitcoin::OutPoint;
use graph::OperatorId;
use params::Height;
use serde::{Deserialize, Serialize};

use super::{DepositStatus, Step, Task, WithdrawalId};
use crate::budget::WRITE;

/// A row for each record would take five times the memory, mostly in its leaf of the trie.
const RECORDS_A_PAGE: usize = 128;

/// A row that is looked at again at some height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Record {
    /// A deposit that ended. Its output is spent, so forgetting it can't mint it again.
    Deposit(OutPoint),
    /// A deposit that may have been left to a Refund that never came. It is forgotten unless a
    /// signed Sweep could still spend it; a Refund needs nothing from Quay.
    Unfinished(OutPoint),
    /// A withdrawal that ended.
    Withdrawal(WithdrawalId),
    /// The gate of a claim whose lot went another way.
    Stake(OperatorId, OutPoint),
}

impl Step<'_> {
    pub(super) fn keep_for_a_while(&mut self, record: Record) {
        self.review_at(self.tip() + self.settings().history_blocks, record);
    }

    pub(super) fn review_at(&mut self, height: Height, record: Record) {
        let last = self.history.range((height, 0)..=(height, u32::MAX)).next_back();
        let page = last.map_or(0, |((_, page), it)| page + u32::from(it.len() == RECORDS_A_PAGE));
        self.history.upsert((height, page), |records| records.push(record));
    }

    pub(super) fn forget_history(&mut self) {
        self.walk(Task::ForgetHistory, |it| &it.history, Self::forget_page);
    }

    fn forget_page(&mut self, page @ (due, _): (Height, u32)) -> Option<usize> {
        (due <= self.tip()).then_some(())?;
        let records = self.history.remove(&page)?;
        for record in &records {
            match *record {
                Record::Deposit(outpoint) => drop(self.deposits.remove(&outpoint)),
                Record::Withdrawal(id) => self.forget_withdrawal(id),
                Record::Stake(operator, gate) => drop(self.stakes.remove(&(operator, gate))),
                Record::Unfinished(outpoint) => self.forget_if_abandoned(outpoint),
            }
        }
        Some(2 * WRITE * records.len())
    }

    fn forget_if_abandoned(&mut self, outpoint: OutPoint) {
        let deposit = self.deposits.get(&outpoint).filter(|it| it.status == DepositStatus::Waiting);
        let Some(deposit) = deposit else { return };
        // A reorg may have moved it to a later block, and its timeout with it.
        let due = deposit.mined.map(|mined| mined + self.settings().history_blocks);
        if let Some(due) = due.filter(|due| *due > self.tip()) {
            self.review_at(due, Record::Unfinished(outpoint));
        } else if deposit.plans.is_empty() {
            self.write_off_advance(&outpoint);
            self.change_deposit(outpoint, |state| state.deposits.remove(&outpoint));
            self.watches.remove(&outpoint);
            self.return_allotments(outpoint, &[]);
        }
    }
}
