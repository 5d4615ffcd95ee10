//! Calls about transactions, outputs and the scripts that they touch.

use super::blocks::find;
use super::call::{Answer, Call, Code, Fault, answer};
use super::render::{self, coins, merge};
use crate::chain::{Block, Side};
use crate::node::Service;
use crate::{Ledger, Verified};
use bitcoin::{Address, BlockHash, Network, OutPoint, ScriptBuf, Txid};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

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

#[derive(Deserialize)]
#[serde(untagged)]
enum ScanObject {
    Plain(String),
    Described { desc: String },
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

/// Answers as a node with `-txospenderindex` does: from the mempool, then from the chain.
pub(super) fn spenders(ledger: &Ledger, call: &Call) -> Answer {
    let prevouts: Vec<Prevout> = call.required(0, "outputs")?;
    let options: SpenderOptions = call.optional(1, "options")?.unwrap_or_default();
    let (chain, mempool) = (ledger.chain(), ledger.mempool());
    let describe = |Prevout { txid, vout }| {
        let outpoint = OutPoint::new(txid, vout);
        let mined = chain.spender(&outpoint).filter(|_| options.mempool_only != Some(true));
        let waiting = mempool.spender(&outpoint).and_then(|txid| mempool.get(&txid));
        let spender = waiting.map(|it| &it.transaction).or(mined.map(|it| &it.transaction));
        let shown = spender.filter(|_| options.return_spending_tx == Some(true));
        let spending = json!({
            "spendingtxid": spender.map(|spender| spender.txid),
            "spendingtx": shown.map(|spender| render::hex(spender)),
            "blockhash": mined.and_then(|mined| chain.at(mined.height)).map(|block| block.hash),
        });
        merge(json!({ "txid": txid, "vout": vout }), spending)
    };
    answer(Vec::from_iter(prevouts.into_iter().map(describe)))
}

/// Reads the script index, so a scan is over as soon as it starts.
pub(super) fn scan(service: &Service, call: &Call) -> Answer {
    match call.required::<String>(0, "action")?.as_str() {
        "start" => {}
        "status" => return answer(Value::Null),
        "abort" => return answer(false),
        _ => return Err(Code::InvalidParameter.because("`action` is start, status or abort")),
    }
    let scripts = scripts(call)?;
    let ledger = service.ledger.read();
    let (chain, tip) = (ledger.chain(), ledger.chain().tip());
    let (mut unspents, mut total_units) = (Vec::new(), 0);
    for (script, descriptor) in &scripts {
        for (outpoint, output, mined) in chain.coins_of(script) {
            total_units += output.value.to_sat();
            unspents.push(json!({
                "txid": outpoint.txid,
                "vout": outpoint.vout,
                "scriptPubKey": script,
                "desc": descriptor,
                "amount": coins(output.value.to_sat()),
                "coinbase": mined.transaction.body.is_coinbase(),
                "height": mined.height,
                "blockhash": chain.at(mined.height).map(|block| block.hash),
                "confirmations": tip.height - mined.height + 1,
            }));
        }
    }
    let summary = json!({
        "success": true,
        "txouts": chain.coin_count(),
        "height": tip.height,
        "bestblock": tip.hash,
        "total_amount": coins(total_units),
    });
    drop(ledger);
    answer(merge(summary, json!({ "unspents": unspents })))
}

pub(super) fn activity(service: &Service, call: &Call) -> Answer {
    let hashes: BTreeSet<BlockHash> = call.required(0, "blockhashes")?;
    let scripts = scripts(call)?;
    let with_mempool = call.optional(2, "include_mempool")?.unwrap_or(true);
    let (mut blocks, mut waiting) = (Vec::new(), Vec::new());
    {
        let ledger = service.ledger.read();
        for hash in &hashes {
            let block = find(ledger.chain(), hash)?;
            if ledger.chain().confirmations(block).is_none() {
                return Err(Code::InvalidParameter.because("Block is not in main chain"));
            }
            blocks.push(block.clone());
        }
        if with_mempool {
            waiting.extend(ledger.mempool().entries().map(|entry| entry.transaction.clone()));
        }
    }
    blocks.sort_unstable_by_key(|block| block.height);
    let mut activity = Vec::new();
    for block in &blocks {
        let touches: BTreeSet<_> = scripts.keys().flat_map(|it| block.touching(it)).collect();
        activity.extend(touches.into_iter().map(|touch| {
            let transaction = &block.transactions[touch.transaction as usize];
            event(transaction, touch.side, touch.index, Some(block))
        }));
    }
    for transaction in &waiting {
        let touches = transaction.touches().filter(|it| scripts.contains_key(&it.2.script_pubkey));
        activity.extend(touches.map(|(side, index, _)| event(transaction, side, index, None)));
    }
    answer(BTreeMap::from([("activity", activity)]))
}

fn event(transaction: &Verified, side: Side, index: u32, block: Option<&Block>) -> Value {
    let output = &transaction.side(side)[index as usize];
    let script = render::script(&output.script_pubkey);
    let fields = match side {
        Side::Receive => {
            json!({ "type": "receive", "txid": transaction.txid, "vout": index, "output_spk": script })
        }
        Side::Spend => {
            let spent = transaction.body.input[index as usize].previous_output;
            // Clients differ on the name of the input's index, so both names are given.
            json!({
                "type": "spend",
                "spend_txid": transaction.txid,
                "spend_vin": index,
                "spend_vout": index,
                "prevout_txid": spent.txid,
                "prevout_vout": spent.vout,
                "prevout_spk": script,
            })
        }
    };
    let (hash, height) = block.map(|block| (block.hash, block.height)).unzip();
    let amount = coins(output.value.to_sat());
    merge(fields, json!({ "amount": amount, "blockhash": hash, "height": height }))
}

/// The second argument's scripts, each with the descriptor that named it.
fn scripts(call: &Call) -> Result<BTreeMap<ScriptBuf, String>, Fault> {
    let objects: Vec<ScanObject> = call.required(1, "scanobjects")?;
    let read = |(ScanObject::Plain(desc) | ScanObject::Described { desc })| match script_of(&desc) {
        Some(script) => Ok((script, desc)),
        None => Err(Code::NotFound.because(format!("`{desc}` is no valid addr() or raw()"))),
    };
    objects.into_iter().map(read).collect()
}

fn script_of(descriptor: &str) -> Option<ScriptBuf> {
    let body = if descriptor.contains('#') {
        miniscript::descriptor::checksum::verify_checksum(descriptor).ok()?
    } else {
        descriptor
    };
    match body.strip_suffix(')')?.split_once('(')? {
        ("raw", hex) => const_hex::decode(hex).ok().map(ScriptBuf::from),
        ("addr", text) => {
            let address = text.parse::<Address<_>>().ok()?.require_network(Network::Regtest);
            Some(address.ok()?.script_pubkey())
        }
        _ => None,
    }
}
