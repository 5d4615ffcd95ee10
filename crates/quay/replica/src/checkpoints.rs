//! The saved state, replaced now and then so that the log can be pruned.

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
    thread::{self, JoinHandle},
};

use quay_proof::Succession;
use quay_state::{QuayHeight, State};
use store::Store;

pub(crate) use crate::saved_state::{copy_rows, discard, handovers, whole_header};
use crate::{
    Head, Options, StoreError,
    saved_state::{self, REFRESHED_ONE_IN, Written},
};

/// A start loads about so many bytes of state in the time that it takes to replay one of the log.
const LOADED_A_REPLAYED_BYTE: u64 = 16;
/// The log grows by this fraction of the state between checkpoints at least, to bound their writes.
const STATE_FRACTION: u64 = 64;

pub(crate) struct Checkpoints {
    store: Arc<Store>,
    /// A second file, which is given each checkpoint after the first.
    pub(crate) copy: Option<Arc<Store>>,
    /// The height of the saved state. With none saved, the genesis serves.
    saved: QuayHeight,
    saving: Option<JoinHandle<Result<Saved, StoreError>>>,
    /// What the first file and its copy hold, as far as this process knows.
    written: [Written; 2],
    /// How much the log has grown since the last checkpoint was started.
    pub(crate) logged_bytes: u64,
    /// How much it had grown before that, since the last checkpoint that refreshed a shard.
    unrefreshed_bytes: u64,
    /// Stretches this replica's interval, so that sequencers don't all load their disks at once.
    stagger_percent: u64,
    /// A hook that is shown each state before it is saved.
    pub(crate) inspect: Arc<dyn Fn(&State) + Send + Sync>,
}

type Saved = (QuayHeight, [Written; 2]);

impl Checkpoints {
    /// Opens the store, and loads the saved state if there is one. The caller checks its root, or that
    /// of a state which comes of it.
    pub(crate) fn open(
        store: Arc<Store>,
        succession: &Succession,
        options: &Options,
    ) -> Result<(Self, Option<Head>), StoreError> {
        let head =
            saved_state::load(&store, succession)?.map(|(head, state)| Head::saved(head, state));
        let random = options.background_checkpoints.then(|| RandomState::new().hash_one(()));
        let checkpoints = Self {
            store,
            copy: None,
            saved: head.as_ref().map_or(QuayHeight::GENESIS, Head::height),
            saving: None,
            written: Default::default(),
            logged_bytes: 0,
            unrefreshed_bytes: 0,
            stagger_percent: 100 + random.unwrap_or(0) % 50,
            inspect: Arc::new(|_| {}),
        };
        Ok((checkpoints, head))
    }

    /// The height of the newest checkpoint known to be on disk.
    pub(crate) fn saved(&mut self) -> Result<QuayHeight, StoreError> {
        if self.saving.as_ref().is_some_and(JoinHandle::is_finished) {
            self.wait()?;
        }
        Ok(self.saved)
    }

    pub(crate) fn is_due(&self, head: &Head, options: &Options) -> bool {
        // The header gives the size of the whole state, of which a light one is a small part.
        let state_bytes = if head.state().is_light() { 0 } else { head.header().state_bytes };
        let left_bytes =
            options.checkpoint_bytes.saturating_sub(state_bytes / LOADED_A_REPLAYED_BYTE);
        let interval_bytes = left_bytes.max(state_bytes / STATE_FRACTION);
        self.saving.is_none() && self.logged_bytes * 100 / self.stagger_percent >= interval_bytes
    }

    /// Replaces the checkpoint with `head`, which must not be the genesis.
    pub(crate) fn save(
        &mut self,
        head: &Head,
        succession: Arc<Succession>,
        in_background: bool,
    ) -> Result<(), StoreError> {
        self.wait()?;
        // So refreshing never writes more than the log does.
        self.unrefreshed_bytes += std::mem::take(&mut self.logged_bytes);
        let refreshes =
            self.unrefreshed_bytes >= head.header().state_bytes / u64::from(REFRESHED_ONE_IN);
        if refreshes {
            self.unrefreshed_bytes = 0;
        }
        let certified = head.certified().expect("every head after the genesis has a certificate");
        let (store, state) = (self.store.clone(), head.state().clone());
        let (copy, inspect) = (self.copy.clone(), self.inspect.clone());
        let applied = head.executed.applied.clone();
        let mut written = std::mem::take(&mut self.written);
        let task = move || {
            inspect(&state);
            let saved = (&certified, applied.as_ref().map(|it| &it.block), &state);
            for (store, last) in [store].into_iter().chain(copy).zip(&mut written) {
                *last = saved_state::write(&store, last, saved, &succession, refreshes)?;
            }
            Ok((certified.header.height, written))
        };
        if in_background {
            let thread = thread::Builder::new().name("checkpoint".into()).spawn(task);
            self.saving = Some(thread.map_err(|error| StoreError::Checkpoint(error.to_string()))?);
        } else {
            (self.saved, self.written) = task()?;
        }
        Ok(())
    }

    fn wait(&mut self) -> Result<(), StoreError> {
        if let Some(saving) = self.saving.take() {
            let panicked = |_| StoreError::Checkpoint("its thread panicked".into());
            (self.saved, self.written) = saving.join().map_err(panicked)??;
        }
        Ok(())
    }
}

impl Drop for Checkpoints {
    /// Waits for the saving thread. It holds the file's lock, which whoever opens the folder next
    /// will need.
    fn drop(&mut self) {
        if let Err(error) = self.wait() {
            tracing::warn!(%error, "the last checkpoint was not saved");
        }
    }
}
