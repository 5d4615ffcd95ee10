//! Calls about one transaction or output.

use super::blocks::find;
use super::call::{Answer, Call, Code, answer};
use super::render::{self, coins, merge};
use crate::Ledger;
use bitcoin::{BlockHash, OutPoint, Txid};
use serde::{Deserialize, Serialize};
use serde_json::json;

#[derive(Deserialize)]
struct Prevout {
    txid: Txid,
    vout: u32,
}

#[derive(Default, Deserialize)]
struct SpenderOptions {
    mempool_only: Option<bool>,
    return_spending_tx: Option<bool>,
}

pub(super) fn transaction(ledger: &Ledger, call: &Call) -> Answer {
    let (chain, txid) = (ledger.chain(), call.required(0, "txid")?);
    let asked_in: Option<BlockHash> = call.optional(2, "blockhash")?;
    let mined = chain.transaction(&txid).map(|it| (&it.transaction, chain.at(it.height)));
    let found = match asked_in {
        None => mined.or_else(|| Some((&ledger.mempool().get(&txid)?.transaction, None))),
        Some(hash) => {
            let block = find(chain, &hash)?;
            let search = || block.transactions.iter().find(|it| it.txid == txid);
            (mined.filter(|(_, home)| home.is_some_and(|home| home.hash == hash)))
                .or_else(|| Some((search()?, Some(block))))
        }
    };
    let (transaction, block) =
        found.ok_or_else(|| Code::NotFound.because("No such mempool or blockchain transaction"))?;
    if !call.verbose(1, "verbosity", false)? {
        return answer(render::hex(transaction));
    }
    let place = block.map(|block| {
        let confirmations = chain.confirmations(block);
        json!({
            "in_active_chain": asked_in.map(|_| confirmations.is_some()),
            "blockhash": block.hash,
            "confirmations": confirmations.unwrap_or(0),
            "time": block.header.time,
            "blocktime": block.header.time,
        })
    });
    answer(merge(render::transaction(transaction), place.unwrap_or_default()))
}

/// Without `-txindex`, a mined transaction is found only in a block that the caller names.
pub(super) fn transaction_unindexed(ledger: &Ledger, call: &Call) -> Answer {
    let is_waiting = ledger.mempool().get(&call.required(0, "txid")?).is_some();
    if is_waiting || call.optional::<BlockHash>(2, "blockhash")?.is_some() {
        return transaction(ledger, call);
    }
    Err(Code::NotFound.because("No such mempool transaction. Use -txindex or provide a block hash"))
}

pub(super) fn output(ledger: &Ledger, call: &Call) -> Answer {
    let outpoint = OutPoint::new(call.required(0, "txid")?, call.required(1, "n")?);
    let (tip, coin) = (ledger.chain().tip(), ledger.chain().coin(&outpoint));
    let output = if call.optional(2, "include_mempool")?.unwrap_or(true) {
        ledger.output(&outpoint).filter(|_| ledger.mempool().spender(&outpoint).is_none())
    } else {
        coin.map(|(output, _)| output)
    };
    answer(output.map(|output| {
        json!({
            "bestblock": tip.hash,
            "confirmations": coin.map_or(0, |(_, mined)| tip.height - mined.height + 1),
            "value": coins(output.value.to_sat()),
            "scriptPubKey": render::script(&output.script_pubkey),
            "coinbase": coin.is_some_and(|(_, mined)| mined.transaction.body.is_coinbase()),
        })
    }))
}

/// Operators ask for thousands of these a second, so they are written with no `Value` in between.
#[derive(Serialize)]
struct Spending {
    txid: Txid,
    vout: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    spendingtxid: Option<Txid>,
    #[serde(skip_serializing_if = "Option::is_none")]
    spendingtx: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    blockhash: Option<BlockHash>,
}

pub(super) fn asks_for_whole_spenders(call: &Call) -> bool {
    let options = call.optional::<SpenderOptions>(1, "options").ok().flatten();
    options.is_some_and(|it| it.return_spending_tx == Some(true))
}

/// Answers from the mempool and then, as a node with `-txospenderindex` does, from the chain.
pub(super) fn spenders(ledger: &Ledger, call: &Call, has_index: bool) -> Answer {
    let prevouts: Vec<Prevout> = call.required(0, "outputs")?;
    let options: SpenderOptions = call.optional(1, "options")?.unwrap_or_default();
    let (chain, mempool) = (ledger.chain(), ledger.mempool());
    let uses_index = !options.mempool_only.unwrap_or(!has_index);
    let is_waiting = |it: &Prevout| mempool.spender(&OutPoint::new(it.txid, it.vout)).is_some();
    if uses_index && !has_index && !prevouts.iter().all(is_waiting) {
        return Err(Code::Miscellaneous
            .because("Mempool lacks a relevant spend, and txospenderindex is unavailable."));
    }
    let describe = |Prevout { txid, vout }| {
        let outpoint = OutPoint::new(txid, vout);
        let mined = chain.spender(&outpoint).filter(|_| uses_index);
        let waiting = mempool.spender(&outpoint).and_then(|txid| mempool.get(&txid));
        let spender = waiting.map(|it| &it.transaction).or(mined.map(|it| &it.transaction));
        let shown = spender.filter(|_| options.return_spending_tx == Some(true));
        Spending {
            txid,
            vout,
            spendingtxid: spender.map(|spender| spender.txid),
            spendingtx: shown.map(|spender| render::hex(spender)),
            blockhash: mined.and_then(|mined| chain.at(mined.height)).map(|block| block.hash),
        }
    };
    answer(Vec::from_iter(prevouts.into_iter().map(describe)))
}
