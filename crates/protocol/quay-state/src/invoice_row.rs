//! What Quay keeps of an invoice, and why it may refuse to settle one.

use std::time::Duration;

use bitcoin::Amount;
use params::coins;
use serde::{Deserialize, Serialize};

use crate::{AccountId, Expiry, QuayHeight, RequestId};

/// For how long after its expiry Quay can say what became of an invoice. Two years outlast a
/// financial year and its audit.
pub const INVOICE_RETENTION: Duration = Duration::from_secs(2 * 365 * 24 * 60 * 60);

/// An invoice that was paid or closed. The row never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvoiceRow {
    /// The invoice's, which says when the row may be deleted.
    pub expiry_s: Expiry,
    /// `None` if the payee closed the invoice.
    pub payment: Option<InvoicePayment>,
}

/// The one transfer that paid an invoice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvoicePayment {
    /// The account that paid.
    pub payer: AccountId,
    /// The transfer's request.
    pub request: RequestId,
    /// Its block, which after a refounding may be a block of the bridge that was replaced.
    pub height: QuayHeight,
    /// That block's date, in milliseconds of Unix time.
    pub time_ms: u64,
}

/// What one block's state proves of an invoice. It says nothing of payments on Keelchain.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum InvoiceState {
    /// It was unpaid at that block, and a later one could pay it.
    Open,
    /// It was paid, in full and in time.
    Paid(InvoicePayment),
    /// It was not paid, and never will be.
    NeverPaid {
        /// Whether its payee closed it. Otherwise it expired.
        closed: bool,
    },
    /// It expired over [`INVOICE_RETENTION`] before that block, so its row may have been deleted.
    Forgotten,
}

/// Why a request that names an invoice changed nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum InvoiceRefusal {
    #[error("names an invoice that is mistyped, or is for another kind of network")]
    Malformed,
    #[error("names an invoice that is another account's")]
    WrongPayee,
    #[error("names an invoice that is for exactly {}", coins(*asked))]
    WrongAmount { asked: Amount },
    #[error("names an invoice that has expired")]
    Expired,
    #[error("names an invoice that expires over a year from now")]
    TooFarAhead,
    #[error("names an invoice that is paid already")]
    AlreadyPaid,
    #[error("names an invoice that its payee has closed")]
    Closed,
}

impl Expiry {
    /// Whether the row of an invoice with this expiry may have been deleted by `time_ms`.
    pub(crate) fn is_past_retention(self, time_ms: u64) -> bool {
        time_ms >= self.time_ms() + INVOICE_RETENTION.as_secs() * 1_000
    }
}
