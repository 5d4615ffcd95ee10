//! Starting up: the checkpoint or else the genesis, then the log replayed on top.

use std::{collections::HashMap, path::Path, sync::Arc};

use ledger::{Execution, Genesis, Header, Network, State};
use parking_lot::Mutex;
use quay_proof::Certificate;
use redb::{Builder, Database, StorageBackend};
use tokio::sync::{broadcast, watch};

use crate::{
    Executed, Head, Options, Replica, StoreError,
    checkpoints::Checkpoints,
    confirm::Writer,
    handle::Shared,
    history::History,
    log::{Log, Record},
    tree::{Row, Tree, TreeBuilder},
};

/// Both files are written once and rarely read, so the kernel's cache serves better than redb's.
const CACHE_BYTES: usize = 4 << 20;

/// How far a subscriber can fall behind before it is told that it lagged.
const SUBSCRIPTION_BLOCKS: usize = 256;

fn builder() -> Builder {
    let mut builder = Builder::new();
    builder.set_cache_size(CACHE_BYTES);
    builder
}

impl Replica {
    /// Opens the replica in `folder`, or starts one there from the genesis.
    pub fn open(folder: &Path, genesis: &Genesis, options: Options) -> Result<Self, StoreError> {
        std::fs::create_dir_all(folder)?;
        let log = open_file(folder, "blocks.redb")?;
        let checkpoint = open_file(folder, "checkpoint.redb")?;
        Self::start(log, checkpoint, genesis, options)
    }

    /// Like [`Replica::open`], on two files that the caller provides, such as simulated ones.
    pub fn open_on(
        log: impl StorageBackend,
        checkpoint: impl StorageBackend,
        genesis: &Genesis,
        options: Options,
    ) -> Result<Self, StoreError> {
        let log = builder().create_with_backend(log)?;
        Self::start(log, builder().create_with_backend(checkpoint)?, genesis, options)
    }

    fn start(
        log: Database,
        checkpoint: Database,
        genesis: &Genesis,
        options: Options,
    ) -> Result<Self, StoreError> {
        let network = genesis.network();
        let log = Log::open(log)?;
        let succession = log.succession(network.clone())?;
        let (mut checkpoints, saved) = Checkpoints::open(checkpoint, &succession, &options)?;
        let mut replay = Replay::new(saved.map_or_else(|| first_head(genesis, &network), Ok)?);
        log.scan(|record| replay.add(record))?;
        checkpoints.logged_bytes = replay.replayed_bytes;
        let (head, history) = replay.finish()?;
        log.write(&[], history.oldest())?;
        Ok(Self(Arc::new(Shared {
            network,
            succession: Mutex::new(Arc::new(succession)),
            options,
            log,
            writer: Mutex::new(Writer::new(checkpoints)),
            history: Mutex::new(history),
            executions: Mutex::default(),
            forks: Mutex::default(),
            pins: Mutex::default(),
            durable_height: head.height().0.into(),
            head: watch::Sender::new(head),
            applied: broadcast::Sender::new(SUBSCRIPTION_BLOCKS),
            stopped: Default::default(),
        })))
    }
}

/// A database that is cut off while being created can't be opened, so it is made under another
/// name and moved into place when whole.
fn open_file(folder: &Path, name: &str) -> Result<Database, StoreError> {
    let path = folder.join(name);
    if !path.exists() {
        let draft = path.with_extension("new");
        std::fs::File::create(&draft)?;
        drop(builder().create(&draft)?);
        std::fs::rename(draft, &path)?;
        std::fs::File::open(folder)?.sync_all()?;
    }
    Ok(builder().open(path)?)
}

fn first_head(genesis: &Genesis, network: &Network) -> Result<Head, StoreError> {
    let state = genesis.state()?;
    let mut tree = TreeBuilder::default();
    state.entries().for_each(|entry| tree.add(&entry));
    let executed = Executed::loaded(network.genesis_block().header, state, tree.finish());
    Ok(Head { executed: Arc::new(executed), certificate: None })
}

/// The log's blocks were checked before they were written. So replay checks no signatures, and
/// hashes the state once at the end instead of after each block.
struct Replay {
    header: Header,
    certificate: Option<Certificate>,
    state: State,
    tree: Tree,
    changes: HashMap<Vec<u8>, Row>,
    history: Option<History>,
    replayed_bytes: u64,
}

impl Replay {
    fn new(base: Head) -> Self {
        Self {
            header: base.header().clone(),
            state: base.state().clone(),
            tree: base.executed.tree.hashed(),
            certificate: base.certificate,
            changes: HashMap::new(),
            history: None,
            replayed_bytes: 0,
        }
    }

    fn add(&mut self, record: Record) -> Result<(), StoreError> {
        let (block, size_bytes) = (&record.applied.block, record.size_bytes());
        let height = block.header.height;
        let history = self.history.get_or_insert_with(|| History::starting_at(height));
        let is_new = height > self.header.height;
        if height != history.end() || is_new && block.header.parent != self.header.digest() {
            return Err(StoreError::damaged(format!("block {height} doesn't follow its parent")));
        }
        if is_new {
            let effects = Execution::run(&self.state, block.header.slot(), &block.body)
                .map_err(StoreError::damaged)?;
            for write in effects.writes.iter() {
                self.changes.insert(write.key.to_vec(), Row::new(write.key, write.value));
            }
            self.state = effects.state;
            self.header = block.header.clone();
            self.certificate = record.certificate.clone();
            self.replayed_bytes += size_bytes;
        }
        history.push(record, size_bytes);
        history.shed(height);
        Ok(())
    }

    fn finish(mut self) -> Result<(Head, History), StoreError> {
        self.tree.absorb(self.changes.into_values().collect());
        if self.replayed_bytes > 0 && self.tree.root() != self.header.state_root {
            return Err(StoreError::damaged("replaying the log gives another state root"));
        }
        // A log that stops short of the checkpoint is left from before a snapshot was installed.
        let end = self.header.height.next();
        let history = self.history.filter(|history| history.end() == end);
        let executed = Arc::new(Executed::loaded(self.header, self.state, self.tree));
        let head = Head { executed, certificate: self.certificate };
        Ok((head, history.unwrap_or_else(|| History::starting_at(end))))
    }
}
