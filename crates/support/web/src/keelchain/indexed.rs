//! Answering a UTXO scan from a relay's own index, in the words of Bitcoin Core.

use std::collections::BTreeMap;

use bitcoin::{Amount, ScriptBuf};
use coin_index::{Coin, Coins};
use serde_json::{Value, json};

use super::paging::{Cursor, Page};

/// A lone `scantxoutset` whose descriptors are all plain scripts.
pub(super) struct Scan {
    /// Each with the descriptor that named it.
    pub(super) scripts: BTreeMap<ScriptBuf, String>,
    pub(super) id: Value,
}

impl Scan {
    /// The page of the reply that follows `after`.
    pub(super) fn reply(&self, coins: &Coins, after: Option<Cursor>) -> Option<Value> {
        let (tip, mut page, mut total) = (coins.tip()?, Page::after(after), Amount::ZERO);
        for named in &self.scripts {
            for coin in coins.of(named.0) {
                let Some(block) = coin.block else { continue };
                total = total.checked_add(coin.value)?;
                page.offer(coin.outpoint, coin.value.to_btc(), (coin, block, named));
            }
        }
        let (found, next_after) = page.finish();
        let unspents = found.into_iter().map(|(coin, block, (script, descriptor))| {
            let Coin { outpoint, value, is_coinbase, .. } = coin;
            json!({
                "txid": outpoint.txid,
                "vout": outpoint.vout,
                "scriptPubKey": script,
                "desc": descriptor,
                "amount": value.to_btc(),
                "coinbase": is_coinbase,
                "height": block.height,
                "blockhash": block.hash,
                "confirmations": tip.height - block.height + 1,
            })
        });
        let mut result = json!({
            "success": true,
            "txouts": coins.count(),
            "height": tip.height,
            "bestblock": tip.hash,
            "unspents": Value::from_iter(unspents),
            "total_amount": total.to_btc(),
        });
        if let Some(next_after) = next_after {
            result["next_after"] = next_after;
        }
        Some(json!({ "jsonrpc": "2.0", "id": self.id, "result": result }))
    }
}
