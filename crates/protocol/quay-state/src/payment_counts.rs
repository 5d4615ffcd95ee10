//! How many payments an account has had. Each payment can be proven by itself, so a list between two
//! certified rows is whole if it proves as many as the rows differ by. See `journal/payment-counts.md`.

use serde::{Deserialize, Serialize};

use crate::Day;

/// An account's payments under rules 5 and later. The counts of payments wrap around.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentCounts {
    /// Every payment from the start of this day on is counted. An account that is deleted and comes
    /// back starts again, with a later day.
    pub since: Day,
    /// Transfers to it, of more than nothing. Here and below, a [`crate::Leg`] is one.
    pub transfers_in: u32,
    /// Its own accepted transfers.
    pub transfers_out: u32,
    /// Its mints, its advances as either party, and its withdrawals' parts and their reclaims.
    pub crossings: u32,
    /// Its other credits, an opening balance included. Those have no proofs, and a list may merge
    /// them, so this is only an upper bound. It stops at the most that it can hold.
    pub other_credits: u16,
}

/// Which count a change of a balance adds to.
#[derive(Clone, Copy)]
pub(crate) enum Counted {
    /// So many transfers, or legs.
    Transfers(u32),
    /// So many mints, advances, withdrawals or reclaims.
    Crossings(u32),
    /// A member's bond or earnings, or a fee that a lender returns.
    Other,
}

impl PaymentCounts {
    pub(crate) fn add_credit(&mut self, counted: Counted) {
        match counted {
            Counted::Transfers(count) => self.transfers_in = self.transfers_in.wrapping_add(count),
            Counted::Crossings(count) => self.crossings = self.crossings.wrapping_add(count),
            Counted::Other => self.other_credits = self.other_credits.saturating_add(1),
        }
    }

    pub(crate) fn add_debit(&mut self, counted: Counted) {
        match counted {
            Counted::Transfers(count) => {
                self.transfers_out = self.transfers_out.wrapping_add(count)
            }
            Counted::Crossings(count) => self.crossings = self.crossings.wrapping_add(count),
            Counted::Other => {}
        }
    }
}
