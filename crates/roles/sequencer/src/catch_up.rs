//! State sync: a sequencer too far behind for a [`Backfill`] of blocks copies its peers' state, checked
//! against a certified header, and goes on from there.

use std::sync::atomic::AtomicU32;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{bail, ensure};
use consensus::{Chain, Member, Runtime, Seat};
use node_runtime::Counter;
use quay_proof::SnapshotPiece;
use quay_state::{QuayHeight, Subtrie};
use replica::{Peers, Replica, Restore};

use crate::backfill::Backfill;
use crate::handover_gossip::HandoverGossip;
use crate::messages::{Answer, Question};
use crate::questions::{ANSWER_TIMEOUT, Asker, PAGE_TIMEOUT};
use crate::{Intake, blocks, offload};

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// A node that knows of newer blocks and gains none for this long assumes that they are pruned.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// Peers keep only their last few states, so one that is further behind than this would have to supply
/// all of its own. Its offer is taken only once [`PICKY_TRIES`] others have come to nothing.
const FRESH_BLOCKS: u64 = 8;
const PICKY_TRIES: u32 = 3;

pub(crate) struct CatchUp<E> {
    pub context: E,
    pub member: Member,
    pub replica: Replica,
    pub chain: Chain,
    pub intake: Intake,
    pub handover_gossip: HandoverGossip,
    pub asker: Asker<E>,
    /// Further behind than this, a snapshot is quicker than the blocks.
    pub gap_blocks: u64,
    pub installed: Counter,
    pub slow_tries: AtomicU32,
}

impl<E: Runtime> CatchUp<E> {
    pub async fn run(self) {
        self.bring_engine_to_replica().await;
        let (me, status) = (self.member.seat, self.chain.status());
        let seats: Vec<_> = self.member.committee.seats().collect();
        let peers = seats.iter().copied().cycle().skip(me.0.into());
        let (mut height, mut gained_at) = (0, self.context.current());
        let mut failures = 0;
        let mut backfill = Backfill {
            asker: &self.asker,
            replica: &self.replica,
            chain: &self.chain,
            intake: &self.intake,
            handover_gossip: &self.handover_gossip,
            gap_blocks: self.gap_blocks,
            peers: seats.iter().copied().filter(|seat| *seat != me).collect(),
            failed: Vec::new(),
        };
        for peer in peers.filter(|&peer| peer != me || seats.len() == 1) {
            loop {
                self.context.sleep(CHECK_EVERY).await;
                backfill.run(self.context.current() > gained_at + STUCK_AFTER / 2).await;
                let (now, head) = (self.context.current(), self.replica.head().height().0);
                let behind_blocks = status.borrow().tip_height.saturating_sub(head);
                if head > height || behind_blocks == 0 {
                    (height, gained_at) = (head, now);
                }
                let is_stuck = behind_blocks > self.gap_blocks || now > gained_at + STUCK_AFTER;
                if is_stuck && self.replica.stopped().is_none() {
                    break;
                }
            }
            let lag_blocks_max = if failures < PICKY_TRIES { FRESH_BLOCKS } else { u64::MAX };
            let copied = self.copy_from(peer, lag_blocks_max.min(self.gap_blocks)).await;
            failures = if copied.is_ok() { 0 } else { PICKY_TRIES.min(failures + 1) };
            match copied {
                Ok(height) => tracing::info!(%peer, %height, "installed a snapshot"),
                Err(error) => tracing::info!(%peer, "no snapshot: {error:#}"),
            }
        }
    }

    /// Moves the engine up to the replica's head, if it is behind: after a crash just after a snapshot
    /// was installed, or if its files are lost. No other engine may have that block any more.
    async fn bring_engine_to_replica(&self) {
        let Some(head) = self.replica.head().certified() else { return };
        if self.handover_gossip.proclaim().is_err() {
            return;
        }
        let height = head.header.height.0;
        if self.chain.stored_height().await < height && self.chain.finality(height).await.is_none()
        {
            let replica = self.replica.clone();
            let read = move || replica.block_at(QuayHeight(height));
            let held = offload(&self.context, read).await.as_ref().map(blocks::encode);
            let finality = blocks::finality(head.header.digest(), &head.certificate);
            self.chain.skip_to(&finality, held).await;
        }
    }

    async fn copy_from(&self, peer: Seat, lag_blocks_max: u64) -> anyhow::Result<QuayHeight> {
        let Answer::Offer(offer) = self.asker.ask(peer, Question::Offer, ANSWER_TIMEOUT).await?
        else {
            bail!("it has none");
        };
        let height = offer.header.height;
        let tip_height = self.chain.status().borrow().tip_height;
        let is_recent = height.0.saturating_add(lag_blocks_max) >= tip_height;
        ensure!(is_recent && height > self.replica.head().height(), "its offer is stale");
        let restore = Restore::new(&*self.replica.succession(), (*offer).clone())?;
        let restore = restore.sharing(self.replica.head().state());
        let seats =
            self.member.committee.seats().filter(|seat| *seat != self.member.seat).collect();
        let snapshot =
            restore.fetch(&Holders { catch_up: self, seats, height }, &self.slow_tries).await?;
        let replica = self.replica.clone();
        offload(&self.context, move || replica.install(snapshot)).await?;
        self.handover_gossip.proclaim()?;
        let finality = blocks::finality(offer.header.digest(), &offer.certificate);
        self.chain.skip_to(&finality, None).await;
        self.installed.inc();
        Ok(height)
    }
}

/// The other sequencers, as sources of the state at `height`.
struct Holders<'a, E> {
    catch_up: &'a CatchUp<E>,
    seats: Vec<Seat>,
    height: QuayHeight,
}

impl<E: Runtime> Peers for Holders<'_, E> {
    fn sources(&self) -> impl Iterator<Item = usize> {
        0..self.seats.len()
    }

    async fn ask(&self, peer: usize, subtrie: Subtrie) -> Option<SnapshotPiece> {
        let question = Question::Piece { height: self.height, subtrie };
        if let Ok(Answer::Piece(piece)) =
            self.catch_up.asker.ask(self.seats[peer], question, PAGE_TIMEOUT).await
        {
            return Some(piece);
        }
        // It may be a block behind.
        self.catch_up.context.sleep(CHECK_EVERY).await;
        None
    }

    fn lied(&self, peer: usize) {
        tracing::warn!(peer = %self.seats[peer], "a false piece of a snapshot");
    }

    async fn offload<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        offload(&self.catch_up.context, job).await
    }

    fn now(&self) -> Duration {
        self.catch_up.context.current().duration_since(UNIX_EPOCH).unwrap_or_default()
    }
}
