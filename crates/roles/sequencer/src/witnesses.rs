//! Asks the other members which blocks they hold, before a sequencer that has started votes.
//!
//! Among themselves, sequencers with old or empty disks can't tell that blocks are missing.
//! Operators follow Quay too, though, and one certified header from anyone proves its block.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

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
use tokio::time::{Instant, sleep, timeout};

use crate::handover_gossip::{self, HandoverGossip};
use crate::{blocks, bridge};

/// How long a member may take to answer, and how long a sequencer waits for operators that it hasn't
/// heard. After that it goes on, or absent operators could stop Quay.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long block 1 waits for the other operators, if only some have said that they hold no block.
const FOUNDING_PATIENCE: Duration = Duration::from_secs(30);
/// A devnet waits for operators that no answer tells of only once its newest block is this old.
const RECENT: Duration = Duration::from_secs(600);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The newest block that anyone has proved to this sequencer unasked. An old disk doesn't have the
/// addresses of operators that have moved or joined since, but they have this one's.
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

/// What one round of asking has shown.
#[derive(Clone, Copy)]
struct Heard {
    /// How many answered.
    operators: usize,
    silent_operators: usize,
    /// Whether nobody holds a block.
    is_founding: bool,
    /// Whether the coins are only for tests.
    is_devnet: bool,
    /// Of the newest block that anyone holds.
    block_age: Duration,
    /// Whether that block is above any that the first round showed.
    has_grown: bool,
}

impl Heard {
    fn is_enough_after(self, waited: Duration) -> bool {
        let (has_any, has_all) = (self.operators > 0, self.silent_operators == 0);
        if self.is_founding {
            // Silence doesn't say that there is no block 1. Nor do the founders, if they have lost
            // their disks too, so operators that have joined since get time to call.
            return has_all && (self.is_devnet || waited >= PATIENCE)
                || has_any && waited >= FOUNDING_PATIENCE;
        }
        // Those that answer may be as stale as the sequencers, so any others get time to call. Once
        // Quay has made a block during the wait, it is too late for that to matter. A slow clock
        // makes any block look new, and a late answer any height, so it takes both.
        let has_moved = self.has_grown && self.block_age < waited;
        let may_lack_some = !self.is_devnet || !has_all || self.block_age > RECENT;
        !may_lack_some || has_any && has_moved || waited >= PATIENCE
    }
}

#[derive(Clone)]
struct Members {
    shown: Shown,
    config: bridge::Config,
    replica: Replica,
    epochs: Epochs,
}

/// The sequencers and operators, which are called from the runtime `calls`.
pub(crate) fn members(
    config: &bridge::Config,
    replica: &Replica,
    epochs: &Epochs,
    (shown, calls): (Shown, &Handle),
) -> Witnesses {
    let (config, replica, epochs) = (config.clone(), replica.clone(), epochs.clone());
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
        let [sequencers, operators] = self.urls().map(|urls| self.clients(urls));
        let (began, mut has_warned, mut first_height) = (Instant::now(), false, None);
        loop {
            let ask_all = async |clients: &[Client]| {
                let answers = future::join_all(clients.iter().map(|it| self.ask_one(it))).await;
                Vec::from_iter(answers.into_iter().flatten())
            };
            let (peers, followers) = tokio::join!(ask_all(&sequencers), ask_all(&operators));
            let unasked = self.shown.0.lock().clone();
            let mut heads =
                Vec::from_iter(peers.iter().chain(&followers).chain([&unasked]).flatten());
            let is_founding = heads.is_empty()
                && self.replica.head().height() == QuayHeight::GENESIS
                && self.replica.succession().epoch() == 0;
            let newest_ms = heads.iter().map(|it| it.header.time_ms).max().unwrap_or_default();
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let height = heads.iter().map(|it| it.header.height).max();
            let heard = Heard {
                has_grown: height > *first_height.get_or_insert(height),
                operators: followers.len(),
                silent_operators: operators.len() - followers.len(),
                is_founding,
                is_devnet: self.replica.network().devnet,
                block_age: now.saturating_sub(Duration::from_millis(newest_ms)),
            };
            if heard.is_enough_after(began.elapsed()) {
                heads.sort_by_key(|head| std::cmp::Reverse(head.header.height));
                let finality = |head: &CertifiedHeader| {
                    blocks::finality(head.header.digest(), &head.certificate)
                };
                return heads.into_iter().map(finality).collect();
            }
            if began.elapsed() >= PATIENCE && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("block 1 waits for the operators to say that they hold no blocks");
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// One member's newest header, which it lacks at the genesis. `None` if it gives no true answer.
    async fn ask_one(&self, client: &Client) -> Option<Option<CertifiedHeader>> {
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
        newest.ok()?.ok()
    }

    /// The sequencers' APIs and the operators', as configured and as Quay last recorded them.
    fn urls(&self) -> [BTreeSet<String>; 2] {
        let mut sequencers = self.config.sequencer_urls.clone();
        for successor in self.replica.succession().successors() {
            if let Some(url) = sequencers.get_mut(usize::from(successor.seat.0)) {
                url.clone_from(&successor.url);
            }
        }
        let head = self.replica.head();
        let told = head.state().operators.iter().filter_map(|(_, operator)| operator.url.clone());
        let operators = self.config.operator_urls.iter().cloned().chain(told);
        [sequencers.into_iter().collect(), operators.collect()]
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

#[cfg(test)]
mod tests {
    use super::*;

    const RESTARTED: Heard = Heard {
        operators: 40,
        silent_operators: 0,
        is_founding: false,
        is_devnet: false,
        block_age: Duration::from_secs(60),
        has_grown: false,
    };

    #[test]
    fn a_stale_operators_answer_does_not_end_the_wait_for_one_that_has_moved_or_joined() {
        let moved = Heard { operators: 39, silent_operators: 1, ..RESTARTED };
        let joined = Heard { block_age: Duration::from_secs(3_600), ..RESTARTED };
        for (heard, is_devnet) in
            [moved, joined].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let heard = Heard { is_devnet, ..heard };
            assert!(!heard.is_enough_after(PATIENCE - RETRY_PAUSE), "it doesn't wait");
            assert!(heard.is_enough_after(PATIENCE));
        }
    }

    #[test]
    fn founders_with_empty_disks_do_not_end_the_wait_for_an_operator_that_has_joined() {
        let heard = Heard { is_founding: true, ..RESTARTED };
        assert!(!heard.is_enough_after(PATIENCE - RETRY_PAUSE), "it doesn't wait");
        assert!(heard.is_enough_after(PATIENCE));
    }

    #[test]
    fn only_a_devnet_takes_recent_answers_from_all_that_it_knows_for_enough() {
        assert!(!RESTARTED.is_enough_after(PATIENCE - RETRY_PAUSE), "it doesn't wait");
        assert!(RESTARTED.is_enough_after(PATIENCE));
        assert!(Heard { is_devnet: true, ..RESTARTED }.is_enough_after(Duration::ZERO));
    }

    #[test]
    fn one_that_restarts_alone_waits_only_for_a_block_that_is_made_meanwhile() {
        let aged = |block_age| Heard {
            operators: 1,
            silent_operators: 39,
            block_age,
            has_grown: true,
            ..RESTARTED
        };
        let slow_clock = Heard { has_grown: false, ..aged(Duration::ZERO) };
        assert!(!slow_clock.is_enough_after(RETRY_PAUSE), "a slow clock ends the wait");
        assert!(aged(RETRY_PAUSE / 2).is_enough_after(RETRY_PAUSE));
        assert!(
            !aged(RETRY_PAUSE * 2).is_enough_after(RETRY_PAUSE),
            "a stalled peer ends the wait"
        );
    }
}
