//! What the API can do, whatever the encoding.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use node_runtime::{Caller, Counter, Gauge, Job, Monitor, Share};
use parking_lot::Mutex;
use quay_client::wire::{self, Code, MAX_READ_BYTES};
use quay_proof::{ProvenOutcomes, ProvenRead};
use quay_state::{Blob, QuayHeight, RequestId};
use replica::{Form, Head, HistoryError, Replica};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::bridge::HistoryWorker;
use crate::error::ApiError;
use crate::{Sink, TurnedAway, light};

/// A healthy node is a block or two behind the fastest. One that needs longer says so.
const CATCH_UP_WAIT: Duration = Duration::from_secs(1);
/// The most jobs at once on blocking threads, for work that may wait for the disk or take
/// milliseconds.
const MAX_SLOW_JOBS: usize = 4;
/// A read of more keys than this runs on a blocking thread.
const MAX_QUICK_KEYS: usize = 16;
/// The same for outcomes, whose small trie is at hand.
const MAX_QUICK_OUTCOMES: usize = 128;
/// Blocks are read and sent in portions of about this size.
const PORTION_BYTES: usize = 256 << 10;
/// A portion of up to this size is kept for the next follower that asks for it.
const SHARED_BYTES_MAX: usize = 2 << 20;
/// A light block is a few long runs of bytes, so it is encoded this many times as fast as a whole one at least.
const LIGHT_SPEED: usize = 8;
/// The memory that each byte of blocks takes while it is read: the disk's page, the row, and the
/// answer.
const READING_BYTES_A_BYTE: usize = 3;

/// The frames of the blocks above `after`, as far as `reached`.
#[derive(Clone)]
struct Portion {
    after: QuayHeight,
    reached: QuayHeight,
    frames: Bytes,
}

pub(crate) struct Service {
    pub(crate) replica: Replica,
    pub(crate) sink: Arc<dyn Sink>,
    pub(crate) monitor: Monitor,
    pub(crate) submitted: Counter,
    pub(crate) rejected: Counter,
    pub(crate) listeners: Gauge,
    pub(crate) history_worker: HistoryWorker,
    pub(crate) index: Option<indexer::Index>,
    /// An operator's archive. A node has this or an `index`, or neither.
    pub(crate) leaf_store: Option<indexer::LeafStore>,
    rows_read: Counter,
    /// For each [`Form`], the frames that the followers who keep up were last sent.
    newest_portions: [Mutex<Option<Portion>>; 2],
    slow_jobs: Arc<Semaphore>,
    /// Reads of blocks have their own queue. A signer that got its blocks only after users' proofs
    /// would fall behind, and be left out of plans.
    block_jobs: Arc<Semaphore>,
    /// Loading a checkpoint takes seconds, so it must not take the place of a slow job.
    loading_jobs: Arc<Semaphore>,
}

impl Service {
    pub(crate) fn new(
        replica: Replica,
        sink: Arc<dyn Sink>,
        (index, leaf_store): (Option<indexer::Index>, Option<indexer::LeafStore>),
        monitor: &Monitor,
    ) -> Self {
        let metrics = monitor.metrics();
        Self {
            replica,
            sink,
            monitor: monitor.clone(),
            submitted: metrics.counter("api_requests", "Signed requests sent to this node"),
            rejected: metrics.counter("api_requests_rejected", "Signed requests that it rejected"),
            listeners: metrics.gauge("api_wallet_streams", "Wallets' streams that are open"),
            history_worker: HistoryWorker::new(),
            index,
            leaf_store,
            rows_read: metrics.counter("api_rows_read", "Rows read with a proof"),
            newest_portions: Default::default(),
            slow_jobs: Arc::new(Semaphore::new(MAX_SLOW_JOBS)),
            block_jobs: Arc::new(Semaphore::new(MAX_SLOW_JOBS)),
            loading_jobs: Arc::new(Semaphore::new(1)),
        }
    }

    /// Waits a little for the replica to reach `height`, and for block 1 in any case: nothing
    /// certifies the genesis.
    pub(crate) async fn reach(&self, height: QuayHeight) -> Result<(), ApiError> {
        let height = height.max(QuayHeight::GENESIS.next());
        let mut head = self.replica.watch();
        if head.borrow().height() < height {
            self.replica.note_demand();
        }
        let reached = async { head.wait_for(|head| head.height() >= height).await.is_ok() };
        match tokio::time::timeout(CATCH_UP_WAIT, reached).await {
            Ok(true) => Ok(()),
            _ => Err(self.behind(height)),
        }
    }

    /// As [`Service::reach`], for a call that a light node can't answer.
    pub(crate) async fn full_head(&self, height: QuayHeight) -> Result<Head, ApiError> {
        light::full(self.replica.head())?;
        self.reach(height).await?;
        light::full(self.replica.head())
    }

    pub(crate) fn behind(&self, wanted: QuayHeight) -> ApiError {
        let height = self.replica.head().height();
        ApiError::new(Code::Behind, format!("the node is at height {height}, short of {wanted}"))
    }

    pub(crate) async fn read(
        &self,
        min_height: QuayHeight,
        keys: Vec<Blob>,
    ) -> Result<ProvenRead, ApiError> {
        self.reach(min_height).await?;
        self.rows_read.inc_by(keys.len() as u64);
        let is_quick = keys.len() <= MAX_QUICK_KEYS;
        let read = move |replica: &Replica| {
            let head = if keys.is_empty() { replica.head() } else { light::full(replica.head())? };
            check_size(&head, &keys).map(|()| head.read(&keys))
        };
        let read = if is_quick { read(&self.replica)? } else { self.slowly(read).await?? };
        read.ok_or_else(|| self.behind(min_height))
    }

    /// The outcomes of those of `ids` that are in a kept block.
    pub(crate) async fn outcomes(
        &self,
        ids: Vec<RequestId>,
    ) -> Result<Vec<ProvenOutcomes>, ApiError> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        // The newest block is in memory, with its outcomes hashed.
        let newest = Some(self.replica.head().height());
        if ids.len() <= MAX_QUICK_OUTCOMES
            && ids.iter().all(|id| self.replica.height_of(id) == newest)
        {
            return Ok(self.replica.outcomes(&ids)?);
        }
        Ok(self.slowly(move |replica| replica.outcomes(&ids)).await??)
    }

    pub(crate) async fn outcome(
        &self,
        min_height: QuayHeight,
        id: RequestId,
    ) -> Result<ProvenOutcomes, ApiError> {
        self.full_head(min_height).await?;
        let unknown = || ApiError::new(Code::NotFound, format!("no kept block holds request {id}"));
        self.outcomes(vec![id]).await?.pop().ok_or_else(unknown)
    }

    /// The next portion of blocks above `after`, converted by `shape`, and the height that it
    /// reaches. There are no runs in it if there are none yet. Nothing is read unless the limiter
    /// gives the caller the memory.
    pub(crate) async fn runs<T: Send + 'static>(
        &self,
        (after, form): (QuayHeight, Form),
        caller: Option<&Caller>,
        shape: fn(Vec<Vec<u8>>) -> T,
    ) -> Result<(T, QuayHeight), ApiError> {
        // A call costs its sender nothing, and one block wakes all of a caller's streams.
        let place = Job::Blocks.place().await;
        let size_bytes = self.replica.bytes_after(after, PORTION_BYTES);
        let share = charge(caller, READING_BYTES_A_BYTE * size_bytes).await?;
        let read = move |replica: &Replica| {
            let portion = replica.encoded_runs_after(after, PORTION_BYTES, form);
            (portion.map(|(runs, reached)| (shape(runs), reached)), share)
        };
        // The newest block is in memory, and a small one is encoded sooner than another thread wakes.
        let quick_bytes = PORTION_BYTES * if form == Form::Light { LIGHT_SPEED } else { 1 };
        let is_quick =
            size_bytes < quick_bytes && after.0.saturating_add(1) >= self.replica.head().height().0;
        let portion = match is_quick {
            true => read(&self.replica).0,
            false => self.in_turn(&self.block_jobs, place, read).await?.0,
        };
        // Most operators are light, and their word that blocks are gone would send a relay to a snapshot.
        let is_light = form == Form::Whole && self.replica.is_light();
        match portion {
            Err(HistoryError::Pruned { .. }) if is_light => Err(light::refusal()),
            Ok((_, reached)) if is_light && reached == after => Err(light::refusal()),
            portion => Ok(portion?),
        }
    }

    /// [`Service::runs`] as frames. Each new block is framed once for all the followers that wait for it.
    pub(crate) async fn framed_runs(
        &self,
        (after, form): (QuayHeight, Form),
        caller: Option<&Caller>,
    ) -> Result<(Bytes, QuayHeight), ApiError> {
        let newest = &self.newest_portions[form as usize];
        let shared = newest.lock().clone().filter(|it| it.after == after);
        if let Some(Portion { frames, reached, .. }) = shared
            && reached == self.replica.head().height()
        {
            return Ok((frames, reached));
        }
        let (frames, reached) = self.runs((after, form), caller, wire::frames_of_encoded).await?;
        if reached.0.checked_sub(after.0) == Some(1) && frames.len() <= SHARED_BYTES_MAX {
            let portion = Portion { after, reached, frames: frames.clone() };
            let mut newest = newest.lock();
            if newest.as_ref().is_none_or(|it| it.after < after) {
                *newest = Some(portion);
            }
        }
        Ok((frames, reached))
    }

    pub(crate) async fn slowly<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Replica) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        self.in_turn(&self.slow_jobs, node_runtime::worker_place().await, job).await
    }

    pub(crate) async fn loading<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Replica) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        self.in_turn(&self.loading_jobs, node_runtime::worker_place().await, job).await
    }

    async fn in_turn<T: Send + 'static>(
        &self,
        places: &Arc<Semaphore>,
        callers_place: Option<OwnedSemaphorePermit>,
        job: impl FnOnce(&Replica) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let place = places.clone().acquire_owned().await.expect("it is never closed");
        let replica = self.replica.clone();
        let done = tokio::task::spawn_blocking(move || {
            let _place = place;
            // The limiter doesn't count the result until its call runs again, so the result holds
            // on to the caller's worker place until then.
            (job(&replica), callers_place)
        });
        Ok(done.await.map_err(|error| ApiError::new(Code::Internal, error))?.0)
    }
}

/// Reserves memory for a call from the limiter, if the call came through it.
pub(crate) async fn charge(
    caller: Option<&Caller>,
    size_bytes: usize,
) -> Result<Option<Share>, ApiError> {
    let Some(caller) = caller else { return Ok(None) };
    Ok(Some(caller.charge(size_bytes).await.ok_or(TurnedAway::Busy)?))
}

fn check_size(head: &Head, keys: &[Blob]) -> Result<(), ApiError> {
    let mut size_bytes = 0;
    for value in keys.iter().filter_map(|key| head.state().read(key)) {
        size_bytes += value.len();
        if size_bytes > MAX_READ_BYTES {
            let message = format!("the rows take over {MAX_READ_BYTES} bytes: ask for fewer");
            return Err(ApiError::new(Code::TooLarge, message));
        }
    }
    Ok(())
}
