//! A lender's configuration. `config/lender.toml` is a commented example.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use node_runtime::{Secret, config::ConfigError, logs::LogConfig};
use quay_state::AccountKey;
use serde::{Deserialize, Serialize};

use crate::Policy;

/// Names the key of the account that holds a lender's coins.
pub const KEY_PURPOSE: &str = "quay lender";

/// The key of a lender's account on Quay.
pub fn account_key(secret: &Secret) -> AccountKey {
    AccountKey::from_seed(secret.derive(KEY_PURPOSE))
}

/// A lender's configuration.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The secret behind its account.
    pub key_file: PathBuf,
    /// The network's genesis.
    pub genesis_file: PathBuf,
    /// Where its copy of Quay is kept. It may be lost.
    pub data_dir: PathBuf,
    /// Where `/health` and `/metrics` are served.
    pub listen: SocketAddr,
    /// Where it serves its books to whoever has its token. With none, it has no console.
    ///
    /// The owner can then read the books in a browser, a gain that has no figure. Reading all 40
    /// operators' consoles in every block raised the CPU a crossing by 3% at most. It is off by
    /// default because it opens another port, with no TLS. Turn it on, on loopback, for a node
    /// whose books someone reads. See `journal/books.md`.
    #[serde(default)]
    pub console_listen: Option<SocketAddr>,
    /// Its own Keelchain node.
    pub keelchain_url: keel_client::NodeUrls,
    /// Sequencers or relays. None of them is trusted.
    pub quay_urls: Vec<String>,
    /// How much it risks.
    pub policy: Policy,
    /// How much of Quay's history is kept, and how it is written.
    #[serde(default)]
    pub replica: replica::Options,
    /// The logs' level and form.
    #[serde(default)]
    pub log: LogConfig,
}

impl Config {
    /// Reads the file, then `FERRY_LENDER_*` from the environment.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = node_runtime::config::load("lender", path)?;
        let Self { key_file, genesis_file, data_dir, .. } = &mut config;
        node_runtime::config::resolve(path, [key_file, genesis_file, data_dir]);
        Ok(config)
    }
}
