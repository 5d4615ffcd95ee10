//! Calls about the mempool: its transactions, the spenders of outputs, and fee rates.

use crate::error::{check, found};
use crate::types::{Hex, rate};
use crate::{Client, Error, MempoolEntry, Spender};
use bitcoin::{FeeRate, OutPoint, Transaction, Txid};
use corepc_types::v31;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use std::collections::HashMap;

/// The answers to [`Client::glance`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Glance {
    /// As [`Client::fee_rate`].
    pub fee_rate: FeeRate,
    /// The least rate that gets into the mempool.
    pub floor: FeeRate,
    /// As [`Client::spenders`].
    pub spenders: Vec<Option<Spender>>,
    /// As [`Client::mempool_entries`].
    pub entries: Vec<Option<MempoolEntry>>,
}

impl Client {
    /// The ids of all waiting transactions.
    #[tasks::boxed]
    pub async fn mempool(&self) -> Result<Vec<Txid>, Error> {
        self.transport.call("getrawmempool", json!([])).await
    }

    /// These transactions, in one round trip. One that has left the mempool may not be found.
    #[tasks::boxed]
    pub async fn transactions(&self, txids: &[Txid]) -> Result<Vec<Option<Transaction>>, Error> {
        let calls = Vec::from_iter(txids.iter().map(|txid| json!([txid, 0])));
        let answers = self.transport.batch::<Hex<Transaction>>("getrawtransaction", calls).await?;
        answers.into_iter().map(|answer| Ok(found(answer)?.map(|it| it.0))).collect()
    }

    /// A waiting transaction's fees and relatives.
    #[tasks::boxed]
    pub async fn mempool_entry(&self, txid: Txid) -> Result<Option<MempoolEntry>, Error> {
        let (method, params) = entry_call(&txid);
        found(self.transport.call(method, params).await)
    }

    /// `mempool_entry` for many transactions, in one round trip.
    #[tasks::boxed]
    pub async fn mempool_entries(
        &self,
        txids: &[Txid],
    ) -> Result<Vec<Option<MempoolEntry>>, Error> {
        let answers = self.transport.mixed_batch(txids.iter().map(entry_call).collect()).await?;
        answers.into_iter().map(found).collect()
    }

    /// What the node thinks will get a transaction into the next block. A new or quiet node has no
    /// estimate.
    #[tasks::boxed]
    pub async fn fee_estimate(&self) -> Result<Option<FeeRate>, Error> {
        let (method, params) = estimate_call();
        estimate_of(self.transport.call(method, params).await?)
    }

    /// The going rate: the estimate or, with none, the higher of the normal rate and the mempool's
    /// floor.
    #[tasks::boxed]
    pub async fn fee_rate(&self) -> Result<FeeRate, Error> {
        if let Some(estimate) = self.fee_estimate().await? {
            return Ok(estimate);
        }
        let (method, params) = floor_call();
        Ok(floor_of(self.transport.call(method, params).await?)?.max(self.normal_fee_rate))
    }

    /// What spends each outpoint, in the mempool or the best chain, all at one moment.
    #[tasks::boxed]
    pub async fn spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Spender>>, Error> {
        if outpoints.is_empty() {
            return Ok(Vec::new());
        }
        let (method, params) = spenders_call(outpoints);
        spenders_of(outpoints, self.transport.call(method, params).await?)
    }

    /// The fee rates, the spenders of `outpoints` and then the entries of `txids`, in one round trip.
    #[tasks::boxed]
    pub async fn glance(&self, outpoints: &[OutPoint], txids: &[Txid]) -> Result<Glance, Error> {
        let mut calls = vec![estimate_call(), floor_call()];
        // Core refuses an empty list.
        calls.extend((!outpoints.is_empty()).then(|| spenders_call(outpoints)));
        calls.extend(txids.iter().map(entry_call));
        let mut answers = self.transport.mixed_batch(calls).await?.into_iter();
        let mut next = || answers.next().expect("a batch has an answer for each call");
        let (estimate, floor) = (estimate_of(read(next())?)?, floor_of(read(next())?)?);
        Ok(Glance {
            fee_rate: estimate.unwrap_or(floor.max(self.normal_fee_rate)),
            floor,
            spenders: match outpoints {
                [] => Vec::new(),
                _ => spenders_of(outpoints, read(next())?)?,
            },
            entries: txids.iter().map(|_| found(read(next()))).collect::<Result<_, _>>()?,
        })
    }
}

fn entry_call(txid: &Txid) -> (&'static str, Value) {
    ("getmempoolentry", json!([txid]))
}

fn estimate_call() -> (&'static str, Value) {
    ("estimatesmartfee", json!([1]))
}

fn floor_call() -> (&'static str, Value) {
    ("getmempoolinfo", json!([]))
}

/// Unless told otherwise, a node with no spender index answers from its mempool alone, and so calls
/// a mined spend unspent.
pub(crate) fn spenders_call(outpoints: &[OutPoint]) -> (&'static str, Value) {
    let asked = outpoints.iter().map(|it| json!({ "txid": it.txid, "vout": it.vout }));
    ("gettxspendingprevout", Value::Array(vec![asked.collect(), json!({ "mempool_only": false })]))
}

fn estimate_of(reply: v31::EstimateSmartFee) -> Result<Option<FeeRate>, Error> {
    reply.fee_rate.filter(|coins| *coins > 0.0).map(rate).transpose().map_err(Error::malformed)
}

fn floor_of(reply: v31::GetMempoolInfo) -> Result<FeeRate, Error> {
    rate(reply.mempool_min_fee).map_err(Error::malformed)
}

/// Core doesn't promise the order of its answers, so they are matched by outpoint.
pub(crate) fn spenders_of(
    asked: &[OutPoint],
    reply: v31::GetTxSpendingPrevout,
) -> Result<Vec<Option<Spender>>, Error> {
    let mut spenders = HashMap::new();
    for it in reply.into_model().map_err(Error::malformed)?.0 {
        check(it.spending_txid.is_some() || it.block_hash.is_none(), "a spend has no spender")?;
        let spender = it.spending_txid.map(|txid| Spender { txid, block: it.block_hash });
        spenders.insert(it.outpoint, spender);
    }
    let answers: Option<_> = asked.iter().map(|it| spenders.get(it).copied()).collect();
    answers.ok_or_else(|| Error::malformed("it leaves out an outpoint"))
}

pub(crate) fn read<T: DeserializeOwned>(answer: Result<Box<RawValue>, Error>) -> Result<T, Error> {
    serde_json::from_str(answer?.get()).map_err(Error::malformed)
}
