//! The organiser's payments, which `ferry wallet bump` may replace while they wait.

use std::collections::BTreeSet;

use bitcoin::{Transaction, TxOut, Txid};
use keel_client::Located;

/// Where Keelchain has `payment`, which is sent if it lacks it. If that is refused, a transaction that
/// has taken its coins, and has the outputs that `pays` asks for, takes its place.
pub(super) async fn find_or_send(
    node: &keel_client::Client,
    payment: &mut Transaction,
    pays: impl Fn(&[TxOut]) -> bool,
) -> Result<Option<Located>, keel_client::Error> {
    if let Some(found) = node.transaction(payment.compute_txid()).await? {
        return Ok(Some(found));
    }
    match node.send(payment).await {
        Ok(_) => Ok(None),
        Err(refusal) => version(node, payment, pays).await?.ok_or(refusal).map(Some),
    }
}

/// What spends `payment`'s coins, which may be `payment` itself.
pub(super) async fn spenders(
    node: &keel_client::Client,
    payment: &Transaction,
) -> Result<BTreeSet<Txid>, keel_client::Error> {
    let coins = Vec::from_iter(payment.input.iter().map(|input| input.previous_output));
    Ok(node.spenders(&coins).await?.into_iter().flatten().map(|it| it.txid).collect())
}

async fn version(
    node: &keel_client::Client,
    payment: &mut Transaction,
    pays: impl Fn(&[TxOut]) -> bool,
) -> Result<Option<Located>, keel_client::Error> {
    for txid in spenders(node, payment).await? {
        if let Some(found) = node.transaction(txid).await?
            && pays(&found.transaction.output)
        {
            payment.clone_from(&found.transaction);
            return Ok(Some(found));
        }
    }
    Ok(None)
}
