//! The deadline of a Sweep of deposits. One that is mined after it is never minted for, and its lots
//! go back to the deposits' addresses by Unsweeps.

use bitcoin::{Txid, consensus};

use crate::record::KeelchainBlock;

/// A Sweep's lock time is its day, and it is due when this many more have begun.
const DUE_DAYS: u64 = 7;
const DAY_BLOCKS: u64 = 144;

/// The transactions of the final chain that this block would hold too late, if they were Sweeps.
pub fn late_txids(entry: &KeelchainBlock) -> anyhow::Result<Vec<Txid>> {
    let is_late = |day: u32| u64::from(entry.height) > (u64::from(day) + DUE_DAYS) * DAY_BLOCKS;
    if entry.disconnected_ms.is_some() || !is_late(0) {
        return Ok(Vec::new());
    }
    let block: bitcoin::Block = consensus::deserialize(&entry.block)?;
    let late = block.txdata.iter().filter(|it| {
        is_late(it.lock_time.to_consensus_u32())
            && it.output.iter().any(|output| output.script_pubkey.is_op_return())
    });
    Ok(late.map(bitcoin::Transaction::compute_txid).collect())
}
