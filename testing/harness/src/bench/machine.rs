//! Watching the machine itself, which can stand still or have its wall clock stepped during a run.
//!
//! A virtual machine that is suspended shows one or the other: either its monotonic clock runs on and
//! nothing else does, or that stops too, and the wall clock is stepped when it wakes.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use audit::record::{Entry, Recorder};
use keel_client::BestChainTimes;
use parking_lot::Mutex;

use super::clock::now_ms;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A busy machine keeps a thread waiting too, but seldom for so long.
const ABSENCE_MS_MIN: u64 = 1_000;
/// Above what rounding and the reading of two clocks can add up to.
const STEP_MS_MIN: u64 = 5;

/// Records each time that the harness didn't run and each step of the wall clock, until dropped.
pub(super) struct MachineWatch(Mutex<WallClock>);

/// How the wall clock has stood to the record's: each time from which it was so far ahead.
struct WallClock(Vec<(u64, i64)>);

impl MachineWatch {
    /// It has a thread of its own, so that busy users aren't taken for a pause.
    pub fn start(recorder: Arc<Recorder>) -> Arc<Self> {
        let watch = Arc::new(Self(Mutex::new(WallClock(vec![(0, wall_ahead_ms())]))));
        let weak = Arc::downgrade(&watch);
        std::thread::spawn(move || Self::keep_watch(&weak, &recorder));
        watch
    }

    /// Turns Keelchain's times, which are the wall clock's, into the record's. A block leaves the
    /// best chain at the moment when another joins it.
    pub fn convert(&self, history: &mut [BestChainTimes]) {
        let mut convert = WallClock(self.0.lock().0.clone()).into_converter();
        let mut converted = HashMap::new();
        for block in history.iter_mut() {
            let wall_ms = block.connected_ms;
            block.connected_ms = convert(wall_ms);
            converted.insert(wall_ms, block.connected_ms);
        }
        for at_ms in history.iter_mut().filter_map(|block| block.disconnected_ms.as_mut()) {
            *at_ms = converted.get(at_ms).copied().unwrap_or(*at_ms);
        }
    }

    fn keep_watch(watch: &Weak<Self>, recorder: &Recorder) {
        loop {
            let from_ms = now_ms();
            std::thread::sleep(LOOK_EVERY);
            let until_ms = now_ms();
            let Some(watch) = watch.upgrade() else { return };
            let by_ms = watch.0.lock().note(from_ms, wall_ahead_ms());
            if let Some(by_ms) = by_ms {
                eprintln!("the machine's wall clock was stepped by {by_ms} ms");
                recorder.write(&Entry::ClockStep { at_ms: from_ms, by_ms });
            }
            if until_ms - from_ms >= ABSENCE_MS_MIN {
                eprintln!("the harness didn't run for {} ms", until_ms - from_ms);
                recorder.write(&Entry::Absence { from_ms, until_ms });
            }
        }
    }
}

impl WallClock {
    /// Returns the step, if there has been one since the last look, which was at `since_ms`.
    fn note(&mut self, since_ms: u64, ahead_ms: i64) -> Option<i64> {
        let by_ms = ahead_ms - self.0.last()?.1;
        (by_ms.unsigned_abs() >= STEP_MS_MIN).then(|| {
            self.0.push((since_ms, ahead_ms));
            by_ms
        })
    }

    /// Readings must come in their order, since a step back makes some times come twice. Each belongs
    /// to the first span between steps that could hold it.
    fn into_converter(self) -> impl FnMut(u64) -> u64 {
        let (mut span, mut last_ms) = (0, 0);
        move |wall_ms| loop {
            let (at_ms, next) =
                (wall_ms.saturating_add_signed(-self.0[span].1), self.0.get(span + 1));
            let is_later = |&(step_ms, ahead_ms): &(u64, i64)| {
                let is_after_step = wall_ms.saturating_add_signed(-ahead_ms) >= step_ms;
                is_after_step && (at_ms > step_ms || at_ms < last_ms)
            };
            if !next.is_some_and(is_later) {
                last_ms = at_ms.max(last_ms);
                return last_ms;
            }
            span += 1;
        }
    }
}

/// Reads again if this thread was held up between the two clocks.
fn wall_ahead_ms() -> i64 {
    loop {
        let before_ms = now_ms();
        let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
        if now_ms() == before_ms {
            let ahead_ms = wall_ms - before_ms.cast_signed();
            // Rounding alone must not set the two clocks apart.
            return if ahead_ms.abs() <= 1 { 0 } else { ahead_ms };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn converted<const N: usize>(steps: &[(u64, i64)], wall_ms: [u64; N]) -> [u64; N] {
        let mut clock = WallClock(vec![(0, 0)]);
        steps.iter().for_each(|&(at_ms, ahead_ms)| _ = clock.note(at_ms, ahead_ms));
        wall_ms.map(clock.into_converter())
    }

    #[test]
    fn keelchains_times_lose_each_step_of_the_wall_clock() {
        let even = [10_000, 12_000, 14_000, 16_000];
        assert_eq!(converted(&[(11_000, 2)], even), even);
        assert_eq!(converted(&[(13_000, 60_000)], [10_000, 12_000, 74_000, 76_000]), even);
        assert_eq!(converted(&[(13_000, -5_000)], [10_000, 12_000, 9_000, 11_000]), even);
        let there_and_back = [(11_000, 60_000), (15_000, 0)];
        assert_eq!(converted(&there_and_back, [10_000, 72_000, 74_000, 16_000]), even);
    }

    #[test]
    fn a_block_mined_between_the_last_look_and_the_step_keeps_its_time() {
        assert_eq!(converted(&[(11_990, 60_000)], [12_000, 74_000]), [12_000, 14_000]);
    }
}
