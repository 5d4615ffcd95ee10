//! Every block ever mined, which of them are the best chain, and that chain's indexes.

mod block;
mod change;
mod draft;
mod mined;
mod saved;
mod timelock;

pub(crate) use block::Position;
pub use block::{Block, Side, Touch};
pub use change::Change;
pub(crate) use draft::Draft;
pub use mined::Mined;
pub use saved::DecodeError;
pub(crate) use timelock::{Origin, check_maturity};

use bitcoin::{BlockHash, OutPoint, Script, ScriptBuf, TxOut, Txid};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

/// When a block was part of the best chain. On a miner's, an orphan never returns.
#[derive(Debug, Clone)]
pub struct BestChainSpan {
    /// The block.
    pub block: Arc<Block>,
    /// When it joined.
    pub connected_ms: u64,
    /// When a reorg removed it.
    pub disconnected_ms: Option<u64>,
}

/// The block tree.
#[derive(Debug, Clone)]
pub struct Chain {
    history: Vec<BestChainSpan>,
    places: HashMap<BlockHash, usize>,
    best: Vec<Arc<Block>>,
    mined: HashMap<Txid, Mined>,
    spenders: HashMap<OutPoint, Mined>,
    unspent: HashMap<ScriptBuf, BTreeSet<OutPoint>>,
    unspent_count: usize,
    /// What injected reorgs dropped, each with the length of `history` before its reorg.
    dropped: HashMap<Txid, usize>,
}

impl Chain {
    pub(crate) fn new(genesis: Block) -> Self {
        let mut chain = Self {
            history: Vec::new(),
            places: HashMap::new(),
            best: Vec::new(),
            mined: HashMap::new(),
            spenders: HashMap::new(),
            unspent: HashMap::new(),
            unspent_count: 0,
            dropped: HashMap::new(),
        };
        chain.connect(Arc::new(genesis), 0);
        chain
    }

    /// The newest block of the best chain.
    pub fn tip(&self) -> &Arc<Block> {
        self.best.last().expect("genesis is never disconnected")
    }

    /// The best chain's block at this height.
    pub fn at(&self, height: u32) -> Option<&Arc<Block>> {
        self.best.get(height as usize)
    }

    /// A block of any branch.
    pub fn block(&self, hash: &BlockHash) -> Option<&Arc<Block>> {
        self.places.get(hash).map(|place| &self.history[*place].block)
    }

    /// How deep a block is, the tip being 1; `None` for an orphan.
    pub fn confirmations(&self, block: &Block) -> Option<u32> {
        let best = self.at(block.height).filter(|best| best.hash == block.hash);
        best.map(|_| self.tip().height - block.height + 1)
    }

    /// Every block, orphans too, in the order in which they were mined.
    pub fn history(&self) -> &[BestChainSpan] {
        &self.history
    }

    /// A block and those before it, back to genesis.
    pub fn ancestry<'a>(&'a self, block: &'a Block) -> impl Iterator<Item = &'a Block> {
        let parent = |block: &&Block| self.block(&block.header.prev_blockhash).map(Arc::as_ref);
        std::iter::successors(Some(block), parent)
    }

    /// BIP 113's clock at this block.
    pub fn median_time_s(&self, block: &Block) -> u32 {
        timelock::median_time_s(self.ancestry(block))
    }

    /// A transaction of the best chain.
    pub fn transaction(&self, txid: &Txid) -> Option<&Mined> {
        self.mined.get(txid)
    }

    /// What spends this output in the best chain.
    pub fn spender(&self, outpoint: &OutPoint) -> Option<&Mined> {
        self.spenders.get(outpoint)
    }

    /// An unspent output, and the transaction that made it.
    pub fn coin(&self, outpoint: &OutPoint) -> Option<(&TxOut, &Mined)> {
        self.coin_at(outpoint, self.tip().height)
    }

    /// The unspent outputs with this script.
    pub fn coins_of(&self, script: &Script) -> impl Iterator<Item = (OutPoint, &TxOut, &Mined)> {
        self.unspent.get(script).into_iter().flatten().filter_map(|outpoint| {
            self.coin(outpoint).map(|(output, mined)| (*outpoint, output, mined))
        })
    }

    /// How many outputs are unspent.
    pub fn coin_count(&self) -> usize {
        self.unspent_count
    }

    pub(crate) fn is_dropped(&self, txid: &Txid) -> bool {
        self.dropped.contains_key(txid)
    }

    /// What injected reorgs have dropped since `block` joined the best chain.
    pub(crate) fn dropped_since(&self, block: &Block) -> Vec<Txid> {
        let joined = self.places[&block.hash];
        self.dropped.iter().filter(|(_, at)| **at > joined).map(|(txid, _)| *txid).collect()
    }

    /// The block with this hash, if it is in the best chain.
    pub(crate) fn best(&self, hash: &BlockHash) -> Option<&Arc<Block>> {
        self.block(hash).filter(|block| self.confirmations(block).is_some())
    }

    /// Blocks from the tip back to genesis, at gaps that double, by which another node can find
    /// where its chain parts from this one.
    pub(crate) fn locator(&self) -> Vec<BlockHash> {
        let depths = (0..u32::BITS).map(|doublings| (1 << doublings) - 1);
        let heights = depths.map_while(|depth| self.tip().height.checked_sub(depth));
        heights.chain([0]).map(|height| self.best[height as usize].hash).collect()
    }

    /// An output that was unspent when the best chain was this high.
    fn coin_at(&self, outpoint: &OutPoint, height: u32) -> Option<(&TxOut, &Mined)> {
        let mined = self.mined.get(&outpoint.txid).filter(|mined| mined.height <= height)?;
        let output = mined.transaction.output(outpoint.vout)?;
        let spent = self.spenders.get(outpoint).is_some_and(|spender| spender.height <= height);
        (!spent && !output.script_pubkey.is_op_return()).then_some((output, mined))
    }

    /// Applies a change planned on the present tip. Returns the lost blocks, oldest first.
    pub(crate) fn apply(&mut self, change: &Change) -> Vec<Arc<Block>> {
        self.dropped.extend(change.dropped.iter().map(|txid| (*txid, self.history.len())));
        let lost = self.best.split_off(change.fork_height() as usize + 1);
        for block in lost.iter().rev() {
            self.disconnect(block, change.at_ms);
        }
        for block in &change.blocks {
            assert_eq!(block.header.prev_blockhash, self.tip().hash, "the change is stale");
            self.connect(block.clone(), change.at_ms);
        }
        lost
    }

    fn connect(&mut self, block: Arc<Block>, at_ms: u64) {
        for transaction in &block.transactions {
            let mined = Mined { transaction: transaction.clone(), height: block.height };
            for (outpoint, prevout) in transaction.spent().zip(&transaction.prevouts) {
                let earlier = self.spenders.insert(outpoint, mined.clone());
                assert!(earlier.is_none(), "a block spends {outpoint} a second time");
                self.remove_coin(outpoint, prevout);
            }
            transaction.created().for_each(|(outpoint, output)| self.add_coin(outpoint, output));
            self.mined.insert(transaction.txid, mined);
        }
        self.places.insert(block.hash, self.history.len());
        self.best.push(block.clone());
        self.history.push(BestChainSpan { block, connected_ms: at_ms, disconnected_ms: None });
    }

    fn disconnect(&mut self, block: &Block, at_ms: u64) {
        for transaction in block.transactions.iter().rev() {
            self.mined.remove(&transaction.txid);
            transaction.created().for_each(|(outpoint, output)| self.remove_coin(outpoint, output));
            for (outpoint, prevout) in transaction.spent().zip(&transaction.prevouts) {
                self.spenders.remove(&outpoint);
                self.add_coin(outpoint, prevout);
            }
        }
        self.history[self.places[&block.hash]].disconnected_ms = Some(at_ms);
    }

    fn add_coin(&mut self, outpoint: OutPoint, output: &TxOut) {
        if !output.script_pubkey.is_op_return() {
            self.unspent.entry(output.script_pubkey.clone()).or_default().insert(outpoint);
            self.unspent_count += 1;
        }
    }

    fn remove_coin(&mut self, outpoint: OutPoint, output: &TxOut) {
        if let Some(coins) = self.unspent.get_mut(&output.script_pubkey) {
            self.unspent_count -= usize::from(coins.remove(&outpoint));
            if coins.is_empty() {
                self.unspent.remove(&output.script_pubkey);
            }
        }
    }
}
