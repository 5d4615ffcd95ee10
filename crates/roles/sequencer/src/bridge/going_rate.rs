//! The fee rate that this sequencer reports to Quay.
//!
//! A Sweep's fee is bounded by that rate, so it must be right even when a node has no estimate, as
//! after its start. The mempool's floor won't do, since blocks fill long before the mempool does.

use std::cmp::Reverse;

use bitcoin::FeeRate;
use keel_client::{Client, Error, MempoolEntry};
use params::Params;

/// The most waiting transactions that are looked at. They stand for the rest.
const SAMPLE_MAX: usize = 2_000;
/// A block counts as full at this share of its size, which allows for the sample's error.
const FULL_PERCENT: u64 = 90;

/// The node's estimate or, with none, what it takes to get ahead of a block's worth of its mempool.
pub(super) async fn going_rate(node: &Client, params: &Params) -> Result<FeeRate, Error> {
    if let Some(estimate) = node.fee_estimate().await? {
        return Ok(estimate);
    }
    let waiting = node.mempool().await?;
    let step = waiting.len().div_ceil(SAMPLE_MAX).max(1);
    let sample = node.mempool_entries(&Vec::from_iter(waiting.into_iter().step_by(step))).await?;
    let least = node.fee_rate().await?;
    let bids = sample.iter().flatten().filter_map(|it| Some((rate_of(it)?, it.vbytes))).collect();
    Ok(last_to_fit(bids, params.block_vbytes / step as u64).map_or(least, |rate| rate.max(least)))
}

fn rate_of(entry: &MempoolEntry) -> Option<FeeRate> {
    let own = entry.fee.to_sat().checked_div(entry.vbytes)?;
    FeeRate::from_sat_per_vb(
        own.min(entry.ancestor_fee.to_sat().checked_div(entry.ancestor_vbytes)?),
    )
}

/// The rate of the transaction that fills a block, given each one's rate and size.
pub fn last_to_fit(mut bids: Vec<(FeeRate, u64)>, block_vbytes: u64) -> Option<FeeRate> {
    let mut room_vbytes = block_vbytes * FULL_PERCENT / 100;
    bids.sort_unstable_by_key(|(rate, _)| Reverse(*rate));
    bids.into_iter().find_map(|(rate, vbytes)| {
        room_vbytes = room_vbytes.saturating_sub(vbytes);
        (room_vbytes == 0).then_some(rate)
    })
}
