//! A branch being built on some block of the best chain, which it leaves untouched.

use super::{Block, Chain, Change, Origin, Position, check_maturity, timelock};
use crate::Rejection;
use crate::transaction::Verified;
use bitcoin::block::Header;
use bitcoin::{OutPoint, Script, Transaction, TxOut, Txid, Weight};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

/// Room kept for the header and the coinbase.
const RESERVED: Weight = Weight::from_vb_unchecked(300);

/// Every transaction enters a block through here, so here every rule of consensus is enforced.
pub(crate) struct Draft<'a> {
    chain: &'a Chain,
    fork: &'a Block,
    capacity: Weight,
    at_ms: u64,
    closed: Vec<Arc<Block>>,
    open: Vec<Arc<Verified>>,
    open_weight: Weight,
    created: HashMap<Txid, (u32, Arc<Verified>)>,
    spent: HashSet<OutPoint>,
}

impl<'a> Draft<'a> {
    pub fn new(chain: &'a Chain, fork: &'a Block, capacity: Weight, at_ms: u64) -> Self {
        Self {
            chain,
            fork,
            capacity,
            at_ms,
            closed: Vec::new(),
            open: Vec::new(),
            open_weight: RESERVED,
            created: HashMap::new(),
            spent: HashSet::new(),
        }
    }

    pub fn holds(&self, txid: &Txid) -> bool {
        self.created.contains_key(txid)
    }

    /// What the open block can still hold.
    pub fn room(&self) -> Weight {
        self.capacity.checked_sub(self.open_weight).unwrap_or(Weight::ZERO)
    }

    /// Adds all of these transactions to the open block, or none.
    pub fn push(&mut self, package: &[Arc<Verified>]) -> Result<(), Rejection> {
        let before = self.open.len();
        let outcome = package.iter().try_for_each(|transaction| self.push_one(transaction));
        if outcome.is_err() {
            for undone in self.open.split_off(before) {
                self.open_weight -= undone.weight;
                self.created.remove(&undone.txid);
                for outpoint in undone.spent() {
                    self.spent.remove(&outpoint);
                }
            }
        }
        outcome
    }

    /// Mines the open block, with its fees paid to `miner`, and opens the next.
    pub fn close(&mut self, miner: &Script) {
        let now_s = u32::try_from(self.at_ms / 1000).unwrap_or(u32::MAX);
        self.mine(miner, now_s, self.chain.history().len() + self.closed.len());
    }

    /// Closes the open block as another node's. A miner chooses only its script, the time and a serial
    /// number, so mining the block again with those checks its parent, Merkle root, witness
    /// commitment, reward, time and work at once.
    pub fn close_as(&mut self, header: &Header, coinbase: &Transaction) -> Result<(), Rejection> {
        let serial = coinbase.input.first().and_then(|it| it.script_sig.as_bytes().last_chunk());
        let chosen = serial.zip(coinbase.output.first()).filter(|_| coinbase.weight() < RESERVED);
        let (serial, reward) = chosen.ok_or(Rejection::Invalid("bad-cb-length"))?;
        self.mine(&reward.script_pubkey, header.time, u64::from_le_bytes(*serial) as usize);
        let is_same = self.closed.last().is_some_and(|block| block.header == *header);
        is_same.then_some(()).ok_or(Rejection::Invalid("bad-blk, its header is not its contents'"))
    }

    fn mine(&mut self, miner: &Script, time_s: u32, serial: usize) {
        let height = self.open_height();
        let position = Position {
            parent: self.closed.last().map_or(self.fork.hash, |block| block.hash),
            height,
            time_s: time_s.max(self.median_time_s(height - 1).saturating_add(1)),
            serial,
        };
        let transactions = std::mem::take(&mut self.open);
        let value = transactions.iter().map(|transaction| transaction.fee).sum();
        let rewards = vec![TxOut { value, script_pubkey: miner.into() }];
        self.closed.push(Arc::new(Block::mine(position, rewards, transactions)));
        self.open_weight = RESERVED;
    }

    /// The closed blocks, of which there must be at least one.
    pub fn finish(self, dropped: Vec<Txid>) -> Change {
        Change { blocks: self.closed, dropped, at_ms: self.at_ms }
    }

    fn push_one(&mut self, transaction: &Arc<Verified>) -> Result<(), Rejection> {
        if self.open_weight + transaction.weight > self.capacity {
            return Err(Rejection::BlockFull);
        }
        let height = self.open_height();
        let clock = |height| self.median_time_s(height);
        check_maturity(transaction, height, |outpoint| self.origin(outpoint), clock)?;
        self.open_weight += transaction.weight;
        self.spent.extend(transaction.spent());
        self.created.insert(transaction.txid, (height, transaction.clone()));
        self.open.push(transaction.clone());
        Ok(())
    }

    fn open_height(&self) -> u32 {
        self.closed.last().map_or(self.fork.height, |block| block.height) + 1
    }

    fn origin(&self, outpoint: &OutPoint) -> Option<Origin> {
        if self.spent.contains(outpoint) {
            return None;
        }
        match self.created.get(&outpoint.txid) {
            Some((height, parent)) => {
                parent.output(outpoint.vout).map(|_| Origin::ordinary(*height))
            }
            None => self.chain.coin_at(outpoint, self.fork.height).map(|coin| Origin::of(coin.1)),
        }
    }

    fn median_time_s(&self, height: u32) -> u32 {
        let new = self.closed.iter().rev().map(Arc::as_ref).filter(|block| block.height <= height);
        let old = self.chain.best[..=height.min(self.fork.height) as usize].iter().rev();
        timelock::median_time_s(new.chain(old.map(Arc::as_ref)))
    }
}
