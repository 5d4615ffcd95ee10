//! `ferry ceremony top-up`: changing the fee rate or the gift of a funded deed, and paying for that.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use bitcoin::{Amount, FeeRate, Script, Transaction, TxOut};
use wallet::{cli::WalletFile, coins};

use super::files;
use super::payments::find_or_send;
use super::review::{Review, Sources};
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
    let context = review.deed.verify()?;
    let vault = context.escape_output().script_pubkey();
    for earlier in &mut review.predecessor.top_ups {
        get_mined(&review.node, earlier, vault).await?;
    }
    let unfunded = review.settlement().await?.unfunded;
    if unfunded > Amount::ZERO {
        let (outputs, (_, keys)) = (gifts(&context, unfunded), WalletFile::load(&wallet)?);
        let payment = wallet::payment(&review.node, &keys, outputs).await?;
        review.predecessor.top_ups.push(payment);
    }
    // Saved before it is sent, so that a second run finds it.
    save(&sources.deed, &review)?;
    if let Some(payment) = review.predecessor.top_ups.last_mut() {
        get_mined(&review.node, payment, vault).await?;
        save(&sources.deed, &review)?;
    }
    review.print(&review.settlement().await?)?;
    let shown = sources.deed.display();
    println!("Paid {}. Send {shown} to every old member, to check and sign.", coins(unfunded));
    Ok(())
}

/// Leaves the funding as it is in `file`, since `ceremony found` may have replaced it.
fn save(file: &Path, review: &Review) -> anyhow::Result<()> {
    let predecessor = Some(review.predecessor.clone());
    files::replace_json(file, &FundedGenesis { predecessor, ..files::read(file)? })
}

/// Waits until a version of `payment` that gives the same to `vault` is mined, and puts that in its place.
async fn get_mined(
    node: &keel_client::Client,
    payment: &mut Transaction,
    vault: &Script,
) -> anyhow::Result<()> {
    let given = |outputs: &[TxOut]| {
        Vec::from_iter(outputs.iter().filter(|it| it.script_pubkey == *vault).map(|it| it.value))
    };
    let (owed, mut is_announced) = (given(&payment.output), false);
    loop {
        let txid = payment.compute_txid();
        let found = find_or_send(node, payment, |outputs| given(outputs) == owed).await;
        let found = found.with_context(|| {
            format!(
                "Keelchain won't take {txid}. If its coins have been spent otherwise, take it out \
                 of the deed's `top_ups`"
            )
        })?;
        if found.is_some_and(|it| it.confirmations > 0) {
            return Ok(());
        }
        if !std::mem::replace(&mut is_announced, true) {
            eprintln!("Waiting for Keelchain to mine {txid}...");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
