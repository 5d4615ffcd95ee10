//! Where Quay resumed after each start of a sequencer.
//!
//! Honest sequencers drop blocks only when most of them start together. So a restart calls for a
//! commitment at once, and it lets an index that was away tell whether its last blocks were dropped.

use crate::bridge::{BridgeRefusal, Restart, Step};
use crate::{SequencerIndex, State};

/// How many of each sequencer's starts Quay remembers. A cheat can push out only its own.
const RESTARTS_KEPT: usize = 32;

impl State {
    /// Checks that a sequencer's report is of a later block than its last.
    pub fn may_report_restart(
        &self,
        by: SequencerIndex,
        restart: Restart,
    ) -> Result<(), BridgeRefusal> {
        let last = self.restarts.get(&by).and_then(|reports| reports.last());
        let is_news = last.is_none_or(|last| last.height < restart.height);
        is_news.then_some(()).ok_or(BridgeRefusal::AlreadyDone)
    }

    /// Whether more sequencers than can cheat have reported one of these restarts, so that at least
    /// one of those reports is true.
    pub fn vouches_for_any(&self, restarts: &[Restart]) -> bool {
        let reporters = self
            .restarts
            .iter()
            .filter(|(_, reports)| reports.iter().any(|report| restarts.contains(report)));
        reporters.count() > self.cheats_max()
    }
}

impl Step<'_> {
    pub(crate) fn report_restart(&mut self, by: SequencerIndex, restart: Restart) {
        self.restarts.upsert(by, |reports| {
            reports.push(restart);
            reports.drain(..reports.len().saturating_sub(RESTARTS_KEPT));
        });
        self.committing.update(&(), |row| row.restarted.insert(by));
    }
}
