//! The command line. The network file alone is enough to start a watcher.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use node_runtime::logs::LogConfig;

use crate::config::{Config, NetworkFile};

const DATA_FOLDER: &str = ".ferry/watcher";
const LISTEN: ([u8; 4], u16) = ([127, 0, 0, 1], 7300);

/// Either a configuration file, or the network file and a few flags.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The node's TOML file. `config/` has a commented example for each role.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["keelchain", "key", "data", "listen"])]
    pub config: Option<PathBuf>,
    /// The bridge's public network file, for a watcher with no TOML file.
    #[arg(
        long,
        env = "FERRY_NETWORK",
        value_name = "FILE",
        default_value = ".ferry/devnet/network.json"
    )]
    network: PathBuf,
    /// Your own Keelchain node [default: the one that the network file names]
    #[arg(long, value_name = "URL")]
    keelchain: Option<keel_client::NodeUrls>,
    /// A key file, from `ferryd keys new`. It is needed only to collect bounties.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Where graphs are kept [default: .ferry/watcher/NETWORK_ID]
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// Where /health and /metrics are served [default: 127.0.0.1:7300]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
}

impl Arguments {
    /// The configuration that they amount to.
    pub fn into_config(self) -> anyhow::Result<Config> {
        if let Some(file) = &self.config {
            return Ok(Config::load(file)?);
        }
        let network_file = self.network;
        let NetworkFile { network, quay_urls, keelchain_url } = NetworkFile::load(&network_file)?;
        Ok(Config {
            key_file: self.key,
            network_file,
            // One folder for each bridge, since a mirror refuses another's graphs.
            data_dir: self.data.unwrap_or(Path::new(DATA_FOLDER).join(network.id.to_string())),
            listen: self.listen.unwrap_or(LISTEN.into()),
            keelchain_url: self.keelchain.unwrap_or(keelchain_url),
            quay_urls,
            mirror_one_in: Config::every_graph(),
            log: LogConfig::default(),
        })
    }
}
