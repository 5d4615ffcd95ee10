//! Telling from the blocks alone that Quay has nothing to do, so that its leader may rest.

use std::time::Duration;

use crate::{Digest, Header, Network, State};

/// How many blocks in a row must change nothing. They take about five seconds, in which work that
/// takes a block at a time ends, and whatever goes by the last few blocks forgets the busy ones.
const UNCHANGED_BLOCKS_MIN: u32 = 8;

/// The newest run of blocks that have left the state as it was.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct QuietSpell {
    state_root: Option<Digest>,
    blocks: u32,
}

impl QuietSpell {
    /// The spell after the next block.
    #[must_use]
    pub fn after(self, header: &Header) -> Self {
        let state_root = Some(header.state_root);
        let blocks = if state_root == self.state_root { self.blocks.saturating_add(1) } else { 0 };
        Self { state_root, blocks }
    }

    /// Whether the next block may be as much as [`params::QUAY_REST_MAX`] away.
    pub fn allows_rest(self, network: &Network) -> bool {
        self.blocks >= UNCHANGED_BLOCKS_MIN && network.rests()
    }
}

impl Network {
    /// Whether its turns are long enough for a leader to rest.
    pub fn rests(&self) -> bool {
        params::quay_rests(Duration::from_millis(self.turn_ms))
    }

    /// How much older its newest block may be for that reason alone.
    pub fn rest_max(&self) -> Duration {
        if self.rests() { params::QUAY_REST_MAX } else { Duration::ZERO }
    }
}

impl State {
    /// Whether an empty block could soon change it by its date alone: a Sweep plan may lapse, or the
    /// budget of work may allow another.
    pub fn awaits_the_clock(&self) -> bool {
        self.has_bridge()
            && (self.signing_plans().next().is_some()
                || !(self.unplanned.is_empty() || self.has_work_for_a_plan(self.time_ms)))
    }
}
