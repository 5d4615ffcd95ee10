//! What a lender's owner does by hand. Its node may be running or not.

use std::path::Path;

use bitcoin::{Amount, Denomination};
use books::{Console, Reading, pay_once};
use node_runtime::{Repeats, Secret, Unreported};
use params::coins;
use quay_state::{AccountAddress, AccountKey, Action};

use crate::{Config, Lender, account_key};

/// A lender's commands.
#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    #[allow(missing_docs, reason = "a comment here would be help for no command")]
    Read(Reading),
    /// Show the lender's Quay account, which is where to send it coins, and what that holds.
    Balance,
    /// Take coins out of the lender's account. A run that follows a failed one finishes that payment.
    Send {
        /// How many coins.
        #[arg(value_name = "COINS", value_parser = |text: &str| Amount::from_str_in(text, Denomination::Bitcoin))]
        amount: Amount,
        /// A Quay account, such as your wallet's.
        account: AccountAddress,
        /// Pay even if the same command has paid in the last 15 minutes.
        #[arg(long, action = clap::ArgAction::Count)]
        again: u8,
    },
}

/// Runs a command for the lender that `config_file` describes.
#[tasks::boxed(?Send)]
pub async fn run(config_file: &Path, command: Command) -> anyhow::Result<()> {
    let config = Config::load(config_file)?;
    if let Command::Read(reading) = command {
        let unaided = async || {
            let (key, quay) = open(&config).await?;
            let lender = Lender { account: key.id(), policy: config.policy.clone() };
            let (state, height) = follower::download_newest(&quay).await?;
            Ok(lender.statement(&state, height))
        };
        return reading.run(Console::of(config.console_listen, &config.data_dir), unaided).await;
    }
    let (key, quay) = open(&config).await?;
    let (own, network) = (key.id(), quay.network().clone());
    let show_balance = async || {
        let balance = quay.account(&own).await?.value.balance;
        println!("{} holds {}.", AccountAddress::new(own, network.devnet), coins(balance));
        anyhow::Ok(())
    };
    let Command::Send { amount, account, again } = command else { return show_balance().await };
    let action = Action::transfer(account.on(&network)?, amount);
    let order = format!("send {amount} {account}");
    let unreported = Unreported::of(&config.data_dir, &order);
    let repeats = Repeats::of_node(&config.data_dir, &order, again);
    let result = |_| format!("Sent {} to {account}.", coins(amount));
    pay_once((&quay, &quay.signer(key)), (&unreported, &repeats), async || Ok(action), result)
        .await?;
    show_balance().await?;
    repeats.exit()
}

async fn open(config: &Config) -> anyhow::Result<(AccountKey, quay_client::Client)> {
    let network = follower::read_genesis(&config.genesis_file)?.network();
    let key = account_key(&Secret::unlock(&config.key_file, network.devnet)?);
    let quay = quay_client::Client::new(network, &config.quay_urls)?;
    quay.refresh().await?;
    Ok((key, quay))
}
