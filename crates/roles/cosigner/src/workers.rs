//! Curve arithmetic, kept off the threads that carry votes and calls.

use std::{
    collections::BTreeMap,
    num::NonZeroUsize,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
};

use parking_lot::Mutex;
use quay_state::bridge::SigningPlace;
use tokio::sync::oneshot;

/// Runs a few jobs at a time. Clones share the threads. Each queued job has a caller waiting, so
/// whatever bounds the callers bounds the queue.
#[derive(Clone)]
pub struct Workers(Arc<Mutex<Queue>>);

type Job = Box<dyn FnOnce() + Send>;

type Place = (Option<SigningPlace>, u64);

/// Takes a job out of the queue when its caller leaves.
struct Waiting<'a>(&'a Workers, Place);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let _dropped_after_the_lock = self.0.0.lock().jobs.remove(&self.1);
    }
}

#[derive(Default)]
struct Queue {
    idle_threads: usize,
    arrivals: u64,
    jobs: BTreeMap<Place, Job>,
    was_for_plan: bool,
}

impl Workers {
    /// At most `threads` jobs run at once.
    pub fn new(threads: NonZeroUsize) -> Self {
        let queue = Queue { idle_threads: threads.get(), ..Queue::default() };
        Self(Arc::new(Mutex::new(queue)))
    }

    /// Runs `job` on a worker thread. The oldest deposits' go first. Every node keeps that order,
    /// so under load plans finish one after another, and not all at the end or never. Jobs for no
    /// plan get every other turn: a Payout's seal doesn't wait for graphs, and a flood of seals
    /// doesn't stop them.
    pub async fn run<T: Send + 'static>(
        &self,
        plan: Option<SigningPlace>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        let _waiting = self.push(plan, move || {
            let _caller_left = sender.send(catch_unwind(AssertUnwindSafe(job)));
        });
        let result = result.await.expect("a job stays queued until it runs, and then it answers");
        result.unwrap_or_else(|panic| resume_unwind(panic))
    }

    fn push(&self, plan: Option<SigningPlace>, job: impl FnOnce() + Send + 'static) -> Waiting<'_> {
        let mut queue = self.0.lock();
        queue.arrivals += 1;
        let place = (plan, queue.arrivals);
        queue.jobs.insert(place, Box::new(job));
        if queue.idle_threads > 0 {
            queue.idle_threads -= 1;
            let workers = self.clone();
            tokio::task::spawn_blocking(move || {
                std::iter::from_fn(|| workers.next_or_idle()).for_each(|job| job());
            });
        }
        Waiting(self, place)
    }

    fn next_or_idle(&self) -> Option<Job> {
        let mut queue = self.0.lock();
        let start = ((!queue.was_for_plan).then_some(SigningPlace::default()), 0);
        let next = queue.jobs.range(start..).chain(&queue.jobs).next().map(|(place, _)| *place);
        let Some(place @ (plan, _)) = next else {
            queue.idle_threads += 1;
            return None;
        };
        queue.was_for_plan = plan.is_some();
        queue.jobs.remove(&place)
    }
}

/// Awaits a task's result, and passes on its panic. Only a runtime that is stopping cancels a task,
/// and it drops the caller next.
pub(crate) async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => resume_unwind(panic),
        Err(Err(_cancelled)) => std::future::pending().await,
    }
}
