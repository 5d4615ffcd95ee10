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

/// The bytes a second of each node that has lately been slow over a frame, and since when.
#[derive(Default)]
pub(crate) struct Bandwidth(BTreeMap<usize, (f64, Instant)>);

impl Bandwidth {
    /// Whether no other node would do much better than `node`, which sends `rate` bytes a second. That
    /// is so once more nodes have been slow than can be `cheats`, and none of them was twice as fast.
    pub(crate) fn excuses(&mut self, node: usize, rate: f64, cheats: usize) -> bool {
        if rate < RATE_MIN {
            return false;
        }
        self.0.retain(|_, (_, noted)| noted.elapsed() < REMEMBERED);
        self.0.insert(node, (rate, Instant::now()));
        self.0.len() > cheats && self.0.values().all(|(other, _)| *other <= 2.0 * rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn cheats_can_neither_pass_for_a_thin_link_nor_make_it_thinner() {
        let mut bandwidth = Bandwidth::default();
        for cheat in [0, 1, 2, 0, 1, 2] {
            assert!(!bandwidth.excuses(cheat, 1e4, 3));
        }
        assert!(!bandwidth.excuses(3, 0.0, 3), "it has stalled");
        assert!(bandwidth.excuses(4, 1e5, 3));
        assert!(!bandwidth.excuses(0, 4e4, 3));
        assert!(bandwidth.excuses(0, 6e4, 3));

        tokio::time::advance(REMEMBERED).await;
        assert!(!bandwidth.excuses(0, 6e4, 3), "the link may have mended");
    }
}
