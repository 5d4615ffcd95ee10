//! Rules 5 count each account's payments in its row. The counts start at the upgrade.

use quay_state::{PaymentCounts, codec};

use crate::{Error, Rows, halt::Halt};

const ACCOUNTS: u8 = 1;

/// An indexer lists a genesis balance as a credit in block 1, which is under rules 5 if the old release
/// made no block.
pub(super) fn convert(rows: &mut Rows, halt: Halt) -> Result<(), Error> {
    let other_credits = (halt.height.0 == 0).into();
    let counts = codec::encode(&PaymentCounts { other_credits, ..PaymentCounts::default() });
    Ok(rows.map_bytes(ACCOUNTS, |_, old| Ok([old, &counts].concat()))?)
}
