//! Keelchain's record of a payment's key. See `journal/keelchain-keys.md`.
//!
//! Every version of a keyed payment, and its cancellation, has a marker as its second output. Nobody
//! can spend that, so a scan finds it for good. `markers.ts` in the TypeScript client is the same.

use bitcoin::{
    Amount, Script, ScriptBuf, Transaction, TxOut, opcodes::all::OP_RETURN, script::Builder,
};
use keel_client::{Client, Located};
use quay_state::PaymentKey;

use crate::{Error, Keys};

/// The least that nodes relay to a P2WSH output.
const VALUE: Amount = Amount::from_sat(330);

/// The marker of one of this wallet's keys.
pub(crate) fn of(keys: &Keys, key: PaymentKey) -> TxOut {
    let unspendable = Builder::new()
        .push_opcode(OP_RETURN)
        .push_x_only_key(&keys.descriptor.key())
        .push_slice(key.0);
    TxOut { value: VALUE, script_pubkey: unspendable.as_script().to_p2wsh() }
}

/// The marker that a transaction of the wallet's carries.
pub(crate) fn carried_by(transaction: &Transaction) -> Option<&TxOut> {
    transaction.output.get(1).filter(|it| it.value == VALUE && it.script_pubkey.is_p2wsh())
}

/// The first transaction, in a block or the mempool, that has `marker` and spends a coin of the `own`
/// script. Anyone can pay a marker, so the rest count for nothing. A payment counts before any
/// cancellation, which may be of another try.
pub(crate) async fn find(
    keelchain: &Client,
    own: &Script,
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
        let found = keelchain.transaction(outpoint.txid).await?.ok_or(Error::KeyChanging)?;
        let Some(coin) = found.transaction.input.first().map(|it| it.previous_output) else {
            continue;
        };
        if coin.is_null() {
            continue;
        }
        let parent = keelchain.transaction(coin.txid).await?.ok_or(Error::KeyChanging)?.transaction;
        if parent.output.get(coin.vout as usize).is_some_and(|it| it.script_pubkey == *own) {
            if found.transaction.output.first().is_some_and(|it| it.script_pubkey != *own) {
                return Ok(Some(found));
            }
            cancellation.get_or_insert(found);
        }
    }
    Ok(cancellation)
}
