//! When a round has waited long enough to blame those who haven't answered. No I/O.
//!
//! A fixed timeout blames everyone when the work is heavy or the machines are busy, which makes the
//! work heavier still. So a signer is late only beside the others.

use std::time::Duration;

#[cfg(test)]
mod tests;

/// Signers do the same work in the same order, so an honest one is seldom twice the median.
const TIMES_THE_MEDIAN: u32 = 2;
/// Cheats in the majority own the median, but can't slow the first answer.
const TIMES_THE_FIRST: u32 = 8;

/// How long a round of `asked` signers waits, given when each answer so far came, earliest first.
/// With no answer at all, the fault may be the coordinator's own, and nobody is late.
pub fn limit(patience: Duration, asked: usize, answered: &[Duration]) -> Option<Duration> {
    let by_first = *answered.first()? * TIMES_THE_FIRST;
    let by_median = answered.get(asked / 2).map(|median| *median * TIMES_THE_MEDIAN);
    Some(patience + by_median.map_or(by_first, |by_median| by_median.min(by_first)))
}
