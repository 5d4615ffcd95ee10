//! Failing over. A call goes to one node; another joins as soon as that one fails or is slow, and
//! the first proven answer wins. A slow node is not hung up on, as all may be equally slow.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{AbortHandle, Aborted, abortable};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use tokio::time::{Instant, sleep_until};

use crate::Error;
use crate::error::Failure;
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

    /// A [race](Self::race) with the patience that recent confirmations call for.
    pub(crate) async fn race_to_submit<F>(&self, attempt: impl Fn(usize) -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<(), Failure>>,
    {
        let patience = self.submissions.at_least(self.options.submit_patience);
        let (began, met_overload) = (Instant::now(), AtomicBool::new(false));
        let note = |failure: &Failure| {
            met_overload.fetch_or(matches!(failure, Failure::Overloaded), Ordering::Relaxed);
        };
        let ending =
            self.race_from(Choice::Near, patience, |node| attempt(node).inspect_err(note)).await;
        // Don't count a quick refusal for overload: it comes just when confirmations are slow, and
        // would shorten the patience.
        if !met_overload.into_inner() || began.elapsed() > patience {
            self.submissions.note(began.elapsed());
        }
        ending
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
        self.race_from(Choice::Any, patience, attempt).await
    }

    async fn race_from<T, F>(
        &self,
        choice: Choice,
        patience: Duration,
        attempt: impl Fn(usize) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.check_no_fork()?;
        let deadline = Instant::now() + self.options.timeout;
        let mut attempts = FuturesUnordered::new();
        let mut race = Race::new(self, patience);
        loop {
            if let Some(node) = race.next_runner(choice) {
                let (attempt, handle) = abortable(attempt(node));
                attempts.push(async move { (node, attempt.await) });
                race.running.push_back((node, handle));
            }
            tokio::select! {
                biased;
                Some((node, ended)) = attempts.next() => match ended {
                    Ok(Ok(value)) => {
                        race.won(node);
                        return Ok(value);
                    }
                    Ok(Err(failure)) => race.failed(node, failure)?,
                    Err(Aborted) => continue,
                },
                () = sleep_until(race.next_start.unwrap_or(deadline).min(deadline)) => race.waited(),
            }
            if Instant::now() >= deadline {
                return Err(Error::Unavailable(race.trouble));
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

/// Who has been asked in one call, and when to ask another.
struct Race<'a> {
    core: &'a Core,
    /// Oldest first.
    running: VecDeque<(usize, AbortHandle)>,
    /// By node, since the last rest.
    tried: Vec<bool>,
    refusals: Tally<Problem>,
    /// The last failure, for the caller.
    trouble: String,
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
            tried: vec![false; core.transport.nodes()],
            refusals: Tally::new(),
            trouble: "no node answered".into(),
            patience,
            rest: FIRST_REST,
            next_start: None,
        }
    }

    /// The node to ask now, if any.
    fn next_runner(&mut self, choice: Choice) -> Option<usize> {
        if self.next_start.is_some() {
            return None;
        }
        let is_idle = |node| self.running.iter().all(|(busy, _)| *busy != node);
        let Some(node) = self.core.nodes.pick(choice, |node| !self.tried[node] && is_idle(node))
        else {
            self.tried.fill(false);
            self.next_start = Some(Instant::now() + self.rest);
            self.rest = (self.rest * 2).min(MAX_REST);
            return None;
        };
        self.tried[node] = true;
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
        let overtaken = self.running.iter().take_while(|(earlier, _)| *earlier != node);
        overtaken.for_each(|(earlier, _)| self.core.nodes.was_slow(*earlier));
    }

    /// Records a failed attempt. Returns an error if that ends the call: a fork, or enough
    /// refusals.
    fn failed(&mut self, node: usize, failure: Failure) -> Result<(), Error> {
        self.running.retain(|(busy, _)| *busy != node);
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

    /// Patience, or a rest, has run out.
    fn waited(&mut self) {
        if !self.running.is_empty() {
            self.patience = (self.patience * 3 / 2).min(MAX_PATIENCE).max(self.patience);
        }
        // Enough attempts are kept running for one of them to be at an honest node.
        if self.running.len() > self.core.jury.cheats
            && let Some((oldest, handle)) = self.running.pop_front()
        {
            handle.abort();
            self.core.nodes.was_slow(oldest);
        }
        self.next_start = None;
    }
}

fn is_the_nodes_fault(code: Code) -> bool {
    matches!(code, Code::Behind | Code::Busy | Code::Internal)
}
