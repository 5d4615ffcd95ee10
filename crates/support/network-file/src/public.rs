//! The one public file that a user or a watcher needs.

use std::path::Path;

use anyhow::Context;
use params::formats::{NETWORK_FILE, Stamp};
use quay_state::{Digest, Generation, Network, State, bridge::Settings};
use serde::{Deserialize, Serialize};
use tx_graph::Roster;

/// What identifies a bridge, and where to reach it. It is the root of a client's trust, and with
/// a mnemonic it is enough to refund a deposit while Quay is down.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Public {
    /// Of the file's format.
    pub version: u32,
    /// Quay's id and sequencers.
    pub network: Network,
    /// The bridge's constants.
    pub settings: Settings,
    /// The founding operators' and sequencers' Keelchain keys.
    pub roster: Roster,
    /// Clients put this in the cursors that they make. Indexers refuse any other.
    #[serde(default, skip_serializing_if = "Generation::is_first")]
    pub generation: Generation,
    /// Sequencers, operators or relays, none of them trusted. As many as there are sequencers, from
    /// the first, are asked before the rest.
    pub quay_urls: Vec<String>,
    /// Relays that keep the history of payments and crossings. They are not trusted either, and none
    /// is needed: operators keep finished crossings too.
    #[serde(default)]
    pub index_urls: Vec<String>,
    /// A Keelchain node, which is trusted.
    pub keelchain_url: String,
}

impl Public {
    /// Describes the bridge that starts from `genesis`.
    pub fn new(
        network: Network,
        genesis: &State,
        quay_urls: Vec<String>,
        keelchain_url: String,
    ) -> Self {
        let (settings, roster) =
            (genesis.settings().clone(), genesis.founding_context().roster().clone());
        let version = NETWORK_FILE.version;
        Self {
            version,
            network,
            settings,
            roster,
            generation: genesis.generation(),
            quay_urls,
            index_urls: Vec::new(),
            keelchain_url,
        }
    }

    /// The nodes after the sequencers in `quay_urls`. Each operator keeps the archive of finished crossings.
    pub fn operator_urls(&self) -> &[String] {
        self.quay_urls.get(self.network.sequencers.len()..).unwrap_or_default()
    }

    /// What people compare to know that they have the same file. It covers all but the URLs. The
    /// network's id won't do, since a forger can copy that into a file with other keys.
    pub fn fingerprint(&self) -> Digest {
        Digest::of("bridge/network-file", &(&self.network, &self.settings, &self.roster))
    }

    /// Fails unless these are the file's settings and founders. Pass it what Quay proves.
    pub fn check(&self, settings: &Settings, founders: &Roster) -> anyhow::Result<()> {
        anyhow::ensure!(
            (&self.settings, &self.roster) == (settings, founders),
            "the network file has other keys or settings than Quay proves, so it may be forged; \
             don't deposit with it"
        );
        Ok(())
    }

    /// Reads the JSON file.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = user_files::read_text(path).with_context(|| {
            format!(
                "can't read the network file {}; start `ferry devnet`, or name one with --network",
                path.display()
            )
        })?;
        let malformed = || format!("{} is malformed", path.display());
        let Stamp { version } = serde_json::from_str(&text).with_context(malformed)?;
        NETWORK_FILE.check(version).with_context(|| format!("can't use {}", path.display()))?;
        let mut public: Self = serde_json::from_str(&text).with_context(malformed)?;
        for url in public.quay_urls.iter_mut().chain(&mut public.index_urls) {
            url.truncate(url.trim_end_matches('/').len());
        }
        Ok(public)
    }
}
