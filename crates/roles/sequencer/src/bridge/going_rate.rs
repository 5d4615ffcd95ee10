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
    let room_vbytes = params.block_vbytes * FULL_PERCENT / 100 / step as u64;
    let least = node.fee_rate().await?;
    Ok(last_to_fit(sample.iter().flatten(), room_vbytes).map_or(least, |rate| rate.max(least)))
}

/// The rate of the transaction that fills `room_vbytes`, when the best payers go first.
fn last_to_fit<'a>(
    waiting: impl Iterator<Item = &'a MempoolEntry>,
    mut room_vbytes: u64,
) -> Option<FeeRate> {
    let rate = |it: &MempoolEntry| {
        let own = it.fee.to_sat().checked_div(it.vbytes)?;
        FeeRate::from_sat_per_vb(own.min(it.ancestor_fee.to_sat().checked_div(it.ancestor_vbytes)?))
    };
    let mut bids = Vec::from_iter(waiting.filter_map(|it| Some((rate(it)?, it.vbytes))));
    bids.sort_unstable_by_key(|(rate, _)| Reverse(*rate));
    bids.into_iter().find_map(|(rate, vbytes)| {
        room_vbytes = room_vbytes.saturating_sub(vbytes);
        (room_vbytes == 0).then_some(rate)
    })
}
