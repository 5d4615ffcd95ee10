//! The tasks that carry the [streams](crate::streams) over the links.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::Clock;
use consensus::{Chain, Inbox, Outbox, Runtime, Status};
use futures::StreamExt;
use futures::future::join_all;
use params::KeelHeight;
use parking_lot::{Mutex, MutexGuard};
use quay_state::{Blob, State};
use tokio::sync::{Notify, watch};

use crate::block_time::BlockTime;
use crate::gathering::{self, ROUND_GAP};
use crate::streams::{Delivery, Streams};
use crate::{FactSource, Intake, offload};

/// Peers' batches wait at most this long to share their signature checks.
const GATHERING: Duration = Duration::from_millis(50);
/// While Quay is busy and its sequencers are close together, blocks gather for longer, and the CPU that
/// small checks take matters more. A voter then checks about once for each block, unless many requests wait.
const BUSY_CHECK_GAP: Duration = Duration::from_millis(400);
/// The leader checks sooner, since it can take only what it has checked.
const LEADER_CHECK_GAP: Duration = Duration::from_millis(25);
/// A backlog is decoded, checked and pooled in several jobs side by side. A smaller job would cost more
/// for each signature, since fewer of its requests would share a key.
const JOB_BYTES: usize = 512 << 10;
const JOBS_MAX: usize = 3;
/// A node with more confirmed blocks than this to execute leaves the work to the others.
const LAG_BLOCKS_MAX: u64 = 16;

/// What the tasks of the streams and the proposals share. Clones share it too.
#[derive(Clone)]
pub(crate) struct Streaming(Arc<Shared>);

struct Shared {
    intake: Intake,
    chain: Chain,
    /// It is locked before the pool, and never after.
    streams: Mutex<Streams>,
    /// A peer's batch waits to be checked.
    delivered: Notify,
    /// Someone is waiting for those checks.
    pressed: Notify,
    /// More of a peer's stream is in the pool.
    pooled: Notify,
    /// Changes with this node's view of Keelchain, and with the tip that a quorum shares.
    sightings: watch::Sender<()>,
}

impl Streaming {
    pub fn new(intake: Intake, chain: Chain, streams: Streams) -> Self {
        let (delivered, pressed, pooled, sightings) = Default::default();
        let streams = Mutex::new(streams);
        Self(Arc::new(Shared { intake, chain, streams, delivered, pressed, pooled, sightings }))
    }

    pub fn intake(&self) -> &Intake {
        &self.0.intake
    }

    pub fn status(&self) -> Status {
        self.0.chain.status().borrow().clone()
    }

    pub fn streams(&self) -> MutexGuard<'_, Streams> {
        self.0.streams.lock()
    }

    /// Has the waiting batches checked at once, or else the next to come, since a proposal may name their
    /// requests.
    pub fn press(&self) {
        self.0.pressed.notify_one();
    }

    /// Waits a little for the batches that have come to be pooled. A busy Quay's last round comes just
    /// before its block, or with the Keelchain tip that calls for one.
    pub async fn check_received(&self, clock: &impl Clock) {
        let (until, mut arrivals) = (clock.current() + LEADER_CHECK_GAP, self.intake().arrivals());
        let is_unchecked = || {
            let (streams, pool) = (self.streams(), self.intake().pool());
            streams.held(&pool) != streams.received(&pool)
        };
        while clock.current() < until && is_unchecked() {
            self.press();
            tokio::select! {
                biased;
                () = clock.sleep_until(until) => {}
                Ok(()) = arrivals.changed() => {}
            }
        }
    }

    /// Waits for more of a peer's stream to be pooled since the last wait. Only one task may wait.
    pub async fn pooled(&self) {
        self.0.pooled.notified().await;
    }

    /// Whether this node has too many confirmed blocks to execute to take part in new ones.
    pub fn is_far_behind(&self) -> bool {
        let tip_height = self.0.chain.status().borrow().tip_height;
        tip_height > self.intake().height().0 + LAG_BLOCKS_MAX
    }

    /// Gives up the current turn if enough sequencers have complained of it.
    pub fn heed_complaints(&self) {
        let turn = self.0.chain.status().borrow().turn;
        if self.streams().is_ousted(turn) {
            self.0.chain.give_up(turn);
        }
        self.intake().wake_sender();
    }

    /// How long peers' batches may wait to share their signature checks.
    fn check_gap(&self) -> Duration {
        let Status { leader, is_far, .. } = *self.0.chain.status().borrow();
        if leader == Some(self.intake().seat()) {
            LEADER_CHECK_GAP
        } else if self.intake().is_quay_busy() && !is_far {
            BUSY_CHECK_GAP
        } else {
            GATHERING
        }
    }

    /// Sends this sequencer's stream and its reports.
    pub async fn send(self, context: impl Runtime, outbox: Outbox, block_time: BlockTime) {
        let mut sent_ms = 0;
        loop {
            let (now, is_far) = (context.current(), self.0.chain.status().borrow().is_far);
            let gap = if is_far {
                ROUND_GAP
            } else {
                gathering::round_gap(sent_ms, self.intake().last_block())
            };
            let due = self.streams().next_round(&self.intake().pool(), gap, now);
            if now < due {
                tokio::select! {
                    biased;
                    () = context.sleep_until(due) => {}
                    () = self.intake().sender_woken() => {}
                }
                continue;
            }
            sent_ms = block_time.now_ms();
            let (messages, has_grown) = {
                let (mut streams, mut pool) = (self.streams(), self.intake().pool());
                let end = pool.own_end();
                (streams.round(&mut pool, now), pool.own_end() > end)
            };
            messages.into_iter().for_each(|(peer, message)| outbox.send(peer, message));
            if has_grown {
                self.intake().note_arrivals();
            }
        }
    }

    /// Takes in the peers' messages. It does nothing slow, so their reports count at once.
    pub async fn receive(self, context: impl Runtime, mut inbox: Inbox) {
        while let Some((peer, message)) = inbox.next().await {
            let mut streams = self.streams();
            let shared_tip = streams.shared_tip();
            streams.hear(peer, &message, context.current());
            if streams.has_deliveries() {
                self.0.delivered.notify_one();
            }
            if streams.are_deliveries_pressing() {
                self.press();
            }
            let has_new_tip = streams.shared_tip() != shared_tip;
            drop(streams);
            if has_new_tip {
                self.0.sightings.send_replace(());
            }
            self.heed_complaints();
        }
    }

    /// Checks the peers' batches and pools their requests.
    pub async fn check(self, context: impl Runtime) {
        let mut checked_at = SystemTime::UNIX_EPOCH;
        loop {
            while !self.streams().has_deliveries() {
                self.0.delivered.notified().await;
            }
            // A node that is catching up would pool requests that it then never sees confirmed. Its peers
            // stop sending meanwhile, and go on with what still waits.
            if self.is_far_behind() {
                context.sleep(GATHERING).await;
                continue;
            }
            if !self.streams().are_deliveries_pressing() {
                tokio::select! {
                    biased;
                    () = context.sleep_until(checked_at + self.check_gap()) => {}
                    () = self.0.pressed.notified() => {}
                }
            }
            checked_at = context.current();
            let jobs = in_jobs(self.streams().deliveries());
            join_all(jobs.into_iter().map(|job| self.pool(&context, job))).await;
        }
    }

    async fn pool(&self, context: &impl Runtime, deliveries: Vec<Delivery>) {
        let intake = self.intake().clone();
        let pool = move || (intake.take_streamed(&deliveries), deliveries);
        let (forgers, deliveries) = offload(context, pool).await;
        let mut streams = self.streams();
        deliveries.iter().for_each(|delivery| streams.note_pooled(delivery));
        for forger in forgers {
            tracing::warn!(%forger, "a sequencer streamed a forged request");
            streams.note_forger(forger, context.current());
        }
        drop(streams);
        self.0.pooled.notify_one();
        self.intake().note_arrivals();
        self.intake().wake_sender();
    }

    /// `source`, kept to the Keelchain blocks that a quorum has reported. A voter that had to wait for its
    /// Keelchain node would hold up every request in the block.
    pub fn shared_facts(
        &self,
        context: impl Runtime,
        source: Arc<dyn FactSource>,
    ) -> Arc<dyn FactSource> {
        let (streaming, watched) = (self.clone(), source.clone());
        context.spawn(async move |_| {
            let mut changes = watched.changes();
            loop {
                let tip = watched.tip();
                streaming.streams().set_tip(tip);
                streaming.intake().wake_sender();
                streaming.0.sightings.send_replace(());
                if changes.changed().await.is_err() {
                    return;
                }
            }
        });
        Arc::new(SharedFacts { streaming: self.clone(), source })
    }
}

/// Deals `deliveries` out to threads, so that each has about [`JOB_BYTES`] or more.
fn in_jobs(deliveries: Vec<Delivery>) -> Vec<Vec<Delivery>> {
    let size_bytes: usize = deliveries.iter().map(Delivery::size_bytes).sum();
    let count = (size_bytes / JOB_BYTES).clamp(1, JOBS_MAX);
    let mut jobs = Vec::from_iter((0..count).map(|_| Vec::new()));
    deliveries.into_iter().enumerate().for_each(|(nth, it)| jobs[nth % count].push(it));
    jobs
}

struct SharedFacts {
    streaming: Streaming,
    source: Arc<dyn FactSource>,
}

impl FactSource for SharedFacts {
    fn changes(&self) -> watch::Receiver<()> {
        self.streaming.0.sightings.subscribe()
    }

    fn facts(&self, parent: &State) -> Option<Blob> {
        let shared = self.streaming.streams().shared_tip();
        self.source.facts_up_to(parent, shared)
    }

    fn tip(&self) -> Option<KeelHeight> {
        self.source.tip()
    }

    fn agrees(&self, parent: &State, facts: &Blob) -> Option<bool> {
        self.source.agrees(parent, facts)
    }
}
