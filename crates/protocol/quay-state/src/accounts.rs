//! An account's row.

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::Nonces;

/// What Quay knows of one account.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Coins that the account can spend.
    pub balance: Amount,
    /// Nonces that it can no longer use.
    pub nonces: Nonces,
}
