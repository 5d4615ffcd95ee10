//! Comparing a node's own Keelchain node with what the sequencers' nodes have. One that is stuck, or
//! on another branch, still answers every call.

use std::time::Duration;

use bitcoin::BlockHash;
use keel_client::{Client, RpcBlockId};
use params::KeelHeight;
use tokio::time::Instant;

use crate::{Alarm, Monitor, OUTAGE_MAX, watchdog::pause};

/// A block or two of difference may be only news on its way.
pub const KEELCHAIN_LAG_BLOCKS_MAX: u32 = 2;
/// No news is on its way for longer than this.
const NEWS_MAX: Duration = Duration::from_secs(120);
/// The time that a node gets for more blocks than that, which can come at once.
const BURST_MAX: Duration = Duration::from_secs(5);
const CHECK_GAP: Duration = Duration::from_secs(3);
const CHECK: &str = "its Keelchain node";

/// What others know of Keelchain.
#[derive(Debug, Clone, Copy)]
pub struct KeelchainKnown {
    /// A height that an honest sequencer's node has reached.
    pub height: u32,
    /// The newest block that Quay takes as buried.
    pub buried: RpcBlockId,
}

impl KeelchainKnown {
    /// From Quay's tip, and the height and hash of its buried block.
    pub fn new(tip: KeelHeight, (height, hash): (KeelHeight, BlockHash)) -> Self {
        Self { height: tip.0, buried: RpcBlockId { height: height.0, hash } }
    }
}

/// Since when a node has been behind at all, and by more than news.
#[derive(Default)]
struct Lag([Option<Instant>; 2]);

impl Lag {
    fn is_lasting(&mut self, blocks: u32) -> bool {
        let limits = [(0, NEWS_MAX), (KEELCHAIN_LAG_BLOCKS_MAX, BURST_MAX)];
        self.0.iter_mut().zip(limits).fold(false, |is_lasting, (since, (blocks_max, patience))| {
            *since = (blocks > blocks_max).then(|| since.unwrap_or_else(Instant::now));
            is_lasting || since.is_some_and(|it| it.elapsed() >= patience)
        })
    }
}

impl Monitor {
    /// For ever, raises an alarm while `node` is silent, is behind what is `known`, or has another
    /// block in the place of the buried one.
    pub async fn watch_keelchain(self, node: Client, known: impl Fn() -> Option<KeelchainKnown>) {
        let (mut lag, mut silent_since) = (Lag::default(), None);
        loop {
            // Read first, so that a node which is level never looks behind.
            let outcome = self.compare(&node, known(), &mut lag).await;
            silent_since = outcome.is_err().then(|| silent_since.unwrap_or_else(Instant::now));
            let is_lost = silent_since.is_some_and(|since| since.elapsed() >= OUTAGE_MAX);
            let reason = outcome.err().filter(|_| is_lost).map(|error| error.to_string());
            self.set(Alarm::KeelchainLost, CHECK, reason);
            pause(CHECK_GAP, silent_since.or(lag.0[0]).is_some()).await;
        }
    }

    async fn compare(
        &self,
        node: &Client,
        known: Option<KeelchainKnown>,
        lag: &mut Lag,
    ) -> Result<(), keel_client::Error> {
        let own = node.tip().await?.height;
        let Some(KeelchainKnown { height, buried }) = known else { return Ok(()) };
        let behind = lag.is_lasting(height.saturating_sub(own)).then(|| {
            format!(
                "its Keelchain node is at block {own}, and sequencers' nodes have reached {height}"
            )
        });
        self.set(Alarm::KeelchainBehind, CHECK, behind);
        let other = node.block_at(buried.height).await?.filter(|block| *block != buried);
        let forked = other.map(|it| {
            format!("its Keelchain node's block {} is not the one that Quay buried", it.height)
        });
        self.set(Alarm::DeepReorg, CHECK, forked);
        Ok(())
    }

    /// Takes Quay's own record of a deep reorg: the height of the buried block that is gone.
    pub fn note_deep_reorg(&self, lost: Option<KeelHeight>) {
        let reason =
            lost.map(|it| format!("sequencers report that Quay's buried block {it} is gone"));
        self.set(Alarm::DeepReorg, "Quay", reason);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lag_counts_once_it_is_too_long_for_news() {
        for (blocks, patience) in [(1, NEWS_MAX), (2, NEWS_MAX), (3, BURST_MAX)] {
            let mut lag = Lag::default();
            assert!(!lag.is_lasting(blocks));
            tokio::time::sleep(patience - Duration::from_secs(1)).await;
            assert!(!lag.is_lasting(blocks));
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert!(lag.is_lasting(blocks));
            assert!(!lag.is_lasting(0) && !lag.is_lasting(blocks));
        }
    }
}
