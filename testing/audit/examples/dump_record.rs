//! Prints a run's record as JSON lines, each `[kind, value]`, for checkers in other languages.
//!
//!     cargo run --release -p audit --example dump_record -- DIR
//!
//! It only decodes and hashes. `scripts/check_record.py` does the judging.

use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use audit::record::{self, Entry, GENESIS_FILE};
use bitcoin::{Amount, OutPoint};
use quay_state::bridge::{self, LaneId, LotId, WithdrawalId};
use quay_state::{Account, AccountId, Action, Genesis, codec, keys};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tx_graph::{ClaimTag, PromptTake};
use tx_graph::{OperatorId, RosterId};

fn main() -> Result<()> {
    let folder = PathBuf::from(std::env::args().nth(1).context("name a run's folder")?);
    let mut out = BufWriter::new(std::io::stdout().lock());
    let mut print = |line: Value| writeln!(out, "{line}");

    let genesis = Genesis::from_file(&std::fs::read(folder.join(GENESIS_FILE))?)?;
    print(json!(["founding", founding(&genesis)?]))?;
    for entry in record::entries(&folder)? {
        print(line(entry?)?)?;
    }
    Ok(out.flush()?)
}

fn founding(genesis: &Genesis) -> Result<Value> {
    let find = |wanted: &[u8]| {
        let found = genesis.rows().find(|(key, _)| key[..] == *wanted);
        found.map(|(_, value)| value.to_vec()).context("the genesis founds no bridge")
    };
    let settings: bridge::Settings = codec::decode(&find(keys::settings(&()).bytes())?)?;
    let rows = genesis.rows().map(|(key, value)| row(key, Some(value)));
    let lanes = keys::lanes(&LaneId(0)).bytes()[0];
    Ok(json!({
        "lanes": genesis.rows().filter(|(key, _)| key[0] == lanes).count(),
        "deposits_per_sweep": settings.deposits_per_sweep,
        "sequencers": genesis.network().sequencers.len(),
        "least_fee": genesis.network().fee,
        "params": settings.params,
        "rows": rows.collect::<Result<Vec<_>>>()?,
    }))
}

fn line(entry: Entry) -> Result<Value> {
    Ok(match entry {
        Entry::Start(start) => json!(["start", start]),
        Entry::End { at_ms } => json!(["end", at_ms]),
        Entry::Deposit(deposit) => json!(["deposit", deposit]),
        Entry::Refund { txid, .. } => json!(["refund", txid]),
        Entry::Fault(fault) => json!(["fault", fault]),
        Entry::Absence { from_ms, until_ms } => json!(["absence", [from_ms, until_ms]]),
        Entry::ClockStep { at_ms, by_ms } => json!(["clock_step", [at_ms, by_ms]]),
        Entry::Fork(text) => json!(["fork", text]),
        Entry::Outcome(id, outcome) => json!(["outcome", {"id": id, "outcome": outcome}]),
        Entry::Submission(sent) => json!(["submission", {"id": sent.request.id(), "sent": sent}]),
        Entry::Read(read) => {
            let (proof, values) = read.answer.unzip();
            let rows = read.keys.iter().zip(values.iter().flatten());
            let rows: Result<Vec<_>> = rows.map(|(key, it)| row(key, it.as_deref())).collect();
            let (sent_ms, ended_ms) = (read.sent_ms, read.ended_ms);
            json!(["read", {
                "sent_ms": sent_ms,
                "ended_ms": ended_ms,
                "proof": proof,
                "rows": rows?,
                "is_shed": read.is_shed,
            }])
        }
        Entry::QuayBlocks { run, .. } => {
            let blocks = run.blocks.iter().map(|block| {
                let requests: Vec<_> = block.body.requests.iter().map(|it| it.id()).collect();
                let fees: Vec<_> = block.body.requests.iter().map(|it| it.fee).collect();
                let (digest, header) = (block.digest(), &block.header);
                let facts = block.body.facts.as_ref();
                let facts = facts.and_then(|it| codec::decode::<bridge::Facts>(it).ok());
                let offered = block.body.requests.iter().map(|it| match &it.action {
                    Action::Bridge(bridge::BridgeAction::Advance(offer)) => offer.deposits.len(),
                    _ => 0,
                });
                let floats = block.body.requests.iter().filter_map(|it| match &it.action {
                    Action::Bridge(bridge::BridgeAction::ReportFloat(float)) => {
                        Some((it.account, float.coins))
                    }
                    _ => None,
                });
                json!({
                    "floats": Vec::from_iter(floats),
                    "digest": digest,
                    "header": header,
                    "requests": requests,
                    "fees": fees,
                    "offered": Vec::from_iter(offered),
                    "tip": facts.as_ref().map(|it| it.tip.height),
                    "reached": facts.as_ref().and_then(|it| it.reached),
                    "is_partial": facts.is_some_and(|it| it.is_partial),
                })
            });
            json!(["quay", blocks.collect::<Vec<_>>()])
        }
        Entry::Snapshot(head) => json!(["snapshot", head.header]),
        Entry::SnapshotChunk(chunk) => {
            let rows = chunk.entries.iter().map(|it| row(&it.key, Some(&it.value)));
            json!(["chunk", {"last": chunk.last, "rows": rows.collect::<Result<Vec<_>>>()?}])
        }
        Entry::Finished(leaves) => {
            let rows = leaves.iter().map(|it| row(&it.key, Some(&it.value)));
            json!(["finished", rows.collect::<Result<Vec<_>>>()?])
        }
        Entry::KeelchainBlock(entry) => {
            let block: bitcoin::Block = bitcoin::consensus::deserialize(&entry.block)?;
            let transactions = block.txdata.iter().map(|it| {
                let spends: Vec<_> = it.input.iter().map(|input| input.previous_output).collect();
                let (claims, settles) = (ClaimTag::read(it), PromptTake::tag_of(it));
                json!({
                    "txid": it.compute_txid(),
                    "spends": spends,
                    "outputs": it.output,
                    "claims": claims,
                    "settles": settles,
                })
            });
            json!(["keelchain", {
                "height": entry.height,
                "connected_ms": entry.connected_ms,
                "disconnected_ms": entry.disconnected_ms,
                "transactions": transactions.collect::<Vec<_>>(),
            }])
        }
    })
}

/// `[table, key, value]`, or null for a table that bears on no promise.
fn row(key: &[u8], value: Option<&[u8]>) -> Result<Value> {
    let (&prefix, key) = key.split_first().context("a row has no key")?;
    let (outpoint, operator) = (OutPoint::null(), OperatorId(0));
    if prefix == keys::accounts(&AccountId([0; 32])).bytes()[0] {
        decoded::<AccountId, Account>("account", key, value)
    } else if prefix == keys::burned(&()).bytes()[0] {
        decoded::<(), Amount>("burned", key, value)
    } else if prefix == keys::deposits(&outpoint).bytes()[0] {
        decoded::<OutPoint, bridge::Deposit>("deposit", key, value)
    } else if prefix == keys::withdrawals(&WithdrawalId(0)).bytes()[0] {
        decoded::<WithdrawalId, bridge::Withdrawal>("withdrawal", key, value)
    } else if prefix == keys::operators(&operator).bytes()[0] {
        decoded::<OperatorId, bridge::Operator>("operator", key, value)
    } else if prefix == keys::receipts(&(operator, outpoint)).bytes()[0] {
        decoded::<(OperatorId, OutPoint), bridge::Receipt>("receipt", key, value)
    } else if prefix == keys::keelchain(&()).bytes()[0] {
        decoded::<(), bridge::Keelchain>("keelchain", key, value)
    } else if prefix == keys::rosters(&RosterId(0)).bytes()[0] {
        let roster_version: Option<bridge::RosterVersion> = value.map(codec::decode).transpose()?;
        Ok(json!([
            "roster",
            codec::decode::<RosterId>(key)?,
            roster_version.as_ref().and_then(scripts)
        ]))
    } else if prefix == keys::lots(&LotId(0)).bytes()[0] {
        let lot: Option<bridge::Lot> = value.map(codec::decode).transpose()?;
        let lot = lot.map(|it| json!({"output": it.output, "status": it.status}));
        Ok(json!(["lot", codec::decode::<LotId>(key)?, lot]))
    } else {
        Ok(Value::Null)
    }
}

/// A roster that has lost too many operators has none.
fn scripts(roster_version: &bridge::RosterVersion) -> Option<Value> {
    let context = roster_version.context().ok()?;
    let operators = roster_version.roster().operators.keys().filter_map(|&id| {
        let (wallet, receipt) = (context.wallet(id).ok()?, context.receipt(id).ok()?);
        Some(
            json!({"id": id, "wallet": wallet.script_pubkey(), "receipt": receipt.script_pubkey()}),
        )
    });
    Some(
        json!({"harbour": context.escape_output().script_pubkey(), "operators": Vec::from_iter(operators)}),
    )
}

fn decoded<K, V>(table: &str, key: &[u8], value: Option<&[u8]>) -> Result<Value>
where
    K: Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    Ok(json!([table, codec::decode::<K>(key)?, value.map(codec::decode::<V>).transpose()?]))
}
