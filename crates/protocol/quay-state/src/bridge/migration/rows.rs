//! The row of an operator that has asked for a lot to fit its credit.

use bitcoin::Amount;
use params::KeelHeight;
use serde::{Deserialize, Serialize};

use crate::bridge::LotId;

/// A lot that an operator has asked Quay to cut for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// What the lot is to hold.
    pub value: Amount,
    /// When it was asked for.
    pub asked: KeelHeight,
    /// The lot, and when its migration was planned, once it has been.
    pub planned: Option<(LotId, KeelHeight)>,
}
