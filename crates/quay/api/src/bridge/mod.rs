//! The bridge's rows, put in a user's terms. Nothing here runs unless somebody asks, so a node
//! that nobody asks pays nothing for it.

mod any_crossing;
mod archive;
mod deposits;
mod index;
mod listing;
mod upstream_proofs;
mod withdrawals;

use std::sync::Arc;

pub(crate) use any_crossing::AnyCrossing;
pub use deposits::{DepositState, DepositView};
pub(crate) use index::DepositIndex;
pub(crate) use listing::{Crossing, Page, text_of};
use node_runtime::{Caller, StreamPlace};
use quay_client::wire::Code;
use replica::{Head, Replica};
use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore};
pub use withdrawals::{WithdrawalState, WithdrawalView};

use crate::error::ApiError;

/// The network whose addresses Keelchain uses.
pub(crate) const ADDRESSES: bitcoin::Network = bitcoin::Network::Regtest;
/// The most streams of crossings and of block updates at once. Each makes two pages twice a second,
/// or writes out every block, so their number bounds that work.
pub(crate) const STREAMS_MAX: usize = 256;

/// Where pages of history are made, one at a time. Readers can keep one core busy and no more,
/// and they never queue ahead of the followers that a node feeds.
pub(crate) struct HistoryWorker {
    index: Arc<Mutex<DepositIndex>>,
    streams: Arc<Semaphore>,
}

impl HistoryWorker {
    pub(crate) fn new() -> Self {
        Self { index: Arc::default(), streams: Arc::new(Semaphore::new(STREAMS_MAX)) }
    }

    /// Waits for a turn at the worker, and takes the newest block to work on. Only a few of one
    /// caller's calls are in the queue at once.
    pub(crate) async fn sit(&self, replica: &Replica) -> Seat {
        let _in_the_queue = node_runtime::worker_place().await;
        let index = self.index.clone().lock_owned().await;
        Seat { head: replica.head(), index }
    }

    pub(crate) async fn open_stream(
        &self,
        caller: Option<&Caller>,
    ) -> Result<StreamPlace, ApiError> {
        let place = StreamPlace::take(&self.streams, caller).await;
        place.ok_or_else(|| ApiError::new(Code::Busy, "the node has too many streams open"))
    }
}

/// One reader's turn at the history worker.
pub(crate) struct Seat {
    pub(crate) head: Head,
    index: OwnedMutexGuard<DepositIndex>,
}

impl Seat {
    /// Runs `job` on a blocking thread, and ends the turn.
    pub(crate) async fn work<T: Send + 'static>(
        mut self,
        job: impl FnOnce(&Head, &DepositIndex) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let done = tokio::task::spawn_blocking(move || {
            self.index.update(self.head.state());
            job(&self.head, &self.index)
        });
        done.await.map_err(|error| ApiError::new(Code::Internal, error))
    }
}
