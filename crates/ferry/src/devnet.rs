//! `ferry devnet`: a whole bridge on this machine, with funded wallets to try it with.

use std::{
    fs::File,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail};
use bitcoin::Amount;
use clap::Args;
use harness::{
    bridge::{Blueprint, Bridge, Override, PUBLIC_FILE},
    cluster::Cluster,
    playground::Playground,
};
use ledger::AccountAddress;
use node::Shutdown;
use wallet::{
    Keys,
    cli::{self, Command, Deposit, NetworkOptions, WalletFile, Withdraw},
};

/// Marks a folder as a devnet's, so that no other is ever emptied. A running devnet locks it.
const MARKER_FILE: &str = "devnet.lock";
/// Each test wallet gets several coins, so that it can deposit again before its change confirms.
const GIFTS: [Amount; 4] = [Amount::from_int_btc(25); 4];
const CRASH_CHECK: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Arguments {
    /// How many sequencers run Quay.
    #[arg(long, default_value_t = 4)]
    sequencers: usize,
    /// How many operators sign graphs and front withdrawals.
    #[arg(long, default_value_t = 4)]
    operators: usize,
    /// How many watchers there are besides the operators.
    #[arg(long, default_value_t = 1)]
    watchers: usize,
    /// How many lenders advance fast deposits.
    #[arg(long, default_value_t = 1)]
    lenders: usize,
    /// Milliseconds between Keelchain blocks.
    #[arg(long, default_value_t = 2_000)]
    block_ms: u64,
    /// Change one of the bridge's settings, such as `take_blocks=144`.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
    /// Where keys, disks and logs go. An earlier devnet's are removed.
    #[arg(long, default_value = ".ferry/devnet")]
    dir: PathBuf,
    /// Where the web app is served. If the port is taken, a free one is used.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7829")]
    web: SocketAddr,
    /// Run this shell command against the bridge instead of the tour, and exit with its status. It
    /// finds `ferry` on its PATH, a funded wallet in FERRY_WALLET, the web app at FERRY_WEB_URL and
    /// a relay at FERRY_RELAY_URL.
    #[arg(long, value_name = "CMD")]
    exec: Option<String>,
}

/// Dropping the bridge stops its nodes, so every way out of this function does.
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let interrupted = node::shutdown_on_signal()?;
    let serving = serve(&arguments, interrupted.clone());
    let Some(status) = interrupted.run_until_cancelled(serving).await else {
        eprintln!("\nStopped every node.");
        return Ok(if arguments.exec.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS });
    };
    status
}

async fn serve(arguments: &Arguments, shutdown: Shutdown) -> anyhow::Result<ExitCode> {
    let folder = std::path::absolute(&arguments.dir)?;
    let _lock = claim_folder(&folder)?;
    let devnet = Devnet::start(arguments, folder, shutdown).await?;
    let work = async {
        match &arguments.exec {
            Some(command) => devnet.exec(command).await,
            None => {
                devnet.tour(&arguments.dir).await?;
                std::future::pending().await
            }
        }
    };
    let crashed = async {
        // A command may kill nodes on purpose, to see what the bridge does.
        while arguments.exec.is_some() || devnet.bridge.cluster.check_none_crashed().is_ok() {
            tokio::time::sleep(CRASH_CHECK).await;
        }
        if let Err(error) = devnet.bridge.cluster.check_none_crashed() {
            eprintln!("A node has stopped, and the rest go on: {error:#}");
        }
        std::future::pending().await
    };
    tokio::select! {
        status = work => status,
        never = crashed => never,
    }
}

fn claim_folder(folder: &Path) -> anyhow::Result<File> {
    std::fs::create_dir_all(folder).with_context(|| format!("can't make {}", folder.display()))?;
    let (marker, old) = (folder.join(MARKER_FILE), std::fs::read_dir(folder)?);
    let old = old.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>()?;
    if !old.is_empty() && !old.contains(&marker) {
        bail!("{} holds files that are not a devnet's; name another with --dir", folder.display());
    }
    let lock = File::create(&marker)?;
    if lock.try_lock().is_err() {
        bail!("a devnet is running in {}; stop it, or name another --dir", folder.display());
    }
    for path in old.iter().filter(|path| **path != marker) {
        if path.is_dir() { std::fs::remove_dir_all(path) } else { std::fs::remove_file(path) }?;
    }
    Ok(lock)
}

struct Devnet {
    bridge: Arc<Bridge>,
    playground: Playground,
    network_file: PathBuf,
    alice_file: PathBuf,
    bob: Keys,
}

impl Devnet {
    async fn start(
        arguments: &Arguments,
        folder: PathBuf,
        shutdown: Shutdown,
    ) -> anyhow::Result<Self> {
        let Arguments { sequencers, operators, watchers, block_ms, .. } = *arguments;
        let mut blueprint = Blueprint::new(sequencers, operators, watchers, block_ms);
        blueprint.lenders = arguments.lenders;
        blueprint.set(&arguments.set)?;
        eprintln!(
            "Starting Keelchain, {sequencers} sequencers, {operators} operators and {watchers} more watching..."
        );
        let alice_file = folder.join("alice.json");
        let alice = WalletFile::create(&alice_file, &Keys::new_mnemonic())?;
        let bob = WalletFile::create(&folder.join("bob.json"), &Keys::new_mnemonic())?;
        let gifts = [&alice, &bob].map(|keys| GIFTS.map(|value| keys.output().holding(value)));
        let cluster = Cluster::new(std::env::current_exe()?, &folder)?;
        let (bridge, _) = Bridge::found(cluster, blueprint, gifts.as_flattened()).await?;
        bridge.start_nodes().await?;
        let bridge = Arc::new(bridge);
        let playground = Playground::open(bridge.clone(), arguments.web, shutdown).await?;
        bridge.start_mining().await?;
        Ok(Self { bridge, playground, network_file: folder.join(PUBLIC_FILE), alice_file, bob })
    }

    async fn exec(&self, command: &str) -> anyhow::Result<ExitCode> {
        let own_folder = std::env::current_exe()?.parent().map(Path::to_path_buf);
        let path = std::env::var_os("PATH").unwrap_or_default();
        let status = tokio::process::Command::new("sh")
            .args(["-c", command])
            .env(
                "PATH",
                std::env::join_paths(own_folder.into_iter().chain(std::env::split_paths(&path)))?,
            )
            .env("FERRY_NETWORK", &self.network_file)
            .env("FERRY_WALLET", &self.alice_file)
            .env("FERRY_WEB_URL", &self.playground.web_url)
            .env("FERRY_RELAY_URL", &self.playground.relay_url)
            .kill_on_drop(true)
            .status()
            .await
            .context("can't run the command")?;
        Ok(status
            .code()
            .and_then(|code| u8::try_from(code).ok())
            .map_or(ExitCode::FAILURE, ExitCode::from))
    }

    async fn tour(&self, shown_folder: &Path) -> anyhow::Result<()> {
        let public = &self.bridge.public;
        let Playground { web_url, relay_url } = &self.playground;
        println!("\nWeb app    {web_url}\nQuay       {relay_url}");
        println!("Keelchain  {}", public.keelchain_url);
        println!("\nAlice has 100 coins on Keelchain. She deposits 2:\n\n$ ferry wallet deposit 2");
        let two = || Deposit { amount: Some(Amount::from_int_btc(2)), ..Deposit::default() };
        self.as_alice(Command::Deposit(two())).await?;
        println!("\nThen 2 more, in a hurry:\n\n$ ferry wallet deposit 2 --fast");
        self.as_alice(Command::Deposit(Deposit { fast: true, ..two() })).await?;
        println!("\nAnd takes 1 out again:\n\n$ ferry wallet withdraw 1");
        let withdraw = Withdraw { amount: Amount::ONE_BTC, to: None, max_fee: None, quote: false };
        self.as_alice(Command::Withdraw(withdraw)).await?;
        println!(
            "\nThe bridge runs until Ctrl-C. Open {web_url} in a browser.\n\
             Or in another terminal, in this folder, try:\n\n  \
             alias ferry={ferry}\n  \
             export FERRY_NETWORK={folder}/{PUBLIC_FILE} FERRY_WALLET={folder}/alice.json\n  \
             ferry wallet status\n  \
             ferry wallet send 0.5 {bob}\n  \
             ferry wallet balance --wallet {folder}/bob.json\n  \
             curl {relay_url}/health\n\n\
             Each node's configuration and log are in {folder}.",
            ferry = std::env::current_exe()?.display(),
            folder = shown_folder.display(),
            bob = AccountAddress::new(self.bob.account.id(), true),
        );
        Ok(())
    }

    async fn as_alice(&self, command: Command) -> anyhow::Result<()> {
        let wallet = self.alice_file.clone();
        let network = NetworkOptions { network: self.network_file.clone(), keelchain: None };
        cli::run(cli::Arguments {
            wallet,
            network,
            json: false,
            no_wait: false,
            again: false,
            command,
        })
        .await
    }
}
