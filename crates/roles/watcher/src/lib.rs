//! The watcher: it challenges every claim that Quay didn't answer. It needs no coins, because the
//! claimant's own stake pays for the Challenge.
//!
//! [`Guard`] decides, with no I/O. [`Mirror`] keeps the lots' graphs on disk, so that challenges go
//! on while Quay is down. [`Watcher`] runs the two; operators embed one.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod arguments;
mod config;
mod copying;
mod found;
mod gauges;
mod guard;
mod listing;
mod mirror;
mod reader;
mod rules;
mod watching;
mod waves;

use std::sync::Arc;

pub use arguments::Arguments;
pub use config::Config;
pub use copying::Source;
pub use found::{Found, Graph};
pub use guard::{Guard, OpenClaim, challenge};
pub use mirror::Mirror;
use node_runtime::{Monitor, Secret, Shutdown};
use quay_state::AccountKey;
pub use watching::Watcher;

/// Names the key of the account that a watcher's bounties are paid to.
pub const KEY_PURPOSE: &str = "quay watcher";

/// The watcher as a process, until SIGINT or SIGTERM.
pub fn main(arguments: Arguments) -> anyhow::Result<()> {
    let config = arguments.into_config()?;
    node_runtime::logs::init(&config.log)?;
    let data_dir = config.data_dir.clone();
    node_runtime::noting_failure(&data_dir, || {
        node_runtime::run(1, async |shutdown| run(config, shutdown).await)
    })
}

/// Runs a watcher until `shutdown`.
#[tasks::boxed]
pub async fn run(config: Config, shutdown: Shutdown) -> anyhow::Result<()> {
    let network = config::NetworkFile::load(&config.network_file)?.network;
    let secret = config.key_file.as_ref().map(|file| Secret::unlock(file, network.devnet));
    let key = secret.transpose()?.map(|secret| AccountKey::from_seed(secret.derive(KEY_PURPOSE)));
    let mirror = Mirror::open(&config.data_dir, config.mirror_one_in)?.belonging_to(network.id)?;
    let quay = quay_client::Client::preferring_first(network, &config.quay_urls)?;
    let monitor = Monitor::new("watcher");
    let (learnt, known) = tokio::sync::watch::channel(None);
    let keelchain = keel_client::Client::new(&config.keelchain_url);
    let checking = rules::keep_checking((quay.clone(), keelchain.clone()), monitor.clone(), learnt);
    monitor.spawn("reading Quay's rules", checking);
    let watcher = Watcher {
        keelchain,
        source: Source::Proven(quay.clone()),
        mirror,
        reporter: key.map(|key| Arc::new(quay.signer(key))),
        quay,
    };
    let checking =
        monitor.clone().watch_keelchain(watcher.keelchain.clone(), move || *known.borrow());
    let mirror = watcher.mirror.clone();
    let mending = node_runtime::keep_mending(&monitor, move || Ok(mirror.save_back()?));
    let (watching, _open_claims) = watcher.start(&monitor);
    let listener = node_runtime::listen(config.listen)?;
    let (keelchain, listen) = (&config.keelchain_url, config.listen);
    tracing::info!(?keelchain, %listen, "watcher started");
    tokio::select! {
        () = node_runtime::serve(listener, monitor.router(), shutdown) => Ok(()),
        stopped = watching => stopped,
        () = checking => unreachable!("it checks for ever"),
        _ = mending => unreachable!("it mends for ever"),
    }
}
