//! Catching up with Keelchain several blocks at a time.
//!
//! At one for each of its own, a Quay whose blocks were slower than Keelchain's would fall behind for
//! good. Facts are a difference, so one set can span several blocks, under one budget for its spends.

use params::KeelHeight;

use crate::State;
use crate::bridge::{Step, Stride};

const SINGLE: Stride = Stride { last: 1, next: 1 };
const STRIDE_BLOCKS_MAX: u32 = 4;
/// A stride may be a block longer for each time that the last one took this long. A quick Quay goes
/// block by block, which dates withdrawals exactly and gives reporters of false claims longest.
const SLOW_STEP_MS: u64 = 500;

impl State {
    pub(crate) fn stride(&self) -> Stride {
        self.stride.get(&()).copied().unwrap_or(SINGLE)
    }

    /// The highest tip that the next facts may bring. Quay stays at a block until it has acted on all of
    /// its spends, or a backlog could outlast the blocks that a view keeps, and they would be missed.
    pub(super) fn next_tip(&self) -> KeelHeight {
        let unburied = u32::from(self.params().burial_blocks).saturating_sub(1);
        let blocks = self.stride().next.min(unburied).clamp(1, STRIDE_BLOCKS_MAX);
        self.tip() + if self.has_partial_facts() { 0 } else { blocks }
    }

    /// Whether `height` is one of those that the tip last rose by.
    pub(crate) fn is_in_last_stride(&self, height: KeelHeight) -> bool {
        self.tip().since(height) < self.stride().last
    }
}

impl Step<'_> {
    /// Notes that the tip has risen by `last` blocks. Call it before the delays take the new tip's time.
    pub(super) fn note_stride(&mut self, last: u32) {
        let since_ms = self.tip_time_ms().filter(|_| self.is_behind_keelchain());
        let took_ms = since_ms.map_or(0, |at_ms| self.slot.time_ms.saturating_sub(at_ms));
        let next = (1 + took_ms / SLOW_STEP_MS).min(STRIDE_BLOCKS_MAX.into()) as u32;
        let stride = Stride { last, next };
        if stride != SINGLE {
            self.state.stride.insert((), stride);
        } else if self.stride() != SINGLE {
            self.state.stride.remove(&());
        }
    }
}
