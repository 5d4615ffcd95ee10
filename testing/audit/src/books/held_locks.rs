//! The locks that the books have, and their comparison with Quay's rows.

use std::collections::{BTreeSet, HashMap};

use quay_state::{
    AccountId, Lock, LockId, LockState, LockTerms, QuayHeight, SequencerIndex, Timeout,
};

pub(super) struct Held {
    pub(super) payer: AccountId,
    pub(super) terms: LockTerms,
    pub(super) made_at: QuayHeight,
    /// When it ended, and whether its payee got it.
    pub(super) end: Option<(QuayHeight, bool)>,
}

/// The beat of Quay's clock that is under way.
pub(super) struct Beat {
    pub(super) began_ms: u64,
    pub(super) proposers: BTreeSet<SequencerIndex>,
}

#[derive(Default)]
pub struct Locks {
    pub(super) all: HashMap<LockId, Held>,
    /// Those that wait for a time, and then those that wait for a height.
    pub(super) open: [BTreeSet<(u32, LockId)>; 2],
    /// By the beat with which each returns.
    pub(super) overdue: BTreeSet<(u64, LockId)>,
    pub(super) beats: u64,
    pub(super) beat: Option<Beat>,
}

impl Locks {
    /// Checks a lock's certified row after block `at`.
    pub fn check(
        &self,
        id: &LockId,
        row: Option<&Lock>,
        at: QuayHeight,
    ) -> Result<(), &'static str> {
        let Some(held) = self.all.get(id).filter(|held| held.made_at <= at) else {
            return row.map_or(Ok(()), |_| Err("was never made"));
        };
        let is_paid = held.end.filter(|(ended, _)| *ended <= at).map(|(_, is_paid)| is_paid);
        let Some(row) = row else { return is_paid.map(drop).ok_or("is gone with its coins") };
        if (row.payer, &row.terms) != (held.payer, &held.terms) {
            return Err("is not what its payer asked for");
        }
        match (row.state, is_paid) {
            (LockState::Open | LockState::Overdue { .. }, None)
            | (LockState::Unlocked { .. }, Some(true))
            | (LockState::Returned { .. }, Some(false)) => Ok(()),
            (LockState::Returned { .. }, Some(true)) => Err("was unlocked, and has returned too"),
            (_, Some(_)) => Err("doesn't show how it ended"),
            (_, None) => Err("has ended before its time"),
        }
    }

    pub(super) fn live(&self, id: &LockId) -> Option<&Held> {
        self.all.get(id).filter(|held| held.end.is_none())
    }
}

/// Which of [`Locks::open`] it waits in, and for what.
pub(super) fn place_of(timeout: Timeout) -> (usize, u32) {
    match timeout {
        Timeout::TimeS(time_s) => (0, time_s.0),
        Timeout::KeelchainHeight(height) => (1, height.0),
    }
}
