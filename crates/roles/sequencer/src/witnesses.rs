//! Asks the other members which blocks they hold, before a sequencer that has started votes.
//!
//! One certified header from anyone proves its block. Silence proves nothing, so no member is waited
//! for: it is [`consensus::rejoin::Memory`] that holds back a sequencer with an old or empty disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::{Router, body::Bytes, routing::post};
use consensus::rejoin::Witnesses;
use consensus::{Epochs, Finality};
use futures::{FutureExt, future};
use parking_lot::Mutex;
use quay_client::Client;
use quay_client::wire::{self, Call, Show};
use quay_proof::CertifiedHeader;
use quay_state::QuayHeight;
use replica::Replica;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::handover_gossip::{self, HandoverGossip};
use crate::{blocks, bridge};

/// How long a member may take to answer.
const PATIENCE: Duration = Duration::from_secs(5);

/// The newest block that anyone has proved to this sequencer unasked. It doesn't know where relays
/// and lenders are, nor operators that have moved or joined since its backup, but they know where it is.
#[derive(Clone, Default)]
pub(crate) struct Shown(Arc<Mutex<Option<CertifiedHeader>>>);

impl Shown {
    /// Takes [`Show`] until the sequencer has rejoined.
    pub(crate) fn route(self, gossip: HandoverGossip) -> Router {
        let hear = move |body: Bytes| {
            let has_rejoined = gossip.chain.status().borrow().has_rejoined();
            if !has_rejoined && let Ok(Show { handovers, head }) = wire::decode_call(&body) {
                gossip.hear(&handovers);
                self.add(head, &gossip.replica);
            }
            future::ready(wire::frames(&[()]))
        };
        Router::new().route(Show::PATH, post(hear))
    }

    fn add(&self, head: CertifiedHeader, replica: &Replica) {
        let rank = |it: &CertifiedHeader| (it.certificate.epoch, it.header.height);
        let mut newest = self.0.lock();
        if newest.as_ref().map(rank) < Some(rank(&head))
            && head.verify(&*replica.succession()).is_ok()
        {
            *newest = Some(head);
        }
    }
}

#[derive(Clone)]
struct Members {
    shown: Shown,
    config: Option<bridge::Config>,
    replica: Replica,
    epochs: Epochs,
}

/// The sequencers and operators, which are called from the runtime `calls`.
pub(crate) fn members(
    config: Option<&bridge::Config>,
    replica: &Replica,
    epochs: &Epochs,
    (shown, calls): (Shown, &Handle),
) -> Witnesses {
    let (config, replica, epochs) = (config.cloned(), replica.clone(), epochs.clone());
    let (members, calls) = (Members { shown, config, replica, epochs }, calls.clone());
    Arc::new(move || {
        let asking = calls.spawn(members.clone().ask());
        // Only a runtime that is stopping loses a task, and that must not pass for an answer.
        async move {
            let Ok(shown) = asking.await else { return future::pending().await };
            shown
        }
        .boxed()
    })
}

impl Members {
    /// The certificates of their newest blocks, newest first.
    async fn ask(self) -> Vec<Finality> {
        let clients = self.clients(self.urls());
        let answers = future::join_all(clients.iter().map(|it| self.ask_one(it))).await;
        let unasked = self.shown.0.lock().clone();
        let mut heads = Vec::from_iter(answers.into_iter().chain([unasked]).flatten());
        heads.sort_by_key(|head| std::cmp::Reverse(head.header.height));
        heads.iter().map(|it| blocks::finality(it.header.digest(), &it.certificate)).collect()
    }

    /// One member's newest header, if it has one and gives a true answer.
    async fn ask_one(&self, client: &Client) -> Option<CertifiedHeader> {
        let newest = timeout(PATIENCE, client.newest_held()).await;
        let (Self { replica, epochs, .. }, shown) = (self.clone(), client.succession());
        if shown.epoch() > replica.succession().epoch() {
            // This ends the engine's epoch, and it asks again in the next.
            let learn = move || {
                replica.learn(shown.since(0))?;
                handover_gossip::align(&epochs, &replica)
            };
            tokio::task::spawn_blocking(learn).await.ok()?.ok()?;
        }
        newest.ok()?.ok()?
    }

    /// The sequencers' APIs and the operators', as configured and as Quay last recorded them.
    fn urls(&self) -> BTreeSet<String> {
        let Some(config) = &self.config else { return BTreeSet::new() };
        let mut sequencers = config.sequencer_urls.clone();
        for successor in self.replica.succession().successors() {
            if let Some(url) = sequencers.get_mut(usize::from(successor.seat.0)) {
                url.clone_from(&successor.url);
            }
        }
        let head = self.replica.head();
        let told = head.state().operators.iter().filter_map(|(_, operator)| operator.url.clone());
        let operators = config.operator_urls.iter().cloned().chain(told);
        sequencers.into_iter().chain(operators).collect()
    }

    /// A client for each, so that nothing that one member says spoils another's answer.
    fn clients(&self, urls: BTreeSet<String>) -> Vec<Client> {
        let client = |url| {
            let client = Client::new(self.replica.network().clone(), [url]).ok()?;
            client.resume(self.replica.succession().since(0), QuayHeight::GENESIS).ok()?;
            Some(client)
        };
        urls.into_iter().filter_map(client).collect()
    }
}
