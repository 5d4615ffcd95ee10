//! Checking that a list has every payment that Quay counts between two checkpoints. No I/O.

use anyhow::ensure;
use indexer::history::Cause;
use quay_state::{Day, Expiry, PaymentCounts};

use super::{checkpoint::Checkpoint, entry::Entry};
use crate::history::{Change, Subject};

/// The payments that the counts of two checkpoints differ by, and those that a list has shown so far.
#[derive(Clone)]
pub(super) struct DuePayments {
    /// The counts cover no block below this, which is the first under rules 5.
    pub first_height: u64,
    /// Nor any that is dated earlier, since an account that is deleted loses its counts.
    since_ms: u64,
    /// Whether the counts cover every block between the checkpoints.
    pub covers_all: bool,
    listed: PaymentCounts,
    due: PaymentCounts,
}

impl DuePayments {
    /// Every deleted account's requests had expired by `deleted_until`.
    pub fn between(
        (from, to): (&Checkpoint, &Checkpoint),
        first_height: u64,
        deleted_until: Option<Expiry>,
    ) -> Self {
        let since = Day::of(deleted_until.unwrap_or_default().time_ms());
        let due = to.counts().unwrap_or(PaymentCounts { since, ..PaymentCounts::default() });
        let earlier = from.counts().filter(|earlier| earlier.since == due.since);
        let since_ms = due.since.start().time_ms();
        Self {
            first_height,
            since_ms,
            covers_all: from.height + 1 >= first_height
                && (earlier.is_some() || from.time_ms >= since_ms),
            listed: earlier.unwrap_or_default(),
            due,
        }
    }

    pub fn covers(&self, entry: &Entry) -> bool {
        entry.height >= self.first_height && entry.time_ms >= self.since_ms
    }

    /// Counts a change that `entry` was made from. `own_address` is the account's.
    pub fn add(&mut self, change: &Change, entry: &Entry, own_address: &str) -> anyhow::Result<()> {
        if !self.covers(entry) {
            return Ok(());
        }
        let add = |count: &mut u32, more: u32| *count = count.wrapping_add(more);
        let listed = &mut self.listed;
        match (&change.subject, change.cause) {
            (Subject::Transfer(transfer), _) => {
                let is_paid = transfer.to == own_address && transfer.amount > 0;
                let is_payer = transfer.from == own_address;
                ensure!(is_paid || is_payer, "it lists a transfer that Quay doesn't count");
                add(&mut listed.transfers_in, is_paid.into());
                add(&mut listed.transfers_out, is_payer.into());
            }
            (_, Cause::Fee) => {}
            (_, Cause::Adjustment) => {
                let is_credit = change.change > 0;
                listed.other_credits = listed.other_credits.saturating_add(is_credit.into());
            }
            // The account lent to itself.
            (_, Cause::Advance) if change.change == 0 => add(&mut listed.crossings, 2),
            _ if change.is_made_and_cancelled() => add(&mut listed.crossings, 2),
            _ => add(&mut listed.crossings, (change.change != 0).into()),
        }
        Ok(())
    }

    /// Fails unless the list has had every payment, and no adjustment that was made up.
    pub fn finish(&self) -> anyhow::Result<()> {
        let Self { listed, due, .. } = self;
        for (name, listed, due) in [
            ("transfers to the account", listed.transfers_in, due.transfers_in),
            ("transfers from the account", listed.transfers_out, due.transfers_out),
            ("credits and debits of crossings", listed.crossings, due.crossings),
        ] {
            ensure!(listed == due, "its list brings the {name} to {listed}, and Quay counts {due}");
        }
        ensure!(
            listed.other_credits <= due.other_credits,
            "it lists more adjustments than Quay counts"
        );
        Ok(())
    }
}
