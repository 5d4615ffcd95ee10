//! A watcher's configuration. `config/watcher.toml` is a commented example.

use std::{
    net::SocketAddr,
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use anyhow::Context;
use node_runtime::{config::ConfigError, logs::LogConfig};
use params::formats::{NETWORK_FILE, Stamp};
use quay_state::Network;
use serde::{Deserialize, Serialize};

/// A watcher's configuration.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The secret behind the account that bounties are paid to. With none, it leaves them to others.
    ///
    /// What bounties a watcher earns wasn't measured. There is none by default so that anyone can
    /// watch with no secret to keep. Give one to collect them. See `journal/running-a-node.md`.
    pub key_file: Option<PathBuf>,
    /// The bridge's public network file, the same as a wallet's.
    pub network_file: PathBuf,
    /// Where graphs are mirrored. It may be lost: they are fetched again.
    pub data_dir: PathBuf,
    /// Where `/health` and `/metrics` are served.
    pub listen: SocketAddr,
    /// A Keelchain node.
    pub keelchain_url: keel_client::NodeUrls,
    /// Relays, operators or sequencers. None of them is trusted.
    pub quay_urls: Vec<String>,
    /// Keep only one in this many graphs, and fetch the rest when they are claimed. Above 1, the
    /// watcher guards the whole vault only while Quay can be read.
    ///
    /// The mirror, about 8 kB a lot, then shrinks by that factor (derived). It is 1 by default so
    /// that a watcher needs no Quay to challenge. Raise it only where many watchers share a disk,
    /// as 948 did at 40 in `journal/runs/performance.md`.
    #[serde(default = "Config::every_graph")]
    pub mirror_one_in: NonZeroU32,
    /// The logs' level and form.
    #[serde(default)]
    pub log: LogConfig,
}

/// The part of the public network file that a watcher needs.
#[derive(Deserialize)]
pub(crate) struct NetworkFile {
    pub(crate) network: Network,
    pub(crate) quay_urls: Vec<String>,
    pub(crate) keelchain_url: keel_client::NodeUrls,
}

impl NetworkFile {
    pub(crate) fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let text = node_runtime::read_text(path)?;
            NETWORK_FILE.check(serde_json::from_str::<Stamp>(&text)?.version)?;
            anyhow::Ok(serde_json::from_str(&text)?)
        };
        read().with_context(|| format!("can't use the network file {}", path.display()))
    }
}

impl Config {
    /// Reads the file, then `FERRY_WATCHER_*` from the environment.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = node_runtime::config::load("watcher", path)?;
        let paths = [&mut config.network_file, &mut config.data_dir];
        node_runtime::config::resolve(path, paths.into_iter().chain(&mut config.key_file));
        Ok(config)
    }

    /// The default of [`Config::mirror_one_in`].
    pub fn every_graph() -> NonZeroU32 {
        NonZeroU32::MIN
    }
}
