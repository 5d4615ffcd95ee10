//! The row of a payment's key.

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::{Digest, QuayHeight, RequestId};

/// What became of a key. It never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyUse {
    /// Nothing was paid under it, and nothing will be.
    Closed,
    /// Quay accepted a payment under it.
    Paid {
        /// What was paid.
        terms: PaymentTerms,
        /// The request that was accepted.
        request: RequestId,
        /// Its block.
        height: QuayHeight,
        /// The id of its first part, if it is a withdrawal.
        withdrawal: Option<u64>,
    },
    /// A bridge that this one replaces accepted a withdrawal under it. Only that bridge's last state
    /// says whether it was paid or returned.
    Inherited,
}

/// What makes two payments the same one. Fees and a lock's timeout are left out, since they may differ
/// between tries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentTerms {
    /// The digest of a transfer's receiver and memo, of a withdrawal's script, of all the payments
    /// of a `pay_many`, or of a lock's payee, hash and memo.
    pub payee: Digest,
    /// What the payee gets.
    pub amount: Amount,
}
