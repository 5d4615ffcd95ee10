//! Reads the markers of payments that release 2212981f made with an `--id`.
//!
//! A marker is an unspendable second output whose script is derived from the id. No new payment gets
//! one (see `journal/keelchain-keys.md`), but a wallet's file may still hold a marked payment that is
//! not buried. Another copy of the wallet may have paid the same id, and only the marker shows that.

use bitcoin::{Amount, ScriptBuf, Transaction, TxOut};
use keel_client::{Client, Located};

use crate::{Error, Keychain};

/// The least that nodes relay to a P2WSH output.
const VALUE: Amount = Amount::from_sat(330);

/// The marker that a transaction of the wallet's carries.
pub(crate) fn carried_by(transaction: &Transaction) -> Option<&TxOut> {
    transaction.output.get(1).filter(|it| it.value == VALUE && it.script_pubkey.is_p2wsh())
}

/// The first transaction, in a block or the mempool, that has `marker` and spends a coin of the wallet's
/// `own`. Anyone can pay a marker, so the rest count for nothing. A payment counts before any
/// cancellation, which may be of another try.
pub(crate) async fn find(
    keelchain: &Client,
    own: &Keychain,
    marker: &TxOut,
) -> Result<Option<Located>, Error> {
    let scripts: [ScriptBuf; 1] = [marker.script_pubkey.clone()];
    // The mempool is read first, so that one which is mined meanwhile is not missed by both.
    let waiting = keelchain.activity(&[], &scripts, true).await?;
    let mut mined = keelchain.scan(&scripts).await?.unspents;
    mined.sort_by_key(|it| it.height);
    let outpoints = mined.iter().map(|it| it.outpoint).chain(waiting.iter().map(|it| it.outpoint));
    let mut cancellation = None;
    for outpoint in Vec::from_iter(outpoints.filter(|it| it.vout == 1)) {
        // One that has gone may have been replaced by another version, which was not listed.
        let found = keelchain.transaction(outpoint.txid).await?.ok_or(Error::ChainChanging)?;
        let Some(coin) = found.transaction.input.first().map(|it| it.previous_output) else {
            continue;
        };
        if coin.is_null() {
            continue;
        }
        let parent =
            keelchain.transaction(coin.txid).await?.ok_or(Error::ChainChanging)?.transaction;
        if parent.output.get(coin.vout as usize).is_some_and(|it| own.has(&it.script_pubkey)) {
            if found.transaction.output.first().is_some_and(|it| !own.has(&it.script_pubkey)) {
                return Ok(Some(found));
            }
            cancellation.get_or_insert(found);
        }
    }
    Ok(cancellation)
}
