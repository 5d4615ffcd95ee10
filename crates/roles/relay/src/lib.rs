//! The relay: a node that [follows](follower) Quay and serves its API, its history and the web app,
//! so that readers and watchers add no load to the sequencers.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod challenges;
mod config;
mod indexing;
pub mod webhooks;

use std::path::Path;
use std::sync::Arc;

use axum::Extension;
use coin_index::CoinIndex;
pub use config::Config;
use follower::{Forwarder, follow_into, open_replica};
pub use indexing::{check_index, has_index};
use network_file::Public;
use node_runtime::{Limits, Monitor, Shutdown};
use quay_client::Client;

/// The checkpoint of the index of coins, in `data_dir`.
const COINS_FILE: &str = "coins";

/// The relay as a process, until SIGINT or SIGTERM. `index` stands for `index = true`.
pub fn main(config_file: &Path, index: bool) -> anyhow::Result<()> {
    let mut config = Config::load(config_file)?;
    config.index = index.then_some(true).or(config.index);
    node_runtime::logs::init(&config.log)?;
    let (data_dir, threads) = (config.data_dir.clone(), config.threads);
    node_runtime::noting_failure(&data_dir, || {
        node_runtime::run(threads, async |stop| run(config, stop).await)
    })
}

/// Runs a relay until `shutdown`. If following stops, the relay stays up to show why in `/health`.
pub async fn run(config: Config, shutdown: Shutdown) -> anyhow::Result<()> {
    let replica = open_replica(&config.genesis_file, &config.data_dir, &config.replica)?;
    let upstream = Client::new(replica.network().clone(), &config.upstream)?;
    let monitor = Monitor::new("relay");
    indexing::wait_for_room(&config, &monitor, &shutdown).await?;
    if shutdown.is_cancelled() {
        return Ok(());
    }
    let (index, hooks) = indexing::start(&config, &replica, &monitor, &shutdown).await?.unzip();
    let following = follow_into(replica.clone(), index.clone(), upstream.clone(), &monitor);
    monitor.spawn("following Quay", shutdown.clone().run_until_cancelled_owned(following));
    let mended = replica.clone();
    node_runtime::spawn(node_runtime::keep_mending(&monitor, move || Ok(mended.mend()?)));
    let sink = Arc::new(Forwarder::new(replica.clone(), upstream));
    let listener = node_runtime::listen(config.api_listen)?;
    let certificate = node_runtime::Certificate::load(config.tls.as_ref(), &monitor)?;
    tracing::info!(listen = %config.api_listen, height = %replica.head().height(), "relay started");
    let limits = Limits::for_listeners(config.listeners_bytes, certificate.is_some());
    monitor.show("listeners_max", limits.listeners);
    let (mut documented, mut site, mut coins) = Default::default();
    if let Some(url) = config.keelchain_url.clone() {
        let (network, head) = (replica.network().clone(), replica.head());
        anyhow::ensure!(head.state().has_bridge(), "this Quay has no bridge: drop `keelchain_url`");
        let (overview, refreshing) =
            web::overview::start(replica.clone(), url.clone(), monitor.clone());
        monitor.spawn("the overview", shutdown.clone().run_until_cancelled_owned(refreshing));
        let known = follower::keelchain_known(replica.clone());
        let watching = monitor.clone().watch_keelchain(keel_client::Client::new(&url), known);
        monitor.spawn("checking Keelchain", shutdown.clone().run_until_cancelled_owned(watching));
        coins = Some(index_coins(&url, &config, &monitor, &shutdown));
        let public = Public::new(network, head.state(), Vec::new(), url.without_logins());
        (documented, site) = (overview, web::site_for(public, url));
    }
    let mut routes =
        quay_api::router_with(replica, sink, &monitor, index.clone(), documented).merge(site);
    if let Some(coins) = coins {
        routes = routes.layer(Extension(coins));
    }
    node_runtime::serve_within(
        limits,
        listener,
        certificate,
        routes.merge(hooks.unwrap_or_default()),
        shutdown,
    )
    .await;
    if let Some(index) = index {
        index.close().await?;
    }
    Ok(())
}

/// Without its index the relay passes scans on to its node again, and `/health` says that it stopped.
fn index_coins(
    url: &keel_client::NodeUrls,
    config: &Config,
    monitor: &Monitor,
    shutdown: &Shutdown,
) -> CoinIndex {
    let index = CoinIndex::new(keel_client::Client::new(url));
    let coins_max = config.coins_max;
    let following = index.clone().follow(config.data_dir.join(COINS_FILE), coins_max);
    let (monitor, shutdown) = (monitor.clone(), shutdown.clone());
    monitor.clone().spawn("indexing coins", async move {
        if shutdown.run_until_cancelled(following).await.is_some() {
            let why = format!("Keelchain has over {coins_max} coins to index: raise `coins_max`");
            monitor.set(node_runtime::Alarm::DutyFailing, "indexing coins", Some(why));
        }
    });
    index
}
