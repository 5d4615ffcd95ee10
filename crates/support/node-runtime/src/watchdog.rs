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
            tasks::tick(CHECK_GAP.max(self.patience / 10)).await;
        }
    }
}
