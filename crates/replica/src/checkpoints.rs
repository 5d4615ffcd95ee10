//! The one saved copy of the whole state, replaced now and then so that the log can be pruned.

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
    thread::{self, JoinHandle},
};

use ledger::{Height, State, codec};
use quay_proof::{CertifiedHeader, Succession};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};

use crate::{Head, Options, Restore, StoreError, snapshot::next_chunk};

/// Row zero is the certified header, and the rest are the state's chunks in order.
const PARTS: TableDefinition<u64, &[u8]> = TableDefinition::new("checkpoint");

pub(crate) struct Checkpoints {
    database: Arc<Database>,
    /// The height of the saved state. With none saved, the genesis serves.
    saved: Height,
    saving: Option<JoinHandle<Result<Height, StoreError>>>,
    /// How much the log has grown since the last checkpoint was started.
    pub(crate) logged_bytes: u64,
    /// Stretches this replica's interval, so that sequencers don't all load their disks at once.
    stagger_percent: u64,
}

impl Checkpoints {
    /// Opens the store, and loads the saved state if there is one.
    pub(crate) fn open(
        database: Database,
        succession: &Succession,
        options: &Options,
    ) -> Result<(Self, Option<Head>), StoreError> {
        let head = load(&database, succession)?;
        let random = options.background_checkpoints.then(|| RandomState::new().hash_one(()));
        let checkpoints = Self {
            database: Arc::new(database),
            saved: head.as_ref().map_or(Height::GENESIS, Head::height),
            saving: None,
            logged_bytes: 0,
            stagger_percent: 100 + random.unwrap_or(0) % 50,
        };
        Ok((checkpoints, head))
    }

    /// The height of the newest checkpoint known to be on disk.
    pub(crate) fn saved(&mut self) -> Result<Height, StoreError> {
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
    pub(crate) fn save(&mut self, head: &Head, in_background: bool) -> Result<(), StoreError> {
        self.wait()?;
        self.logged_bytes = 0;
        let certified = head.certified().expect("every head after the genesis has a certificate");
        let (database, state) = (self.database.clone(), head.state().clone());
        let task = move || write(&database, &certified, &state);
        if in_background {
            self.saving = Some(thread::Builder::new().name("checkpoint".into()).spawn(task)?);
        } else {
            self.saved = task()?;
        }
        Ok(())
    }

    fn wait(&mut self) -> Result<(), StoreError> {
        if let Some(saving) = self.saving.take() {
            let panicked = |_| StoreError::Disk("the checkpoint's thread panicked".into());
            self.saved = saving.join().map_err(panicked)??;
        }
        Ok(())
    }
}

impl Drop for Checkpoints {
    /// The thread holds the file's lock, which whoever opens the folder next will need.
    fn drop(&mut self) {
        if let Err(error) = self.wait() {
            tracing::warn!(%error, "the last checkpoint was not saved");
        }
    }
}

fn write(database: &Database, head: &CertifiedHeader, state: &State) -> Result<Height, StoreError> {
    let transaction = database.begin_write()?;
    transaction.delete_table(PARTS)?;
    {
        let mut table = transaction.open_table(PARTS)?;
        table.insert(0, &*codec::encode(head))?;
        let mut entries = state.entries().peekable();
        for part in 1.. {
            let chunk = next_chunk(&mut entries);
            table.insert(part, &*codec::encode(&chunk))?;
            if chunk.last {
                break;
            }
        }
    }
    transaction.commit()?;
    tracing::debug!(height = %head.header.height, "saved a checkpoint");
    Ok(head.header.height)
}

fn load(database: &Database, succession: &Succession) -> Result<Option<Head>, StoreError> {
    let table = match database.begin_read()?.open_table(PARTS) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(None),
        table => table?,
    };
    let mut parts = table.iter()?;
    let head = parts.next().ok_or_else(|| StoreError::damaged("the checkpoint has no header"))?;
    let head = codec::decode(head?.1.value())?;
    let mut restore = Restore::new(succession, head).map_err(StoreError::damaged)?;
    for part in parts {
        restore.add(codec::decode(part?.1.value())?).map_err(StoreError::damaged)?;
    }
    Ok(Some(restore.finish().map_err(StoreError::damaged)?.0))
}
