//! The saved state, replaced now and then so that the log can be pruned.

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
    thread::{self, JoinHandle},
};

use quay_proof::{CertifiedHeader, Succession};
use quay_state::{Header, QuayHeight, State, codec};
use store::{Row, Store, Table};

use crate::{Head, Options, Restore, StoreError, snapshot::next_chunk};

/// Row zero is the certified header, and the rest are the state's chunks in order.
const PARTS: Table = Table(1);
/// One row: the handovers that its certificate is checked by. The log has them too, but a failing
/// disk may save one file and not the other.
const HANDOVERS: Table = Table(2);

pub(crate) struct Checkpoints {
    store: Arc<Store>,
    /// A second file, which is given each checkpoint after the first.
    pub(crate) copy: Option<Arc<Store>>,
    /// The height of the saved state. With none saved, the genesis serves.
    saved: QuayHeight,
    saving: Option<JoinHandle<Result<QuayHeight, StoreError>>>,
    /// How much the log has grown since the last checkpoint was started.
    pub(crate) logged_bytes: u64,
    /// Stretches this replica's interval, so that sequencers don't all load their disks at once.
    stagger_percent: u64,
    /// A hook that is shown each state before it is saved.
    pub(crate) inspect: Arc<dyn Fn(&State) + Send + Sync>,
}

impl Checkpoints {
    /// Opens the store, and loads the saved state if there is one. Unless its header
    /// `may_be_false`, a state that doesn't match that is taken for damaged.
    pub(crate) fn open(
        store: Arc<Store>,
        succession: &Succession,
        options: &Options,
        may_be_false: bool,
    ) -> Result<(Self, Option<Head>), StoreError> {
        let head = load(&store, succession, may_be_false)?;
        let random = options.background_checkpoints.then(|| RandomState::new().hash_one(()));
        let checkpoints = Self {
            store,
            copy: None,
            saved: head.as_ref().map_or(QuayHeight::GENESIS, Head::height),
            saving: None,
            logged_bytes: 0,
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
        let interval_bytes = options.checkpoint_bytes.max(head.header().state_bytes);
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
        self.logged_bytes = 0;
        let certified = head.certified().expect("every head after the genesis has a certificate");
        let (store, state) = (self.store.clone(), head.state().clone());
        let (copy, inspect) = (self.copy.clone(), self.inspect.clone());
        let task = move || {
            inspect(&state);
            for store in [store].into_iter().chain(copy) {
                write(&store, &certified, &state, &succession)?;
            }
            Ok(certified.header.height)
        };
        if in_background {
            let thread = thread::Builder::new().name("checkpoint".into()).spawn(task);
            self.saving = Some(thread.map_err(|error| StoreError::Checkpoint(error.to_string()))?);
        } else {
            self.saved = task()?;
        }
        Ok(())
    }

    fn wait(&mut self) -> Result<(), StoreError> {
        if let Some(saving) = self.saving.take() {
            let panicked = |_| StoreError::Checkpoint("its thread panicked".into());
            self.saved = saving.join().map_err(panicked)??;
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

pub(crate) fn discard(store: &Store) -> Result<(), StoreError> {
    Ok(store.write(|batch| {
        batch.clear(PARTS)?;
        batch.clear(HANDOVERS)?;
        batch.mark_whole()
    })?)
}

/// The header of the state in `store`, unless it holds none or damage has taken any of it.
pub(crate) fn whole_header(store: &Store) -> Result<Option<Header>, StoreError> {
    let row = store.get(PARTS, &0u64.to_be_bytes())?;
    let head = row.and_then(|row| codec::decode::<CertifiedHeader>(&row).ok());
    Ok(if store.is_whole()? { head.map(|it| it.header) } else { None })
}

/// Makes `to` hold what `from` does, unless `from` turns out to be damaged.
pub(crate) fn copy_rows(from: &Store, to: &Store) -> Result<(), StoreError> {
    let read = |table| from.rows(table, &[]).collect::<Result<Vec<Row>, _>>();
    let tables = [(PARTS, read(PARTS)?), (HANDOVERS, read(HANDOVERS)?)];
    if !from.is_whole()? {
        return Ok(());
    }
    Ok(to.write(|batch| {
        for (table, rows) in &tables {
            batch.clear(*table)?;
            rows.iter().try_for_each(|(key, value)| batch.insert(*table, key, value))?;
        }
        batch.mark_whole()
    })?)
}

/// The handovers that were known when the checkpoint was saved.
pub(crate) fn handovers(store: &Store) -> Result<Vec<CertifiedHeader>, StoreError> {
    Ok(store.get(HANDOVERS, &[])?.map_or(Ok(Vec::new()), |row| codec::decode(&row))?)
}

fn write(
    store: &Store,
    head: &CertifiedHeader,
    state: &State,
    succession: &Succession,
) -> Result<(), StoreError> {
    store.write(|batch| {
        batch.clear(PARTS)?;
        batch.insert(HANDOVERS, &[], &codec::encode(&succession.since(0)))?;
        batch.insert(PARTS, &0u64.to_be_bytes(), &codec::encode(head))?;
        let mut entries = state.entries().peekable();
        for part in 1u64.. {
            let chunk = next_chunk(&mut entries, quay_proof::MAX_CHUNK_BYTES);
            batch.insert(PARTS, &part.to_be_bytes(), &codec::encode(&chunk))?;
            if chunk.last {
                break;
            }
        }
        batch.mark_whole()
    })?;
    tracing::debug!(height = %head.header.height, "saved a checkpoint");
    Ok(())
}

fn load(
    store: &Store,
    succession: &Succession,
    may_be_false: bool,
) -> Result<Option<Head>, StoreError> {
    let mut parts = store.rows(PARTS, &[]);
    let Some(head) = parts.next() else { return Ok(None) };
    let head = codec::decode(&head?.1)?;
    let mut restore = Restore::new(succession, head).map_err(StoreError::damaged)?;
    for part in parts {
        restore.add_own(codec::decode(&part?.1)?).map_err(StoreError::damaged)?;
    }
    let is_complete = restore.is_complete();
    let head = restore.finish_unchecked();
    if !(may_be_false && is_complete) {
        head.executed.tree().map_err(StoreError::damaged)?;
    }
    Ok(Some(head))
}
