//! A watcher's configuration. `config/watcher.toml` is a commented example.

use std::{
    net::SocketAddr,
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use ledger::Network;
use node::{config::ConfigError, logs::LogConfig};
use serde::{Deserialize, Serialize};

/// A watcher's configuration.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The secret behind the account that bounties are paid to.
    pub key_file: PathBuf,
    /// The bridge's public network file, the same as a wallet's.
    pub network_file: PathBuf,
    /// Where graphs are mirrored. It may be lost: they are fetched again.
    pub data_dir: PathBuf,
    /// Where `/health` and `/metrics` are served.
    pub listen: SocketAddr,
    /// A Keelchain node.
    pub keelchain_url: String,
    /// Relays, operators or sequencers. None of them is trusted.
    pub quay_urls: Vec<String>,
    /// Keep only this share of the graphs, and fetch the rest when they are claimed. Above 1, the
    /// watcher guards the whole vault only while Quay can be read.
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
}

impl Config {
    /// Reads the file, then `FERRY_WATCHER_*` from the environment.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = node::config::load("watcher", path)?;
        let paths = [&mut config.key_file, &mut config.network_file, &mut config.data_dir];
        node::config::resolve(path, paths);
        Ok(config)
    }

    /// The default of [`Config::mirror_one_in`].
    pub fn every_graph() -> NonZeroU32 {
        NonZeroU32::MIN
    }
}
