//! A relay's configuration. `config/relay.toml` is a commented example.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use node_runtime::config::ConfigError;
use node_runtime::logs::LogConfig;
use serde::{Deserialize, Serialize};

/// A relay's configuration. A relay has no key: nothing that it says is taken on trust.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's genesis.
    pub genesis_file: PathBuf,
    /// Where the replica is kept. It may be lost: the relay then syncs again.
    pub data_dir: PathBuf,
    /// Where the API is served.
    pub api_listen: SocketAddr,
    /// With a certificate, the API is served over `https://`.
    ///
    /// Nobody on the link can then read or change calls. Its speed wasn't measured; a connection is
    /// charged 72 KiB in place of 24. It is off by default because the certificate must come from
    /// outside. Turn it on wherever callers cross a network that others share, and always to serve
    /// the web app. See `journal/tls.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<tls::Config>,
    /// The URLs of the sequencers, or of other relays.
    pub upstream: Vec<String>,
    /// A Keelchain node. With one, the relay also serves the web app.
    ///
    /// Users then need only a browser, a gain that has no figure. It is unset by default because
    /// strangers' calls then reach that node, and users must trust this site for the app's code.
    /// Set it, with `tls`, on a relay that is meant for them. See `journal/web-app.md`.
    pub keelchain_url: Option<keel_client::NodeUrls>,
    /// Whether it keeps the history, and every finished crossing with its proof.
    ///
    /// Unless this is false it does, since Quay forgets a crossing two hours after it ends. That takes
    /// about 2 KB of disk a crossing. If it is true, the relay must have the history from the genesis
    /// on, and raises an alarm until it does. See `journal/history.md` and `journal/archive.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index: Option<bool>,
    /// A PostgreSQL database for that, in place of an SQLite file in `data_dir`.
    ///
    /// It brings PostgreSQL's tools for backups and replicas, a gain that wasn't measured, and no
    /// speed: both followed at 6.7 times the peak. It is unset by default because it needs a
    /// server. Set it where one is already looked after. See `journal/history.md`.
    pub index_url: Option<String>,
    /// Other indexers, for the crossings that this one missed. None of them is trusted.
    ///
    /// They close the gaps that an outage leaves, a gain that wasn't measured. It is empty by
    /// default because only a deployment knows their URLs. List any that exist. See
    /// `journal/archive.md`.
    #[serde(default)]
    pub other_indexers: Vec<String>,
    /// Indexers that it trusts for the dated history that it missed, which has no proofs.
    ///
    /// They fill gaps whose blocks no node keeps, a gain that wasn't measured. It is empty by
    /// default because one that lies can make up payments. List only your own. See
    /// `journal/history.md`.
    #[serde(default)]
    pub trusted_indexers: Vec<String>,
    /// The webhooks that it calls when something happens to some accounts.
    ///
    /// A receiver then needn't poll, a gain that wasn't measured. It is empty by default because
    /// only the owner may choose which URLs the relay calls. Add one for a service of your own,
    /// since an event has no proof. See `journal/history.md`.
    #[serde(default)]
    pub webhooks: Vec<crate::webhooks::Config>,
    /// The memory for wallets that listen. With the limit on open files, it sets how many are taken.
    #[serde(default = "Config::default_listeners_bytes")]
    pub listeners_bytes: usize,
    /// The most of Keelchain's unspent outputs that it keeps an index of.
    #[serde(default = "Config::default_coins_max")]
    pub coins_max: usize,
    /// Threads that serve calls.
    #[serde(default = "Config::default_threads")]
    pub threads: usize,
    /// How much history is kept, and how it is written.
    #[serde(default)]
    pub replica: replica::Options,
    /// The logs' level and form.
    #[serde(default)]
    pub log: LogConfig,
}

impl Config {
    /// Reads the file, then `FERRY_RELAY_*` from the environment.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = node_runtime::config::load("relay", path)?;
        node_runtime::config::resolve(path, [&mut config.genesis_file, &mut config.data_dir]);
        node_runtime::config::resolve(path, config.tls.iter_mut().flat_map(tls::Config::files));
        node_runtime::config::resolve(
            path,
            config.webhooks.iter_mut().map(|it| &mut it.secret_file),
        );
        Ok(config)
    }

    /// Whether its index is the SQLite file in `data_dir`.
    pub(crate) fn has_built_in_index(&self) -> bool {
        self.index_url.is_none() && self.index != Some(false)
    }

    /// Whether nothing asks for the history from before its index was started.
    pub(crate) fn may_begin_late(&self) -> bool {
        let sources = [&self.other_indexers, &self.trusted_indexers];
        let is_plain = self.index.is_none() && self.index_url.is_none() && self.webhooks.is_empty();
        is_plain && sources.iter().all(|urls| urls.is_empty())
    }

    fn default_listeners_bytes() -> usize {
        1536 << 20
    }

    fn default_coins_max() -> usize {
        4_000_000
    }

    /// The default of [`Config::threads`].
    pub fn default_threads() -> usize {
        2
    }
}
