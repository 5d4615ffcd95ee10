//! One payee's part of a request that pays many.

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::AccountId;

/// The most payments in one request.
pub const MAX_PAYMENTS: usize = 1_000;

/// As a transfer's fields.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payment {
    /// The receiver.
    pub to: AccountId,
    /// What it receives, which must be more than nothing.
    pub amount: Amount,
    /// If it is the code of an [`crate::Invoice`], this pays that invoice or the whole request is refused.
    #[serde(default)]
    pub memo: String,
}

impl Payment {
    /// What `payments` add up to, or the most that an amount can hold.
    pub fn total(payments: &[Self]) -> Amount {
        let add = |sum: u64, payment: &Self| sum.saturating_add(payment.amount.to_sat());
        Amount::from_sat(payments.iter().fold(0, add))
    }
}
