//! How long requests gather on a busy Quay, for a block and for a round of the streams. No I/O.
//!
//! Every node pays for a block's votes, flushes and copying however little it holds, and every sequencer
//! for each message of a round.

use std::time::Duration;

/// A block with this many requests shows that Quay is busy, and the next one gathers for longer.
pub(crate) const BUSY_REQUESTS: usize = 64;
const BUSY_GAP: Duration = Duration::from_millis(300);
/// After a block with this many requests, the gap is shorter. A block's fixed costs are then small
/// beside them, and a longer gap would only lower the capacity.
pub(crate) const CROWDED_REQUESTS: usize = 1024;
const CROWDED_GAP: Duration = Duration::from_millis(200);
/// After one with this many there is no gap, which would hold Quay to five full blocks a second.
const FULL_REQUESTS: usize = 12_288;

/// Requests wait at most this long to share a round of messages, unless the next block is further off.
pub(crate) const ROUND_GAP: Duration = Duration::from_millis(50);
/// In a [`BUSY_GAP`] there are two rounds. With one, a message that came late would keep a whole
/// block's worth of its sender's requests waiting for another.
const BUSY_ROUND_GAP_MS: u64 = BUSY_GAP.as_millis() as u64 / 2;
/// The second is sent this long before the block is due.
const ROUND_LEAD_MS: u64 = 25;

/// The time from a block with this many `requests` to the next, if there is to be a wait.
pub(crate) fn block_gap(requests: usize) -> Option<Duration> {
    match requests {
        BUSY_REQUESTS..CROWDED_REQUESTS => Some(BUSY_GAP),
        CROWDED_REQUESTS..FULL_REQUESTS => Some(CROWDED_GAP),
        _ => None,
    }
}

/// The time from a round at `round_ms` to the next, among sequencers that are close together. The newest
/// block is dated `block_ms`, and has this many `requests`.
pub(crate) fn round_gap(round_ms: u64, (block_ms, requests): (u64, usize)) -> Duration {
    if block_gap(requests) != Some(BUSY_GAP) {
        return ROUND_GAP;
    }
    let phase = |time_ms| time_ms % BUSY_ROUND_GAP_MS;
    let past_ms = phase(phase(round_ms) + ROUND_LEAD_MS + BUSY_ROUND_GAP_MS - phase(block_ms));
    let left_ms = BUSY_ROUND_GAP_MS - past_ms;
    // Each block is a little late, which must not call for the round before it again.
    Duration::from_millis(left_ms + if left_ms < ROUND_LEAD_MS { BUSY_ROUND_GAP_MS } else { 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_comes_just_before_each_busy_block_and_one_more_between() {
        let next_ms = |round_ms, block| round_ms + round_gap(round_ms, block).as_millis() as u64;
        assert_eq!([975, 1_010, 1_126].map(|it| next_ms(it, (1_000, 500))), [1_125, 1_125, 1_275]);
        assert_eq!(next_ms(1_275, (1_306, 500)), 1_431, "the next block was 6 ms late");
        assert_eq!([63, 1_024].map(|requests| next_ms(975, (1_000, requests))), [1_025; 2]);
    }

    #[test]
    fn no_date_of_a_block_holds_a_round_back_for_longer() {
        for block_ms in (0..2_000).chain([u64::MAX]) {
            assert!((25..175).contains(&round_gap(1_000, (block_ms, 500)).as_millis()));
        }
    }
}
