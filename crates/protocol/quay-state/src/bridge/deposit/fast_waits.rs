//! The rows that say how long fast deposits have lately waited.

use bitcoin::Amount;
use params::KeelHeight;
use serde::{Deserialize, Serialize};

/// After a day, a wait says nothing of the lenders that are there now.
const REMEMBERED_BLOCKS: u32 = 144;

/// Deposits whose values are within a factor of two. Lenders take the smallest first, so these
/// wait about as long as each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SizeClass(u8);

impl SizeClass {
    pub(super) fn of(value: Amount) -> Self {
        Self(value.to_sat().max(1).ilog2() as u8)
    }

    /// The class of `value`, and then each larger one.
    pub fn upwards_from(value: Amount) -> impl Iterator<Item = Self> {
        (Self::of(value).0..=Self::of(Amount::MAX_MONEY).0).map(Self)
    }
}

/// The fast deposits of one [`SizeClass`] that were the latest to become spendable, by an advance
/// or by their mint.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FastWaits {
    /// The Keelchain block at which they did.
    pub(super) at: KeelHeight,
    pub(super) deposits: u64,
    /// The sum of their confirmations by then.
    pub(super) total_blocks: u64,
}

impl FastWaits {
    /// The likely wait of a fast deposit, given the rows [upwards from](SizeClass::upwards_from) its
    /// size. With none of that size lately, the next larger stand in: it would have gone before them.
    pub fn expected_blocks(rows: impl IntoIterator<Item = Self>, tip: KeelHeight) -> Option<u32> {
        let row = rows.into_iter().find(|row| tip.since(row.at) <= REMEMBERED_BLOCKS)?;
        (row.total_blocks + row.deposits / 2).checked_div(row.deposits)?.try_into().ok()
    }
}
