//! What a step of the conversion knows besides the rows.

use quay_state::QuayHeight;

/// The last block under the old rules. For a genesis, both fields are zero.
#[derive(Clone, Copy)]
pub(crate) struct Halt {
    pub(crate) height: QuayHeight,
    pub(crate) time_ms: u64,
}
