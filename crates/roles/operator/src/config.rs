//! An operator's configuration. `config/operator.toml` is a commented example.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use node_runtime::{Secret, config::ConfigError, logs::LogConfig};
use quay_state::{AccountKey, Genesis};
use serde::{Deserialize, Serialize};

use crate::{Policy, founders::Founders};

/// Names the key of the account that signs an operator's requests.
pub const KEY_PURPOSE: &str = "quay operator";

/// The key of an operator's account on Quay.
pub fn account_key(secret: &Secret) -> AccountKey {
    AccountKey::from_seed(secret.derive(KEY_PURPOSE))
}

/// An operator's configuration.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Its secret, from which its Quay account and its Keelchain key derive.
    pub key_file: PathBuf,
    /// The secret that all operators share when one of them is enough to veto.
    #[serde(default)]
    pub veto_key_file: Option<PathBuf>,
    /// The network's genesis.
    pub genesis_file: PathBuf,
    /// Where its copy of Quay and its signing log are kept. It may be lost.
    pub data_dir: PathBuf,
    /// Where it serves Quay's API, signs, and reports its health.
    pub api_listen: SocketAddr,
    /// With a certificate, the API is served over `https://`.
    ///
    /// Nobody on the link can then read or change calls. Its speed wasn't measured; a connection is
    /// charged 72 KiB in place of 24. It is off by default because the certificate must come from
    /// outside. Turn it on wherever callers cross a network that others share. See
    /// `journal/tls.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<tls::Config>,
    /// Where it serves its books to whoever has its token. With none, it has no console.
    ///
    /// The owner can then read the books in a browser, a gain that has no figure. Reading all 40
    /// operators' consoles in every block raised the CPU a crossing by 3% at most. It is off by
    /// default because it opens another port, with no TLS. Turn it on, on loopback, for a node
    /// whose books someone reads. See `journal/books.md`.
    #[serde(default)]
    pub console_listen: Option<SocketAddr>,
    /// Its Keelchain node's RPC URL.
    pub keelchain: keel_client::NodeUrls,
    /// Each sequencer's API URL, in the order of the genesis.
    pub sequencers: Vec<String>,
    /// Each founding operator's API URL, by id. A node doesn't start without them, since Quay knows
    /// only those of operators that have joined or moved. It asks them for their shares of a Veto,
    /// for blocks and the archive, and who the sequencers are now.
    #[serde(default)]
    pub operators: Vec<String>,
    /// Threads that serve calls, and as many again that sign.
    #[serde(default = "Config::default_threads")]
    pub threads: usize,
    /// Its own choices.
    #[serde(default)]
    pub policy: Policy,
    /// How much of Quay's history is kept, and how it is written.
    #[serde(default)]
    pub replica: replica::Options,
    /// The logs' level and form.
    #[serde(default)]
    pub log: LogConfig,
}

impl Config {
    /// Who may know the sequencers of today, if none of `sequencers` answers: its own node, and `operators`.
    pub fn handover_urls(&self) -> Vec<String> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        let mut own = self.api_listen;
        if own.ip().is_unspecified() {
            own.set_ip(if own.is_ipv4() {
                std::net::Ipv4Addr::LOCALHOST.into()
            } else {
                std::net::Ipv6Addr::LOCALHOST.into()
            });
        }
        [format!("{scheme}://{own}")].into_iter().chain(self.operators.iter().cloned()).collect()
    }

    /// Fails if `operators` is too short for the founders of `genesis`.
    pub fn check_operators(&self, genesis: &Genesis) -> anyhow::Result<()> {
        self.check_lists(&Founders::of(genesis)?)
    }

    pub(crate) fn check_lists(&self, founders: &Founders) -> anyhow::Result<()> {
        let count = founders.roster_version.roster().operators.len();
        anyhow::ensure!(
            self.operators.len() >= count,
            "`operators` must list all {count} founding operators, by id. They follow the sequencers \
             in the network file's `quay_urls`"
        );
        Ok(())
    }

    /// Reads the file, then `FERRY_OPERATOR_*` from the environment.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = node_runtime::config::load("operator", path)?;
        let always = [&mut config.key_file, &mut config.genesis_file, &mut config.data_dir];
        node_runtime::config::resolve(path, always.into_iter().chain(&mut config.veto_key_file));
        node_runtime::config::resolve(path, config.tls.iter_mut().flat_map(tls::Config::files));
        Ok(config)
    }

    /// The default of [`Config::threads`].
    pub fn default_threads() -> usize {
        2
    }
}
