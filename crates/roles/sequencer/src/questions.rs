//! The questions that a sequencer asks its peers while it catches up, and their answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use consensus::{Inbox, Outbox, Runtime, Seat};
use futures::StreamExt;
use parking_lot::Mutex;
use quay_state::{Blob, QuayHeight, codec};
use replica::{Form, Replica};
use tokio::sync::oneshot;

use crate::handover_gossip::HandoverGossip;
use crate::messages::{Answer, Message, Question};
use crate::{blocks, offload};

/// How long a peer may take over a short answer, and over a page.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The size of a snapshot's piece, and the least of a page of runs that doesn't reach the head. Every
/// peer may send one at once, and all must pass a thin link within the timeout.
pub(crate) const PAGE_BYTES: usize = 256 << 10;
/// A page ends with a whole run. Larger runs than this are left to the engine.
pub(crate) const RUNS_BYTES_MAX: usize = 4 * PAGE_BYTES;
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

/// Answers peers' questions, one at a time, and passes on the answer that the [`Asker`] waits for.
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
            replica.snapshot_piece_for(seat, height, subtrie, PAGE_BYTES).ok().map(Answer::Piece)
        }
        Question::Height => Some(Answer::Height(replica.head().height())),
        Question::Runs { after } => runs_after(replica, after).map(Answer::Runs),
    };
    answer.unwrap_or(Answer::Unavailable)
}

/// A page of encoded runs, unless the first is pruned or they are too large.
fn runs_after(replica: &Replica, height: QuayHeight) -> Option<Blob> {
    (replica.bytes_after(height, PAGE_BYTES) <= RUNS_BYTES_MAX).then_some(())?;
    let (runs, _) = replica.encoded_runs_after(height, PAGE_BYTES, Form::Whole).ok()?;
    let page = [codec::encode(&runs.len()), runs.concat()].concat();
    (page.len() <= RUNS_BYTES_MAX).then(|| page.into())
}

/// Puts questions to peers.
pub(crate) struct Asker<E> {
    pub context: E,
    pub outbox: Outbox,
    pub asked: Asked,
}

impl<E: Runtime> Asker<E> {
    pub async fn ask(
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
