//! How far an operator draws on the vault, by how much of Quay's state it has checked.
//!
//! It fronts at every level, since that risks only its own coins. See `journal/unchecked-states.md`.

use bitcoin::OutPoint;
use quay_state::bridge::LotId;
use serde::{Deserialize, Serialize};

/// A signature that can take one lot. Each is named by what its transaction commits to, since a
/// forged state can pair any lot's number with any output.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Draw {
    /// A Claim with this lot's tag.
    Claim(LotId),
    /// A Redeem that spends this output.
    Redeem(OutPoint),
}

/// What an operator may sign.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    /// Anything: it has checked every block, or has a vouch or its owner's consent for the rest.
    Checked,
    /// One lot a day, and what moves its own credit: it began from a snapshot, on an empty disk.
    Rationed {
        /// The one that it may sign.
        granted: Option<Draw>,
        /// Whether another would be granted now, so that it is worth asking Quay for a lot.
        is_due: bool,
    },
    /// Nothing that draws on the vault or moves its credit.
    Quarantined,
}

impl Trust {
    pub(super) fn allows(self, draw: Draw) -> bool {
        match self {
            Self::Checked => true,
            Self::Rationed { granted, .. } => granted == Some(draw),
            Self::Quarantined => false,
        }
    }

    pub(super) fn allows_another_lot(self) -> bool {
        matches!(self, Self::Checked | Self::Rationed { is_due: true, .. })
    }
}
