//! How much of a list of changes rests on its indexer's word. No I/O.
//!
//! Where Quay's counts cover a list, that is only its fees and adjustments. They cover no block from
//! before rules 5, or from before the account was last deleted.

use std::collections::HashSet;

use indexer::history::Cause;

use super::entry::Entry;

/// Less is better, and the first field counts most.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Doubt {
    /// The account's requests that no entry explains. Each was free, or is a hidden debit.
    pub unlisted_requests: u64,
    unproven_credit: u128,
    unproven_debit: u128,
    /// Whether its indexer lacks some of the blocks.
    pub has_gap: bool,
    /// The returned withdrawals whose requests it doesn't name.
    unnamed_reclaims: usize,
    /// The unproven entries from before rules 5, each of which moves the numbers of those after it.
    pub unproven_old_entries: usize,
}

impl Doubt {
    /// It, once the `entries` of further blocks are listed too.
    pub(super) fn and(self, entries: &[Entry]) -> Self {
        let more = Self::of(entries, self.unlisted_requests);
        Self {
            unproven_credit: self.unproven_credit + more.unproven_credit,
            unproven_debit: self.unproven_debit + more.unproven_debit,
            unnamed_reclaims: self.unnamed_reclaims + more.unnamed_reclaims,
            unproven_old_entries: self.unproven_old_entries,
            ..more
        }
    }

    /// The account has spent the nonces of so many `requests` meanwhile.
    pub(super) fn of(entries: &[Entry], requests: u64) -> Self {
        let debits = entries.iter().filter(|it| it.change < 0);
        let paying: HashSet<_> = debits.filter_map(|it| it.request).collect();
        let reclaims = entries.iter().filter(|it| it.cause == Cause::Reclaim);
        let unproven = |side: fn(i64) -> i64| {
            let unproven = entries.iter().filter(|it| !it.proven);
            unproven.map(|it| u128::from(side(it.change).unsigned_abs())).sum()
        };
        Self {
            unlisted_requests: requests
                .saturating_sub((paying.len() + reclaims.clone().count()) as u64),
            unproven_credit: unproven(|it| it.max(0)),
            unproven_debit: unproven(|it| it.min(0)),
            has_gap: false,
            unnamed_reclaims: reclaims.filter(|it| it.request.is_none()).count(),
            unproven_old_entries: 0,
        }
    }
}
