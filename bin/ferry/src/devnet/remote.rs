//! `ferry devnet mine`, `faucet` and `node`, which ask a devnet that is running.

use std::path::Path;

use anyhow::{Context, bail};
use bitcoin::{Address, Amount, Denomination, address::NetworkUnchecked};
use harness::bridge::NodeFault;
use serde_json::{Value, json};

use super::folder;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Mine Keelchain blocks now, half a second apart.
    Mine {
        #[arg(default_value_t = 1)]
        blocks: u32,
    },
    /// Pay test coins to a Keelchain address. They arrive in the next block.
    Faucet {
        address: Address<NetworkUnchecked>,
        #[arg(default_value = "10", value_parser = parse_coins)]
        coins: Amount,
    },
    /// Put a member's Keelchain node under a fault or, with none, mend it. It needs --own-nodes.
    Node {
        /// Such as operator-0.
        member: String,
        #[command(subcommand)]
        fault: Option<NodeFault>,
    },
    /// Convert a devnet that an earlier release kept, and has halted as docs/operating/upgrading.md says.
    Upgrade,
}

fn parse_coins(text: &str) -> anyhow::Result<Amount> {
    Ok(Amount::from_str_in(text, Denomination::Bitcoin)?)
}

pub(super) async fn run(folder: &Path, command: &Command) -> anyhow::Result<()> {
    let (act, done) = match command {
        Command::Upgrade => return super::upgrade::run(folder).await,
        Command::Mine { blocks } => {
            let plural = if *blocks == 1 { "" } else { "s" };
            (json!({ "act": "mine", "blocks": blocks }), format!("Mined {blocks} block{plural}."))
        }
        Command::Node { member, fault } => (
            json!({ "act": "node", "of": member, "fault": fault }),
            format!("{} the Keelchain node of {member}.", fault.map_or("Mended", |_| "Spoilt")),
        ),
        Command::Faucet { address, coins } => (
            json!({ "act": "faucet", "address": address, "amount": coins }),
            format!("Paid {}, to arrive in the next block.", params::coins(*coins)),
        ),
    };
    let absent =
        || format!("no devnet is running in {}; start one, or name its --dir", folder.display());
    let url = folder::web_url(folder).with_context(absent)?;
    let answer = tls::client().build()?.post(format!("{url}/devnet")).json(&act).send().await?;
    if !answer.status().is_success() {
        bail!("{}", answer.json::<Value>().await?["message"].as_str().unwrap_or("it was refused"));
    }
    println!("{done}");
    Ok(())
}
