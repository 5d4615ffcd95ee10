//! Starting up: the checkpoint, or else the genesis, then the log replayed on top.

use std::{borrow::Borrow, path::Path, sync::Arc, thread};

use params::formats;
use parking_lot::Mutex;
use quay_proof::{Certificate, LightBlock};
use quay_state::{Execution, Genesis, Header, Network, QuayHeight, State, bridge::Upgrades};
use redb::StorageBackend;
use store::Store;
use tokio::sync::{broadcast, watch};

use crate::{
    Executed, Head, Options, Replica, StoreError,
    attested::AttestedCheckpoint,
    checkpoints::{self, Checkpoints},
    handle::Shared,
    hash_pool,
    history::History,
    log::{Log, Record},
    old_blocks::OldBlocks,
    saved_state,
    writer::Writer,
};

/// How far a subscriber can fall behind before it is told that it lagged.
const SUBSCRIPTION_BLOCKS: usize = 256;

#[derive(Clone)]
struct Files {
    log: Log,
    checkpoint: Arc<Store>,
    /// The checkpoint's copy.
    copy: Option<Arc<Store>>,
    attested: Option<Arc<Store>>,
    /// What the genesis file hashes to.
    network: Network,
}

impl Files {
    /// Each file is read whole and checked, so that is done side by side. The log comes before the
    /// checkpoints, since it shows whether the folder is another process's or another release's.
    fn open(
        folder: &Path,
        genesis: &Genesis,
        options: &Options,
        has_copy: bool,
    ) -> Result<Self, StoreError> {
        let open = |name| Store::open_in(folder, name, formats::REPLICA).map(Arc::new);
        let open_if = |is_kept: bool, name| is_kept.then(|| open(name)).transpose();
        let others = || {
            let attested = open_if(options.keeps_attested_checkpoint, "checkpoint-attested");
            (open_if(has_copy, "checkpoint-copy"), attested)
        };
        let stores =
            || open("blocks").map(|log| (log, side_by_side(|| open("checkpoint"), others)));
        let (stores, network) = side_by_side(stores, || genesis.network());
        let (log, (checkpoint, (copy, attested))) = stores?;
        Ok(Self {
            log: Log(log),
            checkpoint: checkpoint?,
            copy: copy?,
            attested: attested?,
            network,
        })
    }

    /// Puts the copy in the checkpoint's place, if that is damaged or too old for the log and the
    /// copy is better. Says whether it was.
    fn restore_checkpoint(&self) -> Result<bool, StoreError> {
        let Some(copy) = &self.copy else { return Ok(false) };
        let height_of = |store| {
            checkpoints::whole_header(store)
                .map(|it| it.map_or(QuayHeight::GENESIS, |it| it.height))
        };
        let height = height_of(&self.checkpoint)?;
        let is_lost = !self.checkpoint.is_whole()? || self.log.begins_above(height.next())?;
        if !is_lost || height_of(copy)? <= height {
            return Ok(false);
        }
        tracing::warn!("the checkpoint is damaged, missing or old, so its copy takes its place");
        checkpoints::copy_rows(copy, &self.checkpoint)?;
        Ok(true)
    }
}

impl Replica {
    /// Opens the replica in `folder`, or starts one there from the genesis. If damage has taken
    /// blocks it goes back to its checkpoint, and failing that to the genesis. A genesis that it is
    /// given to own is freed before the trie is built. It refuses a light operator's files.
    pub fn open(
        folder: &Path,
        genesis: impl Borrow<Genesis>,
        options: Options,
    ) -> Result<Self, StoreError> {
        let files = Files::open(folder, genesis.borrow(), &options, false)?;
        let replica = Self::open_files(files, folder, genesis, options)?;
        if replica.is_light() { Err(StoreError::Light) } else { Ok(replica) }
    }

    /// Like [`Replica::open`], for an operator, whose replica may be light. It writes
    /// each checkpoint to a second file too, and goes on from that if the first is lost. It also
    /// keeps a copy of the blocks under each checkpoint that are above [`Options::old_blocks_after`].
    pub fn open_with_copy(
        folder: &Path,
        genesis: impl Borrow<Genesis>,
        options: Options,
    ) -> Result<Self, StoreError> {
        let files = Files::open(folder, genesis.borrow(), &options, true)?;
        let replica = Self::open_files(files, folder, genesis, options)?;
        // The copy follows the first file, so an owner who moves that and the log away starts afresh.
        let first = &replica.0.checkpoint;
        if let Some(copy) = &replica.0.checkpoint_copy
            && (checkpoints::whole_header(first)? != checkpoints::whole_header(copy)?
                || !copy.is_whole()?)
        {
            checkpoints::copy_rows(first, copy)?;
        }
        Ok(replica)
    }

    fn open_files(
        files: Files,
        folder: &Path,
        genesis: impl Borrow<Genesis>,
        options: Options,
    ) -> Result<Self, StoreError> {
        let Files { log, checkpoint, .. } = &files;
        let was_lost = files.restore_checkpoint()?;
        let load = || Self::load(files.clone(), Some(folder), genesis.borrow(), options.clone());
        let loaded = load();
        if !was_lost && log.0.is_whole()? && checkpoint.is_whole()? {
            drop(genesis);
            return loaded?.checked();
        }
        let started = loaded.and_then(Self::checked);
        if !matches!(started, Err(StoreError::Damaged(_))) {
            return started;
        }
        let start = || load()?.checked();
        let from_checkpoint = log.write(&[], QuayHeight(u64::MAX)).and_then(|()| start());
        from_checkpoint.or_else(|_| {
            checkpoints::discard(checkpoint)?;
            log.start_again(&[])?;
            start()
        })
    }

    /// Like [`Replica::open`], on two files that the caller provides, such as simulated ones.
    pub fn open_on(
        log: impl StorageBackend,
        checkpoint: impl StorageBackend,
        genesis: &Genesis,
        options: Options,
    ) -> Result<Self, StoreError> {
        let (log, checkpoint) = (Log(Arc::new(Store::on(log)?)), Arc::new(Store::on(checkpoint)?));
        let files =
            Files { log, checkpoint, copy: None, attested: None, network: genesis.network() };
        Self::load(files, None, genesis, options)?.checked()
    }

    fn load(
        Files { log, checkpoint, copy, attested, network }: Files,
        folder: Option<&Path>,
        genesis: &Genesis,
        options: Options,
    ) -> Result<Self, StoreError> {
        let logged_rules = log.rules()?;
        Upgrades::at(logged_rules).check_known(options.known_rules())?;
        if options.pretend_rules.is_some() && !network.devnet {
            return Err(StoreError::Pretending);
        }
        let mut succession = log.succession(network.clone())?;
        let logged_epoch = succession.epoch();
        for handover in checkpoints::handovers(&checkpoint)? {
            succession.learn(&handover).map_err(StoreError::damaged)?;
        }
        let rows =
            checkpoints::whole_header(&checkpoint)?.map_or(0, |it| saved_state::rows_max(&it));
        let reach_head = || -> Result<_, StoreError> {
            let (mut checkpoints, saved) =
                Checkpoints::open(checkpoint.clone(), &succession, &options)?;
            checkpoints.copy = copy.clone();
            let base = saved.map_or_else(|| Head::of_genesis(genesis, &network), Ok)?;
            log.write_handovers(succession.since(logged_epoch))?;
            let next = base.height().next();
            let is_carried = log.get(next)?.is_some_and(|record| record.is_carried);
            if log.begins_above(next)? || (is_carried && log.get_light(next)?.is_none()) {
                tracing::warn!(
                    "the checkpoint is missing or old, so the state will be fetched again"
                );
                log.write(&[], QuayHeight(u64::MAX))?;
            }
            let mut replay = Replay::new(base);
            log.scan_from(next, |record| replay.add(record))?;
            checkpoints.logged_bytes = replay.replayed_bytes;
            Ok((checkpoints, replay.finish()?))
        };
        let (reached, history) = hash_pool::beside(rows, reach_head, || history_of(&log));
        let (checkpoints, head) = reached?;
        // The log may have been emptied while it was read. One that stops short is from before a snapshot.
        let end = head.height().next();
        let mut history = match history? {
            Some(history) if log.get(history.first())?.is_some() => history,
            _ => History::starting_at(end),
        };
        history.skip_to(end);
        if let Some(certified) = head.certified()
            && (certified.certificate.epoch > succession.epoch() || succession.lacks(&certified))
        {
            return Err(StoreError::damaged("a handover is missing from the log"));
        }
        let is_new = rows == 0 && !log.has_been_written()?;
        let attested = attested.map(|store| AttestedCheckpoint::open(store, &head, is_new));
        Ok(Self(Arc::new(Shared {
            attested: attested.transpose()?.map(Arc::new),
            network,
            folder: folder.map(Path::to_owned),
            succession: Mutex::new(Arc::new(succession)),
            old_blocks: OldBlocks::open(folder, is_new, options.old_blocks_after),
            options,
            log,
            checkpoint,
            checkpoint_copy: copy,
            writer: Mutex::new(Writer::new(checkpoints, logged_rules)),
            history: Mutex::new(history),
            executions: Mutex::default(),
            forks: Mutex::default(),
            pins: Mutex::default(),
            durable_height: head.height().0.into(),
            head: watch::Sender::new(head),
            demand: tokio::sync::Notify::new(),
            tip_seen: Mutex::new(tokio::time::Instant::now()),
            applied: broadcast::Sender::new(SUBSCRIPTION_BLOCKS),
            stopped: Default::default(),
        })))
    }

    /// Builds the trie of the state that was loaded, and checks its root. The genesis has none to
    /// check, and its trie waits for block 1, since a node that takes a snapshot never needs it.
    fn checked(self) -> Result<Self, StoreError> {
        let head = self.head();
        let has_tree = head.height() > QuayHeight::GENESIS && !head.state().is_light();
        let (tree, header) = (has_tree.then(|| head.executed.tree()), head.header());
        let is_named = tree.is_some_and(|it| {
            (it.root(), it.size_bytes()) == (header.state_root, header.state_bytes)
        });
        if head.is_provable() && !is_named {
            return Err(StoreError::damaged("replaying the log gives another state root"));
        }
        Ok(self)
    }
}

/// Runs `other` on a thread of its own, or after `own` if the process can have no more.
fn side_by_side<A, B: Send>(own: impl FnOnce() -> A, other: impl Fn() -> B + Sync) -> (A, B) {
    thread::scope(|scope| {
        let started = thread::Builder::new().spawn_scoped(scope, &other);
        let own = own();
        let joined = started.map_or_else(|_| Ok(other()), |thread| thread.join());
        (own, joined.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

/// What memory holds of `log`, unless that is empty.
fn history_of(log: &Log) -> Result<Option<History>, StoreError> {
    let mut history = None;
    log.scan(|record| {
        let (height, size_bytes) = (record.header().height, record.size_bytes());
        let history = history.get_or_insert_with(|| History::starting_at(height));
        history.skip_to(height);
        history.push(record, size_bytes);
        history.shed(height);
        Ok(())
    })?;
    Ok(history)
}

fn unlinked(height: QuayHeight) -> StoreError {
    StoreError::damaged(format!("block {height} doesn't follow its parent"))
}

/// The log's blocks were checked before they were written. So replay checks no signatures, and
/// only the last state's trie is built. A state turns light at the first block that came light.
struct Replay {
    header: Header,
    certificate: Option<Certificate>,
    state: State,
    /// The last block, if its entry was applied.
    light: Option<Arc<LightBlock>>,
    replayed_bytes: u64,
    is_converted: bool,
}

impl Replay {
    fn new(base: Head) -> Self {
        Self {
            header: base.header().clone(),
            state: base.state().clone(),
            is_converted: base.executed.is_converted(),
            certificate: base.certificate,
            light: None,
            replayed_bytes: 0,
        }
    }

    fn add(&mut self, record: Record) -> Result<(), StoreError> {
        let block = &record.applied.block;
        if block.header.parent != self.header.digest() {
            return Err(unlinked(block.header.height));
        }
        self.state = if self.state.is_light() || record.is_carried {
            let missing = || StoreError::damaged("the log has lost an entry of the bridge log");
            let light = self.light.insert(record.light.clone().ok_or_else(missing)?);
            let state = self.state.after_entry(block.header.time_ms, light.entry.as_ref());
            state.map_err(StoreError::damaged)?
        } else {
            let slot = block.header.slot();
            let effects = Execution::run_without_writes(&self.state, slot, &block.body);
            effects.map_err(StoreError::damaged)?.state
        };
        self.header = block.header.clone();
        self.replayed_bytes += record.replayed_bytes();
        (self.certificate, self.is_converted) = (record.certificate, false);
        Ok(())
    }

    fn finish(self) -> Result<Head, StoreError> {
        if self.replayed_bytes > 0 && self.certificate.is_none() {
            return Err(StoreError::damaged("the log's last block has no certificate"));
        }
        if let Some(last) = &self.light {
            last.verify_bridge_log(self.state.bridge_log()).map_err(StoreError::damaged)?;
        }
        let executed =
            Arc::new(Executed::loaded(self.header, self.state, None).converted(self.is_converted));
        Ok(Head { executed, certificate: self.certificate })
    }
}
