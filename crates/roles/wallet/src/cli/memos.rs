//! Which memo a payment gets.

use anyhow::ensure;

use crate::QuayPayee;

/// The memo of a transfer to `payee`, for which the user has `given` one, or an empty one.
pub(super) fn memo_for(payee: QuayPayee, given: String) -> anyhow::Result<String> {
    let Some(fixed) = payee.memo() else { return Ok(given) };
    ensure!(given.is_empty(), "that payee takes no --memo, since its address has one in it");
    Ok(fixed)
}
