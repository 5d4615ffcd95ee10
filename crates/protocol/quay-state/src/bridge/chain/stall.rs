//! Keelchain going on while too few sequencers' nodes follow it for any facts to be confirmed.
//!
//! To Quay that looks like a slow block, yet each withdrawal's 2 hours run on. So sequencers report
//! it, and Quay believes more of them than can cheat. A report names a height, and lapses by itself
//! as Quay nears that.

use params::KeelHeight;

use crate::bridge::Step;
use crate::{SequencerIndex, State};

/// Quay may be this far behind Keelchain for nothing worse than the ordinary lag of sequencers' nodes.
const LAG_BLOCKS_MAX: u32 = 2;
/// A report counts once it has stood this long. A Quay that can catch up usually has by then.
const STANDING_MS_MIN: u64 = 4_000;

impl State {
    /// Whether Quay is further short of `height` than ordinary lag explains.
    pub fn is_far_short_of(&self, height: KeelHeight) -> bool {
        height.since(self.tip()) > LAG_BLOCKS_MAX
    }

    /// The height that this sequencer has reported, while Quay is far short of it.
    pub fn stall_reported_by(&self, by: SequencerIndex) -> Option<KeelHeight> {
        self.standing_report(by).map(|(reached, _)| reached)
    }

    /// Whether an honest sequencer has found Quay far behind Keelchain, or can't tell that it isn't.
    pub fn is_stalled(&self) -> bool {
        let standing = self.stall_reports.iter().filter_map(|(by, _)| self.standing_report(*by));
        let lasting = standing
            .filter(|(_, since_ms)| self.time_ms.saturating_sub(*since_ms) >= STANDING_MS_MIN);
        !self.stall_reports.is_empty() && lasting.count() > self.cheats_max()
    }

    fn standing_report(&self, by: SequencerIndex) -> Option<(KeelHeight, u64)> {
        self.stall_reports.get(&by).copied().filter(|(reached, _)| self.is_far_short_of(*reached))
    }
}

impl Step<'_> {
    pub(crate) fn report_stall(&mut self, by: SequencerIndex, reached: Option<KeelHeight>) {
        let since_ms = self.standing_report(by).map_or(self.slot.time_ms, |(_, since_ms)| since_ms);
        match reached {
            Some(reached) => self.stall_reports.insert(by, (reached, since_ms)),
            None => self.stall_reports.remove(&by),
        };
    }
}
