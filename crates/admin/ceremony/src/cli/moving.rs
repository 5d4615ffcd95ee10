//! `ferry ceremony sign` and `ferry ceremony move`: taking the old vault to the new founders.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use bitcoin::Amount;
use node_runtime::Secret;
use params::KeelHeight;
use quay_state::bridge::KeelBlockId;

use super::files;
use super::review::{Review, Sources};
use crate::FundedGenesis;
use crate::refounding::{Move, Settlement, Signatures, complete};

/// How long to wait for a block before sending again, in case the mempool was lost.
const RESEND_INTERVAL: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct SignArguments {
    #[command(flatten)]
    sources: Sources,
    /// Your key file on the old bridge.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The fingerprint that `ceremony show` prints, as the other members have told it to you. Signing
    /// gives the whole vault to the deed's members, and can't be taken back.
    #[arg(long, value_name = "FINGERPRINT")]
    agree: String,
    /// Where to write the signatures.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct MoveArguments {
    #[command(flatten)]
    sources: Sources,
    /// The old members' files from `ceremony sign`.
    signatures: Vec<PathBuf>,
    /// Don't wait for depositors' Refunds or operators' signatures, and leave up to this much in the
    /// old vault, where it is lost to the new bridge.
    #[arg(long, value_name = "UNITS")]
    abandon: Option<u64>,
    /// Where to write the deed with its cut-off.
    #[arg(long, value_name = "FILE", default_value = "settled-deed.json")]
    out: PathBuf,
}

pub(super) async fn sign(arguments: SignArguments) -> anyhow::Result<()> {
    let SignArguments { sources, key, agree, out } = arguments;
    let review = sources.review()?;
    ensure!(agree == review.fingerprint().to_string(), "the deed has another fingerprint");
    ensure!(review.predecessor.cut_off.is_none(), "the books have closed, so no more may move");
    let keypair = cosigner::keypair(&Secret::unlock(&key, review.old.kept().rules().devnet)?);
    let settled = review.settlement().await?;
    let signed = Signatures::make(&keypair, settled.to_sign())?;
    review.print(&settled)?;
    files::write_json(&out, &signed)?;
    println!(
        "Wrote {} signatures to {}. Send it to the organiser.",
        signed.signatures.len(),
        out.display()
    );
    Ok(())
}

pub(super) async fn run(arguments: MoveArguments) -> anyhow::Result<()> {
    let MoveArguments { sources, signatures, abandon, out } = arguments;
    let mut review = sources.review()?;
    let signed =
        signatures.iter().map(|it| files::read(it)).collect::<Result<Vec<Signatures>, _>>()?;
    if review.predecessor.cut_off.is_some() {
        eprintln!("The books have closed, so only operators' stakes may still move.");
        return return_stakes(&review, &signed).await;
    }
    ensure!(
        !out.exists(),
        "{} exists, and a second cut-off would make a second genesis",
        out.display()
    );
    let (node, mut said) = (&review.node, BTreeSet::new());
    let depth = u32::from(review.deed.genesis_spec.terms.settings.params.burial_blocks) - 1;
    let cut_off = loop {
        let tip = node.tip().await?;
        let now = review.settlement_at(tip.height).await?;
        let awaited = signed_moves(&now, &signed, abandon)?;
        let are_deposits_back = now.unrefunded.is_empty() && now.unsweeps.is_empty();
        let mut news =
            vec![format!("{} coins have yet to move. Waiting for Keelchain...", awaited.len())];
        for unsweep in &now.unsweeps {
            if let Err(error) = node.send(unsweep).await {
                news.push(format!("Keelchain won't take {} yet: {error}", unsweep.compute_txid()));
            }
        }
        if awaited.is_empty() && (abandon.is_some() || are_deposits_back) {
            let buried = review.settlement_at(tip.height.saturating_sub(depth)).await?;
            let coins = |it: &Settlement| Vec::from_iter(it.pending().map(|it| it.coin));
            if (&buried.moved, &buried.unrefunded, &buried.unsweeps, coins(&buried))
                == (&now.moved, &now.unrefunded, &now.unsweeps, coins(&now))
            {
                break node
                    .block_at(tip.height.saturating_sub(depth))
                    .await?
                    .context("Keelchain has shrunk")?;
            }
        }
        news.extend(now.unrefunded.iter().map(|it| {
            format!("Waiting for a Refund of {it}, or of another deposit in its Sweep...")
        }));
        for one in awaited {
            news.extend(send(node, one, &signed).await?);
        }
        news.into_iter().filter(|it| said.insert(it.clone())).for_each(|it| eprintln!("{it}"));
        node.wait_for_tip(tip.hash, RESEND_INTERVAL).await?;
    };
    review.predecessor.cut_off =
        Some(KeelBlockId { height: KeelHeight(cut_off.height), hash: cut_off.hash });
    close(&review, &out).await?;
    return_stakes(&review, &signed).await
}

/// Sends each signed stake back to its operator as it matures, until none is left.
async fn return_stakes(review: &Review, signed: &[Signatures]) -> anyhow::Result<()> {
    let (node, mut stakes, mut said) =
        (&review.node, review.settlement().await?.stakes, BTreeSet::new());
    stakes.retain(|of| of.drafts.iter().all(|it| complete(of, it, signed).is_some()));
    let outpoints = Vec::from_iter(stakes.iter().map(|it| it.coin.outpoint));
    loop {
        let tip = node.tip().await?;
        let count = node.coins(&outpoints, false).await?.iter().flatten().count();
        if count == 0 {
            return Ok(());
        }
        let mut news = vec![format!(
            "The new bridge can start now. Waiting to return {count} stakes of open claims, \
             which `ceremony move` also does with the settled deed..."
        )];
        for stake in &stakes {
            news.extend(send(node, stake, signed).await?);
        }
        news.into_iter().filter(|it| said.insert(it.clone())).for_each(|it| eprintln!("{it}"));
        node.wait_for_tip(tip.hash, RESEND_INTERVAL).await?;
    }
}

async fn close(review: &Review, out: &std::path::Path) -> anyhow::Result<()> {
    let settled = review.settlement().await?;
    let network = review.genesis(&settled).await?.network();
    let predecessor = Some(review.predecessor.clone());
    files::write_json(out, &FundedGenesis { predecessor, ..review.deed.clone() })?;
    review.print(&settled)?;
    println!("Send {} to every founder.\nNetwork {}", out.display(), network.id);
    Ok(())
}

/// The moves that are signed to their end. Unless the rest may be abandoned, there must be no others:
/// an Escape that can't be finished would leave its lot under the old seal alone.
fn signed_moves<'a>(
    settled: &'a Settlement,
    signed: &[Signatures],
    abandon: Option<u64>,
) -> anyhow::Result<Vec<&'a Move>> {
    let is_signed = |of: &&Move| of.drafts.iter().all(|it| complete(of, it, signed).is_some());
    let (ready, unsigned): (Vec<_>, Vec<_>) = settled.pending().partition(is_signed);
    if let Some(most) = abandon {
        settled.check_left(Amount::from_sat(most), |it| !is_signed(&it))?;
        return Ok(ready);
    }
    if let Some(first) = unsigned.first() {
        anyhow::bail!(
            "{} coins have too few signatures, such as {}: have the old members sign, or sign again",
            unsigned.len(),
            first.coin.outpoint
        );
    }
    ensure!(
        settled.stranded.is_empty(),
        "some coins can't move, as `ceremony show` says: make another deed, or give --abandon"
    );
    Ok(ready)
}

/// Sends those of a move's transactions whose inputs are mined and old enough. Returns the refusals.
async fn send(
    node: &keel_client::Client,
    of: &Move,
    signed: &[Signatures],
) -> anyhow::Result<Vec<String>> {
    let mut refusals = Vec::new();
    for draft in &of.drafts {
        let inputs = &draft.unsigned().input;
        let coins =
            node.coins(&Vec::from_iter(inputs.iter().map(|it| it.previous_output)), false).await?;
        let is_due = inputs.iter().zip(coins).all(|(input, coin)| {
            let wait_blocks = if input.sequence.is_height_locked() { input.sequence.0 } else { 0 };
            coin.is_some_and(|it| it.confirmations >= wait_blocks)
        });
        if is_due
            && let Some(transaction) = complete(of, draft, signed)
            && let Err(error) = node.send(&transaction).await
        {
            refusals.push(format!("Keelchain won't take {} yet: {error}", draft.txid()));
        }
    }
    Ok(refusals)
}
