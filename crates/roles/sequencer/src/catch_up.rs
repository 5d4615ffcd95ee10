//! State sync: a sequencer too far behind for blocks copies a peer's state, checked against a
//! certified header, and goes on from there.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use consensus::{Chain, Inbox, Member, Outbox, Runtime, Seat};
use futures::StreamExt;
use node_runtime::Counter;
use parking_lot::Mutex;
use quay_state::{QuayHeight, codec};
use replica::{Replica, Restore};
use tokio::sync::oneshot;

use crate::handover_gossip::HandoverGossip;
use crate::messages::{Answer, Message, Question};
use crate::{blocks, offload};

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// A node that knows of newer blocks and gains none for this long assumes that they are pruned.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// How long a peer may take to offer a snapshot, and then over each chunk.
const OFFER_TIMEOUT: Duration = Duration::from_secs(1);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause before each question. Links drop what exceeds their rate limit, and one lost chunk
/// would end the attempt.
const QUESTION_GAP: Duration = Duration::from_millis(10);

/// The one question that this node has open, if any. No other answer is kept.
pub(crate) type Asked = Arc<Mutex<Option<OpenQuestion>>>;

pub(crate) struct OpenQuestion {
    peer: Seat,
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
            if let Some(open) = asked.lock().take_if(|it| (it.peer, it.number) == (peer, number)) {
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
        Question::Chunk { height, after } => {
            replica.snapshot_chunk(height, after.as_deref()).ok().map(Answer::Chunk)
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
    pub questions_asked: u64,
    /// Further behind than this, a snapshot is quicker than the blocks.
    pub gap_blocks: u64,
    pub installed: Counter,
}

impl<E: Runtime> CatchUp<E> {
    pub async fn run(mut self) {
        self.bring_engine_to_replica().await;
        let (me, status) = (self.member.seat, self.chain.status());
        let seats: Vec<_> = self.member.committee.seats().collect();
        let peers = seats.iter().copied().cycle().skip(me.0.into());
        let (mut height, mut gained_at) = (0, self.context.current());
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
            match self.copy_from(peer).await {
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
            let read = move || replica.runs_after(QuayHeight(height - 1), 1).ok()?.pop();
            let run = offload(&self.context, read).await;
            let held = run.and_then(|run| run.blocks.first().map(blocks::encode));
            let finality = blocks::finality(head.header.digest(), &head.certificate);
            self.chain.skip_to(&finality, held).await;
        }
    }

    async fn copy_from(&mut self, peer: Seat) -> anyhow::Result<QuayHeight> {
        let Answer::Offer(offer) = self.ask(peer, Question::Offer, OFFER_TIMEOUT).await? else {
            bail!("it has none");
        };
        let height = offer.header.height;
        let tip_height = self.chain.status().borrow().tip_height;
        let is_recent = height.0.saturating_add(self.gap_blocks) >= tip_height;
        ensure!(is_recent && height > self.replica.head().height(), "its offer is stale");
        let mut restore = Restore::new(&*self.replica.succession(), (*offer).clone())?;

        let began = self.context.current();
        while !restore.is_complete() {
            ensure!(self.context.current() < began + restore.time_allowed(), "it is too slow");
            let question =
                Question::Chunk { height, after: restore.cursor().map(|key| key.to_vec().into()) };
            let Answer::Chunk(chunk) = self.ask(peer, question, CHUNK_TIMEOUT).await? else {
                bail!("it withdrew its offer");
            };
            restore = offload(&self.context, move || restore.add(chunk).map(|()| restore)).await?;
        }
        let replica = self.replica.clone();
        offload(&self.context, move || anyhow::Ok(replica.install(restore.finish()?)?)).await?;
        self.handover_gossip.proclaim()?;
        let finality = blocks::finality(offer.header.digest(), &offer.certificate);
        self.chain.skip_to(&finality, None).await;
        self.installed.inc();
        Ok(height)
    }

    async fn ask(
        &mut self,
        peer: Seat,
        question: Question,
        timeout: Duration,
    ) -> anyhow::Result<Answer> {
        self.context.sleep(QUESTION_GAP).await;
        self.questions_asked += 1;
        let (number, (answer, answered)) = (self.questions_asked, oneshot::channel());
        *self.asked.lock() = Some(OpenQuestion { peer, number, answer });
        self.outbox.send(peer, codec::encode(&Message::Question(number, question)).into());
        tokio::select! {
            biased;
            () = self.context.sleep(timeout) => bail!("it doesn't answer"),
            answer = answered => answer.context("the links are closed"),
        }
    }
}
