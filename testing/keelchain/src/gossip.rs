//! What nodes say to each other: postcard over HTTP, on the RPC port.

use crate::{Rejection, Verified};
use bitcoin::block::Header;
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, Transaction, Txid, Wtxid, consensus};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Takes a [`NewsRequest`], and answers with [`News`] once there is any.
pub(crate) const NEWS_PATH: &str = "/peer/news";
/// Takes packages.
pub(crate) const RELAY_PATH: &str = "/peer/relay";
/// A message takes no more packages once it has this much of them. They are checked in about a
/// tenth of a second, which is then the longest that a block waits behind a flood.
pub(crate) const PACKAGES_BYTES: usize = 512 << 10;

/// A transaction, last, after any parents that it pays for.
pub(crate) type Relayed = Vec<Arc<Verified>>;

#[derive(Serialize, Deserialize)]
pub(crate) struct NewsRequest {
    /// The asker's tip's.
    pub height: u32,
    /// Blocks of its best chain, newest first.
    pub locator: Vec<BlockHash>,
    /// How many of the newest blocks to leave out.
    pub lag_blocks: u32,
    /// From the last news that it took.
    pub heard: Option<Position>,
}

/// A place in the order in which a node's mempool took its transactions.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    /// Tells one start of the node from the next.
    pub life: u64,
    pub arrival: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct News {
    /// A branch that makes the asker's chain longer, oldest first.
    pub blocks: Vec<RawBlock>,
    pub has_more_blocks: bool,
    /// What injected reorgs have dropped since the branch's parent was mined.
    pub dropped: Vec<Txid>,
    /// What the mempool took up to `position`.
    pub packages: Vec<Vec<RawTransaction>>,
    pub position: Position,
    /// The fee estimate. Working one out ranks a whole mempool, so only the miner does it.
    pub units_per_vbyte: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RawBlock {
    pub header: Header,
    /// The coinbase first.
    pub transactions: Vec<RawTransaction>,
}

/// A transaction that a node needn't parse if it knows it.
#[derive(Serialize, Deserialize)]
pub(crate) struct RawTransaction {
    /// The sender's word, good only for looking it up.
    pub txid: Txid,
    bytes: Bytes,
}

impl RawTransaction {
    pub fn list(transactions: &[Arc<Verified>]) -> Vec<Self> {
        let encode = |it: &Arc<Verified>| Self {
            txid: it.txid,
            bytes: consensus::serialize(&it.body).into(),
        };
        transactions.iter().map(encode).collect()
    }

    /// Whether it is `known`, witnesses and all.
    pub fn is(&self, known: &Verified) -> bool {
        Wtxid::hash(&self.bytes) == known.wtxid
    }

    pub fn parse(&self) -> Result<Transaction, Rejection> {
        consensus::deserialize(&self.bytes).or(Err(Rejection::Invalid("TX decode failed")))
    }
}

pub(crate) fn encode_packages(packages: &[Relayed]) -> Vec<Vec<RawTransaction>> {
    packages.iter().map(|package| RawTransaction::list(package)).collect()
}

pub(crate) fn size_bytes(transactions: &[Arc<Verified>]) -> usize {
    transactions.iter().map(|it| it.body.total_size()).sum()
}
