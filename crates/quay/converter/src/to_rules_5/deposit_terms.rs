//! `fast` has become one of the terms that an address commits to.
//!
//! Every earlier address has the standard terms, whose script and encoding are unchanged. So an
//! address that was fast is now standard, though the deposits that it has had stay fast.

use bitcoin::OutPoint;
use quay_state::{
    Blob,
    bridge::{Arrival, KeelBlockId, Mined},
    codec,
};

use crate::{Error, Rows, halt::Halt};

const ADDRESSES: u8 = 30;
const FAST_OPENINGS: u8 = 244;

pub(super) fn convert(rows: &mut Rows, _: Halt) -> Result<(), Error> {
    rows.clear(FAST_OPENINGS);
    // An address's last byte was `fast`.
    Ok(rows.map_bytes(ADDRESSES, |_, old| Ok(old[..old.len().saturating_sub(1)].to_vec()))?)
}

/// The fields of facts that come before their spends.
type Head = (KeelBlockId, KeelBlockId, Vec<OutPoint>, Vec<Arrival>, Vec<OutPoint>);

/// A spend said whether it took any script path, where it now lists its Refunds. Only execution reads
/// that list, and old blocks are never executed.
pub(super) fn facts(old: &[u8]) -> Result<Blob, Error> {
    let ((head, spends), rest) =
        codec::decode_prefix::<(Head, Vec<(Mined, Vec<OutPoint>, bool)>)>(old)?;
    let without_refunds = |(by, outpoints, _)| (by, outpoints, Vec::<OutPoint>::new());
    let spends = Vec::from_iter(spends.into_iter().map(without_refunds));
    Ok([&codec::encode(&(head, spends)), rest].concat().into())
}
