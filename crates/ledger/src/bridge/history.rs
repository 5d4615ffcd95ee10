//! Forgetting finished crossings, so that the state doesn't grow with time.

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};

use super::{DepositStatus, Step, WithdrawalId};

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
}

impl Step<'_> {
    pub(super) fn keep_for_a_while(&mut self, record: Record) {
        let until = self.tip() + self.settings().history_blocks;
        self.history.insert((until, record), ());
    }

    pub(super) fn forget_history(&mut self) {
        let due = self.history.iter().map(|(key, _)| *key).take_while(|key| key.0 <= self.tip());
        for key in due.collect::<Vec<_>>() {
            self.history.remove(&key);
            match key.1 {
                Record::Deposit(outpoint) => drop(self.deposits.remove(&outpoint)),
                Record::Withdrawal(id) => self.forget_withdrawal(id),
                Record::Unfinished(outpoint) => self.forget_if_abandoned(outpoint),
            }
        }
    }

    fn forget_if_abandoned(&mut self, outpoint: OutPoint) {
        let abandoned = self.deposits.get(&outpoint).is_some_and(|deposit| {
            deposit.status == DepositStatus::Waiting && deposit.plans.is_empty()
        });
        if abandoned {
            self.deposits.remove(&outpoint);
            self.watches.remove(&outpoint);
            self.return_allotments(outpoint, &[]);
        }
    }
}
