//! Failing over. A call goes to one node; another joins as soon as that one fails or is slow, and
//! the first proven answer wins. A slow node is not hung up on, as all may be equally slow.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::{AbortHandle, Abortable, Aborted, Join, Ready, abortable, join, ready};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until};

use crate::Error;
use crate::error::Failure;
use crate::hedging::{Awaited, Hedger};
use crate::nodes::Choice;
use crate::shared::Core;
use crate::tally::Tally;
use crate::wire::{Code, Problem};

/// The most that patience grows to. It grows by half with each node that joins, so that a stalled
/// network isn't flooded.
const MAX_PATIENCE: Duration = Duration::from_secs(4);
/// Once one node has run out of time, the next few get no more than this, however slow Quay is.
/// Cheats that sit on a request could otherwise hold it for most of the timeout between them.
const SUSPICIOUS_PATIENCE: Duration = Duration::from_millis(1500);
/// The pause after every node has been tried. It doubles, and stays short to notice a recovery.
const FIRST_REST: Duration = Duration::from_millis(25);
const MAX_REST: Duration = Duration::from_millis(400);
/// How often a batch that may not go to another node yet asks again.
const HEDGE_RETRY: Duration = Duration::from_millis(50);

/// Says whether a node has yet to acknowledge the batch that it was sent.
type IsSilent<'a> = &'a (dyn Fn(usize) -> bool + Sync);
/// Attempts that have yet to end, each with its node.
pub(crate) type Attempts<F> = FuturesUnordered<Join<Ready<usize>, Abortable<F>>>;

impl Core {
    /// A [race](Self::race) with the patience that recent reads call for. A node that has just said
    /// that it is overloaded is taken to say so again, with no call.
    pub(crate) async fn race_to_read<T, F>(&self, attempt: impl Fn(usize) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let patience = self.reads.at_least(self.options.read_patience);
        let unless_resting = |node| {
            let attempt = (!self.nodes.is_resting(node)).then(|| attempt(node));
            async move {
                let answer = attempt.ok_or_else(|| Failure::Refused(Problem::overloaded()))?.await;
                if matches!(&answer, Err(Failure::Refused(it)) if it.code == Code::Overloaded) {
                    self.nodes.rest(node);
                }
                answer
            }
        };
        let began = Instant::now();
        let ending = self.race(patience, unless_resting).await;
        if !matches!(&ending, Err(Error::Refused(it)) if it.code == Code::Overloaded) {
            self.reads.note(began.elapsed());
        }
        ending
    }

    /// A [race](Self::race) with the patience that recent confirmations call for. A node that `is_silent`
    /// has less, and a further node is asked only when [hedging](crate::hedging) allows.
    ///
    /// Returns the attempts at the nodes that are still silent, for a caller who needs their word too.
    pub(crate) async fn race_to_submit<F>(
        &self,
        is_silent: IsSilent<'_>,
        attempt: impl Fn(usize) -> F,
    ) -> Result<Attempts<F>, Error>
    where
        F: Future<Output = Result<(), Failure>>,
    {
        let patience = self.submissions.at_least(self.options.submit_patience);
        let began = Instant::now();
        let batch = Batch { hedger: self.hedging.hedger(), is_silent, silent_at: None };
        let mut race = Race { batch: Some(batch), ..Race::new(self, patience) };
        let ending = self.run(&mut race, attempt).await;
        // Don't count a quick refusal for overload: it comes just when confirmations are slow, and
        // would shorten the patience.
        if !race.has_met_overload || began.elapsed() > patience {
            self.submissions.note(began.elapsed());
        }
        race.running.iter().filter(|it| !is_silent(it.node)).for_each(|it| it.handle.abort());
        ending.map(|((), others)| others)
    }

    /// Makes `attempt`s at nodes until one succeeds, enough refuse, or the timeout passes.
    pub(crate) async fn race<T, F>(
        &self,
        patience: Duration,
        attempt: impl Fn(usize) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.run(&mut Race::new(self, patience), attempt).await.map(|(value, _)| value)
    }

    /// The winner's value, and the other attempts.
    async fn run<T, F>(
        &self,
        race: &mut Race<'_>,
        attempt: impl Fn(usize) -> F,
    ) -> Result<(T, Attempts<F>), Error>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.check_no_fork()?;
        let deadline = Instant::now() + self.options.timeout;
        let mut attempts = FuturesUnordered::new();
        loop {
            if let Some(node) = race.next_runner() {
                let (attempt, handle) = abortable(attempt(node));
                attempts.push(join(ready(node), attempt));
                race.running.push_back(Runner { node, began: Instant::now(), handle });
            }
            tokio::select! {
                biased;
                Some((node, ended)) = attempts.next() => match ended {
                    Ok(Ok(value)) => {
                        race.won(node);
                        return Ok((value, attempts));
                    }
                    Ok(Err(failure)) => race.failed(node, failure)?,
                    Err(Aborted) => continue,
                },
                () = sleep_until(race.next_look().unwrap_or(deadline).min(deadline)) => race.look(),
            }
            if Instant::now() >= deadline {
                return Err(Error::Unavailable(race.trouble.clone()));
            }
        }
    }

    /// Holds a failure against its node and describes it, unless no other node can mend it.
    pub(crate) fn blame(&self, node: usize, failure: &Failure) -> Result<String, Error> {
        // This may end up in `/health`, and the rest of a URL may hold a password.
        let trouble =
            format!("{}: {failure}", self.transport.url(node).origin().ascii_serialization());
        match failure {
            Failure::Fork(fork) => return Err(Error::Fork(fork.clone())),
            Failure::Lied(_) => {
                tracing::warn!(trouble, "a Quay node lied");
                self.nodes.lied(node);
            }
            Failure::Unreachable(_) | Failure::Unconnected(_) => self.nodes.lapsed(node),
            Failure::Refused(problem) if matches!(problem.code, Code::Behind | Code::Busy) => {
                self.nodes.was_slow(node)
            }
            Failure::Refused(problem)
                if matches!(problem.code, Code::Internal | Code::WireVersion) =>
            {
                self.nodes.lapsed(node)
            }
            Failure::Refused(_) | Failure::Unsettled | Failure::Overloaded => {}
        }
        Ok(trouble)
    }
}

/// An attempt that has yet to end.
struct Runner {
    node: usize,
    began: Instant,
    handle: AbortHandle,
}

/// What a race to submit a batch has, beyond any other.
struct Batch<'a> {
    hedger: Hedger<'a>,
    is_silent: IsSilent<'a>,
    /// When the newest runner should have acknowledged the batch, unless it is known to have.
    silent_at: Option<Instant>,
}

/// Who has been asked in one call, and when to ask another.
struct Race<'a> {
    core: &'a Core,
    /// Oldest first.
    running: VecDeque<Runner>,
    batch: Option<Batch<'a>>,
    /// By node, since the last rest.
    tried: Vec<bool>,
    refusals: Tally<Problem>,
    /// The last failure, for the caller.
    trouble: String,
    has_met_overload: bool,
    patience: Duration,
    rest: Duration,
    /// `None` if another node may be asked at once.
    next_start: Option<Instant>,
}

impl<'a> Race<'a> {
    fn new(core: &'a Core, patience: Duration) -> Self {
        Self {
            core,
            running: VecDeque::new(),
            batch: None,
            tried: vec![false; core.transport.nodes()],
            refusals: Tally::new(),
            trouble: "no node answered".into(),
            has_met_overload: false,
            patience,
            rest: FIRST_REST,
            next_start: None,
        }
    }

    /// The node to ask now, if any.
    fn next_runner(&mut self) -> Option<usize> {
        if self.next_start.is_some() {
            return None;
        }
        let is_idle = |node| self.running.iter().all(|busy| busy.node != node);
        let choice = if self.batch.is_some() { Choice::Near } else { Choice::Any };
        let Some(node) = self.core.nodes.pick(choice, |node| !self.tried[node] && is_idle(node))
        else {
            self.tried.fill(false);
            self.next_start = Some(Instant::now() + self.rest);
            self.rest = (self.rest * 2).min(MAX_REST);
            return None;
        };
        self.tried[node] = true;
        if let Some(batch) = &mut self.batch {
            let least = self.core.options.submit_patience / 2;
            batch.silent_at = Some(Instant::now() + self.core.acknowledgements.at_least(least));
        }
        let may_all_cheat = (1..self.core.jury.cheats).contains(&self.running.len());
        self.wait_for_at_most(if may_all_cheat { SUSPICIOUS_PATIENCE } else { self.patience });
        Some(node)
    }

    fn wait_for_at_most(&mut self, most: Duration) {
        let until = Instant::now() + self.patience.min(most);
        self.next_start = Some(self.next_start.map_or(until, |earlier| earlier.min(until)));
    }

    fn won(&self, node: usize) {
        self.core.nodes.answered(node);
        let overtaken = self.running.iter().take_while(|earlier| earlier.node != node);
        overtaken.for_each(|earlier| self.core.nodes.was_slow(earlier.node));
        if self.batch.is_some()
            && let Some(winner) = self.running.iter().find(|runner| runner.node == node)
        {
            self.core.hedging.note(Awaited::Verdict, winner.began);
        }
    }

    /// Records a failed attempt. Returns an error if that ends the call: a fork, or enough
    /// refusals.
    fn failed(&mut self, node: usize, failure: Failure) -> Result<(), Error> {
        self.running.retain(|busy| busy.node != node);
        self.has_met_overload |= matches!(failure, Failure::Overloaded);
        self.trouble = self.core.blame(node, &failure)?;
        // The node that is still at work has most likely taken the requests, and needs some time.
        if matches!(failure, Failure::Overloaded) && !self.running.is_empty() {
            self.wait_for_at_most(SUSPICIOUS_PATIENCE);
            return Ok(());
        }
        if let Failure::Refused(problem) = failure
            && !is_the_nodes_fault(problem.code)
            && let Some(verdict) = self.refusals.add(self.core.jury, node, problem)
        {
            return Err(Error::Refused(verdict));
        }
        self.next_start = None;
        Ok(())
    }

    /// When [`Race::look`] is next due.
    fn next_look(&self) -> Option<Instant> {
        let silent_at = self.batch.as_ref().and_then(|batch| batch.silent_at);
        self.next_start.into_iter().chain(silent_at).min()
    }

    /// Sees whether it is time to ask another node.
    fn look(&mut self) {
        let now = Instant::now();
        let is_due = self.next_start.is_none_or(|at| at <= now);
        let silence = self.batch.as_mut().and_then(|it| it.silent_at.take_if(|at| *at <= now));
        match (&mut self.batch, self.running.back()) {
            (Some(batch), Some(&Runner { node, began, .. })) => {
                if silence.is_some() && (batch.is_silent)(node) {
                    if batch.hedger.may_hedge(Awaited::Acknowledgement, began) {
                        self.core.nodes.was_slow(node);
                        return self.make_way();
                    }
                    batch.silent_at = Some(now + HEDGE_RETRY);
                }
                if is_due && batch.hedger.may_hedge(Awaited::Verdict, began) {
                    self.waited();
                } else if is_due {
                    self.next_start = Some(now + HEDGE_RETRY);
                }
            }
            _ if is_due => self.waited(),
            _ => {}
        }
    }

    /// Patience, or a rest, has run out.
    fn waited(&mut self) {
        if !self.running.is_empty() {
            self.patience = (self.patience * 3 / 2).min(MAX_PATIENCE).max(self.patience);
        }
        self.make_way();
    }

    /// Lets another attempt start. Enough are kept running for one of them to be at an honest node.
    fn make_way(&mut self) {
        if self.running.len() > self.core.jury.cheats
            && let Some(oldest) = self.running.pop_front()
        {
            oldest.handle.abort();
            self.core.nodes.was_slow(oldest.node);
        }
        self.next_start = None;
    }
}

fn is_the_nodes_fault(code: Code) -> bool {
    matches!(code, Code::Behind | Code::Busy | Code::Internal)
}
