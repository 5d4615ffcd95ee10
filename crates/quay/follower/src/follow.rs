//! Keeping a replica up to date from nodes that may be down, behind or lying.

use std::sync::atomic::AtomicU32;
use std::time::Duration;

use futures::FutureExt;
use indexer::Index;
use node_runtime::{Alarm, Condition, Gauge, Monitor, QUAY_CAUGHT_UP};
use parking_lot::Mutex;
use quay_client::wire::Followed;
use quay_client::{Blocks, Client, Error};
use quay_proof::{LightRun, Run};
use quay_state::{QuayHeight, State, keys};
use replica::{Replica, Snapshot};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::feeder::Feeder;
use crate::freshness::{Freshness, Lag, POLL_GAP, has_come_late};
use crate::holders::{self, OtherNodes, SEARCH_MAX};
use crate::kinds::{Kinds, Wanted};
use crate::showing::show_while_stalled;
use crate::trouble::{Stopped, Trouble, blocking};
use crate::upkeep::{expect_blocks, heed_rules};
use crate::{attested, syncing};

/// The most runs that are confirmed with one write to the disk.
const MAX_RUNS_AT_ONCE: usize = 64;
/// The pause after trouble that no single node caused.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// The time between calls of [`Replica::flush`].
const FLUSH_GAP: Duration = Duration::from_secs(5);

/// Keeps `replica` up to date from the nodes of `client`, by blocks where they still have them and
/// by a snapshot where they don't. The future ends only if Quay or the disk can't be trusted, or at
/// rules that the replica doesn't know.
///
/// The call itself adds the condition `quay_caught_up` to `monitor`. It is met once the replica
/// provably has every block from before the call, and no longer while it is far behind or once the
/// follower has stopped.
pub fn follow(
    replica: Replica,
    client: Client,
    monitor: &Monitor,
) -> impl Future<Output = Stopped> + Send + use<> {
    follow_into(replica, None, client, monitor)
}

/// As [`follow`], and gives `index` each block before the replica has it. While the index can't be
/// written, the replica waits. Where it would need a snapshot, it first tries the index's copy of Quay.
pub fn follow_into(
    replica: Replica,
    index: Option<Index>,
    client: Client,
    monitor: &Monitor,
) -> impl Future<Output = Stopped> + Send + use<> {
    start(replica, index, (None, None), client, monitor)
}

/// As [`follow`], for an operator. It makes the replica the kind that is `wanted`, if that is given.
///
/// Before it takes a snapshot, it asks each of `client`'s nodes and of `others` for the blocks, and then
/// for an attested checkpoint. It takes even blocks that retired keys could have signed, once they lead
/// to a believed one.
pub fn follow_sharing(
    replica: Replica,
    wanted: Option<watch::Receiver<Wanted>>,
    (client, others): (Client, OtherNodes),
    monitor: &Monitor,
) -> impl Future<Output = Stopped> + Send + use<> {
    start(replica, None, (wanted, Some(others)), client, monitor)
}

fn start(
    replica: Replica,
    index: Option<Index>,
    (wanted, others): (Option<watch::Receiver<Wanted>>, Option<OtherNodes>),
    client: Client,
    monitor: &Monitor,
) -> futures::future::BoxFuture<'static, Stopped> {
    client
        .resume(replica.succession().since(0), QuayHeight::GENESIS)
        .expect("a replica checks its handovers against the same network");
    let metrics = monitor.metrics();
    let follower = Follower {
        caught_up: monitor.condition(QUAY_CAUGHT_UP),
        height: metrics.gauge("quay_height", "The newest block that this node has executed"),
        lag: metrics.gauge("quay_lag_blocks", "Blocks known to be confirmed, but not yet executed"),
        falling_behind: Mutex::default(),
        slow_tries: AtomicU32::default(),
        monitor: monitor.clone(),
        replica,
        index,
        wanted,
        light_turn: Default::default(),
        others,
        client,
    };
    let expecting = expect_blocks(follower.replica.clone(), monitor.clone());
    let showing = show_while_stalled(follower.replica.clone(), follower.client.clone());
    let heeding = heed_rules(follower.replica.clone(), Some(follower.client.clone()), monitor);
    Box::pin(async move {
        tokio::select! {
            stopped = follower.run() => stopped,
            stopped = follower.keep_kind() => follower.stop(stopped),
            unknown = heeding => follower.stop(Stopped::Replica(unknown)),
            () = expecting => unreachable!("it checks for ever"),
            () = showing => unreachable!("it shows for ever"),
        }
    })
}

struct Follower {
    replica: Replica,
    index: Option<Index>,
    wanted: Option<watch::Receiver<Wanted>>,
    /// See [`Kinds::light_turn`].
    light_turn: tokio::sync::Mutex<()>,
    others: Option<OtherNodes>,
    client: Client,
    monitor: Monitor,
    caught_up: Condition,
    height: Gauge,
    lag: Gauge,
    falling_behind: Mutex<Lag>,
    slow_tries: AtomicU32,
}

impl Follower {
    async fn run(&self) -> Stopped {
        let (mut spell, mut freshness) = (Ok(()), Freshness::from_now());
        let mut search_ends = None;
        loop {
            spell = match spell {
                Err(trouble @ (Trouble::Pruned | Trouble::Forgeable)) => {
                    let ends = search_ends.get_or_insert_with(|| Instant::now() + SEARCH_MAX);
                    self.search_or_jump((*ends, matches!(trouble, Trouble::Forgeable))).await
                }
                _ if self.wanted() == Some(Wanted::FullOnConsent) && self.replica.is_light() => {
                    self.take_newest_snapshot(&State::default()).await
                }
                _ => self.follow_and_flush(&freshness).await,
            };
            match spell {
                Ok(()) | Err(Trouble::OtherKind) => {}
                Err(Trouble::Pruned | Trouble::Forgeable) => {
                    let is_same_search = |ends: &Instant| ends.elapsed() < SEARCH_MAX;
                    search_ends =
                        search_ends.filter(|it| !self.caught_up.is_met() && is_same_search(it));
                    self.caught_up.set(false);
                    freshness = Freshness::from_now();
                }
                Err(Trouble::Passing(ref trouble)) => {
                    tracing::warn!(trouble, "can't follow Quay for now");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                Err(Trouble::Fatal(stopped)) => return self.stop(stopped),
            }
        }
    }

    fn wanted(&self) -> Option<Wanted> {
        self.wanted.as_ref().map(|wanted| *wanted.borrow())
    }

    async fn keep_kind(&self) -> Stopped {
        let Some(wanted) = &self.wanted else { return std::future::pending().await };
        let (replica, sequencers, light_turn) = (&self.replica, &self.client, &self.light_turn);
        Kinds { replica, sequencers, wanted, light_turn }.keep_as_wanted(&self.monitor).await
    }

    fn stop(&self, stopped: Stopped) -> Stopped {
        self.caught_up.set(false);
        self.monitor.clear(Alarm::UpgradeDue);
        self.monitor.raise(stopped.alarm(), &stopped);
        stopped
    }

    async fn follow_and_flush(&self, freshness: &Freshness) -> Result<(), Trouble> {
        let polling = freshness.poll(&self.client, || self.report(freshness)).map(Ok);
        let following = self.follow_blocks(freshness);
        let recovering = self.keep_reporting_while_behind(freshness);
        let (flushing, heeding) = (self.keep_flushing(), self.heed_demand());
        tokio::try_join!(following, polling, recovering, flushing, heeding).map(drop)
    }

    /// While Quay rests, a source that holds blocks back is found late, unless a caller names one of them.
    async fn heed_demand(&self) -> Result<(), Trouble> {
        loop {
            self.replica.demanded().await;
            self.client.expect_blocks();
        }
    }

    /// A poll can show that it is level, though no further block comes.
    async fn keep_reporting_while_behind(&self, freshness: &Freshness) -> Result<(), Trouble> {
        loop {
            tasks::tick(POLL_GAP).await;
            if !self.caught_up.is_met() {
                self.report(freshness);
            }
        }
    }

    /// A joining sequencer's replica flushes lazily. This also notices a replica that another task
    /// has stopped, though no block comes.
    async fn keep_flushing(&self) -> Result<(), Trouble> {
        loop {
            tasks::tick(FLUSH_GAP).await;
            let replica = self.replica.clone();
            // A needless flush would wait for the writer on one more thread, with a heap of its own.
            if replica.durable_height() < replica.head().height() || replica.stopped().is_some() {
                blocking(move || replica.flush()).await??;
            }
        }
    }

    async fn follow_blocks(&self, freshness: &Freshness) -> Result<(), Trouble> {
        freshness.hear(self.client.refresh().await?);
        loop {
            let ended = match self.replica.is_light() {
                true => self.follow_light(freshness).await,
                false => self.follow_whole(freshness).await,
            };
            if !matches!(ended, Err(Trouble::OtherKind)) {
                return ended;
            }
        }
    }

    async fn follow_whole(&self, freshness: &Freshness) -> Result<(), Trouble> {
        let mut blocks = self.client.blocks(self.replica.head().height());
        loop {
            let runs = self.next_runs(&mut blocks, freshness).await?;
            let feeder = self.index.clone().map(|index| Feeder::new(index, &runs).keeping(&runs));
            confirm(&self.replica, feeder, runs).await?;
        }
    }

    async fn follow_light(&self, freshness: &Freshness) -> Result<(), Trouble> {
        let head = self.replica.head();
        let mut blocks = self.client.light_blocks(head.height(), head.state().bridge_log());
        drop(head);
        loop {
            let runs = self.next_runs(&mut blocks, freshness).await?;
            let (replica, _turn) = (self.replica.clone(), self.light_turn.lock().await);
            blocking(move || replica.confirm_light(runs)).await??;
        }
    }

    async fn next_runs<R: Followed>(
        &self,
        blocks: &mut Blocks<R>,
        freshness: &Freshness,
    ) -> Result<Vec<R>, Trouble> {
        self.report(freshness);
        let runs = arrived(blocks).await?;
        // A snapshot takes the place of such blocks, and an index gets them when it mends that gap.
        // An operator first looks for a node that can prove them, since it checks blocks against
        // Keelchain, which it can't do for a snapshot.
        if self.replica.head().height().next() < self.client.succession().believed_from() {
            return Err(Trouble::Forgeable);
        }
        Ok(runs)
    }

    async fn search_or_jump(&self, search: (Instant, bool)) -> Result<(), Trouble> {
        let Some(others) = &self.others else { return self.jump().await };
        let sources = (&self.client, others);
        let has_gained = match self.replica.is_light() {
            true => holders::fetch::<LightRun>(&self.replica, sources, search).await?,
            false => holders::fetch::<Run>(&self.replica, sources, search).await?,
        };
        if has_gained {
            return Ok(());
        }
        let is_light =
            self.wanted().is_some_and(|wanted| wanted.takes_light_snapshot(&self.replica));
        let own = match self.replica.head().state() {
            own if is_light => own.to_light(),
            own if own.is_light() => State::default(),
            own => own.clone(),
        };
        if Instant::now() < search.0 && self.take_attested_checkpoint(&own).await? {
            return Ok(());
        }
        self.take_newest_snapshot(&own).await
    }

    /// Returns false if no sequencer offers one above the head.
    async fn take_attested_checkpoint(&self, own: &State) -> Result<bool, Trouble> {
        let head = self.replica.head();
        if !head.state().has_bridge() || head.state().params().veto_is_on() {
            return Ok(false);
        }
        let lowest = head.height().next();
        drop(head);
        let mut offers = attested::offers(&self.client, lowest..=QuayHeight(u64::MAX)).await;
        if !offers.is_empty() {
            // It is read last, since an honest node may save a newer checkpoint at any time.
            self.client.refresh().await?;
            let attestation = self.client.read(&keys::attestation(&())).await?.value;
            let attested = attestation.map(|row| row.target.height).unwrap_or_default();
            offers.retain(|offer| offer.head().header.height <= attested);
        }
        if offers.is_empty() {
            return Ok(false);
        }
        self.learn_handovers().await?;
        let snapshot = attested::download(&self.client, offers, own, &self.slow_tries).await;
        self.install(snapshot.ok_or(Trouble::passing("no attested checkpoint has come"))?).await?;
        Ok(true)
    }

    /// Replaces the replica's state with a newer one: the index's if it has one, or else a single node's.
    /// Either makes the replica forget its blocks.
    async fn jump(&self) -> Result<(), Trouble> {
        if let Some(index) = &self.index {
            let before = self.replica.head().height();
            let restored = crate::copy::restore(&self.replica, index, QuayHeight(u64::MAX)).await;
            restored.map_err(Trouble::passing)?;
            if self.replica.head().height() > before {
                return Ok(());
            }
        }
        self.take_newest_snapshot(self.replica.head().state()).await
    }

    /// The snapshot is light if `own` is, and shares `own`'s memory otherwise.
    async fn take_newest_snapshot(&self, own: &State) -> Result<(), Trouble> {
        let download = self.client.snapshot(self.replica.head().height().next()).await?;
        let height = download.evidence().head.header.height;
        tracing::info!(%height, "too far behind for blocks: syncing the state");
        self.learn_handovers().await?;
        let (sources, succession) = (download.into_sources(), self.replica.succession());
        let snapshot = syncing::fetch(sources, &succession, own, &self.slow_tries).await;
        let snapshot = snapshot.map_err(Trouble::passing)?;
        if let Some(index) = &self.index {
            crate::copy::save_peaks(&self.replica, index, 0).await.map_err(Trouble::passing)?;
            index.skip_to(height).await.map_err(Trouble::passing)?;
        }
        self.install(snapshot).await
    }

    async fn learn_handovers(&self) -> Result<(), Trouble> {
        let (replica, succession) = (self.replica.clone(), self.client.succession());
        Ok(blocking(move || replica.learn(succession.since(0))).await??)
    }

    async fn install(&self, snapshot: Snapshot) -> Result<(), Trouble> {
        let replica = self.replica.clone();
        Ok(blocking(move || replica.install(snapshot)).await??)
    }

    /// Shows the head in `/health`, and returns whether it is fresh.
    fn report(&self, freshness: &Freshness) -> bool {
        let head = self.replica.head();
        self.monitor.show("height", head.height().0);
        self.monitor.show("leader", head.header().proposer.0);
        // A lost deposit must not hide a theft from the vault.
        let alarms = head.state().alarms.iter().map(|(_, alarm)| alarm);
        let is_minor = |alarm: &&_| matches!(alarm, quay_state::bridge::Alarm::DepositLost { .. });
        if let Some(alarm) = alarms.min_by_key(is_minor) {
            self.monitor.show("quay_alarm", alarm.to_string());
        }
        self.height.set(head.height().0 as i64);
        self.lag.set(self.client.floor().0.saturating_sub(head.height().0) as i64);
        let is_fresh = freshness.admits(head.header());
        let is_behind = self.falling_behind.lock().is_behind(head.height(), self.client.floor())
            || has_come_late(head.header(), &self.client);
        if is_fresh || is_behind {
            self.caught_up.set(!is_behind);
        }
        is_fresh
    }
}

/// Waits for the next blocks, and takes as many as have come.
pub(crate) async fn arrived<R: Followed>(blocks: &mut Blocks<R>) -> Result<Vec<R>, Error> {
    let first = blocks.next().await;
    let arrived = std::iter::once(first).chain(std::iter::from_fn(|| blocks.next_ready()));
    arrived.take(MAX_RUNS_AT_ONCE).map(|run| Ok(run?.value)).collect()
}

pub(crate) async fn confirm(
    replica: &Replica,
    feeder: Option<Feeder>,
    runs: Vec<Run>,
) -> Result<(), Trouble> {
    let replica = replica.clone();
    let confirm = move || {
        let Some(mut feeder) = feeder else {
            return Ok(replica.confirm(runs)?);
        };
        replica.confirm_showing(runs, &mut feeder)?;
        feeder.failure.map_or(Ok(()), |error| Err(Trouble::Passing(error.to_string())))
    };
    blocking(confirm).await?
}

/// A recent state, whole and checked against its certificate, for a reader that keeps no replica.
#[tasks::boxed]
pub async fn download(client: &Client) -> anyhow::Result<Snapshot> {
    let mut slow_tries = AtomicU32::default();
    loop {
        let download = client.snapshot(QuayHeight::GENESIS).await?;
        let is_last = *slow_tries.get_mut() == replica::Restore::SLOW_TRIES_MAX;
        match syncing::fetch(
            download.into_sources(),
            &client.succession(),
            &Default::default(),
            &slow_tries,
        )
        .await
        {
            Err(replica::SnapshotError::TooSlow) if !is_last => {}
            fetched => return Ok(fetched?),
        }
    }
}

/// As [`download`], and then executes the blocks up to the newest that `client` has seen. A node serves
/// one snapshot to all who ask within some blocks, which on a quiet bridge may be an old one.
#[tasks::boxed]
pub async fn download_newest(client: &Client) -> anyhow::Result<(quay_state::State, QuayHeight)> {
    let (newest, snapshot) = (client.floor(), download(client).await?);
    let (mut state, mut height) = (snapshot.state().clone(), snapshot.header().height);
    let mut blocks = client.blocks(height);
    while height < newest {
        for block in blocks.next().await?.value.blocks {
            state = quay_state::Execution::run(&state, block.header.slot(), &block.body)?.state;
            height = block.header.height;
        }
    }
    Ok((state, height))
}
