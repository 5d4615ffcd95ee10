//! A reorg that has removed the Keelchain block which Quay takes as buried.
//!
//! No facts can follow such a reorg, so Quay's tip stands still, and a withdrawal could be neither
//! paid nor reclaimed. Facts can't tell Quay of it either, since they only extend the buried block.
//! So sequencers report it, and Quay believes more of them than can cheat. That many could halt Quay
//! in any case, so the reports give nobody a new power. `reburial` has the way back.

use bitcoin::BlockHash;

use crate::bridge::{BridgeRefusal, Step};
use crate::{SequencerIndex, State};

impl State {
    /// Whether a reorg has removed the block that Quay takes as buried.
    pub fn has_deep_reorg(&self) -> bool {
        self.deep_reorg.contains(&())
    }

    /// Refuses to begin a crossing that a deep reorg would keep from ending.
    pub fn check_no_deep_reorg(&self) -> Result<(), BridgeRefusal> {
        if self.has_deep_reorg() { Err(BridgeRefusal::DeepReorg) } else { Ok(()) }
    }

    /// Checks that a report is news, and is about the block that Quay takes as buried now.
    pub fn may_report_deep_reorg(
        &self,
        by: SequencerIndex,
        buried: BlockHash,
    ) -> Result<(), BridgeRefusal> {
        if buried != self.keelchain().buried.hash {
            return Err(BridgeRefusal::Outdated);
        }
        if self.deep_reorg_reports.contains(&by) { Err(BridgeRefusal::AlreadyDone) } else { Ok(()) }
    }
}

impl Step<'_> {
    pub(crate) fn report_deep_reorg(&mut self, by: SequencerIndex) {
        self.deep_reorg_reports.insert(by, ());
        if self.deep_reorg_reports.len() > self.cheats_max() {
            let height = self.keelchain().buried.height;
            self.deep_reorg.insert((), height);
        }
    }

    /// Drops the reports. A quorum votes for facts only if its views hold the buried block.
    pub(super) fn forget_deep_reorg(&mut self) {
        for seat in Vec::from_iter(self.deep_reorg_reports.iter().map(|(seat, ())| *seat)) {
            self.deep_reorg_reports.remove(&seat);
        }
        if self.has_deep_reorg() {
            self.deep_reorg.remove(&());
        }
    }
}
