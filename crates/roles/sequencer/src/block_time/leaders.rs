//! Where the other sequencers' clocks stand, by the dates of their proposals as those arrive.

use std::collections::BTreeMap;

use quay_state::SequencerIndex;

/// A leader's proposals are judged together for this long. The earliest to arrive says the most.
const SITTING_MS: i64 = 60_000;
/// A leader that has proposed nothing for this long is forgotten. All the turns take less.
const KEPT_MS: i64 = 600_000;
/// Fewer proposals than this may all have been delayed, so they don't show that a clock is behind.
const PROPOSALS_MIN: u32 = 8;

#[derive(Clone, Copy)]
struct Sitting {
    began_ms: i64,
    proposals: u32,
    /// The most that any of them was dated ahead of its arrival.
    lead_ms: i64,
}

/// Each leader's last sitting but one, and its last. Times are by the node's monotonic clock.
#[derive(Default)]
pub(super) struct Leaders(BTreeMap<SequencerIndex, [Sitting; 2]>);

impl Leaders {
    pub fn hear(&mut self, leader: SequencerIndex, time_ms: i64, now_ms: i64) {
        let new = Sitting { began_ms: now_ms, proposals: 0, lead_ms: time_ms - now_ms };
        let [before, last] = self.0.entry(leader).or_insert([new; 2]);
        if now_ms - last.began_ms > SITTING_MS {
            *before = std::mem::replace(last, new);
        }
        (last.proposals, last.lead_ms) = (last.proposals + 1, last.lead_ms.max(new.lead_ms));
    }

    /// How far the leaders' clocks are ahead of this node's, at least and at most. Each bound holds for
    /// most of those that were heard, and for more than `cheats`.
    pub fn lead_ms(&self, cheats: usize, now_ms: i64) -> (Option<i64>, Option<i64>) {
        let heard =
            Vec::from_iter(self.0.values().filter(|[_, it]| now_ms - it.began_ms < KEPT_MS));
        let telling =
            heard.iter().filter_map(|it| it.iter().rfind(|it| it.proposals >= PROPOSALS_MIN));
        let mut least = Vec::from_iter(heard.iter().map(|[_, last]| last.lead_ms));
        let mut most = Vec::from_iter(telling.map(|it| it.lead_ms));
        least.sort_unstable_by_key(|lead_ms| -lead_ms);
        most.sort_unstable();
        let outliers = cheats.max(heard.len() / 2);
        (least.get(outliers).copied(), most.get(outliers).copied())
    }
}
