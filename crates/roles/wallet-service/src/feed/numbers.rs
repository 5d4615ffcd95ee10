//! Which number an entry gets. No I/O.
//!
//! A back end's cursor is a bare number, and a feed refuses any that it has not given. So two feeds
//! must not give one number to different places, even if an indexer has lied to one of them.
//! See `journal/feed-numbers.md`.

use indexer::history::Cause;
use quay_state::{Digest, Generation};
use serde::{Deserialize, Serialize};

use super::entry::Entry;

/// JavaScript still holds the numbers of 90 generations exactly.
const NUMBERS_A_GENERATION: u64 = 100_000_000_000_000;
/// No feed counts this far one by one.
const FIRST_LEAP: u64 = 1_000_000_000_000;
const NUMBERS_A_BLOCK: u64 = 100_000;
/// Each payment begins a range of this many numbers. The fees and adjustments that follow it take
/// further ones from that range, so an indexer that splits or merges those moves no payment.
const NUMBERS_A_PAYMENT: u64 = 1_000_000;
/// A payment's place in its range is below this, which leaves the other half for what follows.
const CHECKSUMS: u64 = NUMBERS_A_PAYMENT / 2;

/// How far a feed has counted. The database keeps it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Count {
    /// After a leap this is above the last number that was given.
    pub last: u64,
    /// Of the set of payments so far. No proof gives a crossing's block on Quay, so an indexer can
    /// change their order. The numbers then differ until both feeds have the same set again.
    pub checksum: u64,
}

pub(super) struct Numbers {
    pub count: Count,
    /// The generation's numbers are above this.
    floor: u64,
    /// The first block under rules 5. Releases numbered the earlier blocks' entries one by one.
    first_height: u64,
}

impl Numbers {
    /// For a feed whose last number is 0 if it is empty.
    pub fn after(mut count: Count, generation: Generation, first_height: u64) -> Self {
        let floor = u64::from(generation.0) * NUMBERS_A_GENERATION;
        if count.last == 0 {
            count.last = floor;
        }
        Self { count, floor, first_height }
    }

    /// The next change with its number.
    ///
    /// A change of zero gets no number. Release b1c5baa3 numbered some zero changes, and only its own
    /// database shows which. So at a zero change from before rules 5 the count jumps to a number fixed
    /// by the block's height, on which all feeds agree.
    pub fn give(&mut self, entry: Entry) -> Option<Entry> {
        let Count { last, checksum } = &mut self.count;
        let leap = FIRST_LEAP + entry.height * NUMBERS_A_BLOCK;
        let is_old = entry.height < self.first_height;
        if entry.change == 0 {
            if is_old {
                *last = leap.max(*last);
            }
            return None;
        }
        // That release counted a refounded bridge's entries from 1, and its backups end at different ones.
        if *last < self.floor {
            *last = self.floor + leap;
        }
        if is_old || matches!(entry.cause, Cause::Fee | Cause::Adjustment) {
            *last += 1;
        } else {
            let digest = Digest::of("wallet/number", &(entry.cause as u8, &entry.id)).0;
            let own = u64::from_le_bytes(std::array::from_fn(|place| digest[place]));
            *checksum = (*checksum + own % CHECKSUMS) % CHECKSUMS;
            *last = (*last + 1).next_multiple_of(NUMBERS_A_PAYMENT) + *checksum;
        }
        Some(Entry { number: *last, ..entry })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a bridge whose blocks are all from before rules 5.
    fn old_numbers(last: u64, generation: Generation) -> Numbers {
        Numbers::after(Count { last, checksum: 0 }, generation, u64::MAX)
    }

    /// The numbers of these changes, of which each has a block of its own, from `first_height` on.
    fn numbers(numbers: &mut Numbers, first_height: u64, changes: &[i64]) -> Vec<u64> {
        let entry = |(height, change): (u64, &i64)| {
            let entry = serde_json::json!({
                "number": 0, "height": height, "time_ms": 0, "cause": "transfer", "change": change,
                "balance": 0, "fee": 0, "proven": true, "id": change.to_string(),
            });
            serde_json::from_value(entry).unwrap()
        };
        let entries = (first_height..).zip(changes).map(entry);
        entries.filter_map(|entry| numbers.give(entry)).map(|entry| entry.number).collect()
    }

    #[test]
    fn a_rebuilt_feed_has_no_number_that_b1c5baa3_may_have_given_to_another_entry() {
        let (changes, first) = ([5, 0, 5, 0, 5, 5], Generation(0));
        let rebuilt = numbers(&mut old_numbers(0, first), 1, &changes);
        assert_eq!(rebuilt[0], 1);
        assert!(rebuilt[1] >= FIRST_LEAP && rebuilt.is_sorted_by(|one, other| one < other));
        // A backup from that release, which had numbered the first change of nothing.
        assert_eq!(numbers(&mut old_numbers(3, first), 4, &changes[3..]), rebuilt[2..]);
    }

    #[test]
    fn the_numbers_leap_though_a_change_of_nothing_is_the_last_that_the_feed_has_seen() {
        let mut earlier = old_numbers(0, Generation(0));
        assert_eq!(numbers(&mut earlier, 1, &[5, 0]), [1]);
        let stored = serde_json::from_str(&crate::database::json(&earlier.count)).unwrap();
        let mut later = Numbers::after(stored, Generation(0), u64::MAX);
        assert!(numbers(&mut later, 3, &[5])[0] > FIRST_LEAP);
    }

    #[test]
    fn a_change_of_nothing_under_rules_5_moves_no_number() {
        let under_rules_5 = || Numbers::after(Count::default(), Generation(0), 1);
        let plain = numbers(&mut under_rules_5(), 1, &[5, 6]);
        assert_eq!(numbers(&mut under_rules_5(), 1, &[5, 0, 6]), plain);
    }

    #[test]
    fn a_refounded_bridges_feed_begins_above_every_earlier_number() {
        let old = numbers(&mut old_numbers(0, Generation(0)), 500_000_000, &[0, 5]);
        assert!(numbers(&mut old_numbers(0, Generation(1)), 1, &[5])[0] > old[0]);
    }

    #[test]
    fn two_backups_of_a_refounded_bridges_first_feed_give_no_number_to_different_entries() {
        let older = numbers(&mut old_numbers(1, Generation(1)), 2, &[5, 5, 5]);
        let newer = numbers(&mut old_numbers(3, Generation(1)), 4, &[5]);
        assert!(!older[..2].contains(&newer[0]));
    }
}
