//! The row of `operator_accounts`.

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::bridge::AddressId;

/// An operator's part of the tables that have a row for each wallet, as the last block left it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorAccount {
    /// What its account on Quay holds.
    pub balance: Amount,
    /// The address at which it pays for migrations under the present roster, if that is open.
    pub fee_address: Option<AddressId>,
}
