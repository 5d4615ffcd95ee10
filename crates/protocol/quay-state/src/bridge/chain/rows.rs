//! The rows that hold Quay's picture of Keelchain.

use std::collections::BTreeSet;

use bitcoin::{BlockHash, FeeRate, Txid};
use params::KeelHeight;
use serde::{Deserialize, Serialize};
use tx_graph::OperatorId;

use crate::bridge::{LaneId, LotId, UnsweepId};

/// A Keelchain block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeelBlockId {
    /// Its height.
    pub height: KeelHeight,
    /// Its hash.
    pub hash: BlockHash,
}

/// Keelchain as Quay last saw it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keelchain {
    /// The newest block.
    pub tip: KeelBlockId,
    /// The newest buried block. If a reorg removes it, Quay stops until there is a [`Reburial`].
    pub buried: KeelBlockId,
    /// The block that was buried at founding. Nothing up to it matters.
    pub founded: KeelHeight,
    /// The going fee rate: the median of `fee_reports`.
    pub fee_rate: FeeRate,
    /// Each sequencer's latest report.
    pub fee_reports: Vec<FeeRate>,
}

/// The transactions that Quay settled as it buried a block. Each is in that block or an earlier one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settled {
    /// The block.
    pub hash: BlockHash,
    /// The transactions.
    pub txids: BTreeSet<Txid>,
}

/// A sequencer's word on what Quay settled in a block for which it kept no record.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recollection {
    /// The block, and its transactions that Quay relies on.
    pub block: Settled,
    /// The block before it.
    pub parent: BlockHash,
}

/// A sequencer's word that the branch which won a deep reorg has buried all that Quay had settled.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reburial {
    /// [`crate::State::settled_block`], which the reorg took.
    pub lost: BlockHash,
    /// The newest block that Quay buried and that is on both branches.
    pub ancestor: KeelHeight,
    /// The new branch's block at Quay's buried height.
    pub buried: KeelBlockId,
    /// That block, or the later one that holds the last of the transactions.
    pub settled: KeelBlockId,
}

/// How many Keelchain blocks Quay learns of in one of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stride {
    /// How many the tip last rose by.
    pub last: u32,
    /// The most that it may rise by next.
    pub next: u32,
}

/// A transaction in a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mined {
    /// The transaction.
    pub txid: Txid,
    /// The block.
    pub height: KeelHeight,
}

/// An output that Quay cares about.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    /// What it is.
    pub subject: Subject,
    /// What spends it, in a block that isn't buried yet.
    pub spender: Option<Mined>,
}

/// The kinds of output that Quay watches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is named for its output, and says whose it is")]
pub enum Subject {
    Deposit,
    Lot(LotId),
    TakeConnector(LotId),
    ReleaseConnector(LotId),
    Baton(LaneId),
    Receipt(OperatorId),
    EscapeOutput,
    FalseReleaseConnector(OperatorId),
    StrandedTakeConnector(OperatorId),
    OverdueLot(UnsweepId),
}
