//! `ferry wallet`: one command for each thing that a user does.

mod crossings;
mod file;
mod network;
mod report;
mod session;
mod timeouts;

use std::path::PathBuf;

use anyhow::Context;
use bitcoin::{Address, Amount, Denomination, address::NetworkUnchecked};
use clap::{Args, Subcommand};
pub use file::WalletFile;
use ledger::AccountId;
pub use network::NetworkOptions;
use report::Report;
use serde_json::json;
use session::Session;

use crate::{Keys, coins};

/// The arguments of `ferry wallet`.
#[derive(Debug, Args)]
pub struct Arguments {
    /// The wallet's file.
    #[arg(long, global = true, env = "FERRY_WALLET", default_value = ".ferry/wallet.json")]
    pub wallet: PathBuf,
    /// The bridge.
    #[command(flatten)]
    pub network: NetworkOptions,
    /// Print the result, or the error, as one JSON object. Amounts are in units there.
    #[arg(long, global = true)]
    pub json: bool,
    /// Return once the request is made; `status` shows the rest.
    #[arg(long, global = true)]
    pub no_wait: bool,
    /// What to do.
    #[command(subcommand)]
    pub command: Command,
}

/// What a wallet can do. Amounts are in coins, such as 0.25.
#[derive(Debug, Subcommand)]
pub enum Command {
    /// Make a wallet, and show the twelve words that restore it.
    New,
    /// Make a wallet from its words, read from standard input.
    Restore,
    /// Show the coins on both ledgers.
    Balance,
    /// Move coins to Quay. With no amount, show the address for another wallet to pay.
    Deposit {
        /// Coins to pay from this wallet's Keelchain balance.
        #[arg(value_parser = parse_coins)]
        amount: Option<Amount>,
    },
    /// Pay another account on Quay.
    Send {
        /// Coins to pay.
        #[arg(value_parser = parse_coins)]
        amount: Amount,
        /// The account.
        to: AccountId,
    },
    /// Move coins to Keelchain.
    Withdraw(Withdraw),
    /// Show how far each deposit and withdrawal has come.
    Status,
    /// Take back every deposit that has timed out. It works while Quay is down.
    Refund {
        /// Units to pay for each vbyte, in place of the going rate. A higher one replaces a Refund
        /// or a Sweep that is stuck.
        #[arg(long)]
        fee_rate: Option<u32>,
    },
    /// Get back every withdrawal that nobody paid in time. It needs no operator.
    Reclaim {
        /// Have them paid on Keelchain out of the vault, instead of back on Quay. It takes longer.
        #[arg(long)]
        from_vault: bool,
    },
}

/// The arguments of `ferry wallet withdraw`.
#[derive(Debug, Args)]
pub struct Withdraw {
    /// Coins that the address gets. The fee comes on top.
    #[arg(value_parser = parse_coins)]
    pub amount: Amount,
    /// Where to pay them; by default, this wallet's own Keelchain address.
    pub to: Option<Address<NetworkUnchecked>>,
    /// The most to pay in fees; by default, a quarter more than the quote.
    #[arg(long, value_parser = parse_coins)]
    pub max_fee: Option<Amount>,
    /// Only show the fee.
    #[arg(long)]
    pub quote: bool,
}

fn parse_coins(text: &str) -> Result<Amount, String> {
    Amount::from_str_in(text, Denomination::Bitcoin)
        .map_err(|error| format!("{error}; give coins with at most 8 decimals, such as 0.25"))
}

/// Runs one command, and prints its result.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let as_json = arguments.json;
    match perform(arguments).await {
        Ok(report) if as_json => println!("{}", report.json),
        Ok(report) => println!("{}", report.text),
        Err(error) => {
            if as_json {
                println!("{}", json!({ "error": format!("{error:#}") }));
            }
            return Err(error);
        }
    }
    Ok(())
}

async fn perform(arguments: Arguments) -> anyhow::Result<Report> {
    let Arguments { wallet, network, no_wait, command, .. } = arguments;
    let open = || Session::open(&wallet, network.load()?, !no_wait);
    let online = async || open()?.online().await;
    match command {
        Command::New => {
            let mnemonic = Keys::new_mnemonic();
            let keys = WalletFile::create(&wallet, &mnemonic)?;
            Ok(Report::identity(&keys).with_mnemonic(&mnemonic))
        }
        Command::Restore => {
            eprintln!("Type the wallet's words on one line:");
            let line = std::io::stdin().lines().next().context("no words were given")??;
            let mnemonic = line.parse().context("those are not a wallet's words; check each")?;
            Ok(Report::identity(&WalletFile::create(&wallet, &mnemonic)?))
        }
        Command::Balance => online().await?.balance().await,
        Command::Deposit { amount } => online().await?.deposit(amount).await,
        Command::Send { amount, to } => online().await?.send(to, amount).await,
        Command::Withdraw(withdraw) => online().await?.withdraw(withdraw).await,
        Command::Status => online().await?.status().await,
        Command::Refund { fee_rate } => open()?.refund(fee_rate).await,
        Command::Reclaim { from_vault } => online().await?.reclaim(from_vault).await,
    }
}
