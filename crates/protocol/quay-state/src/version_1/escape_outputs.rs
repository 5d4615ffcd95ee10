//! An old escape output's row names no kind, since none had a recovery leaf.

use tx_graph::EscapeKind;

use crate::codec;

/// The prefix of that table.
pub(super) const ESCAPE_OUTPUTS: u8 = 44;

pub(super) fn escape_output(old: &[u8]) -> Vec<u8> {
    [old, &codec::encode(&EscapeKind::SealOnly)].concat()
}
