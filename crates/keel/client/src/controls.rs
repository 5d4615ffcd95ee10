//! The simulation's controls, for tests and local networks.

use crate::transport::Transport;
use crate::types::to_hex;
use crate::{Error, RpcBlockId};
use bitcoin::{BlockHash, OutPoint, Transaction, TxOut, Txid};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::time::Duration;

/// Mining thousands of blocks to a busy disk is slow.
const TIMEOUT: Duration = Duration::from_secs(300);

/// When blocks come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MiningPace {
    /// Exactly this far apart.
    Fixed(Duration),
    /// At random, this far apart on average.
    Poisson(Duration),
    /// Only when asked for.
    OnDemand,
}

/// A reorg to inject: `depth` blocks are lost to a branch of `depth` + 1. Lost transactions that
/// it doesn't rule out return to the mempool.
#[derive(Debug, Clone, Default)]
pub struct Reorg {
    /// How many blocks are lost.
    pub depth: u32,
    /// Mined in the new branch's first block, with any lost transactions that they spend from.
    /// They must be valid there, but need not be standard or pay a fee.
    pub conflicts: Vec<Transaction>,
    /// Never accepted again, as if they were double-spent.
    pub drop: Vec<Txid>,
    /// Whether the new branch mines the other lost transactions again, at their old heights.
    pub remine: bool,
}

/// Answers that Bitcoin Core gives when it is new, busy or set up otherwise. The default is none.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Quirks {
    /// `estimatesmartfee` leaves out `feerate`.
    pub no_estimate: bool,
    /// As without `-txindex`.
    pub no_txindex: bool,
    /// As without `-txospenderindex`.
    pub no_spender_index: bool,
    /// Above 0, a scan takes this long, and others are refused meanwhile.
    pub scan_ms: u64,
    /// So many of the next scans end with `success: false`.
    pub aborted_scans: u32,
    /// A call without this `user:password` gets status 401.
    pub login: Option<String>,
}

/// A fault between a node and all those that it follows. The default is none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Link {
    /// Nothing passes either way. What the node is sent meanwhile is relayed afterwards.
    pub is_cut: bool,
    /// The node takes a block only once this many more are on top of it.
    pub lag_blocks: u32,
}

impl Link {
    /// Leaves the node stuck, or on a branch of its own if it mines.
    pub const CUT: Self = Self { is_cut: true, lag_blocks: 0 };

    /// Keeps the node this far behind.
    pub fn lagging(lag_blocks: u32) -> Self {
        Self { is_cut: false, lag_blocks }
    }
}

/// What a reorg did. Both lists start with the oldest block.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct Reorged {
    /// The lost blocks.
    pub disconnected: Vec<BlockHash>,
    /// The new branch.
    pub connected: Vec<BlockHash>,
}

/// When a block was part of the best chain, in milliseconds since 1970. Each time is taken just
/// before the change is saved, so nobody saw the change earlier. An orphan never returns.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BestChainTimes {
    /// The block.
    #[serde(flatten)]
    pub id: RpcBlockId,
    /// The block before it.
    pub parent: BlockHash,
    /// When it joined; 0 for genesis.
    pub connected_ms: u64,
    /// When a reorg removed it.
    pub disconnected_ms: Option<u64>,
}

/// A client of Keelchain's control port. The pace and the strangers last until Keelchain restarts.
#[derive(Debug, Clone)]
pub struct Controls {
    transport: Transport,
}

impl Controls {
    /// Connects on first use. `url` may be just a host and a port.
    pub fn new(url: impl ToString) -> Self {
        Self { transport: Transport::new(url.to_string().into(), TIMEOUT) }
    }

    /// Pays all of these outputs or none, and returns where each is. They wait in the mempool, in
    /// version 2 transactions of up to 1,000 outputs.
    #[tasks::boxed]
    pub async fn faucet(&self, outputs: &[TxOut]) -> Result<Vec<OutPoint>, Error> {
        self.pay(outputs, false).await
    }

    /// `faucet`, then as many blocks as it takes to confirm the outputs: one for up to 20,000.
    #[tasks::boxed]
    pub async fn fund(&self, outputs: &[TxOut]) -> Result<Vec<OutPoint>, Error> {
        self.pay(outputs, true).await
    }

    /// Mines blocks now, whatever the pace.
    #[tasks::boxed]
    pub async fn mine(&self, blocks: u32) -> Result<Vec<BlockHash>, Error> {
        self.transport.call("mine", json!([blocks])).await
    }

    /// Changes the pace. The next block is one gap from now.
    #[tasks::boxed]
    pub async fn set_pace(&self, pace: MiningPace) -> Result<(), Error> {
        let (spacing, gap) = match pace {
            MiningPace::Fixed(gap) => ("fixed", gap),
            MiningPace::Poisson(gap) => ("poisson", gap),
            MiningPace::OnDemand => ("on_demand", Duration::ZERO),
        };
        let block_ms = u64::try_from(gap.as_millis()).unwrap_or(u64::MAX);
        self.transport.call("setpace", json!([spacing, block_ms])).await
    }

    /// Has strangers ask for `fill` of every block (0 to 5), at around `fee_times` the normal rate.
    /// The first of them arrive, and the estimate shows them, before this returns.
    #[tasks::boxed]
    pub async fn set_strangers(&self, fill: f64, fee_times: f64) -> Result<(), Error> {
        self.transport.call("setstrangers", json!([fill, fee_times])).await
    }

    /// Replaces the quirks, until Keelchain restarts.
    #[tasks::boxed]
    pub async fn set_quirks(&self, quirks: &Quirks) -> Result<(), Error> {
        self.transport.call("setquirks", json!([quirks])).await
    }

    /// Replaces the fault on the node's links to those that it follows, until it restarts.
    #[tasks::boxed]
    pub async fn set_link(&self, link: Link) -> Result<(), Error> {
        self.transport.call("setlink", json!([link])).await
    }

    /// Empties the node's mempool. Its peers don't send those transactions again.
    #[tasks::boxed]
    pub async fn clear_mempool(&self) -> Result<(), Error> {
        self.transport.call("clearmempool", json!([])).await
    }

    /// Injects a reorg, whole or not at all.
    #[tasks::boxed]
    pub async fn reorg(&self, reorg: &Reorg) -> Result<Reorged, Error> {
        let Reorg { depth, conflicts, drop, remine } = reorg;
        let conflicts = Vec::from_iter(conflicts.iter().map(to_hex));
        let reorg =
            json!({ "depth": depth, "conflicts": conflicts, "drop": drop, "remine": remine });
        self.transport.call("reorg", json!([reorg])).await
    }

    /// Every block, orphans too, in the order in which they were mined.
    #[tasks::boxed]
    pub async fn history(&self) -> Result<Vec<BestChainTimes>, Error> {
        self.transport.call("history", json!([])).await
    }

    async fn pay(&self, outputs: &[TxOut], confirm: bool) -> Result<Vec<OutPoint>, Error> {
        let payment =
            |it: &TxOut| json!({ "script": it.script_pubkey, "units": it.value.to_sat() });
        let params = json!([Vec::from_iter(outputs.iter().map(payment)), confirm]);
        self.transport.call("faucet", params).await
    }
}
