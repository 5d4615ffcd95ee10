//! Alarms for work that keeps failing though it is retried, and for background tasks that end
//! unnoticed.

use std::fmt::Display;
use std::time::Duration;

use tokio::time::Instant;

use crate::{Alarm, Monitor};

/// Longer than a restart of another node, and a small part of a Keelchain block.
pub const OUTAGE_MAX: Duration = Duration::from_secs(30);
const CHECK_GAP: Duration = Duration::from_secs(1);

/// Raises an alarm once something has failed for long enough, and clears it when that works.
pub struct Watchdog {
    monitor: Monitor,
    alarm: Alarm,
    patience: Duration,
    failing_since: Option<Instant>,
}

impl Monitor {
    /// The one owner of `alarm`.
    pub fn watchdog(&self, alarm: Alarm, patience: Duration) -> Watchdog {
        Watchdog { monitor: self.clone(), alarm, patience, failing_since: None }
    }

    /// Spawns a task, and raises an alarm if it panics.
    pub fn spawn(&self, name: &'static str, task: impl Future<Output: Send> + Send + 'static) {
        self.spawn_boxed(name, Box::pin(futures::FutureExt::map(task, drop)));
    }

    #[allow(clippy::disallowed_methods, reason = "it watches the task itself, by name")]
    fn spawn_boxed(&self, name: &'static str, task: futures::future::BoxFuture<'static, ()>) {
        let (monitor, task) = (self.clone(), tokio::spawn(task));
        tokio::spawn(async move {
            if let Some(error) = task.await.err().filter(|error| error.is_panic()) {
                monitor.raise(Alarm::TaskCrashed, format!("{name}: {error}"));
            }
        });
    }
}

impl Watchdog {
    /// Takes the outcome of one attempt.
    pub fn note<T>(&mut self, outcome: &Result<T, impl Display>) {
        let Err(error) = outcome else {
            self.failing_since = None;
            return self.monitor.clear(self.alarm);
        };
        if self.failing_since.get_or_insert_with(Instant::now).elapsed() >= self.patience {
            self.monitor.raise(self.alarm, format!("{error:#}"));
        }
    }

    /// Notes the outcome of `check` every second, or a few times in its patience, for ever.
    pub async fn keep_checking<T, E: Display, F: Future<Output = Result<T, E>>>(
        mut self,
        mut check: impl FnMut() -> F,
    ) {
        loop {
            self.note(&check().await);
            pause(CHECK_GAP.max(self.patience / 10), self.failing_since.is_some()).await;
        }
    }
}

/// The time between two checks. While trouble `is_timed`, each pause is whole: a check that came a moment
/// short of its patience would put the alarm off until the next.
pub(crate) fn pause(gap: Duration, is_timed: bool) -> tokio::time::Sleep {
    if is_timed { tokio::time::sleep(gap) } else { tasks::tick(gap) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_alarm_is_raised_once_its_patience_is_over_though_the_first_check_was_slow() {
        let (monitor, slowness) = (Monitor::new("test"), Duration::from_millis(100));
        drop(tasks::tick(CHECK_GAP));
        let mut next_slowness = slowness;
        let checking = monitor.watchdog(Alarm::QuayStalled, OUTAGE_MAX).keep_checking(|| {
            let takes = tokio::time::sleep(std::mem::take(&mut next_slowness));
            futures::FutureExt::map(takes, |()| Err::<(), _>("it fails"))
        });
        let _runs_for_ever = tokio::time::timeout(OUTAGE_MAX + 2 * slowness, checking).await;
        assert!(monitor.is_raised(Alarm::QuayStalled));
    }
}
