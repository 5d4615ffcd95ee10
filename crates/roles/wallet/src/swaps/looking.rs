//! What both ledgers show of a swap.

use std::time::Duration;

use bitcoin::{OutPoint, Transaction};
use keel_client::Client;
use quay_state::{LockId, Secret};
use tokio::time::timeout;
use tx_graph::{Coin, output::SwapOutput};

use super::{
    deciding::{Funding, LockSight, Seen},
    swap::Swap,
};
use crate::{Bridge, Error};

/// A halt of Quay must not hold up what is due on Keelchain.
pub(super) const QUAY_PATIENCE: Duration = Duration::from_secs(3);

pub(super) async fn locks(bridge: &Bridge, ids: &[LockId]) -> Vec<LockSight> {
    match timeout(QUAY_PATIENCE * (1 + ids.len() as u32 / 100), bridge.read_locks(ids)).await {
        Ok(Ok(rows)) => rows.iter().map(|row| LockSight::of(row.as_ref())).collect(),
        _ => vec![LockSight::Unknown; ids.len()],
    }
}

/// The transaction that spends `outpoint`, in a block or the mempool.
pub(super) async fn spender(
    keelchain: &Client,
    outpoint: OutPoint,
) -> Result<Option<(Seen, Transaction)>, Error> {
    let Some(by) = keelchain.spenders(&[outpoint]).await?.pop().flatten() else { return Ok(None) };
    let found = keelchain.transaction(by.txid).await?.ok_or(Error::ChainChanging)?;
    Ok(Some((Seen { txid: by.txid, depth: found.confirmations }, found.transaction)))
}

pub(super) async fn funding(keelchain: &Client, swap: &Swap) -> Result<Funding, Error> {
    let Some((by, transaction)) = spender(keelchain, swap.coin).await? else {
        return Ok(Funding::None);
    };
    let expected = swap.output();
    let paid = (0..).zip(&transaction.output).find(|(_, output)| {
        *output.script_pubkey == *expected.script_pubkey() && output.value >= swap.amount
    });
    let Some((vout, paid)) = paid else { return Ok(Funding::Displaced(by)) };
    let output = Coin { outpoint: OutPoint::new(by.txid, vout), value: paid.value };
    let spend = spender(keelchain, output.outpoint).await?.map(|(seen, spend)| {
        let input = spend.input.iter().find(|input| input.previous_output == output.outpoint);
        (seen, input.and_then(|input| SwapOutput::secret_in(&input.witness)).map(Secret))
    });
    Ok(Funding::Made { by, output, spend })
}
