//! The watcher: it challenges every claim that Quay didn't answer. It needs no coins, because the
//! claimant's own stake pays for the Challenge.
//!
//! [`Guard`] decides, with no I/O. [`Mirror`] keeps the lots' graphs on disk, so that challenges go
//! on while Quay is down. [`Watcher`] runs the two; operators embed one.

mod config;
mod copying;
mod guard;
mod mirror;
mod watching;

use std::{path::Path, sync::Arc};

use anyhow::Context;
pub use config::Config;
pub use copying::Source;
pub use guard::{Guard, OpenClaim, challenge};
use ledger::AccountKey;
pub use mirror::Mirror;
use node::{Monitor, Secret, Shutdown};
pub use watching::Watcher;

/// Names the key of the account that a watcher's bounties are paid to.
pub const KEY_PURPOSE: &str = "quay watcher";

/// The watcher as a process, until SIGINT or SIGTERM.
pub fn main(config_file: &Path) -> anyhow::Result<()> {
    let config = Config::load(config_file)?;
    node::logs::init(&config.log)?;
    node::run(1, async |shutdown| run(config, shutdown).await)
}

/// Runs a watcher until `shutdown`.
pub async fn run(config: Config, shutdown: Shutdown) -> anyhow::Result<()> {
    let unusable = || format!("can't use the network file {}", config.network_file.display());
    let network = std::fs::read(&config.network_file).with_context(unusable)?;
    let network: config::NetworkFile = serde_json::from_slice(&network).with_context(unusable)?;
    let secret = Secret::unlock(&config.key_file, network.network.devnet)?;
    let quay = quay_client::Client::new(network.network, &config.quay_urls)?;
    let key = AccountKey::from_seed(secret.derive(KEY_PURPOSE));
    let monitor = Monitor::new("watcher");
    let watcher = Watcher {
        keelchain: keel_client::Client::new(&config.keelchain_url),
        source: Source::Proven(quay.clone()),
        mirror: Mirror::open(&config.data_dir, config.mirror_one_in)?,
        reporter: Arc::new(quay.signer(key)),
        quay,
    };
    let (watching, _open_claims) = watcher.start(&monitor);
    tokio::select! {
        () = node::serve(node::listen(config.listen)?, monitor.router(), shutdown) => Ok(()),
        stopped = watching => stopped,
    }
}
