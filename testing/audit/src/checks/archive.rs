//! Checks the archive: every crossing that has ended, however long ago its row left the state.
//!
//! The record's leaves are not trusted: they must hash to the Merkle peaks in each snapshot.

use std::collections::{HashSet, VecDeque};

use anyhow::{Context as _, ensure};
use bitcoin::OutPoint;
use quay_state::bridge::{Archive, WithdrawalId, WithdrawalStatus};
use quay_state::{Entry, QuayHeight};

use super::rows::check_row;
use crate::books::Books;
use crate::findings::{Promise, Violations};
use crate::rows::Row;

/// What a snapshot says of the archive.
pub struct Certified {
    pub at: QuayHeight,
    pub archive: Archive,
    /// The withdrawals that had been asked for, and have no row.
    pub gone: Vec<WithdrawalId>,
}

/// The archive, as far as the record's leaves have come.
#[derive(Default)]
pub struct Rebuilt {
    archive: Archive,
    deposits: HashSet<OutPoint>,
    withdrawals: HashSet<WithdrawalId>,
    /// The snapshots that it has yet to reach, oldest first.
    ahead: VecDeque<Certified>,
}

impl Rebuilt {
    pub fn expect(&mut self, books: &Books, snapshot: Certified, found: &mut Violations) {
        self.ahead.push_back(snapshot);
        self.compare(books, found);
    }

    pub fn add(
        &mut self,
        books: &Books,
        leaf: &Entry,
        found: &mut Violations,
    ) -> anyhow::Result<()> {
        let Some(&Certified { at, .. }) = self.ahead.front() else { return Ok(()) };
        let row = Row::decode(&leaf.key, Some(&leaf.value))?;
        check_row(books, at, &row, found);
        let mut report = |promise, what: String| {
            found.add(promise, format!("the archive has {what} twice, or before it ended"));
        };
        match row {
            Row::Deposit(id, Some(row)) => {
                if !(self.deposits.insert(id) && row.status.has_ended()) {
                    report(Promise::MintedOnce, format!("deposit {id}"));
                }
            }
            Row::Withdrawal(id, Some(row)) => {
                let has_ended = matches!(
                    row.status,
                    WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_)
                );
                if !(self.withdrawals.insert(id) && has_ended) {
                    report(Promise::Paid, format!("withdrawal {id}"));
                }
            }
            _ => anyhow::bail!("a leaf of the archive is no crossing"),
        }
        self.archive.push(leaf).context("the archive is too long")?;
        self.compare(books, found);
        Ok(())
    }

    pub fn finish(self) -> anyhow::Result<()> {
        ensure!(self.ahead.is_empty(), "the record lacks some leaves of Quay's archive");
        Ok(())
    }

    /// Holds it against each snapshot that it has reached.
    fn compare(&mut self, books: &Books, found: &mut Violations) {
        let leaves = self.archive.leaves;
        while let Some(snapshot) = self.ahead.pop_front_if(|it| it.archive.leaves <= leaves) {
            let Certified { at, archive, gone } = snapshot;
            let mut report =
                |promise, text| found.add(promise, format!("after Quay block {at}, {text}"));
            if archive != self.archive {
                report(Promise::Final, "the archive's peaks are not those of its leaves".into());
            }
            let minted = books.mints.iter().filter(|(_, mint)| mint.at <= at);
            for (id, _) in minted.filter(|(id, _)| !self.deposits.contains(id)) {
                report(Promise::MintedOnce, format!("minted deposit {id} is not in the archive"));
            }
            for id in gone.iter().filter(|id| !self.withdrawals.contains(id)) {
                report(Promise::Paid, format!("withdrawal {id} is gone, and not in the archive"));
            }
        }
    }
}
