//! Passing each block that a replica executes to an index.

use indexer::Index;
use indexer::history::{Batch, Executed, RunHeaders};
use quay_proof::Run;
use quay_state::{State, codec};
use replica::{Applied, Recorder};
use tokio::runtime::Handle;

/// Collects some blocks, and gives them to an index in one write.
pub(crate) struct Feeder {
    index: Index,
    runtime: Handle,
    batch: Option<Batch>,
    runs: Vec<RunHeaders>,
    /// The blocks, for the index's copy of Quay.
    body: Option<Vec<u8>>,
    pub(crate) failure: Option<indexer::Error>,
}

impl Feeder {
    /// One that is about to be shown the blocks of `runs`.
    pub(crate) fn new(index: Index, runs: &[Run]) -> Self {
        let runs = runs.iter().filter_map(RunHeaders::of).collect();
        Self { index, runtime: Handle::current(), batch: None, runs, body: None, failure: None }
    }

    /// Adds `runs`, which it is about to be shown, to the index's copy of Quay in the same write.
    pub(crate) fn keeping(self, runs: &[Run]) -> Self {
        Self { body: Some(codec::encode(&runs)), ..self }
    }
}

impl Recorder for Feeder {
    fn see(&mut self, before: &State, applied: &Applied, after: &State) {
        let Applied { block, outcomes, events, .. } = applied;
        Batch::add(
            &mut self.batch,
            &Executed { before, after, block, outcomes, events, runs: &self.runs },
        );
    }

    fn save(&mut self) -> bool {
        let saving =
            self.batch.take().map(|batch| self.index.record(batch.keeping(self.body.take())));
        self.failure = saving.and_then(|it| self.runtime.block_on(it).err());
        self.failure.is_none()
    }
}
