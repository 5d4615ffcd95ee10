//! Carrying duties out. Each runs as a task of its own, so a slow peer delays no other.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use backon::Retryable;
use bitcoin::{Amount, OutPoint, Transaction, Txid};
use cosigner::Peers;
use node_runtime::{Counter, Monitor, retry};
use parking_lot::Mutex;
use quay_state::{
    Outcome, Signer,
    bridge::{Approval, BridgeAction, UnsweepId},
    codec,
};
use replica::{Head, Replica};
use tokio::sync::{Notify, Semaphore};
use tx_graph::{Draft, OperatorId};

use super::{Node, accounting, standing::Standing};
use crate::Duty;

/// Sends beyond this many at once are dropped. They come up again.
const SENDS_MAX: usize = 256;
/// Sealed transactions are kept so that one that is evicted goes back at once, without Quay.
const SEALED_KEPT: usize = 256;
/// Keeps each call short, when there are thousands of Vetoes.
const CALL_ITEMS: usize = 500;
/// How long a refused request, or a seal that failed, is left alone.
const COOL_DOWN: Duration = Duration::from_millis(100);

pub(super) struct Performer(Arc<Shared>);

enum Attempt {
    Made,
    /// An earlier one is still under way, so this says nothing of whether the duty works.
    Skipped,
}

struct Shared {
    replica: Replica,
    monitor: Monitor,
    quay: quay_client::Client,
    signer: Arc<Signer>,
    keelchain: keel_client::Client,
    sequencers: Peers,
    standing: Standing,
    /// The operator makes one request at a time about each batch, lot or tree, which bounds this.
    pending: Mutex<Vec<BridgeAction>>,
    answered: Notify,
    sends: Arc<Semaphore>,
    sealing: Mutex<HashSet<Txid>>,
    sealed: Mutex<VecDeque<(Txid, Transaction)>>,
    requests_accepted: Counter,
    requests_refused: Counter,
    sends_failed: Counter,
}

impl Performer {
    pub(super) fn new(node: &Node) -> Self {
        let counter = |name, help| node.monitor.metrics().counter(name, help);
        Self(Arc::new(Shared {
            replica: node.replica.clone(),
            monitor: node.monitor.clone(),
            quay: node.quay.clone(),
            signer: node.signer.clone(),
            keelchain: node.keelchain.clone(),
            sequencers: node.sequencers.clone(),
            standing: node.standing.clone(),
            pending: Mutex::default(),
            answered: Notify::new(),
            sends: Arc::new(Semaphore::new(SENDS_MAX)),
            sealing: Mutex::default(),
            sealed: Mutex::default(),
            requests_accepted: counter("operator_requests_accepted", "Requests that Quay accepted"),
            requests_refused: counter("operator_requests_refused", "Requests that Quay refused"),
            sends_failed: counter("operator_sends_failed", "Seals and sends that failed"),
        }))
    }

    /// The requests that the replica may not show yet.
    pub(super) fn pending(&self) -> Vec<BridgeAction> {
        self.0.pending.lock().clone()
    }

    /// The transactions whose seals it has kept.
    pub(super) fn sealed(&self) -> Vec<Txid> {
        self.0.sealed.lock().iter().map(|(txid, _)| *txid).collect()
    }

    /// Waits for a request to leave [`Self::pending`].
    pub(super) async fn answered(&self) {
        self.0.answered.notified().await;
    }

    /// Starts `duty` in a task. `head` is the Quay block that the duty was decided on.
    pub(super) fn perform(&self, duty: Duty, head: &Head) {
        let shared = self.0.clone();
        match duty {
            Duty::Request(action) => {
                shared.pending.lock().push(action.clone());
                node_runtime::spawn(async move { shared.request(action).await });
            }
            Duty::Send(transactions) => {
                let piece = first_input(&transactions);
                self.spawn("sending a transaction", piece, async move {
                    send(&shared.keelchain, &transactions).await?;
                    Ok(Attempt::Made)
                })
            }
            Duty::SendPackage(package) => {
                self.spawn("sending a package", first_input(&*package), async move {
                    shared.keelchain.send_package(&*package).await?;
                    Ok(Attempt::Made)
                });
            }
            Duty::SendSealed { approval, draft, claim } => {
                let head = head.clone();
                self.spawn("sending a sealed transaction", draft.txid(), async move {
                    shared.send_sealed(&head, approval, *draft, claim).await
                });
            }
            Duty::StoreUnsweep { unsweep, operator, draft } => {
                let head = head.clone();
                self.spawn("sealing an Unsweep", draft.txid(), async move {
                    shared.store_unsweep(&head, (unsweep, operator), *draft).await
                });
            }
        }
    }

    fn spawn(
        &self,
        duty: &'static str,
        piece: impl std::hash::Hash + Send + 'static,
        send: impl Future<Output = anyhow::Result<Attempt>> + Send + 'static,
    ) {
        let Ok(place) = self.0.sends.clone().try_acquire_owned() else { return };
        let shared = self.0.clone();
        node_runtime::spawn(async move {
            match send.await {
                Ok(Attempt::Skipped) => {}
                Ok(Attempt::Made) => _ = shared.monitor.note_attempt(duty, piece, anyhow::Ok(())),
                Err(error) => {
                    tracing::debug!(error = format!("{error:#}"), "a send failed");
                    shared.sends_failed.inc();
                    let is_usual = error.downcast_ref().is_some_and(keel_client::Error::is_usual);
                    shared.monitor.note_attempt(
                        duty,
                        piece,
                        if is_usual { Ok(()) } else { Err(error) },
                    );
                }
            }
            drop(place);
        });
    }
}

/// Sends them all, and returns the first refusal that is not a usual one, or else the first.
pub(super) async fn send(
    keelchain: &keel_client::Client,
    transactions: &[Transaction],
) -> Result<(), keel_client::Error> {
    let mut outcomes = Vec::new();
    for transactions in transactions.chunks(CALL_ITEMS) {
        outcomes.extend(keelchain.send_all(transactions).await?);
    }
    let errors = outcomes.into_iter().filter_map(Result::err);
    errors.min_by_key(keel_client::Error::is_usual).map_or(Ok(()), Err)
}

/// What stays the same when a transaction is sent again at another fee.
fn first_input(transactions: &[Transaction]) -> Option<OutPoint> {
    Some(transactions.first()?.input.first()?.previous_output)
}

/// The name of a request's variant, without its fields.
fn kind_of(action: &BridgeAction) -> String {
    format!("{action:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

impl Shared {
    /// Signs a request once, and resends it until it has an outcome. Its coins stay reserved until
    /// then.
    async fn request(&self, action: BridgeAction) {
        let request = self.signer.sign(Amount::ZERO, action.clone().into());
        let submit = (|| self.quay.submit(request.clone())).retry(retry::every(COOL_DOWN));
        let answer = submit.when(|it| matches!(it, quay_client::Error::Unavailable { .. })).await;
        if let Ok(proven) = &answer {
            let mut heads = self.replica.watch();
            let _ = heads.wait_for(|head| head.height() >= proven.evidence.height).await;
        }
        let answer = answer.map(|proven| proven.value);
        tracing::debug!(?action, ?answer, "asked Quay");
        let verdict = match &answer {
            Ok(Outcome::Refused(refusal)) => Err(format!("{}: {refusal}", kind_of(&action))),
            Ok(_) => Ok(()),
            Err(error) => Err(format!("{}: {error}", kind_of(&action))),
        };
        self.monitor.note_attempt("asking Quay", codec::encode(&action), verdict);
        if let Ok(Outcome::Accepted { .. }) = answer {
            self.requests_accepted.inc();
            accounting::log_accepted(&action);
        } else {
            self.requests_refused.inc();
            tokio::time::sleep(COOL_DOWN).await;
        }
        self.pending.lock().retain(|other| *other != action);
        self.answered.notify_one();
    }

    async fn send_sealed(
        &self,
        head: &Head,
        approval: Approval,
        draft: Draft,
        claim: Option<Transaction>,
    ) -> anyhow::Result<Attempt> {
        let txid = draft.txid();
        let kept = self.sealed.lock().iter().find(|(id, _)| *id == txid).map(|(_, it)| it.clone());
        let sealed = match kept {
            Some(sealed) => sealed,
            None if !self.sealing.lock().insert(txid) => return Ok(Attempt::Skipped),
            None => {
                let sealed = self.seal(head, approval, draft).await;
                if sealed.is_err() {
                    tokio::time::sleep(COOL_DOWN).await;
                }
                self.sealing.lock().remove(&txid);
                sealed?
            }
        };
        match claim {
            Some(claim) => self.keelchain.send_package(&[claim, sealed]).await?,
            None => _ = self.keelchain.send(&sealed).await?,
        }
        tracing::debug!(?approval, "sent");
        Ok(Attempt::Made)
    }

    async fn store_unsweep(
        &self,
        head: &Head,
        (unsweep, operator): (UnsweepId, OperatorId),
        draft: Draft,
    ) -> anyhow::Result<Attempt> {
        let (approval, txid) = (Approval::Unsweep { unsweep, operator }, draft.txid());
        if !self.sealing.lock().insert(txid) {
            return Ok(Attempt::Skipped);
        }
        let sealed = self.sequencers.seal_drafts(head, approval, vec![draft]).await;
        self.sealing.lock().remove(&txid);
        let draft = sealed?.pop().context("no draft came back")?;
        let action = head.state().store_unsweep_request((unsweep, operator), &draft);
        let action = action.context("Quay has no key for this operator")?;
        self.pending.lock().push(action.clone());
        self.request(action).await;
        Ok(Attempt::Made)
    }

    async fn seal(
        &self,
        head: &Head,
        approval: Approval,
        draft: Draft,
    ) -> anyhow::Result<Transaction> {
        let txid = draft.txid();
        let mut drafts = self.sequencers.seal_drafts(head, approval, vec![draft]).await?;
        let transaction = drafts.pop().context("no draft came back")?.finish()?;
        if matches!(approval, Approval::Release { .. }) {
            self.standing.keep_release(transaction.clone());
        }
        let mut sealed = self.sealed.lock();
        sealed.truncate(SEALED_KEPT - 1);
        sealed.push_front((txid, transaction.clone()));
        Ok(transaction)
    }
}
