//! From the rows of rules 3 and 4 to today's. Rules 4 only added tables to rules 3.
//!
//! Each change of a row has a file here, and a line in [`STEPS`]. A step reads old rows as tuples or
//! as its own copies of the old types. A new table that can start empty needs no step.

mod absences;
mod bridge_scripts;
mod deposit_terms;
mod key_signings;
mod payment_counts;

use quay_state::Blob;

use crate::{Error, Rows, halt::Halt};

type Step = fn(&mut Rows, Halt) -> Result<(), Error>;

/// They run in this order.
const STEPS: &[Step] =
    &[deposit_terms::convert, payment_counts::convert, absences::convert, key_signings::convert];

pub(crate) fn convert(rows: &mut Rows, halt: Halt) -> Result<(), Error> {
    STEPS.iter().try_for_each(|step| step(rows, halt))?;
    bridge_scripts::convert(rows, halt)
}

/// Today's encoding of an old block's Keelchain facts, which an operator checks again after a restart.
pub(crate) fn facts(old: Blob) -> Result<Blob, Error> {
    deposit_terms::facts(&old)
}
