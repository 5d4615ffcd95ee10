//! Sending requests until each has a proven outcome. Requests that come close together travel as
//! one batch, so that they share a call, a signature check and a certificate.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future};
use parking_lot::Mutex;
use quay_state::{Amount, MAX_REQUEST_BYTES, Outcome, Rejection, Request, RequestId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::error::Failure;
use crate::hedging::Awaited;
use crate::shared::Core;
use crate::tally::{Jury, Tally};
use crate::wire::{Code, MAX_BATCH, MAX_CALL_BYTES, RETRY_SECONDS_MAX, Submit, SubmitNews};
use crate::{Error, Proven};

/// The pause after a batch leaves, in which the next one gathers. A lone request never waits.
const GATHERING: Duration = Duration::from_millis(2);
/// The pause grows to keep about this many batches on their way. Each holds a stream open until it
/// is confirmed, and a connection that is full of those has no room for reads.
const BATCHES_WAITING: u32 = 32;
const GATHERING_MAX: Duration = Duration::from_millis(250);
/// A batch closes at this size, which leaves room for one more request of any size.
const FULL_BATCH_BYTES: usize = MAX_CALL_BYTES - 2 * MAX_REQUEST_BYTES;
/// Long enough for a node's copy of a request, and those that it passed on, to land or be dropped.
/// Nodes drop what they no longer admit in under a second, once it is at the front of its queue.
const COPIES_LAST: Duration = Duration::from_secs(3);
const LOOKUPS_AT_ONCE: usize = 64;
/// A node's word that Quay is overloaded counts for this long.
const OVERLOAD_LASTS: Duration = Duration::from_secs(3);

pub(crate) type Answer = Result<Proven<Outcome>, Error>;

/// A request whose caller waits.
pub(crate) struct Pending {
    request: Request,
    hearing: Hearing,
    caller: oneshot::Sender<Answer>,
}

impl Pending {
    pub(crate) fn new(request: Request) -> (Self, oneshot::Receiver<Answer>) {
        let (caller, answer) = oneshot::channel();
        (Self { request, hearing: Hearing::new(), caller }, answer)
    }

    /// Whether a node may hold it, and it would cost its sender something if it landed.
    fn may_yet_pay(&self) -> bool {
        !self.hearing.holders.is_empty() && self.request.fee > Amount::ZERO
    }
}

/// What the nodes have said of one request.
struct Hearing {
    rejections: Tally<Rejection>,
    /// The nodes that may hold a copy of the request: one entry for each time that a node was sent
    /// it and may have taken it.
    holders: Vec<usize>,
    /// A rejection that enough nodes agree on, but that could still turn out wrong if a holder's
    /// copy is confirmed.
    doubted: Option<Rejection>,
}

impl Hearing {
    fn new() -> Self {
        Self { rejections: Tally::new(), holders: Vec::new(), doubted: None }
    }

    fn not_taken_by(&mut self, node: usize) {
        if let Some(index) = self.holders.iter().position(|&holder| holder == node) {
            self.holders.swap_remove(index);
        }
    }

    /// Counts a rejection, and returns the verdict if the caller can now rely on one. With no `jury`,
    /// this node's word is enough.
    fn rejected(
        &mut self,
        jury: Option<Jury>,
        node: usize,
        rejection: Rejection,
    ) -> Option<Rejection> {
        self.not_taken_by(node);
        let mut verdict = match jury {
            Some(jury) => self.rejections.add(jury, node, rejection)?,
            None => rejection,
        };
        if let Rejection::Overloaded { retry_seconds } = &mut verdict {
            // The figure may be a cheat's.
            *retry_seconds = (*retry_seconds).clamp(1, RETRY_SECONDS_MAX);
            // Other nodes' queues are no reason for a holder to drop its copy.
            if !self.holders.is_empty() {
                return None;
            }
        }
        if verdict.can_pass() && (self.doubted.is_some() || !self.holders.is_empty()) {
            self.doubted = Some(verdict);
            return None;
        }
        Some(verdict)
    }
}

/// Starts the task that gathers requests into batches. It ends with the last clone of the client.
pub(crate) fn spawn(core: Arc<Core>) -> mpsc::Sender<Pending> {
    let (outbox, queue) = mpsc::channel(MAX_BATCH);
    tasks::spawn(async move {
        let deliver = |batch| _ = tasks::spawn(Delivery::new(core.clone(), batch).run());
        gather(queue, || core.submissions.usual(), deliver).await
    });
    outbox
}

impl Core {
    /// Notes that `node` has said that Quay is overloaded, and returns whether that is now known.
    ///
    /// Once so many have lately said so that one of them is honest, one node's word is the verdict.
    /// Asking more would multiply the work of refusing, and would hand most requests to a cheat that
    /// sits on them, after which they can no longer be refused at all.
    fn hear_of_overload(&self, node: usize) -> bool {
        let mut said = self.overloaded_at.lock();
        said.insert(node, Instant::now());
        said.retain(|node, at| *node < self.jury.nodes && at.elapsed() < OVERLOAD_LASTS);
        said.len() >= self.jury.one_honest()
    }
}

/// Cuts `queue` into batches, given how long one usually takes. A full batch leaves at once, or the
/// pause would cap the rate of requests just when they are slow, and so keep them slow.
async fn gather(
    mut queue: mpsc::Receiver<Pending>,
    usual: impl Fn() -> Duration,
    mut deliver: impl FnMut(Vec<Pending>),
) {
    let mut paused_until = Instant::now();
    while let Some(first) = queue.recv().await {
        let mut size_bytes = first.request.size_bytes();
        let mut batch = vec![first];
        while batch.len() < MAX_BATCH && size_bytes < FULL_BATCH_BYTES {
            let next = match queue.try_recv() {
                Err(_) if Instant::now() < paused_until => {
                    timeout_at(paused_until, queue.recv()).await.ok().flatten()
                }
                ready => ready.ok(),
            };
            let Some(next) = next else { break };
            size_bytes += next.request.size_bytes();
            batch.push(next);
        }
        deliver(batch);
        paused_until = Instant::now() + (usual() / BATCHES_WAITING).clamp(GATHERING, GATHERING_MAX);
    }
}

/// One batch on its way.
struct Delivery {
    core: Arc<Core>,
    /// Where each id is in `waiting`. A caller may have sent one request twice.
    positions: HashMap<RequestId, Vec<usize>>,
    /// A request leaves its place when it is answered.
    waiting: Mutex<Vec<Option<Pending>>>,
    /// The nodes that have said nothing since they were last sent the batch.
    silent: Mutex<BTreeSet<usize>>,
}

impl Delivery {
    fn new(core: Arc<Core>, batch: Vec<Pending>) -> Self {
        let mut positions = HashMap::<_, Vec<_>>::new();
        for (position, pending) in batch.iter().enumerate() {
            positions.entry(pending.request.id()).or_default().push(position);
        }
        let waiting = Mutex::new(batch.into_iter().map(Some).collect());
        Self { core, positions, waiting, silent: Mutex::default() }
    }

    async fn run(self) {
        if let Err(error) = self.deliver().await {
            self.waiting.lock().iter_mut().for_each(|place| answer(place, Err(error.clone())));
        }
    }

    async fn deliver(&self) -> Result<(), Error> {
        let deadline = Instant::now() + self.core.options.timeout;
        let is_silent = |node| self.silent.lock().contains(&node);
        let silent = self.core.race_to_submit(&is_silent, |node| self.attempt(node)).await?;
        let hearing = silent.for_each(|_| future::ready(()));
        timeout_at(deadline, self.settle_doubts(hearing)).await.map_err(|_| may_be_held())
    }

    /// Settles the doubted rejections: it waits until the holders' copies have been confirmed or
    /// dropped, and then asks for each outcome. Sending the requests again would make new copies to
    /// doubt, and keep their callers in a queue that had turned them away.
    ///
    /// Meanwhile it goes on `hearing` the silent nodes. One that was only slow rejects the requests too,
    /// and is then no holder.
    async fn settle_doubts(&self, hearing: impl Future) {
        if self.doubts().is_empty() {
            return;
        }
        let until = Instant::now() + self.core.submissions.at_least(COPIES_LAST);
        _ = timeout_at(until, hearing).await;
        sleep_until(until).await;
        let settle = |(position, id, verdict): (usize, _, _)| async move {
            let settled = match self.core.outcome(id).await {
                Ok(Some(landed)) => Ok(landed),
                Ok(None)
                    if self.waiting.lock()[position].as_ref().is_some_and(Pending::may_yet_pay) =>
                {
                    Err(Error::Held(verdict))
                }
                Ok(None) => Err(Error::Rejected(verdict)),
                Err(Error::Refused(_)) => Err(may_be_held()),
                Err(error) => Err(error),
            };
            let mut waiting = self.waiting.lock();
            answer(&mut waiting[position], settled);
        };
        futures::stream::iter(self.doubts()).for_each_concurrent(LOOKUPS_AT_ONCE, settle).await;
    }

    /// Each doubted verdict, after its request's position and id.
    fn doubts(&self) -> Vec<(usize, RequestId, Rejection)> {
        let doubt = |(position, place): (usize, &Option<Pending>)| {
            let pending = place.as_ref()?;
            Some((position, pending.request.id(), pending.hearing.doubted.clone()?))
        };
        self.waiting.lock().iter().enumerate().filter_map(doubt).collect()
    }

    fn is_race_over(&self) -> bool {
        self.waiting.lock().iter().flatten().all(|pending| pending.hearing.doubted.is_some())
    }

    fn may_be_held(&self) -> bool {
        self.waiting.lock().iter().flatten().any(|pending| !pending.hearing.holders.is_empty())
    }

    async fn attempt(&self, node: usize) -> Result<(), Failure> {
        let is_repeat = self.may_be_held();
        let (sent, requests) = self.hand_to(node);
        if requests.is_empty() {
            return Ok(());
        }
        let call = Submit { min_height: self.core.heads.floor(), requests, is_repeat };
        let (mut unanswered, began) = (Some(self.core.nodes.sent_batch(node)), Instant::now());
        self.silent.lock().insert(node);
        let news = self.core.transport.call(node, &call).await;
        let mut news = news.inspect_err(|failure| self.take_back(node, &sent, failure))?;
        let mut is_overloaded = false;
        // One frame of rejections and one for each request is the most that a node has to say.
        for _ in 0..=sent.len() + 1 {
            let frame = news.next().await?;
            if let Some(unanswered) = unanswered.take() {
                unanswered.end();
                self.silent.lock().remove(&node);
                self.core.acknowledgements.note(began.elapsed());
                self.core.hedging.note(Awaited::Acknowledgement, began);
            }
            match frame {
                Some(SubmitNews::Rejected(rejected)) => {
                    let says_overloaded = rejected.iter().any(|(_, why)| is_overload(why));
                    is_overloaded |= says_overloaded;
                    let is_known = says_overloaded && self.core.hear_of_overload(node);
                    self.count_rejections((node, is_known), &sent, rejected)?
                }
                Some(SubmitNews::Confirmed(proof)) => {
                    self.confirm(self.core.check_outcomes(node, &proof).await?)
                }
                None if self.is_race_over() => return Ok(()),
                None if is_overloaded => return Err(Failure::Overloaded),
                None => return Err(Failure::Unsettled),
            }
        }
        Err(Failure::lied("more frames than requests"))
    }

    /// The requests that have no verdict yet, and their positions.
    fn hand_to(&self, node: usize) -> (Vec<usize>, Vec<Request>) {
        let mut waiting = self.waiting.lock();
        let places = waiting.iter_mut().enumerate();
        places
            .filter_map(|(position, place)| {
                place.take_if(|pending| pending.caller.is_closed());
                let pending = place.as_mut().filter(|pending| pending.hearing.doubted.is_none())?;
                pending.hearing.holders.push(node);
                Some((position, pending.request.clone()))
            })
            .unzip()
    }

    /// Stops counting `node` as a holder, if `failure` shows that it took nothing.
    fn take_back(&self, node: usize, sent: &[usize], failure: &Failure) {
        let took_nothing = match failure {
            Failure::Refused(problem) => problem.code != Code::Internal,
            other => matches!(other, Failure::Unconnected(_)),
        };
        if took_nothing {
            let mut waiting = self.waiting.lock();
            for &position in sent {
                waiting[position].iter_mut().for_each(|pending| pending.hearing.not_taken_by(node));
            }
        }
    }

    fn count_rejections(
        &self,
        (node, is_overload_known): (usize, bool),
        sent: &[usize],
        rejected: Vec<(usize, Rejection)>,
    ) -> Result<(), Failure> {
        let mut waiting = self.waiting.lock();
        for (index, rejection) in rejected {
            let position =
                sent.get(index).ok_or_else(|| Failure::lied("an unsent request was rejected"))?;
            let place = &mut waiting[*position];
            let jury = (!is_overload_known || !is_overload(&rejection)).then_some(self.core.jury);
            if let Some(pending) = place
                && let Some(verdict) = pending.hearing.rejected(jury, node, rejection)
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

fn is_overload(rejection: &Rejection) -> bool {
    matches!(rejection, Rejection::Overloaded { .. })
}

fn may_be_held() -> Error {
    Error::Unavailable("nodes rejected the request, but one may have taken it".into())
}

fn answer(place: &mut Option<Pending>, answer: Answer) {
    if let Some(pending) = place.take() {
        let _caller_may_have_left = pending.caller.send(answer);
    }
}
