//! Sending requests until each has a proven outcome. Requests that come close together travel as
//! one batch, so that they share a call, a signature check and a certificate.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use ledger::{MAX_REQUEST_BYTES, Outcome, Rejection, Request, RequestId};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::error::Failure;
use crate::shared::Core;
use crate::tally::Tally;
use crate::wire::{MAX_BATCH, MAX_CALL_BYTES, Submit, SubmitNews};
use crate::{Error, Proven};

/// The pause after a batch leaves, in which the next one gathers. A lone request never waits.
const GATHERING: Duration = Duration::from_millis(2);
/// The pause grows to keep about this many batches on their way. Each holds a stream open until it
/// is confirmed, and a connection that is full of those has no room for reads.
const BATCHES_WAITING: u32 = 32;
const GATHERING_MAX: Duration = Duration::from_millis(250);
/// A batch closes at this size, which leaves room for one more request of any size.
const FULL_BATCH_BYTES: usize = MAX_CALL_BYTES - 2 * MAX_REQUEST_BYTES;

pub(crate) type Answer = Result<Proven<Outcome>, Error>;

/// A request whose caller waits.
pub(crate) struct Pending {
    request: Request,
    rejections: Tally<Rejection>,
    caller: oneshot::Sender<Answer>,
}

impl Pending {
    pub(crate) fn new(request: Request) -> (Self, oneshot::Receiver<Answer>) {
        let (caller, answer) = oneshot::channel();
        (Self { request, rejections: Tally::new(), caller }, answer)
    }
}

/// Starts the task that gathers requests into batches. It ends with the last clone of the client.
pub(crate) fn spawn(core: Arc<Core>) -> mpsc::Sender<Pending> {
    let (outbox, mut queue) = mpsc::channel::<Pending>(MAX_BATCH);
    tokio::spawn(async move {
        while let Some(first) = queue.recv().await {
            let mut size_bytes = first.request.size_bytes();
            let mut batch = vec![first];
            while batch.len() < MAX_BATCH
                && size_bytes < FULL_BATCH_BYTES
                && let Ok(next) = queue.try_recv()
            {
                size_bytes += next.request.size_bytes();
                batch.push(next);
            }
            tokio::spawn(Delivery::new(core.clone(), batch).run());
            if queue.is_empty() {
                let pause = core.submissions.usual() / BATCHES_WAITING;
                tokio::time::sleep(pause.clamp(GATHERING, GATHERING_MAX)).await;
            }
        }
    });
    outbox
}

/// One batch on its way.
struct Delivery {
    core: Arc<Core>,
    /// Where each id is in `waiting`. A caller may have sent one request twice.
    positions: HashMap<RequestId, Vec<usize>>,
    /// A request leaves its place when it is answered.
    waiting: Mutex<Vec<Option<Pending>>>,
}

impl Delivery {
    fn new(core: Arc<Core>, batch: Vec<Pending>) -> Self {
        let mut positions = HashMap::<_, Vec<_>>::new();
        for (position, pending) in batch.iter().enumerate() {
            positions.entry(pending.request.id()).or_default().push(position);
        }
        Self { core, positions, waiting: Mutex::new(batch.into_iter().map(Some).collect()) }
    }

    async fn run(self) {
        if let Err(error) = self.core.race_to_submit(|node| self.attempt(node)).await {
            self.waiting.lock().iter_mut().for_each(|place| answer(place, Err(error.clone())));
        }
    }

    async fn attempt(&self, node: usize) -> Result<(), Failure> {
        let (sent, requests) = self.unanswered();
        if requests.is_empty() {
            return Ok(());
        }
        let call = Submit { min_height: self.core.heads.floor(), requests };
        let mut news = self.core.transport.call(node, &call).await?;
        // One frame of rejections and one for each request is the most that a node has to say.
        for _ in 0..=sent.len() + 1 {
            match news.next().await? {
                Some(SubmitNews::Rejected(rejected)) => {
                    self.count_rejections(node, &sent, rejected)?
                }
                Some(SubmitNews::Confirmed(proof)) => {
                    self.confirm(self.core.check_outcomes(node, &proof).await?)
                }
                None if self.waiting.lock().iter().all(Option::is_none) => return Ok(()),
                None => return Err(Failure::Unsettled),
            }
        }
        Err(Failure::lied("more frames than requests"))
    }

    /// The requests whose callers still wait, and their positions.
    fn unanswered(&self) -> (Vec<usize>, Vec<Request>) {
        let mut waiting = self.waiting.lock();
        let places = waiting.iter_mut().enumerate();
        places
            .filter_map(|(position, place)| {
                place.take_if(|pending| pending.caller.is_closed());
                Some((position, place.as_ref()?.request.clone()))
            })
            .unzip()
    }

    fn count_rejections(
        &self,
        node: usize,
        sent: &[usize],
        rejected: Vec<(usize, Rejection)>,
    ) -> Result<(), Failure> {
        let mut waiting = self.waiting.lock();
        for (index, rejection) in rejected {
            let position =
                sent.get(index).ok_or_else(|| Failure::lied("an unsent request was rejected"))?;
            let place = &mut waiting[*position];
            if let Some(pending) = place
                && let Some(verdict) = pending.rejections.add(self.core.jury, node, rejection)
            {
                answer(place, Err(Error::Rejected(verdict)));
            }
        }
        Ok(())
    }

    fn confirm(&self, Proven { value: outcomes, evidence }: Proven<Vec<(RequestId, Outcome)>>) {
        let mut waiting = self.waiting.lock();
        for (id, outcome) in outcomes {
            for &position in self.positions.get(&id).into_iter().flatten() {
                let proven = Proven { value: outcome.clone(), evidence: evidence.clone() };
                answer(&mut waiting[position], Ok(proven));
            }
        }
    }
}

fn answer(place: &mut Option<Pending>, answer: Answer) {
    if let Some(pending) = place.take() {
        let _caller_may_have_left = pending.caller.send(answer);
    }
}
