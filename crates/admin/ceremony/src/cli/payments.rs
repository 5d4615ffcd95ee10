//! The organiser's payments, which `ferry wallet bump` may replace while they wait.

use bitcoin::{Transaction, TxOut};
use keel_client::Located;

/// Where Keelchain has `payment`, which is sent if it has no version of it. A transaction that has
/// taken its coins and has the outputs that `pays` asks for is a version, and takes its place.
pub(super) async fn find_or_send(
    node: &keel_client::Client,
    payment: &mut Transaction,
    pays: impl Fn(&[TxOut]) -> bool,
) -> Result<Option<Located>, keel_client::Error> {
    if let Some(found) = version(node, payment, &pays).await? {
        return Ok(Some(found));
    }
    match node.send(payment).await {
        Ok(_) => Ok(None),
        // It may have been replaced between the two calls.
        Err(refusal) => version(node, payment, &pays).await?.ok_or(refusal).map(Some),
    }
}

async fn version(
    node: &keel_client::Client,
    payment: &mut Transaction,
    pays: impl Fn(&[TxOut]) -> bool,
) -> Result<Option<Located>, keel_client::Error> {
    let coins = Vec::from_iter(payment.input.iter().map(|input| input.previous_output));
    for spender in node.spenders(&coins).await?.into_iter().flatten() {
        if let Some(found) = node.transaction(spender.txid).await?
            && pays(&found.transaction.output)
        {
            payment.clone_from(&found.transaction);
            return Ok(Some(found));
        }
    }
    Ok(None)
}
