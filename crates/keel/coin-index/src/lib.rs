//! Keelchain's unspent outputs by script, so that a relay can tell thousands of wallets of their
//! coins. Bitcoin Core has no such index: it reads all outputs for each scan, for one caller at a time.
//!
//! The index is in memory, with a checkpoint on disk. It is as true as its node.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod checkpoint;
mod coins;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{ScriptBuf, WScriptHash};
pub use coins::{Coin, Coins};
use keel_client::{Client, Error, Event, Follower, Mode, RpcBlockId};
use node_runtime::{Subscription, Topics};
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

/// The least pause between two readings of the mempool. A new block ends it.
const MEMPOOL_GAP: Duration = Duration::from_millis(250);
/// Listing a large mempool takes no more than one part in this many of the node's time.
const MEMPOOL_GAPS_A_LISTING: u32 = 4;
/// The most waiting transactions that are fetched before looking for a block again.
const FETCHED_MAX: usize = 500;
/// How long a caller waits for the index to reach the node's tip.
const CATCH_UP_WAIT: Duration = Duration::from_secs(2);
/// A day of blocks, which a restart reads again in seconds.
const CHECKPOINT_BLOCKS: u32 = 144;

/// The index. Clones share it.
#[derive(Clone)]
pub struct CoinIndex {
    node: Client,
    coins: Arc<RwLock<Coins>>,
    topics: Topics<WScriptHash>,
    tip: watch::Sender<Option<RpcBlockId>>,
}

impl CoinIndex {
    /// An index that has nothing to show until [`CoinIndex::follow`] has caught up with `node`.
    pub fn new(node: Client) -> Self {
        Self { node, coins: Arc::default(), topics: Topics::default(), tip: <_>::default() }
    }

    /// Its tip. There is none while it is being built, or can't reach its node.
    pub fn tip(&self) -> Option<RpcBlockId> {
        *self.tip.borrow()
    }

    /// Reads the coins, if it has a tip.
    pub fn read<T>(&self, read: impl FnOnce(&Coins) -> T) -> Option<T> {
        let coins = self.coins.read();
        self.tip().map(|_| read(&coins))
    }

    /// Is woken whenever a coin of these scripts is made, mined, spent or lost.
    pub fn subscribe(&self, scripts: &[ScriptBuf]) -> Subscription<WScriptHash> {
        self.topics.subscribe(scripts.iter().map(|it| it.wscript_hash()).collect())
    }

    /// Whether it has the block that is the node's tip now, after a short wait if need be. A caller
    /// that also asks the node must not be shown an older chain here.
    #[tasks::boxed]
    pub async fn is_level(&self) -> bool {
        let (Some(_), Ok(best)) = (self.tip(), self.node.tip().await) else { return false };
        let has_it =
            |it: &Option<RpcBlockId>| it.is_some_and(|tip| tip == best || tip.height > best.height);
        matches!(timeout(CATCH_UP_WAIT, self.tip.subscribe().wait_for(has_it)).await, Ok(Ok(_)))
    }

    /// Follows the node through outages and reorgs, from the checkpoint in `file` if there is one. It
    /// returns, and leaves the index empty, only if there are over `coins_max` coins.
    #[tasks::boxed]
    pub async fn follow(self, file: PathBuf, coins_max: usize) {
        let saved = self.load(file.clone()).await;
        let mut follower = saved.map(|tip| Follower::new(self.node.clone(), tip, Mode::Full));
        let (mut saved_height, mut wait) = (saved.map_or(0, |tip| tip.height), Duration::ZERO);
        while self.coins.read().count() <= coins_max {
            if let Some(tip) = self.tip().filter(|it| it.height >= saved_height + CHECKPOINT_BLOCKS)
            {
                saved_height = tip.height;
                self.save(file.clone()).await;
            }
            match self.step(&mut follower, wait).await {
                Ok(next_wait) => wait = next_wait,
                Err(error) => {
                    // The relay's own check of Keelchain raises the alarm for an outage.
                    tracing::debug!(%error, "the index of coins can't follow Keelchain");
                    self.tip.send_replace(None);
                    follower.take_if(|_| matches!(error, Error::UnknownCursor(_)));
                    sleep(MEMPOOL_GAP).await;
                }
            }
        }
        self.clear();
    }

    async fn load(&self, file: PathBuf) -> Option<RpcBlockId> {
        let saved = spawn_blocking(move || checkpoint::load(&file)).await.ok()??;
        let tip = saved.tip();
        *self.coins.write() = saved;
        tip
    }

    async fn save(&self, file: PathBuf) {
        let coins = self.coins.clone();
        if let Ok(Err(error)) = spawn_blocking(move || checkpoint::save(&coins.read(), &file)).await
        {
            tracing::warn!(%error, "can't save the index of coins, so a restart will take longer");
        }
    }

    /// Takes one block, or else reads the mempool. Returns how long the next step may wait for a block.
    async fn step(&self, kept: &mut Option<Follower>, wait: Duration) -> Result<Duration, Error> {
        let Some(follower) = kept else {
            self.clear();
            let genesis = self.node.genesis().await?;
            self.change(|coins| coins.connect(genesis.hash, &[]));
            *kept = Some(Follower::new(self.node.clone(), genesis, Mode::Full));
            return Ok(Duration::ZERO);
        };
        match follower.poll(wait).await? {
            None => return self.read_mempool(follower.cursor()).await,
            Some(Event::Connected(block)) => {
                self.change(|coins| coins.connect(block.id.hash, &block.transactions));
                if block.is_tip {
                    self.tip.send_replace(Some(block.id));
                }
            }
            Some(Event::Disconnected { .. }) => {
                if !self.change(Coins::disconnect) {
                    *kept = None;
                }
            }
        }
        Ok(Duration::ZERO)
    }

    async fn read_mempool(&self, tip: RpcBlockId) -> Result<Duration, Error> {
        let began = Instant::now();
        let mempool = self.node.mempool().await?;
        let gap = MEMPOOL_GAP.max(MEMPOOL_GAPS_A_LISTING * began.elapsed());
        // The mempool of another tip would lose the coins that were just mined.
        if self.node.tip().await? != tip {
            return Ok(Duration::ZERO);
        }
        let new = self.coins.write().compare_mempool(mempool);
        let fetched = self.node.transactions(&new[..new.len().min(FETCHED_MAX)]).await?;
        self.change(|coins| fetched.iter().flatten().for_each(|it| coins.add_waiting(it)));
        self.tip.send_replace(Some(tip));
        Ok(if new.len() > FETCHED_MAX { Duration::ZERO } else { gap })
    }

    fn clear(&self) {
        self.tip.send_replace(None);
        self.change(Coins::clear);
    }

    fn change<T>(&self, change: impl FnOnce(&mut Coins) -> T) -> T {
        let mut coins = self.coins.write();
        let (result, touched) = (change(&mut coins), std::mem::take(&mut coins.touched));
        drop(coins);
        touched.iter().for_each(|script| self.topics.publish(script));
        result
    }
}
