//! `ferry devnet`: a whole bridge on this machine, with funded wallets to try it with.

mod folder;
mod remote;
mod shape;
mod upgrade;

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use bitcoin::Amount;
use clap::Args;
use folder::{Folder, Kept};
use harness::{
    bridge::{Blueprint, Bridge, PUBLIC_FILE},
    cluster::Cluster,
    playground::Playground,
};
use node_runtime::Shutdown;
use quay_state::AccountAddress;
use shape::Shape;
use wallet::{
    Keys,
    cli::{self, Command, Deposit, NetworkOptions, Payee, Size, WalletFile, Withdraw},
};

const ALICE_FILE: &str = "alice.json";
const BOB_FILE: &str = "bob.json";
/// Each test wallet gets several coins, so that it can deposit again before its change confirms.
const GIFTS: [Amount; 4] = [Amount::from_int_btc(25); 4];
const CRASH_CHECK: Duration = Duration::from_secs(1);

/// With no command, it starts a devnet.
#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<remote::Command>,
    #[command(flatten)]
    shape: Shape,
    /// Where keys, disks and logs go. An earlier devnet's are removed, unless it was kept.
    #[arg(long, global = true, env = "FERRY_DEVNET", default_value = ".ferry/devnet")]
    dir: PathBuf,
    /// Keep both ledgers and the wallets, and go on from them at the next start with --keep.
    #[arg(long)]
    keep: bool,
    /// Skip the tour.
    #[arg(long)]
    no_tour: bool,
    /// Mine only when asked, by `ferry devnet mine` or the web app. There is then no tour.
    #[arg(long)]
    no_mining: bool,
    /// Where the web app is served. If the port is taken, a free one is used.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7829")]
    web: SocketAddr,
    /// Run this shell command against the bridge instead of the tour, and exit with its status. It
    /// finds `ferry` on its PATH, a funded wallet in FERRY_WALLET, the web app at FERRY_WEB_URL and
    /// a relay at FERRY_DEVNET_RELAY_URL.
    #[arg(long, value_name = "CMD")]
    exec: Option<String>,
}

/// Dropping the bridge stops its nodes, so every way out of this function does.
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if let Some(command) = &arguments.command {
        return remote::run(&arguments.dir, command).await.map(|()| ExitCode::SUCCESS);
    }
    let interrupted = node_runtime::shutdown_on_signal()?;
    let serving = serve(&arguments, interrupted.clone());
    let Some(status) = interrupted.run_until_cancelled(serving).await else {
        eprintln!("\nStopped every node.");
        return Ok(if arguments.exec.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS });
    };
    status
}

async fn serve(arguments: &Arguments, shutdown: Shutdown) -> anyhow::Result<ExitCode> {
    let (mut folder, kept) = Folder::claim(&arguments.dir, arguments.keep)?;
    let has_tour = !arguments.no_tour && !arguments.no_mining && kept.is_none();
    let devnet = Devnet::start(arguments, &mut folder, kept, shutdown).await?;
    let work = async {
        match &arguments.exec {
            Some(command) => devnet.exec(command).await,
            None => {
                devnet.show_addresses();
                if has_tour {
                    devnet.tour().await?;
                }
                devnet.suggest(&arguments.dir)?;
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

/// Founds a bridge, and gives Alice and Bob a wallet each with coins on Keelchain.
async fn found(cluster: Cluster, blueprint: Blueprint) -> anyhow::Result<Bridge> {
    let mut gifts = Vec::new();
    for file in [ALICE_FILE, BOB_FILE] {
        let keys = WalletFile::create(&cluster.folder().join(file), &Keys::new_mnemonic())?;
        gifts.extend(GIFTS.map(|value| keys.output().holding(value)));
    }
    Ok(Bridge::found(cluster, blueprint, &gifts).await?.0)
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
        folder: &mut Folder,
        kept: Option<Kept>,
        shutdown: Shutdown,
    ) -> anyhow::Result<Self> {
        let shape = kept.as_ref().map_or(&arguments.shape, |kept| &kept.shape);
        let Shape { sequencers, operators, watchers, .. } = shape;
        eprintln!(
            "Starting Keelchain, {sequencers} sequencers, {operators} operators and {watchers} more watching..."
        );
        let (program, blueprint) = (std::env::current_exe()?, shape.blueprint()?);
        let bridge = Arc::new(match &kept {
            Some(kept) => {
                eprintln!("This devnet was kept, so it has the size and settings that it had.");
                kept.bridge.reopen(program, &folder.path, blueprint).await?
            }
            None => found(Cluster::new(program, &folder.path)?, blueprint).await?,
        });
        bridge.start_nodes().await?;
        let playground = Playground::open(bridge.clone(), arguments.web, shutdown).await?;
        if arguments.keep && kept.is_none() {
            folder.keep(&Kept { shape: shape.clone(), bridge: bridge.saved() })?;
        }
        folder.announce(&playground.web_url)?;
        if !arguments.no_mining {
            bridge.start_mining().await?;
        }
        let [network_file, alice_file, bob_file] =
            [PUBLIC_FILE, ALICE_FILE, BOB_FILE].map(|file| folder.path.join(file));
        Ok(Self {
            bridge,
            playground,
            network_file,
            alice_file,
            bob: WalletFile::load(&bob_file)?.1,
        })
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
            .env("FERRY_DEVNET", self.bridge.cluster.folder())
            .env("FERRY_NETWORK", &self.network_file)
            .env("FERRY_WALLET", &self.alice_file)
            .env("FERRY_WEB_URL", &self.playground.web_url)
            .env("FERRY_DEVNET_RELAY_URL", &self.playground.relay_url)
            .kill_on_drop(true)
            .status()
            .await
            .context("can't run the command")?;
        Ok(status
            .code()
            .and_then(|code| u8::try_from(code).ok())
            .map_or(ExitCode::FAILURE, ExitCode::from))
    }

    fn show_addresses(&self) {
        let public = &self.bridge.public;
        let Playground { web_url, relay_url } = &self.playground;
        println!("\nWeb app    {web_url}\nQuay       {relay_url}");
        println!("Keelchain  {}", public.keelchain_url);
    }

    async fn tour(&self) -> anyhow::Result<()> {
        println!(
            "\nAlice has 100 coins on Keelchain. She deposits 2:\n\n$ ferry wallet deposit 2 --yes"
        );
        let two =
            || Deposit { amount: Some(Size::Coins(Amount::from_int_btc(2))), ..Deposit::default() };
        self.as_alice(Command::Deposit(two())).await?;
        println!("\nThen 2 more, in a hurry:\n\n$ ferry wallet deposit 2 --fast --yes");
        self.as_alice(Command::Deposit(Deposit { fast: true, ..two() })).await?;
        println!("\nAnd takes 1 out again:\n\n$ ferry wallet withdraw 1 --yes");
        let withdraw = Withdraw {
            payee: Payee::own(Amount::ONE_BTC),
            max_fee: None,
            no_deadline: false,
            quote: false,
        };
        self.as_alice(Command::Withdraw(withdraw)).await
    }

    fn suggest(&self, shown_folder: &Path) -> anyhow::Result<()> {
        let Playground { web_url, relay_url } = &self.playground;
        println!(
            "\nThe bridge runs until Ctrl-C. Open {web_url} in a browser.\n\
             Or in another terminal, in this folder, try:\n\n  \
             alias ferry={ferry}\n  \
             export FERRY_NETWORK={folder}/{PUBLIC_FILE} FERRY_WALLET={folder}/alice.json\n  \
             ferry wallet status\n  \
             ferry wallet send 0.5 {bob}\n  \
             ferry wallet balance --wallet {folder}/bob.json\n  \
             ferry devnet mine --dir {folder}\n  \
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
        cli::run_as_step(cli::Arguments {
            wallet,
            network,
            json: false,
            yes: true,
            no_wait: false,
            again: 0,
            id: None,
            unsigned: <_>::default(),
            command,
        })
        .await
    }
}
