//! Carrying duties out. Each runs as a task of its own, so a slow peer delays no other.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use backon::Retryable;
use bitcoin::{Amount, Transaction, Txid};
use cosigner::Peers;
use node_runtime::{Counter, retry};
use parking_lot::Mutex;
use quay_state::{
    Outcome, Signer,
    bridge::{Approval, BridgeAction, UnsweepId},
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

struct Shared {
    replica: Replica,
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
                tokio::spawn(async move { shared.request(action).await });
            }
            Duty::Send(transactions) => {
                self.spawn(async move { send(&shared.keelchain, &transactions).await })
            }
            Duty::SendPackage(package) => {
                self.spawn(async move { Ok(shared.keelchain.send_package(&*package).await?) });
            }
            Duty::SendSealed { approval, draft, claim } => {
                let head = head.clone();
                self.spawn(async move { shared.send_sealed(&head, approval, *draft, claim).await });
            }
            Duty::StoreUnsweep { unsweep, operator, draft } => {
                let head = head.clone();
                self.spawn(async move {
                    shared.store_unsweep(&head, (unsweep, operator), *draft).await
                });
            }
        }
    }

    fn spawn(&self, send: impl Future<Output = anyhow::Result<()>> + Send + 'static) {
        let Ok(place) = self.0.sends.clone().try_acquire_owned() else { return };
        let failed = self.0.sends_failed.clone();
        tokio::spawn(async move {
            if let Err(error) = send.await {
                tracing::debug!(error = format!("{error:#}"), "a send failed");
                failed.inc();
            }
            drop(place);
        });
    }
}

/// Sends them all, and returns the first refusal.
pub(super) async fn send(
    keelchain: &keel_client::Client,
    transactions: &[Transaction],
) -> anyhow::Result<()> {
    let mut outcomes = Vec::new();
    for transactions in transactions.chunks(CALL_ITEMS) {
        outcomes.extend(keelchain.send_all(transactions).await?);
    }
    Ok(outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))?)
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
    ) -> anyhow::Result<()> {
        let txid = draft.txid();
        let kept = self.sealed.lock().iter().find(|(id, _)| *id == txid).map(|(_, it)| it.clone());
        let sealed = match kept {
            Some(sealed) => sealed,
            None if !self.sealing.lock().insert(txid) => return Ok(()),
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
        Ok(())
    }

    async fn store_unsweep(
        &self,
        head: &Head,
        (unsweep, operator): (UnsweepId, OperatorId),
        draft: Draft,
    ) -> anyhow::Result<()> {
        let (approval, txid) = (Approval::Unsweep { unsweep, operator }, draft.txid());
        if !self.sealing.lock().insert(txid) {
            return Ok(());
        }
        let sealed = self.sequencers.seal_drafts(head, approval, vec![draft]).await;
        self.sealing.lock().remove(&txid);
        let draft = sealed?.pop().context("no draft came back")?;
        let action = head.state().store_unsweep_request((unsweep, operator), &draft);
        let action = action.context("Quay has no key for this operator")?;
        self.pending.lock().push(action.clone());
        self.request(action).await;
        Ok(())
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
