//! From the rows of rules 2 to those of rules 3. A table that isn't named here kept its encoding.
//!
//! Both formats are history, so these steps use tuples in place of today's row types.

mod accounts;
mod escape_outputs;
mod lanes;
mod migrations;
mod stakes;

use quay_state::codec::DecodeError;

use crate::{Rows, halt::Halt};

pub(crate) fn convert(rows: &mut Rows, halt: Halt) -> Result<(), DecodeError> {
    accounts::convert(rows, halt.time_ms)?;
    rows.map_bytes(migrations::PLANS, |_, old| migrations::plan(old))?;
    rows.map_bytes(lanes::BACKLOG, |_, old| lanes::backlog(old))?;
    rows.map_bytes(lanes::PACE, |_, old| lanes::pace(old))?;
    rows.map_bytes(escape_outputs::ESCAPE_OUTPUTS, |_, old| {
        Ok(escape_outputs::escape_output(old))
    })?;
    stakes::convert(rows)
}
