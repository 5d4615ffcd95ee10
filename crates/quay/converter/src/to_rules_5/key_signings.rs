//! A plan now names the signers of its shared deposit keys, and counts their replacements. No earlier
//! address has such keys.

use quay_state::codec;

use crate::{Error, Rows, halt::Halt};

const PLANS: u8 = 36;

pub(super) fn convert(rows: &mut Rows, _: Halt) -> Result<(), Error> {
    let (key_signings, revision) = (Vec::<()>::new(), 0u32);
    let added = codec::encode(&(key_signings, revision));
    Ok(rows.map_bytes(PLANS, |_, old| Ok([old, &added].concat()))?)
}
