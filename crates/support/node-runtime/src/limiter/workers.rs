//! Shares out the threads that calls hand their slow work to, such as checking signatures.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Half of a runtime's blocking threads, so that blocks and seals never wait behind one party's jobs.
const JOBS_A_PARTY: usize = 8;

tokio::task_local! {
    /// Those of the party whose call is being answered.
    static PLACES: Workers;
}

/// What a job waits for. A party has places for each kind, since a proxy's users are all one party,
/// and its followers must not get their blocks only after its wallets' proofs.
#[derive(Clone, Copy)]
pub enum Job {
    /// Proofs, signatures, pages of history and the like.
    Ordinary,
    /// Reading blocks for a follower.
    Blocks,
    /// A call that is passed on to Keelchain.
    Keelchain,
}

/// One party's places, by the kind of [`Job`].
#[derive(Clone)]
pub(super) struct Workers([Arc<Semaphore>; 3]);

impl Default for Workers {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Arc::new(Semaphore::new(JOBS_A_PARTY))))
    }
}

impl Workers {
    /// Makes these the places that [`worker_place`] hands out while `answering` runs.
    pub(super) fn lend<F: Future>(self, answering: F) -> impl Future<Output = F::Output> {
        PLACES.scope(self, answering)
    }
}

/// Waits until the party whose call this is may start another job on another thread. The job itself
/// must hold the place, as it outlives a call that is abandoned. Outside a call there is no wait.
pub async fn worker_place() -> Option<OwnedSemaphorePermit> {
    Job::Ordinary.place().await
}

impl Job {
    /// As [`worker_place`], for a job of this kind.
    pub async fn place(self) -> Option<OwnedSemaphorePermit> {
        PLACES.try_with(|places| places.0[self as usize].clone()).ok()?.acquire_owned().await.ok()
    }
}
