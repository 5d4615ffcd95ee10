//! The commands with which an operator looks after its seat. Each is a request signed with its key,
//! so none needs its node. Each but a payment can be run again after a crash.

mod burial;
mod cash;
mod coins;
mod operator_client;
mod profit;
mod seat;
mod withdrawals;

use std::path::{Path, PathBuf};

use bitcoin::{Address, Amount, Denomination, XOnlyPublicKey, address::NetworkUnchecked};
use books::{Console, Reading};
use operator_client::OperatorClient;

use crate::Config;

/// What an operator can do besides running.
#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    #[allow(missing_docs, reason = "a comment here would be help for no command")]
    Read(Reading),
    /// Pay coins out of this operator's wallet, such as its profit. It keeps its seat and goes on working.
    Send {
        /// How many coins. A run that follows a failed one finishes that payment.
        #[arg(value_parser = parse_coins)]
        coins: Amount,
        /// Where to.
        address: Address<NetworkUnchecked>,
        /// End before the payment is buried. Nothing then sends it again if Keelchain drops it.
        #[arg(long)]
        no_wait: bool,
        /// Pay even if the same command has paid in the last 15 minutes.
        #[arg(long, action = clap::ArgAction::Count)]
        again: u8,
    },
    /// List every operator, with its standing and its bond.
    Seats,
    /// Consent to a newcomer's taking a seat. A consent can't be taken back.
    Admit {
        /// The newcomer's Keelchain key, which its `ferryd operator join` prints.
        key: XOnlyPublicKey,
    },
    /// Take a seat, as soon as enough operators consent and this one's account holds the bond.
    Join {
        /// Where the other members reach this operator [default: its api_listen]
        #[arg(long)]
        url: Option<String>,
    },
    /// Fill this operator's bond from its account on Quay.
    Bond,
    /// Tell the other members of a new address.
    Announce {
        /// Where they reach this operator from now on.
        url: String,
    },
    /// Retire seats that have been silent for four weeks, so that newcomers need no consent of theirs.
    ///
    /// Ask their owners first, over another channel. They keep their bonds and credit, and count again as
    /// soon as their nodes run.
    Retire {
        /// The silent operators' numbers, which `seats` shows.
        #[arg(required = true)]
        operators: Vec<u16>,
    },
    /// Give up the seat. Keep the node running until `seats` shows it gone with its bond.
    Leave,
    /// Hand seat, bond and credit to a new key. Keep both nodes running until the old one is gone.
    Rotate {
        /// The configuration of the node with the new key.
        #[arg(long, value_name = "FILE")]
        to: PathBuf,
        /// Where the other members reach that node [default: its api_listen]
        #[arg(long)]
        url: Option<String>,
        /// Someone else may hold this key, so the new one is to send it no credit. Without this, the
        /// new configuration must list it in `retired_keys`.
        #[arg(long)]
        stolen: bool,
    },
    /// Turn this key's credit into a balance on Quay. The node of a key that has no seat does so itself.
    Cash {
        /// End before the Cash is buried. Only a node then sends it again if Keelchain drops it.
        #[arg(long)]
        no_wait: bool,
    },
    /// Withdraw from this operator's account on Quay.
    Withdraw {
        /// How many coins.
        #[arg(value_parser = parse_coins)]
        coins: Amount,
        /// Where to [default: this operator's wallet]
        address: Option<Address<NetworkUnchecked>>,
        /// Pay even if the same command has paid in the last 15 minutes.
        #[arg(long, action = clap::ArgAction::Count)]
        again: u8,
    },
    /// Get back this operator's withdrawals that nobody has paid in time.
    Reclaim {
        /// Have them paid on Keelchain out of the vault, instead of returned to the account.
        #[arg(long)]
        from_vault: bool,
    },
    /// Take back this operator's withdrawals that are in no batch yet.
    Cancel,
    /// Send away the coins, stake outputs and receipts of a key that has given up its seat, or never had one.
    Drain {
        /// Where to.
        address: Address<NetworkUnchecked>,
        /// End before the coins are buried there. They stay with this key if Keelchain drops them.
        #[arg(long)]
        no_wait: bool,
    },
}

fn parse_coins(text: &str) -> Result<Amount, bitcoin::amount::ParseAmountError> {
    Amount::from_str_in(text, Denomination::Bitcoin)
}

/// Runs one command as the operator that `config_file` describes.
#[tasks::boxed(?Send)]
pub async fn run(config_file: &Path, command: Command) -> anyhow::Result<()> {
    let open = async || OperatorClient::open(config_file).await;
    match command {
        Command::Read(reading) => {
            let Config { console_listen, data_dir, .. } = Config::load(config_file)?;
            let console = Console::of(console_listen, &data_dir);
            reading.run(console, async || open().await?.statement().await).await
        }
        Command::Send { coins, address, no_wait, again } => {
            open().await?.send((coins, address), !no_wait, again).await
        }
        Command::Seats => open().await?.show_seats().await,
        Command::Admit { key } => open().await?.admit(key).await,
        Command::Join { url } => open().await?.join(url).await,
        Command::Bond => open().await?.fill_bond().await,
        Command::Announce { url } => open().await?.announce(url).await,
        Command::Retire { operators } => open().await?.retire(&operators).await,
        Command::Leave => open().await?.leave().await,
        Command::Rotate { to, url, stolen } => {
            open().await?.rotate(&OperatorClient::open(&to).await?, url, stolen).await
        }
        Command::Cash { no_wait } => open().await?.cash(!no_wait).await,
        Command::Withdraw { coins, address, again } => {
            open().await?.withdraw(coins, address, again).await
        }
        Command::Reclaim { from_vault } => open().await?.reclaim(from_vault).await,
        Command::Cancel => open().await?.cancel().await,
        Command::Drain { address, no_wait } => open().await?.drain(address, !no_wait).await,
    }
}
