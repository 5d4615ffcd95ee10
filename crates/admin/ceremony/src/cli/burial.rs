//! Getting the transaction that funds a genesis buried on Keelchain, and finding its block.

use std::time::Duration;

use anyhow::Context;
use params::KeelHeight;
use quay_state::bridge::KeelBlockId;

use super::payments::find_or_send;
use crate::{Burial, FundedGenesis};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Sends the funding whenever Keelchain doesn't have it, until it is deep enough. If its fee has been
/// raised, the deed is given that version.
pub(super) async fn bury(
    funded_genesis: &mut FundedGenesis,
    keelchain: &keel_client::Client,
) -> anyhow::Result<Burial> {
    let endowment = funded_genesis.genesis_spec.endowment(&funded_genesis.verify()?)?;
    let mut is_announced = false;
    loop {
        find_or_send(keelchain, &mut funded_genesis.funding, |it| it.starts_with(&endowment))
            .await
            .context("Keelchain won't take the funding")?;
        if let Some(burial) = find(funded_genesis, keelchain).await? {
            return Ok(burial);
        }
        if !std::mem::replace(&mut is_announced, true) {
            let txid = funded_genesis.funding.compute_txid();
            eprintln!("Waiting for Keelchain to bury the funding, {txid}...");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Waits until the block that buries a refounding's cut-off is itself too deep for a reorg.
pub(super) async fn bury_cut_off(
    funded_genesis: &FundedGenesis,
    buried: KeelBlockId,
    keelchain: &keel_client::Client,
) -> anyhow::Result<Burial> {
    let depth = u32::from(funded_genesis.genesis_spec.terms.settings.params.burial_blocks) - 1;
    loop {
        let reached = keelchain.tip().await?.height;
        let own = keelchain.block_at(buried.height.0).await?;
        anyhow::ensure!(
            own.is_some_and(|it| it.hash == buried.hash),
            "Keelchain lacks the deed's cut-off"
        );
        let height = buried.height + depth;
        if let Some(tip) =
            keelchain.block_at(height.0).await?.filter(|_| reached >= height.0 + depth)
        {
            return Ok(Burial { buried, tip: KeelBlockId { height, hash: tip.hash } });
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// `None` until both blocks of the [`Burial`] are too deep for a reorg, so that every founder finds
/// the same two.
async fn find(
    funded_genesis: &FundedGenesis,
    keelchain: &keel_client::Client,
) -> anyhow::Result<Option<Burial>> {
    let burial_blocks = u32::from(funded_genesis.genesis_spec.terms.settings.params.burial_blocks);
    let found = keelchain.transaction(funded_genesis.funding.compute_txid()).await?;
    let deep = found.filter(|it| it.confirmations + 1 >= 2 * burial_blocks);
    let Some(hash) = deep.and_then(|it| it.block) else { return Ok(None) };
    let Some(buried) = keelchain.header_info(hash).await? else { return Ok(None) };
    let tip = keelchain.block_at(buried.id.height + burial_blocks - 1).await?;
    let id = |block: keel_client::RpcBlockId| KeelBlockId {
        height: KeelHeight(block.height),
        hash: block.hash,
    };
    Ok(tip.map(|tip| Burial { buried: id(buried.id), tip: id(tip) }))
}
