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
    /// Don't wait for depositors' Refunds or operators' signatures, if that leaves at most this much
    /// in the old vault, where it is lost. What an old Sweep or Payout could still move counts too.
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
    let keypair = cosigner::keypair(&Secret::unlock(&key, review.old.kept().rules().devnet)?);
    let settled = review.settlement().await?;
    if review.predecessor.cut_off.is_none() {
        settled.check_funded()?;
    }
    // Once the books have closed, only operators' own coins may move.
    let moves = match review.predecessor.cut_off {
        None => Vec::from_iter(settled.to_sign()),
        Some(_) => Vec::from_iter(&settled.stakes),
    };
    let signed = Signatures::make(&keypair, moves.into_iter().chain(&review.fee_refunds().await?))?;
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
        eprintln!("The books have closed, so only operators' own coins may still move.");
        return return_stakes(&review, &signed).await;
    }
    ensure!(
        !out.exists(),
        "{} exists, and a second cut-off would make a second genesis",
        out.display()
    );
    let (node, mut said) = (&review.node, BTreeSet::new());
    let depth = u32::from(review.deed.genesis_spec.terms.settings.params.burial_blocks) - 1;
    let fee_refunds = review.fee_refunds().await?;
    let cut_off = loop {
        let tip = node.tip().await?;
        let now = review.settlement_at(tip.height).await?;
        let awaited = signed_moves(&now, &signed, abandon)?;
        let are_deposits_back = now.unrefunded.is_empty() && now.unsweeps.is_empty();
        let may_abandon = abandon.is_some_and(|it| now.check_left(Amount::from_sat(it)).is_ok());
        let mut news =
            vec![format!("{} coins have yet to move. Waiting for Keelchain...", awaited.len())];
        for unsweep in &now.unsweeps {
            if let Err(error) = node.send(unsweep).await {
                news.push(format!("Keelchain won't take {} yet: {error}", unsweep.compute_txid()));
            }
        }
        if awaited.is_empty() && (may_abandon || are_deposits_back) {
            let buried = review.settlement_at(tip.height.saturating_sub(depth)).await?;
            let coins = |it: &Settlement| Vec::from_iter(it.pending().map(|it| it.coin));
            if (&buried.moved, &buried.unrefunded, &buried.unsweeps, coins(&buried))
                == (&now.moved, &now.unrefunded, &now.unsweeps, coins(&now))
            {
                let strays = review.value_of_new_strays(&now, tip.height).await?;
                let spare = Amount::from_sat(abandon.unwrap_or_default()).checked_sub(strays);
                ensure!(
                    strays == Amount::ZERO || spare.is_some_and(|it| now.check_left(it).is_ok()),
                    "{} units are in lots that were mined after the deed was made: run \
                     `ferry ceremony top-up`, and have the members check and sign again",
                    strays.to_sat()
                );
                break node
                    .block_at(tip.height.saturating_sub(depth))
                    .await?
                    .context("Keelchain has shrunk")?;
            }
        }
        news.extend(now.unrefunded.iter().map(|it| {
            format!(
                "Waiting for a Refund of {it}, or of another deposit in its Sweep. If a reorg took it \
                 and it has been double-spent, give --abandon with what `ceremony show` puts at risk..."
            )
        }));
        for one in awaited.into_iter().chain(&fee_refunds) {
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

/// Sends each stake, and each unswept fee for a migration, back to its operator as it matures. It ends
/// once no signed one is left.
async fn return_stakes(review: &Review, signed: &[Signatures]) -> anyhow::Result<()> {
    let (node, mut all, mut said) =
        (&review.node, review.settlement().await?.stakes, BTreeSet::new());
    all.extend(review.fee_refunds().await?);
    let outpoints = Vec::from_iter(all.iter().map(|it| it.coin.outpoint));
    while !all.is_empty() {
        let (tip, coins) = (node.tip().await?, node.coins(&outpoints, false).await?);
        let left = all.iter().zip(coins).filter_map(|(of, coin)| coin.map(|_| of));
        let (ready, unsigned): (Vec<_>, Vec<_>) = left.partition(|it| is_signed(it, signed));
        let mut news = Vec::from_iter(unsigned.iter().map(|it| {
            format!(
                "{} stays where it is until its operator signs the settled deed, and `ceremony move` \
                 is run with that",
                it.coin.outpoint
            )
        }));
        if !ready.is_empty() {
            news.push(format!(
                "The new bridge can start now. Waiting to return {} of operators' stakes and fees, \
                 which `ceremony move` also does with the settled deed...",
                ready.len()
            ));
        }
        for one in &ready {
            news.extend(send(node, one, signed).await?);
        }
        news.into_iter().filter(|it| said.insert(it.clone())).for_each(|it| eprintln!("{it}"));
        if ready.is_empty() {
            break;
        }
        node.wait_for_tip(tip.hash, RESEND_INTERVAL).await?;
    }
    Ok(())
}

fn is_signed(of: &Move, signed: &[Signatures]) -> bool {
    of.drafts.iter().all(|it| complete(of, it, signed).is_some())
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
    let (ready, unsigned): (Vec<_>, Vec<_>) =
        settled.pending().partition(|it| is_signed(it, signed));
    if let Some(most) = abandon {
        let left = settled.left(|it| !is_signed(it, signed)).to_sat();
        ensure!(
            left <= most,
            "{left} units can't move, or are in unsigned offers, which is more than --abandon allows"
        );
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
