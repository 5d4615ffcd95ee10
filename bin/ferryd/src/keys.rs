//! `ferryd keys`: a node's one secret, encrypted at rest.

use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use bitcoin::Address;
use network_file::{NetworkOptions, Public};
use node_runtime::{Passphrase, Secret};
use params::coins;
use quay_state::{AccountAddress, AccountKey, Action, Outcome};
use tx_graph::output::KeyOutput;

/// The passphrase is asked for, or read from the file that FERRY_PASSPHRASE_FILE names.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a key file.
    New {
        /// Where to write it. An existing file is never replaced.
        file: PathBuf,
    },
    /// Show the public keys that follow from a key file. It also proves that a backup opens.
    Show {
        /// The key file.
        file: PathBuf,
        /// The bridge, which decides how Quay accounts are written.
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// Send all that a key has earned on Quay, as a sequencer or a watcher, to an account.
    Collect {
        /// The key file. Its node may be running or not.
        file: PathBuf,
        /// A Quay account, such as your wallet's.
        account: AccountAddress,
        /// The bridge.
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// Copy a key file under another passphrase.
    Copy {
        /// The key file.
        file: PathBuf,
        /// The copy, whose passphrase is the one asked for last.
        to: PathBuf,
        /// A file that holds the first key file's passphrase.
        #[arg(long, value_name = "FILE")]
        old_passphrase_file: Option<PathBuf>,
    },
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::New { file } => {
            ensure!(
                !file.exists(),
                "{} exists already, and may be the only copy of a key",
                file.display()
            );
            Secret::generate().save(&file, &Passphrase::choose(&file)?)?;
            println!(
                "Wrote {}. Back it up with its passphrase: neither can be recovered.",
                file.display()
            );
        }
        Command::Show { file, network } => show(&Secret::unlock(&file, true)?, &network)?,
        Command::Collect { file, account, network } => {
            tokio::runtime::Runtime::new()?.block_on(collect(&file, account, &network))?;
        }
        Command::Copy { file, to, old_passphrase_file } => {
            let old = old_passphrase_file
                .map_or_else(|| Passphrase::find(&file), |it| Passphrase::read(&it));
            Secret::decrypt(&file, &old?)?.save(&to, &Passphrase::choose(&to)?)?;
            println!("Wrote {}.", to.display());
        }
    }
    Ok(())
}

/// It sends whole balances, so a run that follows a failed one can't pay too much.
async fn collect(file: &Path, to: AccountAddress, network: &NetworkOptions) -> anyhow::Result<()> {
    let Public { network, quay_urls, .. } = network.load()?;
    let (secret, payee) = (Secret::unlock(file, network.devnet)?, to.on(&network)?);
    let (fee, quay) = (network.fee, quay_client::Client::new(network, &quay_urls)?);
    quay.refresh().await?;
    let watcher = AccountKey::from_seed(secret.derive(watcher::KEY_PURPOSE));
    for (role, key) in [("sequencer", sequencer::account_key(&secret)), ("watcher", watcher)] {
        let balance = quay.account(&key.id()).await?.value.balance;
        if balance <= fee {
            println!("The {role}'s account holds no more than a payment's fee.");
            continue;
        }
        let request = quay.signer(key).sign(fee, Action::transfer(payee, balance - fee));
        if let Outcome::Refused(refusal) = quay.submit(request).await?.value {
            bail!("the payment from the {role}'s account {refusal}");
        }
        println!("Sent {} from the {role}'s account to {to}.", coins(balance - fee));
    }
    Ok(())
}

fn show(secret: &Secret, network: &NetworkOptions) -> anyhow::Result<()> {
    let key = cosigner::keypair(secret).x_only_public_key().0;
    let wallet =
        Address::from_script(KeyOutput::wallet(key).script_pubkey(), keel_client::NETWORK)?;
    let watcher = AccountKey::from_seed(secret.derive(watcher::KEY_PURPOSE));
    let account = |key: AccountKey| network.address_of(key.id());
    println!("Keelchain key             {key}");
    println!("Operator's wallet         {wallet}");
    println!("Operator's Quay account   {}", account(operator::account_key(secret)));
    println!("Sequencer's Quay account  {}", account(sequencer::account_key(secret)));
    println!("Watcher's Quay account    {}", account(watcher));
    println!("Lender's Quay account     {}", account(lender::account_key(secret)));
    Ok(())
}
