//! Calls that find what touches some scripts, by index rather than by reading every block.

use super::blocks::find;
use super::call::{Answer, Call, Code, Fault, answer};
use super::render::{self, coins, merge};
use crate::Verified;
use crate::chain::{Block, Side, Touch};
use crate::service::Service;
use bitcoin::{Address, BlockHash, Network, ScriptBuf};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Deserialize)]
#[serde(untagged)]
enum ScanObject {
    Plain(String),
    Described { desc: String },
}

/// Reads the script index, so but for a quirk a scan is over as soon as it starts.
pub(super) fn scan(service: &Service, call: &Call) -> Answer {
    match call.required::<String>(0, "action")?.as_str() {
        "start" => {}
        "status" => return answer(service.scan_slot.is_taken().then(|| json!({ "progress": 0 }))),
        "abort" => return answer(service.scan_slot.abort()),
        _ => return Err(Code::InvalidParameter.because("`action` is start, status or abort")),
    }
    let scripts = scripts(call)?;
    let success = runs_to_its_end(service)?;
    let ledger = service.ledger.read();
    let (chain, tip) = (ledger.chain(), ledger.chain().tip());
    let (mut unspents, mut total_units) = (Vec::new(), 0);
    for (script, descriptor) in scripts.iter().filter(|_| success) {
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
        "success": success,
        "txouts": chain.coin_count(),
        "height": tip.height,
        "bestblock": tip.hash,
        "total_amount": coins(total_units),
    });
    drop(ledger);
    answer(merge(summary, json!({ "unspents": unspents })))
}

fn runs_to_its_end(service: &Service) -> Result<bool, Fault> {
    let time = Duration::from_millis(service.quirks.read().scan_ms);
    let busy = || {
        Code::InvalidParameter
            .because(r#"Scan already in progress, use action "abort" or "status""#)
    };
    let was_aborted = !time.is_zero() && !service.scan_slot.hold(time).ok_or_else(busy)?;
    let left = &mut service.quirks.write().aborted_scans;
    Ok(std::mem::replace(left, left.saturating_sub(1)) == 0 && !was_aborted)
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
    let touches = |block: &Block| -> BTreeSet<Touch> {
        scripts.keys().flat_map(|script| block.touching(script)).copied().collect()
    };
    if let ([block], []) = (&blocks[..], &waiting[..]) {
        let touches = touches(block);
        let make = || BTreeMap::from([("activity", events(block, &touches))]);
        return Ok(service.caches.activity.get((block.hash, touches.clone()), make));
    }
    blocks.sort_unstable_by_key(|block| block.height);
    let mut activity = Vec::from_iter(blocks.iter().flat_map(|it| events(it, &touches(it))));
    for transaction in &waiting {
        let touches = transaction.touches().filter(|it| scripts.contains_key(&it.2.script_pubkey));
        activity.extend(touches.map(|(side, index, _)| event(transaction, side, index, None)));
    }
    answer(BTreeMap::from([("activity", activity)]))
}

fn events(block: &Block, touches: &BTreeSet<Touch>) -> Vec<Value> {
    let describe = |touch: &Touch| {
        event(&block.transactions[touch.transaction as usize], touch.side, touch.index, Some(block))
    };
    touches.iter().map(describe).collect()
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
