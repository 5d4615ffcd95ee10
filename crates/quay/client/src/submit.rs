//! Sending requests, and asking what came of them.

use std::sync::atomic::Ordering;

use quay_state::{
    AccountId, Action, Amount, MAX_REQUEST_BYTES, Outcome, Rejection, Request, RequestId, Signer,
};

use crate::client::now_micros;
use crate::error::Failure;
use crate::shared::Core;
use crate::submitter::{Answer, Pending};
use crate::wire::{Code, Lookup};
use crate::{Client, Error, Proven};

impl Client {
    /// Pays `amount` to `to`, at the network's fee. To be able to try again after
    /// [`Error::Unavailable`], sign the request yourself and [`submit`](Self::submit) it.
    pub async fn transfer(&self, from: &Signer, to: AccountId, amount: Amount) -> Answer {
        self.submit(from.sign(self.network().fee, Action::transfer(to, amount))).await
    }

    /// Sends a request, again and to other nodes if need be, until it is confirmed. Sending one
    /// that has landed already is safe, and returns its first outcome.
    pub async fn submit(&self, request: Request) -> Answer {
        let size_bytes = request.size_bytes();
        if size_bytes > MAX_REQUEST_BYTES {
            return Err(Error::Rejected(Rejection::TooLarge { size_bytes }));
        }
        let (pending, answer) = Pending::new(request);
        self.outbox.send(pending).await.map_err(|_| Error::stopped())?;
        let answer = answer.await.map_err(|_| Error::stopped())?;
        if matches!(answer, Err(Error::Rejected(Rejection::NonceSpent { .. }))) {
            self.core.least_nonce.fetch_max(now_micros(), Ordering::Relaxed);
        }
        answer
    }

    /// The outcome of an earlier request, or `None` if most nodes know of none: it hasn't landed,
    /// or its block has been pruned.
    pub async fn outcome(&self, id: RequestId) -> Result<Option<Proven<Outcome>>, Error> {
        self.core.outcome(id).await
    }
}

impl Core {
    pub(crate) async fn outcome(&self, id: RequestId) -> Result<Option<Proven<Outcome>>, Error> {
        let call = &Lookup { min_height: self.heads.floor(), id };
        let look_up = |node| async move {
            let proof = self.transport.call(node, call).await?.only().await?;
            let Proven { value, evidence } = self.check_outcomes(node, &proof).await?;
            let found = value.into_iter().find(|(proven, _)| *proven == id);
            let (_, value) = found.ok_or_else(|| Failure::lied("another request's outcome"))?;
            Ok(Proven { value, evidence })
        };
        match self.race(self.reads.at_least(self.options.read_patience), look_up).await {
            Err(Error::Refused(problem)) if problem.code == Code::NotFound => Ok(None),
            found => found.map(Some),
        }
    }
}
