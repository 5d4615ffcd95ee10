//! Noticing that a deep reorg has replaced what Quay took as buried.

use quay_state::{State, bridge::KeelBlockId};

/// The block that Quay took as buried at the last look.
#[derive(Debug, Default)]
pub(crate) struct Reburials(Option<KeelBlockId>);

impl Reburials {
    /// Whether Quay's record of buried blocks lacks that block, or this is the first look.
    pub(crate) fn may_have_happened(&mut self, state: &State) -> bool {
        let now = state.keelchain().buried;
        let is_kept = |old: KeelBlockId| {
            old == now || state.settled.get(&old.height).is_some_and(|it| it.hash == old.hash)
        };
        !self.0.replace(now).is_some_and(is_kept)
    }
}
