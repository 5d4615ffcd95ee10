//! Escape: lot, Escape connector → escape output, anchor.
//!
//! The whole lot goes to the escape output, and the Escape connector pays the fee. Both inputs have
//! the timelock, as a Take's do.

use crate::{Context, Covenant, Draft, Error, EscapeKind, Input, Lot, output::anchor};

pub(crate) const ESCAPE_OUTPUT_VOUT: u32 = 0;

pub(crate) fn draft(
    context: &Context,
    covenant: &Covenant,
    (lot, kind): (&Lot, EscapeKind),
    take_connector: Input,
) -> Result<Draft, Error> {
    let lot_input = covenant.lot().spend(lot.coin()).after(context.params().escape_blocks);
    Draft::v3(
        vec![lot_input, take_connector],
        vec![context.escape_paths(kind).escape_output.holding(lot.value), anchor::output()],
    )
}
