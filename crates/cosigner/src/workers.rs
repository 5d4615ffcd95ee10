//! Curve arithmetic, kept off the threads that carry votes and calls.

use std::{num::NonZeroUsize, sync::Arc};

use tokio::sync::Semaphore;

/// Runs a few jobs at a time, in the order that they came. Clones share the threads.
#[derive(Clone)]
pub struct Workers(Arc<Semaphore>);

impl Workers {
    /// At most `threads` jobs run at once.
    pub fn new(threads: NonZeroUsize) -> Self {
        Self(Arc::new(Semaphore::new(threads.get())))
    }

    /// A job that is dropped before its turn never runs.
    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = self.0.clone().acquire_owned().await.expect("the semaphore is never closed");
        let running = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            job()
        });
        joined(running).await
    }
}

/// A task's result. Only a runtime that is stopping cancels one, and it drops the caller next.
pub(crate) async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_cancelled)) => std::future::pending().await,
    }
}
