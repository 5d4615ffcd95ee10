//! Spawning tasks that can't die unseen. A panic ends only its own task, so a node would otherwise go
//! on without it, and look healthy.

use std::panic::{AssertUnwindSafe, Location, resume_unwind};
use std::sync::OnceLock;

use futures::FutureExt;
use tokio::task::JoinHandle;

static FIRST_CRASH: OnceLock<&Location<'static>> = OnceLock::new();

/// Spawns `task`, [`watched`].
#[track_caller]
#[allow(clippy::disallowed_methods, reason = "this is the watched way")]
pub fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    tokio::spawn(watched(task))
}

/// `task`, with its panic noted for [`first_crash`] and then passed on.
#[track_caller]
pub fn watched<T>(task: impl Future<Output = T>) -> impl Future<Output = T> {
    let origin = Location::caller();
    AssertUnwindSafe(task).catch_unwind().map(move |ending| {
        ending.unwrap_or_else(|panic| {
            FIRST_CRASH.get_or_init(|| origin);
            resume_unwind(panic)
        })
    })
}

/// Where the first of this process's watched tasks to panic was started.
pub fn first_crash() -> Option<&'static Location<'static>> {
    FIRST_CRASH.get().copied()
}
