//! Telling a thin link from a node that drips its blocks. No I/O.
//!
//! Both are slow over a frame. But on a thin link every node is, and leaving one for the next only
//! throws away what has come.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

const REMEMBERED: Duration = Duration::from_secs(300);
/// A source that sends fewer bytes a second than this has stalled, and shows nothing of the link.
const RATE_MIN: f64 = 4_000.0;
/// Bytes come in HTTP/2 frames of up to 16 KiB.
const SAMPLE_BYTES: f64 = 48_000.0;

/// The bytes a second of each node that has lately been slow over a frame, and since when.
#[derive(Default)]
pub(crate) struct Bandwidth(BTreeMap<usize, (f64, Instant)>);

impl Bandwidth {
    /// Whether no other node would do much better than `node`, which sends `rate` bytes a second. That
    /// is so once more nodes have been slow than can be `cheats`, and none of them was twice as fast. What
    /// the others had sent by the time they were left shares the link, so it has only its part of that.
    /// Short samples can flatter a node, so each source that was `cut_short` in this frame halves the bar.
    pub(crate) fn excuses(
        &mut self,
        node: usize,
        rate: f64,
        cheats: usize,
        cut_short: u32,
    ) -> bool {
        if rate < RATE_MIN {
            return false;
        }
        self.0.insert(node, (rate, Instant::now()));
        self.share(cheats).is_some_and(|share| share <= f64::from(cut_short + 1).exp2() * rate)
    }

    /// How long a source needs to show its rate, if the link is known to be thin.
    pub(crate) fn sampling_time(&self, cheats: usize) -> Duration {
        self.share(cheats)
            .map_or(Duration::ZERO, |share| Duration::from_secs_f64(SAMPLE_BYTES / share))
    }

    fn share(&self, cheats: usize) -> Option<f64> {
        let rates = self.0.values().filter(|(_, noted)| noted.elapsed() < REMEMBERED);
        let (nodes, best) =
            rates.fold((0, 0.0), |(nodes, best), (rate, _)| (nodes + 1, rate.max(best)));
        (nodes > cheats).then_some(best / nodes as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn cheats_can_neither_pass_for_a_thin_link_nor_make_it_thinner() {
        let mut bandwidth = Bandwidth::default();
        for cheat in [0, 1, 2, 0, 1, 2] {
            assert!(!bandwidth.excuses(cheat, 1e4, 3, 0));
        }
        assert!(!bandwidth.excuses(3, 0.0, 3, 0), "it has stalled");
        assert!(bandwidth.excuses(4, 1e5, 3, 0));
        assert!(!bandwidth.excuses(0, 1.2e4, 3, 0));
        assert!(bandwidth.excuses(0, 6e4, 3, 0));

        tokio::time::advance(REMEMBERED).await;
        assert!(!bandwidth.excuses(0, 6e4, 3, 0), "the link may have mended");
    }
}
