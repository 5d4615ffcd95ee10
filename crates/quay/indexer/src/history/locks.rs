//! A block's changes to locks. No I/O.

use quay_state::{LockId, LockState, Timeout};

use super::{Executed, Lock, LockStep, Record, changes::Change};

impl Executed<'_> {
    /// The first block also lists the live locks that a refounding brought, so that their parties find them.
    pub(super) fn locks(&self) -> Vec<Change> {
        let Self { before, after, block, .. } = *self;
        let genesis = (block.header.height.0 == 1).then(|| before.locks.iter());
        let inherited = genesis.into_iter().flatten().filter(|(_, row)| row.holds_coins());
        let changed = after.locks.changes_since(&before.locks).filter_map(|(id, old, new)| {
            Some((old.map(|old| self.lock(*id, old)), self.lock(*id, new?)))
        });
        inherited.map(|(id, row)| (None, self.lock(*id, row))).chain(changed).collect()
    }

    fn lock(&self, request: LockId, row: &quay_state::Lock) -> Record {
        let (state, secret) = match row.state {
            LockState::Open => (LockStep::Open, None),
            LockState::Overdue { .. } => (LockStep::Overdue, None),
            LockState::Unlocked { secret, .. } => (LockStep::Unlocked, Some(secret)),
            LockState::Returned { declined: false, .. } => (LockStep::Returned, None),
            LockState::Returned { declined: true, .. } => (LockStep::Declined, None),
        };
        let (timeout_s, timeout_height) = match row.terms.timeout {
            Timeout::TimeS(time_s) => (Some(time_s.0), None),
            Timeout::KeelchainHeight(height) => (None, Some(height.0)),
        };
        Record::Lock(Lock {
            request,
            from: self.after.address_of(row.payer),
            to: self.after.address_of(row.terms.to),
            amount: row.terms.amount.to_sat(),
            memo: row.terms.memo.clone(),
            hash: row.terms.hash,
            timeout_s,
            timeout_height,
            state,
            secret,
        })
    }
}
