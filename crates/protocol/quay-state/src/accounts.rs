//! An account's row.

use bitcoin::Amount;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Nonces, PaymentCounts};

/// What Quay knows of one account.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Coins that the account can spend.
    pub balance: Amount,
    /// Nonces that it can no longer use.
    pub nonces: Nonces,
    /// How many payments it has had, which shows whether a list of them is whole.
    #[serde(deserialize_with = "counts_or_none")]
    pub counts: PaymentCounts,
}

/// A row from before rules 5 ends with its nonces. Saved statements and proofs of reserves hold such rows.
fn counts_or_none<'de, D: Deserializer<'de>>(from: D) -> Result<PaymentCounts, D::Error> {
    Ok(PaymentCounts::deserialize(from).unwrap_or_default())
}
