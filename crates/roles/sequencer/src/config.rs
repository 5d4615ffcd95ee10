//! A sequencer's configuration file. `config/sequencer.toml` is a commented example.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};

use node_runtime::Secret;
use node_runtime::config::ConfigError;
use node_runtime::logs::LogConfig;
use params::PeerAddress;
use quay_state::AccountKey;
use replica::{Flush, Options};
use serde::{Deserialize, Serialize};

/// The purpose under which the key that signs votes is [derived](Secret::derive).
pub const KEY_PURPOSE: &str = "quay sequencer";

/// The key that the genesis lists for the sequencer with this secret. Its account collects fees.
pub fn account_key(secret: &Secret) -> AccountKey {
    AccountKey::from_seed(secret.derive(KEY_PURPOSE))
}

/// All that a sequencer is told.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's [`Secret`].
    pub key_file: PathBuf,
    /// The network's genesis.
    pub genesis_file: PathBuf,
    /// Where the node keeps everything else. It may be lost or rolled back.
    pub data_dir: PathBuf,
    /// Where clients and followers reach it.
    pub api_listen: SocketAddr,
    /// With a certificate, the API is served over `https://`.
    ///
    /// Nobody on the link can then read or change calls. Its speed wasn't measured; a connection is
    /// charged 72 KiB in place of 24. It is off by default because the certificate must come from
    /// outside. Turn it on wherever callers cross a network that others share. See
    /// `journal/tls.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<tls::Config>,
    /// Where other sequencers reach it.
    pub peer_listen: SocketAddr,
    /// Where it reaches the founders. An entry for itself is ignored, so all can share one list. So
    /// is one for a seat that has changed hands: its new holder has announced an address.
    pub peers: Vec<Peer>,
    /// Where it finds the rest of the bridge. Without this it runs Quay alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bridge: Option<crate::bridge::Config>,
    /// What sequencers may set differently.
    #[serde(default)]
    pub tuning: Tuning,
    /// What it logs.
    #[serde(default)]
    pub log: LogConfig,
}

/// Another sequencer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    /// Its position in the genesis' list.
    pub index: u8,
    /// Where its `peer_listen` is reached, as `HOST:PORT`.
    pub address: PeerAddress,
}

/// Limits and timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Threads for the API and for calling other members. Votes, execution and disk flushes have others.
    pub threads: NonZeroUsize,
    /// How long to wait for a proposal. By default four turns, but from 400 to 1,200 ms.
    pub leader_timeout_ms: Option<NonZeroU64>,
    /// The memory for paying requests that came in through any one sequencer. Its free requests get
    /// an eighth as much, and the duties of each operator or sequencer a quarter.
    pub pool_bytes_a_sequencer: usize,
    /// How many blocks are kept for peers that fall behind. A node that is more than a quarter of
    /// this behind fetches a snapshot.
    pub history_blocks: u64,
    /// How much is kept of older blocks, for operators that come back and must check them.
    pub old_blocks_bytes: u64,
    /// The version of Quay's rules that this member votes to halt for, if not the one in force.
    ///
    /// Its gain has no figure: it is how members agree on an upgrade. It is unset by default because
    /// Quay halts once a quorum has set it. Set it when the next release is ready to be installed.
    /// See `journal/changing-the-rules.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vote_for_rules: Option<NonZeroU32>,
    /// Has a devnet's node act as a release whose rules have this number, and are otherwise the same.
    ///
    /// It lets tests run two releases side by side. Any other network refuses it, since the node
    /// would misjudge a real release's blocks. See `journal/changing-the-rules.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pretend_rules: Option<NonZeroU32>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            threads: NonZeroUsize::MIN,
            leader_timeout_ms: None,
            pool_bytes_a_sequencer: 16 << 20,
            history_blocks: 2048,
            old_blocks_bytes: Options::default().old_blocks_bytes,
            vote_for_rules: None,
            pretend_rules: None,
        }
    }
}

impl Tuning {
    /// The options for its replica, which flushes lazily because the engine has flushed each block
    /// already.
    pub fn replica(&self) -> Options {
        let &Self { old_blocks_bytes, vote_for_rules, pretend_rules, .. } = self;
        // Without block 1, a node that has an empty disk gets a snapshot and not months of blocks.
        let old_blocks_after = quay_state::QuayHeight(1);
        Options {
            flush: Flush::Lazily,
            old_blocks_after,
            old_blocks_bytes,
            keeps_attested_checkpoint: true,
            vote_for_rules,
            pretend_rules,
            ..Options::default()
        }
    }
}

impl Config {
    /// Reads a configuration file, whose relative paths start from its own folder.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = node_runtime::config::load("sequencer", path)?;
        let Self { key_file, genesis_file, data_dir, .. } = &mut config;
        node_runtime::config::resolve(path, [key_file, genesis_file, data_dir]);
        node_runtime::config::resolve(path, config.tls.iter_mut().flat_map(tls::Config::files));
        Ok(config)
    }

    /// The APIs that the `[bridge]` section lists: the sequencers' by seat, then the operators'.
    pub(crate) fn member_urls(&self) -> impl Iterator<Item = &String> {
        self.bridge.iter().flat_map(|it| it.sequencer_urls.iter().chain(&it.operator_urls))
    }
}
