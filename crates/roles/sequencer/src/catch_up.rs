//! State sync: a sequencer too far behind for blocks copies its peers' state, checked against a
//! certified header, and goes on from there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use consensus::{Chain, Inbox, Member, Outbox, Runtime, Seat};
use futures::StreamExt;
use node_runtime::Counter;
use parking_lot::Mutex;
use quay_proof::SnapshotPiece;
use quay_state::{QuayHeight, Subtrie, codec};
use replica::{Peers, Replica, Restore};
use tokio::sync::oneshot;

use crate::handover_gossip::HandoverGossip;
use crate::messages::{Answer, Message, Question};
use crate::{blocks, offload};

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// A node that knows of newer blocks and gains none for this long assumes that they are pruned.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// How long a peer may take to offer a snapshot, and then over each piece.
const OFFER_TIMEOUT: Duration = Duration::from_secs(1);
const PIECE_TIMEOUT: Duration = Duration::from_secs(5);
/// Every peer sends one at once, and all must pass a thin link within the timeout.
const PIECE_BYTES: usize = 256 << 10;
/// Peers keep only their last few states, so one that is further behind than this would have to supply
/// all of its own. Its offer is taken only once [`PICKY_TRIES`] others have come to nothing.
const FRESH_BLOCKS: u64 = 8;
const PICKY_TRIES: u32 = 3;
/// The pause before each question. Links drop what exceeds their rate limit.
const QUESTION_GAP: Duration = Duration::from_millis(10);

/// The one question that this node has open with each peer. No other answer is kept.
pub(crate) type Asked = Arc<Mutex<Questions>>;

#[derive(Default)]
pub(crate) struct Questions {
    count: u64,
    open: BTreeMap<Seat, OpenQuestion>,
}

struct OpenQuestion {
    number: u64,
    answer: oneshot::Sender<Answer>,
}

/// Answers peers' questions, one at a time, and passes on the answer that [`CatchUp`] waits for.
pub(crate) async fn serve(
    context: impl Runtime,
    handover_gossip: HandoverGossip,
    mut inbox: Inbox,
    asked: Asked,
) {
    while let Some((peer, message)) = inbox.next().await {
        let (handover_gossip, asked) = (handover_gossip.clone(), asked.clone());
        offload(&context, move || hear(&handover_gossip, &asked, peer, &message)).await;
    }
}

fn hear(handover_gossip: &HandoverGossip, asked: &Asked, peer: Seat, message: &[u8]) {
    match codec::decode(message) {
        Ok(Message::Question(number, question)) => {
            let reply = Message::Answer(number, answer(&handover_gossip.replica, peer, question));
            handover_gossip.outbox.send(peer, codec::encode(&reply).into());
        }
        Ok(Message::Answer(number, answer)) => {
            let open = &mut asked.lock().open;
            if let Some((_, open)) =
                open.extract_if(peer..=peer, |_, it| it.number == number).next()
            {
                let _too_late = open.answer.send(answer);
            }
        }
        Ok(Message::Epoch(epoch)) => handover_gossip.answer(peer, epoch),
        Ok(Message::Handovers(handovers)) => handover_gossip.hear(&handovers),
        Err(error) => tracing::debug!(%peer, %error, "a malformed snapshot message"),
    }
}

fn answer(replica: &Replica, peer: Seat, question: Question) -> Answer {
    let answer = match question {
        Question::Offer => {
            replica.snapshot_for(blocks::index(peer)).map(Box::new).map(Answer::Offer)
        }
        Question::Piece { height, subtrie } => {
            let seat = Some(blocks::index(peer));
            replica.snapshot_piece_for(seat, height, subtrie, PIECE_BYTES).ok().map(Answer::Piece)
        }
    };
    answer.unwrap_or(Answer::Unavailable)
}

pub(crate) struct CatchUp<E> {
    pub context: E,
    pub member: Member,
    pub replica: Replica,
    pub chain: Chain,
    pub outbox: Outbox,
    pub handover_gossip: HandoverGossip,
    pub asked: Asked,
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
        for peer in peers.filter(|&peer| peer != me || seats.len() == 1) {
            loop {
                self.context.sleep(CHECK_EVERY).await;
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
        let Answer::Offer(offer) = self.ask(peer, Question::Offer, OFFER_TIMEOUT).await? else {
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

    async fn ask(
        &self,
        peer: Seat,
        question: Question,
        timeout: Duration,
    ) -> anyhow::Result<Answer> {
        self.context.sleep(QUESTION_GAP).await;
        let (answer, answered) = oneshot::channel();
        let number = {
            let Questions { count, open } = &mut *self.asked.lock();
            *count += 1;
            open.insert(peer, OpenQuestion { number: *count, answer });
            *count
        };
        self.outbox.send(peer, codec::encode(&Message::Question(number, question)).into());
        tokio::select! {
            biased;
            () = self.context.sleep(timeout) => bail!("it doesn't answer"),
            answer = answered => answer.context("the links are closed"),
        }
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
            self.catch_up.ask(self.seats[peer], question, PIECE_TIMEOUT).await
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
