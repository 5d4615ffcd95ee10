//! The blocks that this sequencer has lately made or voted for, and how long they took to execute.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::{Clock, Spawner};
use parking_lot::Mutex;
use quay_state::Digest;

use crate::offload;

/// Clones share the record.
#[derive(Clone, Default)]
pub(crate) struct Executions(Arc<Mutex<Record>>);

#[derive(Default)]
struct Record {
    newest: Option<Digest>,
    /// When each that has yet to end began.
    running: Vec<SystemTime>,
    slowest: Duration,
}

impl Executions {
    /// Executes a block with `work`, off the engine's thread. It goes on even if the caller gives up.
    pub async fn run<T: Send + 'static>(
        &self,
        context: &(impl Clock + Spawner),
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (record, clock, began) = (self.0.clone(), context.child("clock"), context.current());
        record.lock().running.push(began);
        let timed = move || {
            let result = work();
            let Record { running, slowest, .. } = &mut *record.lock();
            running.iter().position(|it| *it == began).map(|at| running.swap_remove(at));
            *slowest = clock.current().duration_since(began).unwrap_or_default().max(*slowest);
            result
        };
        offload(&context.child("execution"), timed).await
    }

    /// Notes that this sequencer has made `block`, or found it valid.
    pub fn note(&self, block: Digest) {
        self.0.lock().newest = Some(block);
    }

    pub fn newest(&self) -> Option<Digest> {
        self.0.lock().newest
    }

    /// The longest that one has taken since [`Executions::begin_turn`], or has taken so far.
    pub fn slowest(&self, now: SystemTime) -> Duration {
        let record = self.0.lock();
        let so_far = record.running.iter().filter_map(|began| now.duration_since(*began).ok());
        so_far.fold(record.slowest, Duration::max)
    }

    pub fn begin_turn(&self) {
        self.0.lock().slowest = Duration::ZERO;
    }
}
