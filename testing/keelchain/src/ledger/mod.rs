//! The whole ledger with no I/O and no clock: the same calls always give the same blocks.

mod demand;
mod faucet;
mod following;
mod purse;
mod reorg;
mod strangers;
mod submit;

pub use faucet::FaucetError;
pub(crate) use following::ForeignBlock;
pub use purse::Purse;
pub use reorg::{Reorg, ReorgError};
pub use strangers::Strangers;
pub use submit::{PackageOutcome, Submission};

use crate::Rejection;
use crate::chain::{Block, Chain, Change, Draft, Position};
use crate::mempool::policy::RELAY_UNITS_PER_VBYTE;
use crate::mempool::{Bid, Floor, Mempool};
use bitcoin::hashes::Hash;
use bitcoin::{Amount, BlockHash, SignedAmount, Txid, Weight};
use std::sync::Arc;

/// Two weeks of 10-minute blocks, as in Bitcoin Core.
const EXPIRY_BLOCKS: u32 = 2016;

/// The settings of a ledger.
#[derive(Debug, Clone, Copy)]
pub struct Rules {
    /// The most that a block holds. Bitcoin's 1,000,000 is the largest that makes sense.
    pub block_vbytes: u32,
    /// The most that the mempool holds.
    pub mempool_vbytes: u64,
    /// The going fee rate while blocks have room, and the one that strangers pay a multiple of.
    pub normal_units_per_vbyte: u32,
    /// How long a stranger's transaction waits before it gives up.
    pub stranger_patience_blocks: u32,
    /// Fixes the strangers' fees, and a node's Poisson pace.
    pub seed: u64,
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            block_vbytes: 1_000_000,
            mempool_vbytes: 50_000_000,
            normal_units_per_vbyte: 10,
            stranger_patience_blocks: 3,
            seed: 1,
        }
    }
}

/// A chain, its mempool, and the strangers and the faucet that use them.
#[derive(Debug, Clone)]
pub struct Ledger {
    rules: Rules,
    chain: Chain,
    mempool: Mempool,
    miner: Purse,
    faucet: Purse,
    crowd: Purse,
    strangers: Strangers,
    estimate_units_per_vbyte: u64,
    is_follower: bool,
}

impl Ledger {
    /// A ledger with only genesis, which is the same for every Keelchain.
    pub fn new(rules: Rules) -> Self {
        let [miner, faucet, crowd] = ["miner", "faucet", "strangers"].map(Purse::new);
        // Many coins, so that neither needs unconfirmed change. Together they are 21 million.
        let mut supply = vec![faucet.output(Amount::from_int_btc(5_000)); 4_000];
        supply.extend(vec![crowd.output(Amount::from_int_btc(500)); 2_000]);
        let position = Position { parent: BlockHash::all_zeros(), height: 0, time_s: 0, serial: 0 };
        Self {
            rules,
            chain: Chain::new(Block::mine(position, supply, Vec::new())),
            mempool: Mempool::new(rules.mempool_vbytes),
            miner,
            faucet,
            crowd,
            strangers: Strangers::NONE,
            estimate_units_per_vbyte: rules.normal_units_per_vbyte.into(),
            is_follower: false,
        }
    }

    /// Its settings.
    pub fn rules(&self) -> Rules {
        self.rules
    }

    /// Its blocks and coins.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// What waits for a block.
    pub fn mempool(&self) -> &Mempool {
        &self.mempool
    }

    /// The rate that should get a transaction into the next block.
    pub fn estimate_units_per_vbyte(&self) -> u64 {
        self.estimate_units_per_vbyte.max(self.mempool.floor_units_per_vbyte())
    }

    /// Chooses the rules of the mempool's floor and of the estimate.
    pub fn set_floor(&mut self, floor: Floor) {
        self.mempool.floor = floor;
    }

    /// Makes the miner treat a transaction, sent yet or not, as if it paid this much more.
    pub fn prioritise(&mut self, txid: Txid, by: SignedAmount) -> Result<(), Rejection> {
        self.mempool.prioritise(txid, by)
    }

    /// Empties the mempool, as a node's restart does.
    pub fn clear_mempool(&mut self) {
        self.mempool.evict(self.mempool.entries().map(|entry| entry.transaction.txid).collect());
    }

    /// Mines the best-paying block that the mempool allows.
    pub fn mine(&mut self, now_ms: u64) -> Arc<Block> {
        self.apply(&self.plan_block(now_ms));
        self.chain.tip().clone()
    }

    /// The first half of `mine`, for a caller that saves the block before it is seen.
    pub fn plan_block(&self, now_ms: u64) -> Change {
        let mut draft = self.draft(self.chain.tip(), now_ms);
        let room_vbytes = draft.room().to_vbytes_floor();
        for package in self.mempool.ranking() {
            // Only blocks far smaller than Bitcoin's can be too small for a cluster.
            let is_whole = package.bid.vbytes <= room_vbytes;
            for part in package.members.chunks(if is_whole { usize::MAX } else { 1 }) {
                let bid: Bid = part.iter().map(|it| self.mempool.bid(it)).sum();
                if bid.fee_units >= bid.due_at(RELAY_UNITS_PER_VBYTE) {
                    // One that doesn't fit, or whose parent didn't, waits; a smaller one may still fit.
                    draft.push(part).ok();
                }
            }
        }
        draft.close(self.miner.script());
        draft.finish(Vec::new())
    }

    /// Applies a change, and returns the blocks that it orphaned, oldest first. The mempool may
    /// have moved on since the change was planned; the chain must not have.
    pub fn apply(&mut self, change: &Change) -> Vec<Arc<Block>> {
        let lost = self.chain.apply(change);
        change.blocks().iter().for_each(|block| self.mempool.confirm(block));
        if !lost.is_empty() {
            self.mempool.reorganise(&lost, &self.chain);
        }
        self.expire();
        self.mempool.lower_floor(change.blocks().len());
        self.admit_strangers();
        self.estimate();
        lost
    }

    /// Drops every waiting transaction but the strangers'.
    pub(crate) fn lose_mempool(&mut self) {
        let sent = self.mempool.entries().filter(|it| !self.crowd.funded(&it.transaction));
        self.mempool.evict(sent.map(|it| it.transaction.txid).collect());
    }

    fn draft<'a>(&'a self, fork: &'a Block, now_ms: u64) -> Draft<'a> {
        let capacity = Weight::from_vb_unchecked(self.rules.block_vbytes.into());
        Draft::new(&self.chain, fork, capacity.min(Weight::MAX_BLOCK), now_ms)
    }

    fn expire(&mut self) {
        let expired = self.mempool.entries().filter(|entry| {
            let stranger = self.crowd.funded(&entry.transaction);
            let own_blocks = if stranger { self.rules.stranger_patience_blocks } else { u32::MAX };
            let patience_blocks = own_blocks.min(EXPIRY_BLOCKS);
            entry.height + patience_blocks <= self.chain.tip().height
        });
        self.mempool.evict(expired.map(|entry| entry.transaction.txid).collect());
    }

    /// Reads the queue, not past blocks, so that a jump in fees shows before it is mined. When the
    /// next block is nearly full already, the estimate outbids its middle: later arrivals will
    /// push its last places out.
    fn estimate(&mut self) {
        if self.is_follower {
            return;
        }
        let block_vbytes = u64::from(self.rules.block_vbytes);
        let is_contested = self.mempool.vbytes() >= block_vbytes * 3 / 4;
        let contested =
            if is_contested { self.mempool.outbid_units_per_vbyte(block_vbytes / 2) } else { 0 };
        self.estimate_units_per_vbyte = contested.max(self.rules.normal_units_per_vbyte.into());
    }
}
