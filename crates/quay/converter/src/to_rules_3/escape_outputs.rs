//! An old escape output's row names no kind, since none had a recovery leaf.

/// The prefix of that table.
pub(super) const ESCAPE_OUTPUTS: u8 = 44;
/// The encoding of the kind that only the seal can spend.
pub(super) const SEAL_ONLY: u8 = 0;

pub(super) fn escape_output(old: &[u8]) -> Vec<u8> {
    [old, &[SEAL_ONLY]].concat()
}
