//! Checks that Quay keeps confirming. The two hours of promise 3 start at a confirmation, so Quay
//! could otherwise keep it by confirming nothing.

use crate::books::Books;
use crate::findings::{Promise, Violations};

/// The longest that a quorum may confirm no block while a request waits. It leaves room for a
/// restart of every sequencer, and for three dead leaders at the slowest timeouts.
const STALL_MS_MAX: u64 = 20_000;
/// The longest that a quorum may leave one request out: a whole turn, at its length in real life.
const WAIT_MS_MAX: u64 = 30_000;

/// `waiting_ms` runs from when each honest request was due to when its block was confirmed.
pub fn check_liveness(books: &Books, waiting_ms: &[(u64, u64)], found: &mut Violations) {
    // A fork is a verdict already, and the record follows only one of its branches.
    if books.notes.is_forked {
        return;
    }
    let (notes, sequencers) = (books.notes, books.founding.network.sequencers.len());
    let mut check = |spans: &[(u64, u64)], limit_ms: u64, what: &str| {
        for &(from_ms, until_ms) in spans.iter().filter(|it| it.1.saturating_sub(it.0) > limit_ms) {
            let sound_ms =
                notes.faults.longest_quorum_ms(sequencers, from_ms..=until_ms, &notes.pauses);
            if sound_ms > limit_ms {
                let at_ms = from_ms.saturating_sub(notes.start.at_ms);
                let text = format!("{what} for {sound_ms} ms with a quorum up, from {at_ms} ms");
                found.add(Promise::Paid, text);
            }
        }
    };
    check(&stalls_ms(waiting_ms, notes.confirmations_ms()), STALL_MS_MAX, "Quay confirmed nothing");
    check(waiting_ms, WAIT_MS_MAX, "a request stayed unconfirmed");
}

/// The spans in which some request was always waiting and no block was confirmed.
pub fn stalls_ms(waiting_ms: &[(u64, u64)], confirmations_ms: &[u64]) -> Vec<(u64, u64)> {
    let mut waiting_ms = waiting_ms.to_vec();
    waiting_ms.sort_unstable();
    let mut spells: Vec<(u64, u64)> = Vec::new();
    for &(from_ms, until_ms) in waiting_ms.iter().filter(|(from_ms, until_ms)| from_ms < until_ms) {
        match spells.last_mut() {
            Some(spell) if from_ms <= spell.1 => spell.1 = spell.1.max(until_ms),
            _ => spells.push((from_ms, until_ms)),
        }
    }
    let between_blocks = |(mut from_ms, until_ms): (u64, u64)| {
        let later = &confirmations_ms[confirmations_ms.partition_point(|it| *it <= from_ms)..];
        let ends = later.iter().copied().take_while(move |it| *it < until_ms).chain([until_ms]);
        ends.map(move |end_ms| (std::mem::replace(&mut from_ms, end_ms), end_ms))
    };
    spells.into_iter().flat_map(between_blocks).collect()
}
