//! The one place where a role reports work that failed and will be tried again. Work that has done
//! nothing but fail for [`OUTAGE_MAX`] raises [`Alarm::DutyFailing`], with its name and its error.

use std::collections::HashMap;
use std::fmt::Display;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

use tokio::time::Instant;

use crate::failures::{OUTAGES, Streak};
use crate::{Alarm, Monitor, OUTAGE_MAX};

/// A piece of work that isn't tried again within this is no longer due. It is longer than a call's
/// timeout.
const LAPSE: Duration = Duration::from_secs(15);
/// The pieces of one duty that are remembered. One is enough for the alarm.
const PIECES_MAX: usize = 1_024;

impl Monitor {
    /// Takes the outcome of one round of a loop, and returns its value. A round in which nothing was
    /// due is a success.
    pub fn note_round<T>(&self, duty: &'static str, outcome: Result<T, impl Display>) -> Option<T> {
        self.note(duty, None, outcome)
    }

    /// The same for one `piece` of a duty, such as a transaction to send, which is tried again within
    /// seconds for as long as it is due. Other pieces' successes don't hide its failure.
    pub fn note_attempt<T>(
        &self,
        duty: &'static str,
        piece: impl Hash,
        outcome: Result<T, impl Display>,
    ) -> Option<T> {
        let piece = BuildHasherDefault::<DefaultHasher>::default().hash_one(piece);
        self.note(duty, Some(piece), outcome)
    }

    fn note<T>(
        &self,
        duty: &'static str,
        piece: Option<u64>,
        outcome: Result<T, impl Display>,
    ) -> Option<T> {
        let (now, mut failures) = (Instant::now(), self.failures.lock());
        let streaks = failures.entry(duty).or_default();
        let error = match outcome {
            Err(error) => format!("{error:#}"),
            Ok(value) => {
                if streaks.remove(&piece).is_some() {
                    self.judge(duty, streaks);
                }
                return Some(value);
            }
        };
        tracing::debug!(duty, error, "a duty failed");
        if OUTAGES.iter().any(|alarm| self.is_raised(*alarm)) {
            return None;
        }
        let first = streaks.get(&piece).map(|streak| streak.first);
        if first.is_some() || streaks.len() < PIECES_MAX {
            streaks.insert(piece, Streak { first: first.unwrap_or(now), last: now, error });
            if let (None, Some(piece)) = (first, piece) {
                tasks::spawn(self.clone().let_lapse(duty, piece, now));
            }
        }
        if first.is_some_and(|first| now - first >= OUTAGE_MAX) {
            self.judge(duty, streaks);
        }
        None
    }

    /// Forgets the streak that began at `first`, once its piece is no longer tried.
    async fn let_lapse(self, duty: &'static str, piece: u64, first: Instant) {
        let mut last = first;
        loop {
            tokio::time::sleep_until(last + LAPSE).await;
            let mut failures = self.failures.lock();
            let streaks = failures.entry(duty).or_default();
            match streaks.get(&Some(piece)).filter(|streak| streak.first == first) {
                None => return,
                Some(streak) if streak.last > last => last = streak.last,
                Some(_) => {
                    streaks.remove(&Some(piece));
                    return self.judge(duty, streaks);
                }
            }
        }
    }

    fn judge(&self, duty: &'static str, streaks: &HashMap<Option<u64>, Streak>) {
        let lasting = streaks.values().filter(|it| it.last - it.first >= OUTAGE_MAX);
        let reason = lasting.min_by_key(|it| it.first).map(|it| format!("{duty}: {}", it.error));
        self.set(Alarm::DutyFailing, duty, reason);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAILED: Result<(), &str> = Err("no index");
    const DONE: Result<(), &str> = Ok(());

    fn reason(monitor: &Monitor) -> Option<String> {
        monitor.health().alarms.remove("duty_failing")
    }

    async fn for_seconds(seconds: u64, mut each: impl FnMut(u64) -> Option<()>) {
        for second in 0..=seconds {
            each(second);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_loop_that_keeps_failing_is_named_until_it_succeeds() {
        let monitor = Monitor::new("test");
        let both =
            |_| monitor.note_round("paying", FAILED).or(monitor.note_round("lending", FAILED));
        for_seconds(28, both).await;
        assert_eq!(reason(&monitor), None);
        for_seconds(1, both).await;
        assert_eq!(reason(&monitor).unwrap(), "lending: no index; paying: no index");
        monitor.note_round("lending", DONE);
        tokio::time::sleep(10 * LAPSE).await;
        assert_eq!(reason(&monitor).unwrap(), "paying: no index");
        monitor.note_round("paying", DONE);
        assert_eq!(reason(&monitor), None);
    }

    #[tokio::test(start_paused = true)]
    async fn failures_during_an_outage_are_put_down_to_it() {
        let monitor = Monitor::new("test");
        let fail = |_| monitor.note_round("paying", FAILED);
        for_seconds(30, fail).await;
        monitor.raise(Alarm::KeelchainLost, "no answer");
        for_seconds(60, fail).await;
        assert_eq!(reason(&monitor), None);
        monitor.clear(Alarm::KeelchainLost);
        for_seconds(28, fail).await;
        assert_eq!(reason(&monitor), None);
        for_seconds(1, fail).await;
        assert_eq!(reason(&monitor).unwrap(), "paying: no index");
    }

    #[tokio::test(start_paused = true)]
    async fn lost_races_raise_nothing_and_one_stuck_piece_does_until_it_is_no_longer_due() {
        let monitor = Monitor::new("test");
        for_seconds(120, |second| monitor.note_attempt("sending", second / 5, FAILED)).await;
        assert_eq!(reason(&monitor), None);
        let one_stuck = |second| {
            monitor.note_attempt("sending", "stuck", FAILED);
            monitor.note_attempt("sending", second, DONE)
        };
        for_seconds(30, one_stuck).await;
        assert_eq!(reason(&monitor).unwrap(), "sending: no index");
        tokio::time::sleep(LAPSE).await;
        assert_eq!(reason(&monitor), None);
        assert!(monitor.failures.lock()["sending"].is_empty());
    }
}
