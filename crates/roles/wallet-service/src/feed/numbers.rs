//! Which number an entry gets. No I/O.
//!
//! A back end's cursor is a bare number. So wherever two feeds of an account could count differently,
//! their numbers lie far apart, and a feed refuses any that it has not given.

use quay_state::Generation;

use super::entry::Entry;

/// JavaScript still holds the numbers of 90 generations exactly.
const NUMBERS_A_GENERATION: u64 = 100_000_000_000_000;
/// No feed counts this far one by one.
const FIRST_LEAP: u64 = 1_000_000_000_000;
const NUMBERS_A_BLOCK: u64 = 100_000;

pub(super) struct Numbers {
    last: u64,
    /// The generation's numbers are above this.
    floor: u64,
}

impl Numbers {
    /// For a feed whose `last` number is 0 if it is empty.
    pub fn after(last: u64, generation: Generation) -> Self {
        let floor = u64::from(generation.0) * NUMBERS_A_GENERATION;
        Self { last: if last == 0 { floor } else { last }, floor }
    }

    /// What to go on from. After a leap it is above the last number that was given.
    pub fn last(&self) -> u64 {
        self.last
    }

    /// The next change with its number.
    ///
    /// A change of nothing has none. Release b1c5baa3 numbered those that it happened to see, before
    /// and after Quay's upgrade, and only its own database shows which. So the numbers leap at each.
    pub fn give(&mut self, entry: Entry) -> Option<Entry> {
        let leap = FIRST_LEAP + entry.height * NUMBERS_A_BLOCK;
        if entry.change == 0 {
            self.last = self.last.max(leap);
            return None;
        }
        // That release counted a refounded bridge's entries from 1, and its backups end at different ones.
        if self.last < self.floor {
            self.last = self.floor + leap;
        }
        self.last += 1;
        Some(Entry { number: self.last, ..entry })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The numbers of these changes, of which each has a block of its own, from `first_height` on.
    fn numbers(mut numbers: Numbers, first_height: u64, changes: &[i64]) -> Vec<u64> {
        let entry = |(height, change): (u64, &i64)| {
            let entry = serde_json::json!({
                "number": 0, "height": height, "time_ms": 0, "cause": "transfer", "change": change,
                "balance": 0, "fee": 0, "proven": true,
            });
            serde_json::from_value(entry).unwrap()
        };
        let entries = (first_height..).zip(changes).map(entry);
        entries.filter_map(|it| numbers.give(it)).map(|it| it.number).collect()
    }

    #[test]
    fn a_rebuilt_feed_has_no_number_that_b1c5baa3_may_have_given_to_another_entry() {
        let (changes, first) = ([5, 0, 5, 0, 5, 5], Generation(0));
        let rebuilt = numbers(Numbers::after(0, first), 1, &changes);
        assert_eq!(rebuilt[0], 1);
        assert!(rebuilt[1] >= FIRST_LEAP && rebuilt.is_sorted_by(|one, other| one < other));
        // A backup from that release, which had numbered the first change of nothing.
        assert_eq!(numbers(Numbers::after(3, first), 4, &changes[3..]), rebuilt[2..]);
    }

    #[test]
    fn a_refounded_bridges_feed_begins_above_every_earlier_number() {
        let old = numbers(Numbers::after(0, Generation(0)), 500_000_000, &[0, 5]);
        assert!(numbers(Numbers::after(0, Generation(1)), 1, &[5])[0] > old[0]);
    }

    #[test]
    fn two_backups_of_a_refounded_bridges_first_feed_give_no_number_to_different_entries() {
        let older = numbers(Numbers::after(1, Generation(1)), 2, &[5, 5, 5]);
        let newer = numbers(Numbers::after(3, Generation(1)), 4, &[5]);
        assert!(!older[..2].contains(&newer[0]));
    }
}
