//! How far a wallet has been told.

use std::fmt;

use indexer::history::{self, Position};
use quay_state::bridge::FinishedCounts;
use quay_state::{AccountId, Generation, State};

/// Every part follows from Quay's blocks alone, so any node can go on from it. Balances, coins and
/// crossings under way need no part: a stream opens with them as they stand.
#[derive(Debug, Clone, Copy)]
pub(super) struct Cursor {
    /// It has had every payment up to this place in the history.
    pub(super) payments: history::Cursor,
    pub(super) endings: Endings,
}

/// It has had the ending of each of its crossings among the archive's first `leaves`.
#[derive(Debug, Clone, Copy)]
pub(super) struct Endings {
    pub(super) leaves: u64,
    /// How many of those were its own.
    pub(super) own: FinishedCounts,
}

impl Endings {
    pub(super) fn of(state: &State, account: AccountId) -> Self {
        let own = state.finished_counts.get(&account).copied().unwrap_or_default();
        Self { leaves: state.archive().leaves, own }
    }
}

/// The last place in the block at `height`.
pub(super) fn end_of(height: u64) -> Position {
    *Position::of_blocks(0..=height).end()
}

impl fmt::Display for Cursor {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Endings { leaves, own } = self.endings;
        write!(out, "{}.{leaves}.{}.{}", self.payments, own.deposits, own.withdrawals)
    }
}

impl Cursor {
    /// Reads one that a bridge of this `generation` has given.
    pub(super) fn parse(text: &str, generation: Generation) -> Result<Self, &'static str> {
        let parse = || {
            let [payments, leaves, deposits, withdrawals] =
                Vec::from_iter(text.split('.')).try_into().ok()?;
            let (deposits, withdrawals) = (deposits.parse().ok()?, withdrawals.parse().ok()?);
            let own = FinishedCounts { deposits, withdrawals };
            let endings = Endings { leaves: leaves.parse().ok()?, own };
            Some((payments, endings))
        };
        let (payments, endings) = parse().ok_or("no stream gave that cursor")?;
        Ok(Self { payments: history::Cursor::parse(payments, generation)?, endings })
    }
}
