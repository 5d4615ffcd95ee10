//! `ferry ceremony`: the three steps of founding a bridge.

mod accept;
mod card;
mod files;
mod found;

use std::time::Duration;

use anyhow::Context;

use crate::Deed;
use crate::deed::Burial;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The steps, in order.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Each founder: sign a card with your public keys and addresses, to send to the organiser.
    Card(card::Arguments),
    /// The organiser: pay for the batons and Quay's seeds, and write the deed to send to everyone.
    Found(found::Arguments),
    /// Each founder: check the deed, and write the genesis and your node's configuration.
    Accept(accept::Arguments),
}

/// Runs one step.
pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Card(arguments) => card::run(arguments),
        Command::Found(arguments) => found::run(arguments).await,
        Command::Accept(arguments) => accept::run(arguments).await,
    }
}

/// Sends the funding whenever Keelchain doesn't have it, until it is deep enough.
async fn bury(deed: &Deed, keelchain: &keel_client::Client) -> anyhow::Result<Burial> {
    let txid = deed.funding.compute_txid();
    let mut is_announced = false;
    loop {
        if let Some(burial) = deed.burial(keelchain).await? {
            return Ok(burial);
        }
        if keelchain.transaction(txid).await?.is_none() {
            keelchain.send(&deed.funding).await.context("Keelchain won't take the funding")?;
        }
        if !std::mem::replace(&mut is_announced, true) {
            eprintln!("Waiting for Keelchain to bury the funding, {txid}...");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
