//! Spawning tasks that can't die unseen. A panic ends only its own task, so a node would otherwise go
//! on without it, and look healthy.

mod ticks;

use std::panic::{AssertUnwindSafe, Location, resume_unwind};
use std::sync::OnceLock;

/// Makes an `async fn` return a boxed future, at the cost of one allocation for each call.
///
/// The compiler builds an `async fn`, and all that it awaits, again in each crate that awaits it. A boxed
/// one is built once, in its own crate. Put this on public functions that do I/O and aren't generic.
/// Write `#[boxed(?Send)]` if the future isn't `Send`. See `journal/build-time.md`.
pub use async_recursion::async_recursion as boxed;
use futures::FutureExt;
pub use ticks::tick;
use tokio::task::JoinHandle;

static FIRST_CRASH: OnceLock<&Location<'static>> = OnceLock::new();

/// Spawns `task`, [`watched`]. It is boxed, so that tokio's code isn't compiled again for each task.
#[track_caller]
#[allow(clippy::disallowed_methods, reason = "this is the watched way")]
pub fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    tokio::spawn(watched(task.boxed()))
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
