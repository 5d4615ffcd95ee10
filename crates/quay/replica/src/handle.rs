//! The handle that a node's parts share, and what it answers from memory alone.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering},
};

use parking_lot::Mutex;
use quay_proof::Succession;
use quay_state::{Blob, Block, Digest, InvalidBody, Network, QuayHeight, Request, SequencerIndex};
use store::Store;
use tokio::sync::{broadcast, watch};

use crate::{
    Applied, Built, ConfirmError, Executed, Head, InvalidBlock, Options,
    attested::AttestedCheckpoint,
    forks::{Executions, Forks},
    history::History,
    log::Log,
    old_blocks::OldBlocks,
    pins::Pins,
    writer::Writer,
};

/// A copy of Quay. Clones share it; it closes its files when the last is dropped.
#[derive(Clone)]
pub struct Replica(pub(crate) Arc<Shared>);

/// Only `writer` and the lock of a block in `executions` are held while taking another lock or waiting for the disk.
pub(crate) struct Shared {
    pub(crate) network: Network,
    pub(crate) folder: Option<std::path::PathBuf>,
    pub(crate) succession: Mutex<Arc<Succession>>,
    pub(crate) options: Options,
    pub(crate) log: Log,
    pub(crate) old_blocks: OldBlocks,
    pub(crate) checkpoint: Arc<Store>,
    /// See [`Replica::open_with_copy`].
    pub(crate) checkpoint_copy: Option<Arc<Store>>,
    /// See [`Options::keeps_attested_checkpoint`].
    pub(crate) attested: Option<Arc<AttestedCheckpoint>>,
    pub(crate) writer: Mutex<Writer>,
    pub(crate) history: Mutex<History>,
    pub(crate) forks: Mutex<Forks>,
    pub(crate) executions: Mutex<Executions>,
    pub(crate) pins: Mutex<Pins>,
    pub(crate) head: watch::Sender<Head>,
    /// When the head last brought another Keelchain tip, or the replica was opened.
    pub(crate) tip_seen: Mutex<tokio::time::Instant>,
    /// See [`Replica::note_demand`].
    pub(crate) demand: tokio::sync::Notify,
    pub(crate) applied: broadcast::Sender<Arc<Applied>>,
    pub(crate) durable_height: AtomicU64,
    pub(crate) stopped: OnceLock<ConfirmError>,
}

impl Shared {
    pub(crate) fn check_saved(&self) -> Result<(), store::Error> {
        self.log.0.check_saved()?;
        self.checkpoint.check_saved()
    }
}

impl Replica {
    /// Where its files are, unless they are simulated.
    pub fn folder(&self) -> Option<&std::path::Path> {
        self.0.folder.as_deref()
    }

    /// The network that this is a copy of.
    pub fn network(&self) -> &Network {
        &self.0.network
    }

    /// Every committee up to the head's, and any later ones that it has [heard of](Self::learn).
    pub fn succession(&self) -> Arc<Succession> {
        self.0.succession.lock().clone()
    }

    /// The newest confirmed block.
    pub fn head(&self) -> Head {
        self.0.head.borrow().clone()
    }

    /// How long it has had the same Keelchain tip, by a clock that nobody sets.
    pub fn tip_age(&self) -> std::time::Duration {
        self.0.tip_seen.lock().elapsed()
    }

    /// Follows the head. Don't hold a borrow for long: it holds up confirmation.
    pub fn watch(&self) -> watch::Receiver<Head> {
        self.0.head.subscribe()
    }

    /// Notes that a caller has named a block that it lacks, for whoever feeds it to look for.
    pub fn note_demand(&self) {
        self.0.demand.notify_one();
    }

    /// Waits for [`Replica::note_demand`]. Only one task may wait.
    pub fn demanded(&self) -> impl Future<Output = ()> {
        self.0.demand.notified()
    }

    /// Each block confirmed from now on, in order. A reader that falls behind is told that it
    /// lagged, and installing a snapshot skips heights.
    pub fn subscribe(&self) -> broadcast::Receiver<Arc<Applied>> {
        self.0.applied.subscribe()
    }

    /// The height that a crash now would come back to, at the least.
    pub fn durable_height(&self) -> QuayHeight {
        QuayHeight(self.0.durable_height.load(Ordering::Acquire))
    }

    /// Fails while the disk does, and the replica goes on from memory. See [`Replica::mend`].
    pub fn check_saved(&self) -> Result<(), store::Error> {
        self.0.check_saved()
    }

    /// Moves [`Options::old_blocks_after`] to `height`.
    pub fn keep_blocks_after(&self, height: QuayHeight) {
        self.0.old_blocks.kept_after.store(height.0, Ordering::Relaxed);
    }

    /// The height above which its node needs blocks, or `None` if it needs none.
    pub fn blocks_kept_after(&self) -> Option<QuayHeight> {
        let height = self.0.old_blocks.kept_after.load(Ordering::Relaxed);
        (height != u64::MAX).then_some(QuayHeight(height))
    }

    /// The height of the log's first block. It is above the head if the log has none.
    pub fn oldest(&self) -> QuayHeight {
        self.0.history.lock().oldest()
    }

    /// The digest of the confirmed block at `height`, if the log has that.
    pub fn digest_of(&self, height: QuayHeight) -> Option<Digest> {
        self.0.history.lock().digest(height)
    }

    /// Why the replica takes no more blocks, if it has stopped.
    pub fn stopped(&self) -> Option<&ConfirmError> {
        self.0.stopped.get()
    }

    /// The head, or a block above it that was built or executed lately.
    pub fn executed(&self, digest: &Digest) -> Option<Arc<Executed>> {
        // A fork leaves only after the head has moved, so looking in this order misses neither.
        let fork = self.0.forks.lock().get(digest);
        fork.or_else(|| Some(self.head().executed).filter(|head| head.digest() == *digest))
    }

    /// Makes a child of `parent` from those `candidates` that may be in it, in order, until it is
    /// full. Their signatures must have been checked. It is dated no earlier than its parent.
    pub fn build(
        &self,
        parent: &Executed,
        time_ms: u64,
        proposer: SequencerIndex,
        facts: Option<Blob>,
        candidates: impl IntoIterator<Item = Request>,
    ) -> Result<Built, InvalidBody> {
        let built = parent.build(time_ms, proposer, facts, candidates)?;
        self.0.forks.lock().insert(&built.executed);
        Ok(built)
    }

    /// Checks that `block` is a valid child of `parent`. It skips the signature of a request for
    /// which `already_checked` is true, which must mean that very signature.
    pub fn execute(
        &self,
        parent: &Executed,
        block: Block,
        already_checked: impl Fn(&Request) -> bool,
    ) -> Result<Arc<Executed>, InvalidBlock> {
        let digest = block.digest();
        let lock = self.0.executions.lock().lock_for(digest);
        let _alone = lock.lock();
        if let Some(executed) = self.executed(&digest)
            && block.header.parent == parent.digest()
            && block.is_intact()
        {
            return Ok(executed);
        }
        let executed = Arc::new(parent.execute(self.0.network.id, block, already_checked)?);
        self.0.forks.lock().insert(&executed);
        Ok(executed)
    }
}
