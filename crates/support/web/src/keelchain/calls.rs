//! The calls that are passed on, with their parameters.
//!
//! A node builds its whole reply before anyone can refuse it. So each call is parsed into a type that
//! has no room for an option that swells the reply, and is written afresh from that.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use bitcoin::{Address, BlockHash, ScriptBuf, Txid};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::indexed::Scan;
use super::paging::Cursor;

/// A wallet's largest payment has 100,000 vbytes, which take 364 KiB in hexadecimal.
const BODY_BYTES_MAX: usize = 384 << 10;
const BATCH_CALLS_MAX: usize = 256;
const SCAN: &str = "scantxoutset";
/// The calls whose replies can be far larger than they are. A batch may hold only one.
const LARGE: [&str; 3] = [SCAN, "getdescriptoractivity", "getrawtransaction"];

#[derive(Serialize, Deserialize)]
struct Call {
    method: String,
    #[serde(default)]
    params: Option<Vec<Value>>,
    #[serde(default)]
    id: Value,
    #[serde(skip_serializing_if = "Option::is_none")]
    jsonrpc: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Calls {
    Batch(Vec<Call>),
    One(Call),
}

/// Calls that may be passed on. They wait as text, since parsed JSON can take 32 times the room.
pub(super) struct Checked {
    pub(super) json: Vec<u8>,
    pub(super) has_scan: bool,
    pub(super) is_batch: bool,
    /// Where a lone scan's page begins.
    pub(super) after: Option<Cursor>,
    /// The same call, if an index of coins could answer it.
    pub(super) scan: Option<Scan>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Prevout {
    txid: Txid,
    vout: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SpenderOptions {
    mempool_only: bool,
}

/// Core takes a flag, or a level. Levels above 1 add every input's own output.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "Value")]
struct Verbose(bool);

/// One script. Any other descriptor can stand for a range of them.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Descriptor(String);

/// A scan's other actions would show or end another caller's.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ScanAction {
    Start,
}

type Parse = fn(Value) -> serde_json::Result<Value>;

/// Reads calls, and fails unless each may be passed on.
pub(super) fn read(body: &[u8]) -> anyhow::Result<Checked> {
    ensure!(body.len() <= BODY_BYTES_MAX, "a body holds {BODY_BYTES_MAX} bytes at most");
    let mut calls: Calls = serde_json::from_slice(body)?;
    let is_batch = matches!(calls, Calls::Batch(_));
    let all = match &mut calls {
        Calls::Batch(calls) => calls,
        Calls::One(call) => std::slice::from_mut(call),
    };
    ensure!(all.len() <= BATCH_CALLS_MAX, "a batch holds {BATCH_CALLS_MAX} calls at most");
    let large = all.iter().filter(|call| LARGE.contains(&call.method.as_str()));
    ensure!(large.count() <= 1, "a batch holds only one call among {}", LARGE.join(", "));
    let after = match all {
        [Call { method, params: Some(params), .. }]
            if !is_batch && method == SCAN && params.len() == 3 =>
        {
            Some(serde_json::from_value(params.remove(2))?)
        }
        _ => None,
    };
    all.iter_mut().try_for_each(Call::rewrite)?;
    let has_scan = all.iter().any(|call| call.method == SCAN);
    let scan = all.first().filter(|_| has_scan && !is_batch).and_then(Call::as_scan);
    Ok(Checked { has_scan, is_batch, after, scan, json: serde_json::to_vec(&calls)? })
}

impl Call {
    /// The node is left to check a checksum, and to word its refusal of a bad descriptor.
    fn as_scan(&self) -> Option<Scan> {
        let named = |descriptor: &Value| {
            let descriptor = descriptor.as_str()?;
            let script = match descriptor.strip_suffix(')')?.split_once('(')? {
                ("raw", hex) => ScriptBuf::from_hex(hex).ok()?,
                (_, text) => {
                    let address = text.parse::<Address<_>>().ok()?;
                    address.require_network(keel_client::NETWORK).ok()?.script_pubkey()
                }
            };
            Some((script, descriptor.to_owned()))
        };
        let descriptors = self.params.as_ref()?.get(1)?.as_array()?;
        let scripts = descriptors.iter().map(named).collect::<Option<_>>()?;
        let id = Some(&self.id).filter(|id| !id.is_array() && !id.is_object())?.clone();
        Some(Scan { scripts, id })
    }

    fn rewrite(&mut self) -> anyhow::Result<()> {
        let (method, given) = (&self.method, self.params.take().unwrap_or_default());
        let parsers = parameters_of(method)?;
        ensure!(given.len() <= parsers.len(), "{method} takes {} parameters here", parsers.len());
        let parsed = given.into_iter().zip(parsers).map(|(value, parse)| parse(value));
        let parsed = parsed.collect::<Result<_, _>>();
        self.params =
            Some(parsed.with_context(|| format!("{method} takes no such parameter here"))?);
        Ok(())
    }
}

/// Nothing here waits for a block, favours a transaction, or gives a whole block or mempool.
fn parameters_of(method: &str) -> anyhow::Result<&'static [Parse]> {
    Ok(match method {
        "getbestblockhash" | "getblockchaininfo" | "getblockcount" | "getmempoolinfo" => &[],
        "estimatesmartfee" | "getblockhash" => &[parse::<u32>],
        "getblockheader" => &[parse::<BlockHash>, parse::<bool>],
        "getdescriptoractivity" => {
            &[parse::<[BlockHash; 0]>, parse::<BTreeSet<Descriptor>>, parse::<bool>]
        }
        "getmempoolentry" => &[parse::<Txid>],
        "getrawtransaction" => &[parse::<Txid>, parse::<Verbose>, parse::<BlockHash>],
        "gettxout" => &[parse::<Txid>, parse::<u32>, parse::<bool>],
        "gettxspendingprevout" => &[parse::<Vec<Prevout>>, parse::<SpenderOptions>],
        SCAN => &[parse::<ScanAction>, parse::<BTreeSet<Descriptor>>],
        "sendrawtransaction" => &[parse::<String>, parse::<serde_json::Number>],
        "submitpackage" => &[parse::<[String; 2]>, parse::<serde_json::Number>],
        _ => bail!("only the calls that a wallet needs are passed on"),
    })
}

fn parse<T: Serialize + DeserializeOwned>(value: Value) -> serde_json::Result<Value> {
    serde_json::to_value(serde_json::from_value::<T>(value)?)
}

impl TryFrom<Value> for Verbose {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let level = value.as_u64().filter(|level| *level <= 1).map(|level| level == 1);
        value.as_bool().or(level).map(Self).ok_or("the verbosity is 0 or 1")
    }
}

impl TryFrom<String> for Descriptor {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_one_script = text.starts_with("raw(") || text.starts_with("addr(");
        is_one_script.then_some(Self(text)).ok_or("a descriptor is raw() or addr()")
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Transaction, TxIn, Witness, absolute::LockTime, transaction::Version};

    use super::*;

    /// The size in vbytes of a payment from this many taproot coins, and whether it is passed on.
    fn sending(coins: usize) -> (usize, bool) {
        let input =
            vec![TxIn { witness: Witness::from_slice(&[[1; 64]]), ..TxIn::default() }; coins];
        let payment = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input,
            output: Vec::new(),
        };
        let text = bitcoin::consensus::encode::serialize_hex(&payment);
        let call = serde_json::json!({ "id": 0, "method": "sendrawtransaction", "params": [text] });
        (payment.vsize(), read(call.to_string().as_bytes()).is_ok())
    }

    #[test]
    fn a_wallets_largest_payment_is_passed_on() {
        assert!(matches!(sending(1_739), (100_000.., true)));
        assert!(matches!(sending(2_000), (_, false)));
    }
}
