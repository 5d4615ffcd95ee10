//! What both ledgers show of a swap.

use std::time::Duration;

use bitcoin::{OutPoint, Transaction};
use keel_client::Client;
use quay_state::{Lock, LockId, Secret};
use tokio::time::timeout;
use tx_graph::{Coin, output::SwapOutput};

use super::{
    deciding::{Funding, Seen},
    swap::Swap,
};
use crate::{Bridge, Error};

/// A halt of Quay must not hold up what is due on Keelchain.
pub(super) const QUAY_PATIENCE: Duration = Duration::from_secs(3);

/// Their rows, or none if Quay doesn't answer.
pub(super) async fn locks(bridge: &Bridge, ids: &[LockId]) -> Option<Vec<Option<Lock>>> {
    timeout(QUAY_PATIENCE * (1 + ids.len() as u32 / 100), bridge.read_locks(ids)).await.ok()?.ok()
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
    if !swap.is_funded_by(&transaction) {
        return Ok(Funding::Displaced(by));
    }
    let output = Coin { outpoint: OutPoint::new(by.txid, 0), value: swap.amount };
    let spend = spender(keelchain, output.outpoint).await?.map(|(seen, spend)| {
        let input = spend.input.iter().find(|input| input.previous_output == output.outpoint);
        (seen, input.and_then(|input| SwapOutput::secret_in(&input.witness)).map(Secret))
    });
    Ok(Funding::Made { by, output, spend })
}
