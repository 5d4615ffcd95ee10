//! The rows that admit withdrawals. They no longer remember offers.

use std::collections::BTreeMap;

use bitcoin::Amount;
use params::KeelHeight;
use tx_graph::OperatorId;

use quay_state::codec::{self, DecodeError};

/// The prefixes of those tables.
pub(super) const BACKLOG: u8 = 62;
pub(super) const PACE: u8 = 63;

/// The count of batches, the last one's room in coins and in bytes, the pace's limit and the ceiling.
type Counts = (usize, Amount, usize, Option<usize>, usize);

/// The floor is worked out with the next Keelchain block. Until then the old limits stand.
pub(super) fn backlog(value: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let (counts, offered, is_lagging): (Counts, Option<usize>, bool) = codec::decode(value)?;
    Ok(codec::encode(&(counts, offered.unwrap_or(0), is_lagging)))
}

pub(super) fn pace(value: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let (kept_up, ..): (Vec<usize>, BTreeMap<OperatorId, KeelHeight>, Option<KeelHeight>) =
        codec::decode(value)?;
    Ok(codec::encode(&kept_up))
}
