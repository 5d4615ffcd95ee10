//! Sending requests, and asking what came of them.

use std::time::Duration;

use futures::{StreamExt, future, stream::FuturesUnordered};
use quay_state::{
    Account, AccountId, Action, Amount, Fate, MAX_REQUEST_BYTES, Outcome, Rejection, Request,
    RequestId, Signer, bridge::Upgrades, keys,
};
use tokio::time::{sleep, timeout};

use crate::error::Failure;
use crate::reads::decode_row;
use crate::shared::Core;
use crate::submitter::{Answer, Pending};
use crate::wire::{Code, Lookup};
use crate::{Client, Error, Proven};

/// The pause between two looks at a request whose fate is open.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How long the last nodes get to show an outcome that most lack. Some may be down.
const SEARCH_PATIENCE: Duration = Duration::from_secs(2);
/// A state under earlier rules proves no fate: what was signed then has no expiry, and can land until
/// the last of their blocks. A wallet meets such a state during an upgrade's halt, which may be undone.
const FIRST_RULES_WITH_EXPIRY: u32 = 3;

impl Client {
    /// Pays `amount` to `to`, at the network's fee. To be able to try again after
    /// [`Error::Unavailable`], sign the request yourself and [`submit`](Self::submit) it.
    #[tasks::boxed]
    pub async fn transfer(&self, from: &Signer, to: AccountId, amount: Amount) -> Answer {
        self.submit(from.sign(self.network().fee, Action::transfer(to, amount))).await
    }

    /// Sends a request, again and to other nodes if need be, until it is confirmed. Sending one
    /// that has landed already is safe, and returns its first outcome. One that can't land any more
    /// gets the final answer of [`Client::settle`].
    #[tasks::boxed]
    pub async fn submit(&self, request: Request) -> Answer {
        let size_bytes = request.size_bytes();
        if size_bytes > MAX_REQUEST_BYTES {
            return Err(Error::Rejected(Rejection::TooLarge { size_bytes }));
        }
        if !request.expiry_s.has_passed(self.core.heads.newest_time_ms()) {
            let (pending, answer) = Pending::new(request.clone());
            self.outbox.send(pending).await.map_err(|_| Error::stopped())?;
            match answer.await.map_err(|_| Error::stopped())? {
                Err(Error::Rejected(Rejection::NonceSpent { .. } | Rejection::Expired { .. })) => {}
                answer => return answer,
            }
        }
        let unproven = |_| Error::Unavailable("nodes say that the request can't land".into());
        timeout(self.core.options.timeout, self.settle(&request)).await.map_err(unproven)?
    }

    /// Waits, without sending the request, until it can't land any more, which is at its expiry at
    /// the latest. The answer is then its outcome, [`Error::Expired`] or [`Error::Undetermined`].
    #[tasks::boxed]
    pub async fn settle(&self, request: &Request) -> Answer {
        loop {
            let Proven { value: fate, evidence } = self.fate(request).await?;
            match fate {
                Fate::Open => sleep(LOOK_EVERY).await,
                Fate::NeverExecuted => return Err(Error::Expired(evidence)),
                Fate::NonceSpent | Fate::Forgotten => {
                    let outcome = match self.outcome(request.id()).await? {
                        None => self.core.outcome_at_any_node(request.id()).await,
                        found => found,
                    };
                    return outcome.ok_or(Error::Undetermined(fate));
                }
            }
        }
    }

    /// What Quay's state proves of a request now.
    #[tasks::boxed]
    pub async fn fate(&self, request: &Request) -> Result<Proven<Fate>, Error> {
        let mut wanted = request.keys_of_fate();
        wanted.push(keys::upgrades(&()).bytes().clone());
        let Proven { value: rows, evidence } = self.read_encoded(wanted).await?;
        if decode_row::<Upgrades>(&rows[2])?.is_some_and(|it| it.version < FIRST_RULES_WITH_EXPIRY)
        {
            return Ok(Proven { value: Fate::Open, evidence });
        }
        let (account, deleted) = (decode_row::<Account>(&rows[0])?, decode_row(&rows[1])?);
        let value = request.fate(evidence.head.header.time_ms, account.as_ref(), deleted);
        Ok(Proven { value, evidence })
    }

    /// The outcome of an earlier request, or `None` if most nodes know of none: it hasn't landed,
    /// or its block has been pruned.
    #[tasks::boxed]
    pub async fn outcome(&self, id: RequestId) -> Result<Option<Proven<Outcome>>, Error> {
        self.core.outcome(id).await
    }
}

impl Core {
    pub(crate) async fn outcome(&self, id: RequestId) -> Result<Option<Proven<Outcome>>, Error> {
        let patience = self.reads.at_least(self.options.read_patience);
        match self.race(patience, |node| self.look_up(node, id)).await {
            Err(Error::Refused(problem)) if problem.code == Code::NotFound => Ok(None),
            found => found.map(Some),
        }
    }

    /// Asks all nodes at once. Each keeps other blocks, so a single one may have the outcome.
    async fn outcome_at_any_node(&self, id: RequestId) -> Option<Proven<Outcome>> {
        let ask = |node| timeout(self.reads.at_least(SEARCH_PATIENCE), self.look_up(node, id));
        let answers = FuturesUnordered::from_iter((0..self.transport.nodes()).map(ask));
        answers.filter_map(|answer| future::ready(answer.ok().and_then(Result::ok))).next().await
    }

    async fn look_up(&self, node: usize, id: RequestId) -> Result<Proven<Outcome>, Failure> {
        let call = Lookup { min_height: self.heads.floor(), id };
        let proof = self.transport.call(node, &call).await?.only().await?;
        let Proven { value, evidence } = self.check_outcomes(node, &proof).await?;
        let found = value.into_iter().find(|(proven, _)| *proven == id);
        let (_, value) = found.ok_or_else(|| Failure::lied("another request's outcome"))?;
        Ok(Proven { value, evidence })
    }
}
