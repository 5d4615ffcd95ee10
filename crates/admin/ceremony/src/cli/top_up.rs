//! `ferry ceremony top-up`: changing the fee rate or the gift of a funded deed, and paying for that.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use bitcoin::{Amount, FeeRate, Transaction, TxOut};
use wallet::{cli::WalletFile, coins};

use super::files;
use super::review::Sources;
use crate::FundedGenesis;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    sources: Sources,
    /// The wallet that pays. Its coins aren't returned.
    #[arg(long, env = "FERRY_WALLET", value_name = "FILE")]
    wallet: PathBuf,
    /// What the moves are to pay miners, in units a vbyte [default: as in the deed].
    #[arg(long, value_name = "UNITS")]
    move_fee_rate: Option<u32>,
    /// The whole gift towards a shortfall, with what was given before [default: as in the deed].
    #[arg(long, value_name = "UNITS", value_parser = clap::value_parser!(u64).range(..=Amount::MAX_MONEY.to_sat()))]
    gift_units: Option<u64>,
}

/// Outputs that give `amount` to the new bridge. A Sweep takes several escape outputs, and has a graph
/// signed for each full lot in them, so none is larger than a lot.
pub(super) fn gifts(context: &tx_graph::Context, mut amount: Amount) -> Vec<TxOut> {
    let mut outputs = Vec::new();
    while amount > Amount::ZERO {
        let part = amount.min(context.params().lot_max);
        outputs.push(context.escape_output().holding(part.max(params::DUST_VALUE)));
        amount -= part;
    }
    outputs
}

pub(super) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { sources, wallet, move_fee_rate, gift_units } = arguments;
    let mut deed: FundedGenesis = files::read(&sources.deed)?;
    if let Some(terms) = &mut deed.predecessor {
        terms.fee_rate = move_fee_rate.map_or(terms.fee_rate, FeeRate::from_sat_per_vb_u32);
        ensure!(terms.cut_off.is_none() || gift_units.is_none(), "the books have closed");
        terms.gift = gift_units.map_or(terms.gift, Amount::from_sat);
    }
    let mut review = sources.review_of(deed)?;
    if review.predecessor.cut_off.is_some() {
        files::replace_json(&sources.deed, &review.deed)?;
        println!("The books have closed, so the rate is only that of operators' own coins.");
        return Ok(());
    }
    review.predecessor = review.with_new_strays().await?;
    for earlier in &review.predecessor.top_ups {
        get_mined(&review.node, earlier).await?;
    }
    let unfunded = review.settlement().await?.unfunded;
    if unfunded > Amount::ZERO {
        let (outputs, (_, keys)) =
            (gifts(&review.deed.verify()?, unfunded), WalletFile::load(&wallet)?);
        let payment = wallet::payment(&review.node, &keys, outputs).await?;
        review.predecessor.top_ups.push(payment);
    }
    // Saved before it is sent, so that a second run finds it.
    let predecessor = Some(review.predecessor.clone());
    files::replace_json(&sources.deed, &FundedGenesis { predecessor, ..review.deed.clone() })?;
    if let Some(payment) = review.predecessor.top_ups.last() {
        get_mined(&review.node, payment).await?;
    }
    review.print(&review.settlement().await?)?;
    let shown = sources.deed.display();
    println!("Paid {}. Send {shown} to every old member, to check and sign.", coins(unfunded));
    Ok(())
}

async fn get_mined(node: &keel_client::Client, payment: &Transaction) -> anyhow::Result<()> {
    let (txid, mut is_announced) = (payment.compute_txid(), false);
    loop {
        match node.transaction(txid).await? {
            Some(found) if found.confirmations > 0 => return Ok(()),
            Some(_) => {}
            None => _ = node.send(payment).await.with_context(|| {
                format!(
                    "Keelchain won't take {txid}. If its coins have been spent otherwise, take it \
                     out of the deed's `top_ups`"
                )
            })?,
        }
        if !std::mem::replace(&mut is_announced, true) {
            eprintln!("Waiting for Keelchain to mine {txid}...");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
