//! Failing over. A call goes to one node; another joins as soon as that one fails or is slow, and
//! the first proven answer wins. A slow node is not hung up on, as all may be equally slow.

use std::collections::VecDeque;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use crate::Error;
use crate::client::Core;
use crate::error::Failure;
use crate::tally::Tally;
use crate::wire::Code;

/// Patience grows by half with each node that joins, so that a stalled network isn't flooded.
const MAX_PATIENCE: Duration = Duration::from_secs(4);
/// The rest after every node has been tried. It doubles, and stays short to notice a recovery.
const FIRST_REST: Duration = Duration::from_millis(25);
const MAX_REST: Duration = Duration::from_millis(400);

impl Core {
    /// A [race](Self::race) with the patience that recent reads call for.
    pub(crate) async fn race_to_read<T, F>(&self, attempt: impl Fn(usize) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let patience = self.reads.at_least(self.options.read_patience);
        self.reads.time(self.race(patience, attempt)).await
    }

    /// A [race](Self::race) with the patience that recent confirmations call for.
    pub(crate) async fn race_to_submit<F>(&self, attempt: impl Fn(usize) -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<(), Failure>>,
    {
        let patience = self.submissions.at_least(self.options.submit_patience);
        self.submissions.time(self.race(patience, attempt)).await
    }

    /// Makes `attempt`s at nodes until one succeeds, enough refuse, or the timeout passes.
    pub(crate) async fn race<T, F>(
        &self,
        mut patience: Duration,
        attempt: impl Fn(usize) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.check_no_fork()?;
        let deadline = Instant::now() + self.options.timeout;
        let mut attempts = FuturesUnordered::new();
        let mut running: VecDeque<(usize, AbortHandle)> = VecDeque::new();
        let mut tried = vec![false; self.jury.nodes];
        let mut refusals = Tally::new();
        let mut trouble = "no node answered".to_owned();
        let (mut next_start, mut rest) = (None, FIRST_REST);
        loop {
            if next_start.is_none() {
                let idle = |node| running.iter().all(|(busy, _)| *busy != node);
                if let Some(node) = self.nodes.pick(|node| !tried[node] && idle(node)) {
                    tried[node] = true;
                    let (attempt, handle) = abortable(attempt(node));
                    attempts.push(async move { (node, attempt.await) });
                    running.push_back((node, handle));
                    next_start = Some(Instant::now() + patience);
                } else {
                    tried.fill(false);
                    next_start = Some(Instant::now() + rest);
                    rest = (rest * 2).min(MAX_REST);
                }
            }
            tokio::select! {
                biased;
                Some((node, ended)) = attempts.next() => {
                    let Ok(result) = ended else { continue };
                    let failure = match result {
                        Ok(value) => {
                            self.nodes.answered(node);
                            let overtaken = running.iter().take_while(|(earlier, _)| *earlier != node);
                            overtaken.for_each(|(earlier, _)| self.nodes.was_slow(*earlier));
                            return Ok(value);
                        }
                        Err(failure) => failure,
                    };
                    running.retain(|(busy, _)| *busy != node);
                    trouble = self.blame(node, &failure)?;
                    if let Failure::Refused(problem) = failure
                        && !is_the_nodes_fault(problem.code)
                        && let Some(verdict) = refusals.add(self.jury, node, problem)
                    {
                        return Err(Error::Refused(verdict));
                    }
                    next_start = None;
                }
                () = sleep_until(next_start.unwrap_or(deadline).min(deadline)) => {
                    if !running.is_empty() {
                        patience = (patience * 3 / 2).min(MAX_PATIENCE).max(patience);
                    }
                    // Enough attempts are kept running for one of them to be at an honest node.
                    if running.len() > self.jury.cheats
                        && let Some((oldest, handle)) = running.pop_front()
                    {
                        handle.abort();
                        self.nodes.was_slow(oldest);
                    }
                    next_start = None;
                }
            }
            if Instant::now() >= deadline {
                return Err(Error::Unavailable(trouble));
            }
        }
    }

    /// Holds a failure against its node and describes it, unless no other node can mend it.
    pub(crate) fn blame(&self, node: usize, failure: &Failure) -> Result<String, Error> {
        let trouble = format!("{}: {failure}", self.transport.url(node));
        match failure {
            Failure::Fork(fork) => return Err(Error::Fork(fork.clone())),
            Failure::Lied(_) => {
                tracing::warn!(trouble, "a Quay node lied");
                self.nodes.lied(node);
            }
            Failure::Unreachable(_) => self.nodes.lapsed(node),
            Failure::Refused(problem) if is_the_nodes_fault(problem.code) => {
                self.nodes.lapsed(node)
            }
            Failure::Refused(_) | Failure::Unsettled => {}
        }
        Ok(trouble)
    }
}

fn is_the_nodes_fault(code: Code) -> bool {
    matches!(code, Code::Behind | Code::Busy | Code::Internal)
}
