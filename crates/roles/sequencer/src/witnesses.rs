//! Asks the other members which blocks they hold, before a sequencer that has started votes.
//!
//! One certified header from anyone proves its block. Sequencers that all come back on old images of
//! their disks can't tell that from a power cut, so they also wait to hear from somebody who could,
//! and from Keelchain: see [`Members::lack`] and `journal/old-images.md`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::{Router, body::Bytes, routing::post};
use consensus::rejoin::{Testimony, Witnesses};
use consensus::{Epochs, Lack};
use futures::{
    FutureExt, StreamExt,
    future::{self, Either},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use quay_client::Client;
use quay_client::wire::{self, Call, Show};
use quay_proof::CertifiedHeader;
use quay_state::bridge::{OperatorStatus, Trace};
use quay_state::{QuayHeight, State};
use replica::Replica;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::comparison::trace_beyond;
use crate::handover_gossip::{self, HandoverGossip};
use crate::original::Consent;
use crate::{blocks, bridge};

/// How long a member may take to answer.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long a sequencer that has just answered may take to show that it is ready.
const READY_PATIENCE: Duration = Duration::from_secs(1);
/// How much longer the other members get, once enough sequencers have shown that they are running.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(200);
/// An operator whose newest block is this much older than a sequencer's was not following at the end.
const LEVEL_MS: u64 = 5_000;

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

/// Whether any operator may have sent Quay a request. The account that shows one can be deleted.
fn has_an_operator_run(state: &State) -> bool {
    let mut accounts = state.operators.iter().filter_map(|(_, it)| state.accounts.get(&it.account));
    !state.deleted_accounts.is_empty() || accounts.any(|it| it.nonces.highest().is_some())
}

/// The epoch and view that a head has reached.
fn round(head: &Option<CertifiedHeader>) -> (u64, u64) {
    match head {
        Some(it) if it.header.successor.is_some() => (it.certificate.epoch + 1, 0),
        Some(it) => (it.certificate.epoch, it.certificate.view),
        None => (0, 0),
    }
}

/// A member's answer.
struct Held {
    client: Client,
    /// Its newest header, unless it is at the genesis.
    head: Option<CertifiedHeader>,
}

/// Whether a sequencer has caught up, which it must have to answer a read.
async fn is_running(sequencer: &Held) -> bool {
    matches!(timeout(READY_PATIENCE, sequencer.client.head()).await, Ok(Ok(_)))
}

#[derive(Clone)]
struct Members {
    shown: Shown,
    consent: Consent,
    config: Option<bridge::Config>,
    keelchain: Option<keel_client::Client>,
    replica: Replica,
    epochs: Epochs,
    peers_needed: usize,
}

/// The sequencers and operators, which are called from the runtime `calls`.
pub(crate) fn members(
    config: Option<&bridge::Config>,
    replica: &Replica,
    engine: &consensus::Config,
    (shown, consent, calls): (Shown, Consent, &Handle),
) -> Witnesses {
    let (config, replica, epochs) = (config.cloned(), replica.clone(), engine.epochs.clone());
    let peers_needed = engine.member.committee.intact_peers_needed();
    let keelchain = config
        .as_ref()
        .map(|it| keel_client::Client::new(&it.keelchain_url).with_timeout(PATIENCE));
    let members = Members { shown, consent, config, keelchain, replica, epochs, peers_needed };
    let calls = calls.clone();
    Arc::new(move |proven| {
        let asking = calls.spawn(members.clone().ask(proven));
        // Only a runtime that is stopping loses a task, and that must not pass for an answer.
        async move {
            let Ok(shown) = asking.await else { return future::pending().await };
            shown
        }
        .boxed()
    })
}

impl Members {
    /// Peers that are running make up for every other member, so a node that finds enough of them waits
    /// only briefly for members that are paused or cut off.
    async fn ask(self, proven: (u64, u64)) -> Testimony {
        let by_running_peers = async {
            let running = self.running_peers().await;
            sleep(STRAGGLER_PATIENCE).await;
            self.testimony(running, None)
        };
        tokio::select! {
            biased;
            testimony = self.ask_all(proven) => testimony,
            testimony = by_running_peers => testimony,
        }
    }

    /// The answers of enough sequencers that [are running](Self::are_running). It stays pending
    /// while there are too few.
    async fn running_peers(&self) -> Vec<Held> {
        let ask = async |url| {
            let held = self.ask_one(url).await?;
            is_running(&held).await.then_some(held)
        };
        let answers = FuturesUnordered::from_iter(self.sequencer_urls().into_iter().map(ask));
        let needed = self.peers_needed.max(1);
        let running: Vec<_> = answers.filter_map(future::ready).take(needed).collect().await;
        if running.len() == needed { running } else { future::pending().await }
    }

    async fn ask_all(&self, proven: (u64, u64)) -> Testimony {
        // Read first, so that a member which the owner started before consenting is asked.
        let is_excused = self.config.is_none() || self.consent.is_given();
        let (sequencers, operators, former) = tokio::join!(
            self.ask_each(self.sequencer_urls()),
            self.ask_each(self.operator_urls(true)),
            self.ask_each(self.operator_urls(false)),
        );
        let lack = if is_excused { None } else { self.lack(&sequencers, &operators, proven).await };
        self.testimony([sequencers, operators, former].into_iter().flatten().flatten(), lack)
    }

    fn testimony(&self, answers: impl IntoIterator<Item = Held>, lack: Option<Lack>) -> Testimony {
        let unasked = self.shown.0.lock().clone();
        let mut heads = Vec::from_iter(answers.into_iter().filter_map(|it| it.head).chain(unasked));
        heads.sort_by_key(|head| std::cmp::Reverse(head.header.height));
        let newest = heads.iter().map(|it| blocks::finality(it.header.digest(), &it.certificate));
        Testimony { newest: newest.collect(), lack }
    }

    /// What it still takes to rule out a later block. Peers that are running make up for all of it.
    async fn lack(
        &self,
        sequencers: &[Option<Held>],
        operators: &[Option<Held>],
        proven: (u64, u64),
    ) -> Option<Lack> {
        let is_enough = self.is_enough(sequencers, operators, proven);
        let lack = self.compare_with_keelchain(proven).map(|lack| match lack {
            None | Some(Lack::Comparison) if !is_enough => Some(Lack::Witness),
            lack => lack,
        });
        match future::select(pin!(lack), pin!(self.are_running(sequencers))).await {
            Either::Left((None, _)) | Either::Right((true, _)) => None,
            Either::Left((lack, are_running)) => {
                if are_running.await {
                    None
                } else {
                    lack
                }
            }
            Either::Right((false, lack)) => lack.await,
        }
    }

    /// Looks on Keelchain for a transaction that took a block which this node lacks.
    async fn compare_with_keelchain(&self, proven: (u64, u64)) -> Option<Lack> {
        let keelchain = self.keelchain.as_ref()?;
        let own = Some(self.replica.head()).filter(|it| it.state().has_bridge())?;
        // Its last blocks may approve what Keelchain shows.
        if round(&own.certified()) < proven {
            return Some(Lack::Comparison);
        }
        match trace_beyond(own.state(), keelchain).await {
            Ok(None) => None,
            Ok(Some(Trace::Commitment(says))) => {
                Some(Lack::CommittedBlock(says.height.saturating_add(1)))
            }
            Ok(Some(Trace::Spend)) => Some(Lack::Approval),
            Err(_) => Some(Lack::Comparison),
        }
    }

    /// Whether those who have answered would know of a later block. Only one operator is sure to be
    /// honest and live, so one that kept up is enough. Failing that, it takes all who could know.
    fn is_enough(
        &self,
        sequencers: &[Option<Held>],
        operators: &[Option<Held>],
        proven: (u64, u64),
    ) -> bool {
        let time_ms =
            |head: &Option<CertifiedHeader>| head.as_ref().map_or(0, |it| it.header.time_ms);
        let own = self.replica.head();
        let peers_ms = sequencers.iter().flatten().map(|it| time_ms(&it.head));
        let newest_ms = peers_ms.fold(time_ms(&own.certified()), u64::max);
        // A replica that is still executing its last blocks would make a stale operator look level,
        // or the bridge look new.
        let executed = round(&own.certified());
        let is_new = !has_an_operator_run(own.state());
        let all_answer = |members: &[Option<Held>]| members.iter().all(Option::is_some);
        let is_level = |it: &Held| {
            round(&it.head).max(executed) >= proven && time_ms(&it.head) + LEVEL_MS >= newest_ms
        };
        operators.iter().flatten().any(is_level)
            || (all_answer(sequencers) && (all_answer(operators) || is_new && executed >= proven))
    }

    /// Whether enough of them are caught up to include an honest signer of every block.
    async fn are_running(&self, sequencers: &[Option<Held>]) -> bool {
        let running = future::join_all(sequencers.iter().flatten().map(is_running)).await;
        running.into_iter().filter(|it| *it).count() >= self.peers_needed
    }

    async fn ask_each(&self, urls: Vec<String>) -> Vec<Option<Held>> {
        future::join_all(urls.into_iter().map(|url| self.ask_one(url))).await
    }

    /// One member's answer, if it gives a true one. Each has a client of its own, so that nothing that
    /// one says spoils another's answer.
    async fn ask_one(&self, url: String) -> Option<Held> {
        let client = Client::new(self.replica.network().clone(), [url]).ok()?;
        client.resume(self.replica.succession().since(0), QuayHeight::GENESIS).ok()?;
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
        Some(Held { client, head: newest.ok()?.ok()? })
    }

    /// The sequencers' APIs, as configured or as Quay last recorded them.
    fn sequencer_urls(&self) -> Vec<String> {
        let mut urls = Vec::from_iter(self.config.iter().flat_map(|it| it.sequencer_urls.clone()));
        for successor in self.replica.succession().successors() {
            if let Some(url) = urls.get_mut(usize::from(successor.seat.0)) {
                url.clone_from(&successor.url);
            }
        }
        urls
    }

    /// The same for the operators that still have duties, or for the rest.
    fn operator_urls(&self, have_duties: bool) -> Vec<String> {
        let (Some(config), head) = (&self.config, self.replica.head()) else { return Vec::new() };
        let operators = head.state().operators.iter().filter(|(_, it)| {
            have_duties == (!it.ejected && it.operator_status != OperatorStatus::Gone)
        });
        let urls = operators
            .filter_map(|(id, it)| it.url.as_ref().or(config.operator_urls.get(usize::from(id.0))));
        urls.cloned().collect()
    }
}
