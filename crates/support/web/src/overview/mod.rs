//! The figures of the public page, from a relay's copy of Quay and its own Keelchain node.
//!
//! They carry no proofs: they are one relay's account, for people to look at. They are kept in
//! memory, so the chart starts again when the relay does.

mod bounded;
mod chain;
mod claims;
mod members;
mod schema;
mod vault;

use std::collections::VecDeque;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bounded::push_bounded;
use bytes::Bytes;
use chain::Chain;
use claims::Claims;
use keel_client::{Event, Follower, Mode};
use members::Turns;
use node_runtime::{Alarm, Gauge, Monitor, OUTAGE_MAX, Watchdog};
use quay_state::State;
use replica::Replica;
use serde_json::json;
use tokio::sync::broadcast::error::TryRecvError;
use tokio::sync::{broadcast, watch};
use utoipa_axum::{router::OpenApiRouter, routes};
pub use vault::Sample;

pub(crate) const PATH: &str = "/overview.json";
/// A quarter of even a devnet's block. All readers share the one answer that it makes.
const REFRESH: Duration = Duration::from_millis(500);
/// A week of 10-minute blocks.
const SAMPLES_KEPT: usize = 1_008;

type Latest = axum::extract::State<watch::Receiver<Option<Bytes>>>;

struct OverviewCache {
    replica: Replica,
    applied: broadcast::Receiver<std::sync::Arc<replica::Applied>>,
    keelchain: keel_client::Client,
    watchdog: Watchdog,
    follower: Option<Follower>,
    chain: Chain,
    claims: Claims,
    turns: Turns,
    samples: VecDeque<Sample>,
    /// A state that waits to be counted until the Keelchain node has its tip.
    uncounted: Option<State>,
    counted_height: Gauge,
    minted: Gauge,
    buried: Gauge,
}

/// `GET /overview.json`, and the work that keeps it fresh once `monitor` is ready.
pub fn start(
    replica: Replica,
    keelchain_url: keel_client::NodeUrls,
    monitor: Monitor,
) -> (OpenApiRouter, std::pin::Pin<Box<dyn Future<Output = ()> + Send>>) {
    let (sender, latest) = watch::channel(None::<Bytes>);
    let gauge = |name, help| monitor.metrics().gauge(name, help);
    let mut overview_cache = OverviewCache {
        counted_height: gauge("vault_counted_height", "Keelchain's height at the last count"),
        minted: gauge("vault_owed_units", "Every coin on Quay, wherever it rests"),
        buried: gauge("vault_buried_units", "What Keelchain says that the vault holds, buried"),
        applied: replica.subscribe(),
        replica,
        keelchain: keel_client::Client::new(keelchain_url),
        watchdog: monitor.watchdog(Alarm::KeelchainLost, OUTAGE_MAX),
        follower: None,
        chain: Chain::default(),
        claims: Claims::default(),
        turns: Turns::default(),
        samples: VecDeque::new(),
        uncounted: None,
    };
    let work = async move {
        loop {
            if monitor.is_ready() {
                sender.send_replace(Some(overview_cache.refresh().await));
            }
            tokio::time::sleep(REFRESH).await;
        }
    };
    (OpenApiRouter::new().routes(routes!(overview)).with_state(latest), Box::pin(work))
}

/// The vault against what is minted, the sequencers' turns, the operators' health and open claims.
///
/// Only a relay that has a Keelchain node serves this. It is that relay's word, with no proofs.
#[utoipa::path(
    get,
    path = PATH,
    responses(
        (status = 200, body = schema::Overview),
        (status = 503, body = Object, description = "The relay is catching up"),
    ),
)]
async fn overview(latest: Latest) -> Response {
    match latest.borrow().clone() {
        Some(json) => ([(header::CONTENT_TYPE, "application/json")], json).into_response(),
        None => crate::problem(StatusCode::SERVICE_UNAVAILABLE, "behind", "still catching up"),
    }
}

impl OverviewCache {
    async fn refresh(&mut self) -> Bytes {
        self.note_turns();
        let head = self.replica.head();
        let state = head.state();
        let looked = self.look_at_keelchain(state).await;
        self.claims.note_approvals(state);
        self.watchdog.note(&looked);
        let overview = json!({
            "time_ms": now_ms(),
            "quay": {
                "height": head.height(),
                "time_ms": head.header().time_ms,
                "keelchain_height": state.keelchain().tip.height,
                "has_deep_reorg": state.has_deep_reorg(),
                "alarms": Vec::from_iter(state.alarms.iter().map(|(_, it)| it.to_string())),
            },
            "keelchain": self.chain,
            "sees_keelchain": looked.is_ok(),
            "vault": self.samples,
            "turns": self.turns,
            "sequencers": members::sequencers(state),
            "operators": members::operators(state),
            "claims": self.claims.report(state.params()),
        });
        overview.to_string().into()
    }

    fn note_turns(&mut self) {
        loop {
            match self.applied.try_recv() {
                Ok(applied) => self.turns.note(applied.block.header.slot()),
                Err(TryRecvError::Lagged(_)) => {}
                Err(TryRecvError::Empty | TryRecvError::Closed) => return,
            }
        }
    }

    async fn look_at_keelchain(&mut self, state: &State) -> anyhow::Result<()> {
        let follower = match &mut self.follower {
            Some(follower) => follower,
            absent => absent.insert(first_follower(&self.keelchain, state).await?),
        };
        let mut saw_a_reorg = false;
        while let Some(event) = follower.poll(Duration::from_millis(1)).await? {
            saw_a_reorg |= matches!(event, Event::Disconnected { .. });
            self.chain.note(&event, now_ms());
            match event {
                Event::Connected(block) => self.claims.connect(state, &block),
                Event::Disconnected { block, .. } => self.claims.disconnect(block.height),
            }
        }
        if saw_a_reorg {
            self.chain.measure_reorgs(&self.keelchain.lost_branches().await?);
        }
        let height = state.keelchain().tip.height;
        if self.samples.back().is_none_or(|last| last.height < height) {
            let state = self.uncounted.take().unwrap_or_else(|| state.clone());
            if Sample::is_early(&state, &self.keelchain).await? {
                self.uncounted = Some(state);
                return Ok(());
            }
            let sample = Sample::take(&state, &self.keelchain).await?;
            self.counted_height.set(sample.height.0.into());
            self.minted.set(sample.minted.to_sat().cast_signed());
            self.buried.set(sample.buried.to_sat().cast_signed());
            push_bounded(&mut self.samples, sample, SAMPLES_KEPT);
        }
        Ok(())
    }
}

/// Starts far enough back to see every operator's claim that can't have been taken yet.
async fn first_follower(client: &keel_client::Client, state: &State) -> anyhow::Result<Follower> {
    let params = state.params();
    let back_blocks = u32::from(params.take_blocks) + u32::from(params.burial_blocks);
    let height = client.tip().await?.height.saturating_sub(back_blocks);
    let cursor = client.block_at(height).await?;
    let cursor = cursor.ok_or_else(|| anyhow::anyhow!("Keelchain has no block {height}"))?;
    Ok(Follower::new(client.clone(), cursor, Mode::Full))
}

fn now_ms() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    u64::try_from(elapsed.as_millis()).unwrap_or(u64::MAX)
}
