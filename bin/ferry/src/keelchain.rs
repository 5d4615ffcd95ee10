//! `ferry keelchain`: the simulated base ledger as a process of its own.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::bail;
use keelchain::{Config, Node, Spacing};
use node_runtime::Monitor;
use node_runtime::logs::LogConfig;

/// The chain's folder when neither a flag nor the file names one.
const DEFAULT_DATA: &str = ".ferry/keelchain";

/// Each flag overrides the key of the same name in the file.
#[derive(clap::Args)]
pub struct Arguments {
    /// A TOML file of settings; config/keelchain.toml lists them
    #[arg(long)]
    config: Option<PathBuf>,
    /// Also run the node of this settings file, checking each signature once for both. Repeat it for more
    // A follower then takes a third of the CPU, so use it for many nodes on one machine. It is
    // off because nodes in one process crash together. See `journal/keelchain-network.md`.
    #[arg(long, value_name = "FILE")]
    beside: Vec<PathBuf>,
    /// The chain's folder [default: .ferry/keelchain]
    #[arg(long)]
    data: Option<PathBuf>,
    /// Where Bitcoin Core's calls are served [default: 127.0.0.1:18443]
    #[arg(long)]
    rpc: Option<SocketAddr>,
    /// Where the test controls are served [default: 127.0.0.1:18453]
    #[arg(long)]
    control: Option<SocketAddr>,
    /// Serve no test controls
    #[arg(long, conflicts_with = "control")]
    no_controls: bool,
    /// Follow the node at this URL, and mine nothing. Repeat it for more
    #[arg(long, value_name = "URL")]
    follow: Option<Vec<String>>,
    /// Milliseconds between blocks [default: 2000]
    #[arg(long)]
    block_ms: Option<u64>,
    /// fixed, poisson or on_demand [default: fixed]
    #[arg(long)]
    spacing: Option<Spacing>,
    /// The share of each block that strangers ask for [default: 0]
    #[arg(long)]
    background_fill: Option<f64>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    node_runtime::logs::init(&LogConfig::default())?;
    let others = arguments.beside.iter().map(|it| load(it)).collect::<Result<Vec<_>, _>>()?;
    let config = arguments.into_config()?;
    node_runtime::run(1, async |shutdown| {
        let has_controls = config.has_controls;
        let health = Monitor::new("keelchain").router();
        let chain = Node::start_with(config, health.clone())?;
        let start = |config| chain.start_beside(config, health.clone());
        let _running = others.into_iter().map(start).collect::<Result<Vec<_>, _>>()?;
        println!("rpc {}", chain.rpc_url());
        if has_controls {
            println!("control {}", chain.control_url());
        }
        tokio::select! {
            () = shutdown.cancelled() => Ok(()),
            reason = chain.failure() => bail!("Keelchain can't mine: {reason}"),
        }
    })
}

fn load(path: &Path) -> anyhow::Result<Config> {
    let mut config: Config = node_runtime::config::load("keelchain", path)?;
    node_runtime::config::resolve(path, &mut config.data);
    Ok(config)
}

impl Arguments {
    fn into_config(self) -> anyhow::Result<Config> {
        let file = self.config.as_deref().map(load).transpose()?.unwrap_or_default();
        Ok(Config {
            data: Some(self.data.or(file.data).unwrap_or_else(|| DEFAULT_DATA.into())),
            rpc: self.rpc.unwrap_or(file.rpc),
            control: self.control.unwrap_or(file.control),
            has_controls: file.has_controls && !self.no_controls,
            follow: self.follow.unwrap_or(file.follow),
            block_ms: self.block_ms.unwrap_or(file.block_ms),
            spacing: self.spacing.unwrap_or(file.spacing),
            background_fill: self.background_fill.unwrap_or(file.background_fill),
            ..file
        })
    }
}
