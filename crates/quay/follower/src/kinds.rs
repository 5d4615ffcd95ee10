//! Making an operator's replica full or light while it goes on following Quay.
//!
//! A light replica becomes full by executing the blocks since an attested checkpoint, beside the light
//! stream. Its operator fronts and signs meanwhile, so no payout waits for this.

use std::sync::atomic::AtomicU32;
use std::time::Duration;

use node_runtime::Monitor;
use quay_client::{Blocks, Client};
use quay_state::{Block, QuayHeight, State};
use replica::{ConfirmError, Execute, Replica};
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

use crate::attested;
use crate::trouble::{Stopped, Trouble, blocking};

/// The pause after a try that has failed.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// The light stream waits for the last so many blocks to be executed, so that the two can meet.
const NEAR_BLOCKS: u64 = 8;
/// It waits no longer than this for one of those to come, since a signer that lags is accused.
const NEAR_PATIENCE: Duration = Duration::from_millis(250);
/// How often in a row most sequencers may deny having the next block, before the work so far is dropped.
/// Cheats' denials can come before the answer of an honest one that has the block.
const DENIALS_MAX: u32 = 16;

/// The kind of replica that an operator asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Wanted {
    /// It doesn't know yet. The replica stays as it is, but an empty one takes a light snapshot.
    Undecided,
    /// One that holds only the bridge's tables.
    Light,
    /// One that has executed every block since one at or below `trusted`.
    Full {
        /// The highest block of the replica's own chain that the operator trusts.
        trusted: QuayHeight,
    },
    /// A full one from any certified state, which its owner has accepted in advance.
    FullOnConsent,
}

impl Wanted {
    /// Whether a replica that is too far behind for blocks should take a light snapshot.
    pub(crate) fn takes_light_snapshot(self, replica: &Replica) -> bool {
        match self {
            Self::Undecided => replica.is_light() || replica.head().height() == QuayHeight::GENESIS,
            Self::Light => true,
            Self::Full { .. } => replica.is_light(),
            Self::FullOnConsent => false,
        }
    }

    fn is_full(self) -> bool {
        matches!(self, Self::Full { .. })
    }
}

pub(crate) struct Kinds<'a> {
    pub(crate) replica: &'a Replica,
    pub(crate) sequencers: &'a Client,
    pub(crate) wanted: &'a watch::Receiver<Wanted>,
    /// The light stream confirms blocks only while it holds this.
    pub(crate) light_turn: &'a Mutex<()>,
}

impl Kinds<'_> {
    /// Changes the replica's kind whenever another is wanted. It ends only if the replica must stop.
    pub(crate) async fn keep_as_wanted(&self, monitor: &Monitor) -> Stopped {
        let (mut wanted, heads) = (self.wanted.clone(), self.replica.watch());
        monitor.metrics().reading(
            "quay_replica_light",
            "1 while this operator holds only the bridge's tables, and executes no blocks",
            move || heads.borrow().state().is_light().into(),
        );
        let (mut heads, slow_tries) = (self.replica.watch(), AtomicU32::default());
        loop {
            let (now, is_light) = (*wanted.borrow_and_update(), self.replica.is_light());
            monitor.show("replica", if is_light { "light" } else { "full" });
            let changed = match now {
                Wanted::Light if !is_light => self.become_light().await,
                // With no trusted block above the genesis, no checkpoint is of any use.
                Wanted::Full { trusted } if is_light && trusted > QuayHeight::GENESIS => {
                    tokio::select! {
                        changed = self.become_full(&slow_tries) => changed,
                        Ok(_) = wanted.wait_for(|wanted| !wanted.is_full()) => Ok(()),
                    }
                }
                _ => {
                    tokio::select! {
                        Ok(()) = wanted.changed() => {}
                        _ = heads.wait_for(|head| head.state().is_light() != is_light) => {}
                    }
                    continue;
                }
            };
            match changed {
                Ok(()) => {}
                Err(Trouble::Fatal(stopped)) => return stopped,
                Err(trouble) => {
                    tracing::info!(%trouble, ?now, "can't change the replica's kind yet");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// It stays full until it could become so again, or nobody might be left who can attest.
    async fn become_light(&self) -> Result<(), Trouble> {
        let (head, replica) = (self.replica.head(), self.replica.clone());
        let (attested, is_provable) = (head.state().attested_height(), head.is_provable());
        drop(head);
        if !is_provable || !attested::is_kept(self.sequencers, attested).await {
            return Err(Trouble::passing("too few sequencers keep an attested checkpoint"));
        }
        if *self.wanted.borrow() == Wanted::Light {
            blocking(move || replica.become_light()).await??;
            tracing::info!("it now holds only the bridge's tables, and executes no blocks");
        }
        Ok(())
    }

    async fn become_full(&self, slow_tries: &AtomicU32) -> Result<(), Trouble> {
        let Wanted::Full { trusted } = *self.wanted.borrow() else { return Ok(()) };
        let offers = attested::offers(self.sequencers, QuayHeight::GENESIS..=trusted).await;
        let snapshot =
            attested::download(self.sequencers, offers, &State::default(), slow_tries).await;
        let snapshot = snapshot.ok_or(Trouble::passing("no attested checkpoint has come"))?;
        let mut whole = Execute::from_snapshot(self.replica.network().id, snapshot);
        let mut source = Source::after(self.sequencers, whole.height());
        let mut heads = self.replica.watch();
        while self.replica.is_light() {
            let is_near = self.replica.head().height().0 <= whole.height().0 + NEAR_BLOCKS;
            let _turn = if is_near { Some(self.light_turn.lock().await) } else { None };
            let goal = heads.borrow_and_update().height();
            let goal = goal.min(QuayHeight(whole.height().0 + 2 * NEAR_BLOCKS));
            while whole.height() < goal {
                let patience = if is_near { NEAR_PATIENCE } else { Duration::MAX };
                let Ok(block) = timeout(patience, source.next()).await else { break };
                whole = self.execute(whole, block?).await?;
            }
            let (replica, is_full);
            replica = self.replica.clone();
            (is_full, whole) = blocking(move || (replica.become_full(&whole), whole)).await?;
            if is_full? {
                tracing::info!(height = %whole.height(), "it now executes every block");
            } else if is_near && whole.height() >= self.replica.head().height() {
                return Err(Trouble::passing("the checkpoint's blocks don't lead to its head"));
            }
        }
        Ok(())
    }

    async fn execute(&self, mut whole: Execute, block: Block) -> Result<Execute, Trouble> {
        let (height, digest) = (block.header.height, block.digest());
        let own = self.replica.digest_of(height);
        if block.header.parent != whole.digest() || own.is_some_and(|own| own != digest) {
            return Err(Trouble::passing("the blocks are of another chain than its own"));
        }
        let is_believed = own.is_some() || height >= self.replica.succession().believed_from();
        match blocking(move || whole.add(block).map(|()| whole)).await? {
            Ok(whole) => Ok(whole),
            Err(reason) if is_believed => {
                Err(self.replica.stop(ConfirmError::Invalid { height, reason }).into())
            }
            Err(reason) => Err(Trouble::passing(reason)),
        }
    }
}

/// Whole blocks, one at a time. Dropping a call of `next` loses none.
struct Source<'a> {
    sequencers: &'a Client,
    blocks: Blocks,
    arrived: std::vec::IntoIter<Block>,
    /// The height that the last run reached.
    reached: QuayHeight,
    denials: u32,
}

impl<'a> Source<'a> {
    fn after(sequencers: &'a Client, reached: QuayHeight) -> Self {
        let (blocks, arrived) = (sequencers.blocks(reached), Vec::new().into_iter());
        Self { sequencers, blocks, arrived, reached, denials: 0 }
    }

    async fn next(&mut self) -> Result<Block, Trouble> {
        loop {
            if let Some(block) = self.arrived.next() {
                return Ok(block);
            }
            match self.blocks.next().await.map_err(Trouble::from) {
                Ok(run) => {
                    (self.reached, self.denials) = (run.evidence.height, 0);
                    self.arrived = run.value.blocks.into_iter();
                }
                Err(Trouble::Pruned) if self.denials < DENIALS_MAX => {
                    self.denials += 1;
                    self.blocks = self.sequencers.blocks(self.reached);
                }
                Err(trouble) => return Err(trouble),
            }
        }
    }
}
