//! How long a Quay with nothing to do goes between blocks. See `journal/resting.md`.

use std::time::Duration;

/// The longest that a leader rests between two blocks. Alarms for a halt allow twice this.
pub const QUAY_REST_MAX: Duration = Duration::from_secs(15);

/// Whether a Quay with turns of this length ever rests. Each turn opens with a block.
pub fn quay_rests(turn: Duration) -> bool {
    turn >= QUAY_REST_MAX
}
