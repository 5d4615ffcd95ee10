//! Calls to Quay that are tried until the run ends, and written to the record.

use std::time::Duration;

use audit::record::{Answer, Entry, Proof, Read, Submission};
use quay_client::wire::{Code, MAX_BATCH};
use quay_client::{Error, Evidence};
use quay_state::{Action, Amount, Blob, Fate, Key, Outcome, Rejection, Request, codec};
use serde::de::DeserializeOwned;

use super::{Users, records::Intent};
use crate::bench::clock::now_ms;

/// Rows with their proofs, well inside the limit on one answer.
const ROWS_A_READ: usize = MAX_BATCH / 4;

impl Users {
    /// The request's outcome, or nothing if it is in no block that the user knows of.
    pub(super) async fn submit(&self, intent: Intent, request: Request) -> Option<Outcome> {
        self.submit_once(intent, request).await.ok()
    }

    /// Opens an address that has been paid, so its owner tries again whenever Quay says to.
    pub(super) async fn open_address(&self, mut intent: Intent, rank: usize, opening: Action) {
        let sign = || self.signer(rank).sign(Amount::ZERO, opening.clone());
        while let Err(Some(pause)) = self.submit_once(intent, sign()).await {
            tokio::time::sleep(pause).await;
            intent.due_ms = now_ms();
        }
    }

    /// The request's outcome, or else when to try again if Quay was overloaded.
    async fn submit_once(
        &self,
        intent: Intent,
        request: Request,
    ) -> Result<Outcome, Option<Duration>> {
        let answer = match self.insist(|| self.client.quay.submit(request.clone())).await {
            Ok(proven) => Answer::Confirmed {
                outcome: proven.value,
                height: proven.evidence.height,
                proof: proof(&proven.evidence),
            },
            Err(Error::Rejected(rejection) | Error::Held(rejection)) => Answer::Rejected(rejection),
            Err(Error::Expired(_)) => {
                Answer::Rejected(Rejection::Expired { expiry_s: request.expiry_s })
            }
            Err(Error::Undetermined(Fate::NonceSpent)) => {
                Answer::Rejected(Rejection::NonceSpent { nonce: request.nonce })
            }
            Err(error) => Answer::Failed(error.to_string()),
        };
        let outcome = match &answer {
            Answer::Confirmed { outcome, .. } => Ok(outcome.clone()),
            Answer::Rejected(Rejection::Overloaded { retry_seconds }) => {
                Err(Some(Duration::from_secs((*retry_seconds).into())))
            }
            Answer::Rejected(_) | Answer::Failed(_) => Err(None),
        };
        let Intent { due_ms, hostile } = intent;
        if outcome.is_ok() && !hostile {
            self.confirmed.add(request.clone());
            self.lateness.confirming.note(now_ms().saturating_sub(due_ms) as f64);
        }
        if let Action::Transfer { to, .. } = request.action
            && self.scenario.crowd.wallets > 0
            && outcome.as_ref().is_ok_and(Outcome::is_accepted)
        {
            self.payments.lock().extend([request.account, to].map(|side| (side, request.id())));
        }
        let submission = Submission { due_ms, ended_ms: now_ms(), hostile, request, answer };
        self.recorder.write(&Entry::Submission(submission));
        outcome
    }

    /// The rows' values, if an answer came.
    pub(super) async fn read(
        &self,
        due_ms: Option<u64>,
        keys: Vec<Blob>,
    ) -> Option<Vec<Option<Blob>>> {
        let sent_ms = now_ms();
        let proven = self.insist(|| self.client.quay.read_encoded(keys.clone())).await;
        let is_shed = matches!(&proven, Err(Error::Refused(it)) if it.code == Code::Overloaded);
        let proven = proven.ok();
        let rows = proven.as_ref().map(|proven| proven.value.clone());
        let answer = proven.map(|proven| (proof(&proven.evidence), proven.value));
        self.recorder.write(&Entry::Read(Read {
            due_ms,
            sent_ms,
            ended_ms: now_ms(),
            keys,
            answer,
            is_shed,
        }));
        rows
    }

    /// Any number of rows of one table. It fails unless all can be read, so `None` is proof of absence.
    pub(super) async fn read_rows<V: DeserializeOwned>(
        &self,
        keys: &[Key<V>],
    ) -> Option<Vec<Option<V>>> {
        let read_some = async |keys: &[Key<V>]| {
            self.read(None, keys.iter().map(|key| key.bytes().clone()).collect()).await
        };
        let rows =
            futures::future::join_all(Vec::from_iter(keys.chunks(ROWS_A_READ).map(read_some)));
        let rows: Vec<_> = rows.await.into_iter().collect::<Option<_>>()?;
        let decode = |row: Option<Blob>| row.as_deref().map(codec::decode).transpose().ok();
        rows.into_iter().flatten().map(decode).collect()
    }

    async fn insist<T, F>(&self, call: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        loop {
            match self.stop.run_until_cancelled(call()).await {
                None => return Err(Error::Unavailable("the run ended".to_owned())),
                Some(Err(Error::Unavailable(_))) => {}
                Some(Err(Error::Fork(fork))) => {
                    self.forked.call_once(|| self.recorder.write(&Entry::Fork(fork.to_string())));
                    return Err(Error::Fork(fork));
                }
                Some(answer) => return answer,
            }
        }
    }
}

fn proof(evidence: &Evidence) -> Proof {
    Proof { height: evidence.head.header.height, header: evidence.head.header.digest() }
}
