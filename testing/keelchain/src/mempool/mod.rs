//! Transactions waiting for a block, under Bitcoin Core's relay rules.

mod admission;
mod bid;
mod floor;
pub mod policy;
mod ranking;
mod relay;
mod replacement;

pub use bid::Bid;
pub use ranking::Package;

use crate::Rejection;
use crate::chain::{Block, Chain, Origin, check_maturity};
use crate::transaction::Verified;
use bitcoin::{Amount, OutPoint, SignedAmount, Txid};
use policy::RELAY_UNITS_PER_VBYTE;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The most side payments that are remembered at once.
const MAX_PRIORITIES: usize = 1_000_000;

/// A waiting transaction.
#[derive(Debug, Clone)]
pub struct Entry {
    /// The transaction.
    pub transaction: Arc<Verified>,
    /// The tip's height when it arrived.
    pub height: u32,
    /// A parent always arrives before its child.
    arrival: u64,
}

/// The mempool. Its maps are ordered so that the same calls always give the same blocks.
#[derive(Debug, Clone)]
pub struct Mempool {
    capacity_vbytes: u64,
    vbytes: u64,
    fees: Amount,
    pub(crate) floor: Floor,
    floor_units_per_vbyte: u64,
    arrivals: u64,
    entries: BTreeMap<Txid, Entry>,
    by_arrival: BTreeMap<u64, Txid>,
    spenders: BTreeMap<OutPoint, Txid>,
    priorities: BTreeMap<Txid, i128>,
}

impl Mempool {
    pub(crate) fn new(capacity_vbytes: u64) -> Self {
        Self {
            capacity_vbytes,
            vbytes: 0,
            fees: Amount::ZERO,
            floor: Floor::default(),
            floor_units_per_vbyte: RELAY_UNITS_PER_VBYTE,
            arrivals: 0,
            entries: BTreeMap::new(),
            by_arrival: BTreeMap::new(),
            spenders: BTreeMap::new(),
            priorities: BTreeMap::new(),
        }
    }

    /// A waiting transaction.
    pub fn get(&self, txid: &Txid) -> Option<&Entry> {
        self.entries.get(txid)
    }

    /// All that wait, by id.
    pub fn entries(&self) -> impl ExactSizeIterator<Item = &Entry> {
        self.entries.values()
    }

    /// The waiting transaction that spends this output.
    pub fn spender(&self, outpoint: &OutPoint) -> Option<Txid> {
        self.spenders.get(outpoint).copied()
    }

    /// The size of all that wait.
    pub fn vbytes(&self) -> u64 {
        self.vbytes
    }

    /// The fees of all that wait, without side payments.
    pub fn fees(&self) -> Amount {
        self.fees
    }

    /// The least rate that gets in now.
    pub fn floor_units_per_vbyte(&self) -> u64 {
        self.floor_units_per_vbyte
    }

    /// What a transaction offers the miner, side payments included.
    pub fn bid(&self, transaction: &Verified) -> Bid {
        let side = self.priorities.get(&transaction.txid).unwrap_or(&0);
        Bid { fee_units: i128::from(transaction.fee.to_sat()) + side, vbytes: transaction.vbytes() }
    }

    /// What these waiting transactions offer together.
    pub fn bid_of<'a>(&self, txids: impl IntoIterator<Item = &'a Txid>) -> Bid {
        let entries = txids.into_iter().filter_map(|txid| self.get(txid));
        entries.map(|entry| self.bid(&entry.transaction)).sum()
    }

    /// The waiting transactions that this one spends from.
    pub fn parents(&self, transaction: &Verified) -> BTreeSet<Txid> {
        let spent = transaction.spent().map(|outpoint| outpoint.txid);
        spent.filter(|txid| self.entries.contains_key(txid)).collect()
    }

    /// The waiting transactions that spend from this one.
    pub fn children(&self, txid: Txid) -> BTreeSet<Txid> {
        let outputs = OutPoint::new(txid, 0)..=OutPoint::new(txid, u32::MAX);
        self.spenders.range(outputs).map(|(_, child)| *child).collect()
    }

    /// These waiting transactions and all that they spend from, however far back.
    pub fn with_ancestors(&self, txids: impl IntoIterator<Item = Txid>) -> BTreeSet<Txid> {
        reach(txids, |txid| self.parents(&self.entries[&txid].transaction))
    }

    /// These transactions and all that spend from them, however far on.
    pub fn with_descendants(&self, txids: impl IntoIterator<Item = Txid>) -> BTreeSet<Txid> {
        reach(txids, |txid| self.children(txid))
    }

    pub(crate) fn prioritise(&mut self, txid: Txid, by: SignedAmount) -> Result<(), Rejection> {
        if self.get(&txid).is_some_and(|entry| policy::dust(&entry.transaction).next().is_some()) {
            return Err(Rejection::NonStandard("dust, tx with dust output can't be prioritised"));
        }
        if self.priorities.len() >= MAX_PRIORITIES {
            return Err(Rejection::MempoolFull);
        }
        let most = i128::from(Amount::MAX_MONEY.to_sat());
        let side = self.priorities.entry(txid).or_default();
        *side = (*side + i128::from(by.to_sat())).clamp(-most, most);
        Ok(())
    }

    /// Removes what a new block mined, and what it made impossible.
    pub(crate) fn confirm(&mut self, block: &Block) {
        for transaction in &block.transactions {
            self.remove(&transaction.txid);
            self.priorities.remove(&transaction.txid);
            let rivals = transaction.spent().filter_map(|outpoint| self.spender(&outpoint));
            self.evict(rivals.collect());
        }
    }

    /// Takes back the transactions of lost blocks, and keeps whatever the new branch can mine
    /// next. Relay rules are waived: a reorg should lose only what its caller chose.
    pub(crate) fn reorganise(&mut self, lost: &[Arc<Block>], chain: &Chain) {
        let height = chain.tip().height;
        let returning = lost.iter().flat_map(|block| &block.transactions[1..]);
        let returning = returning.map(|transaction| (transaction.clone(), height));
        let waiting = self.by_arrival().into_iter();
        let waiting = waiting.map(|entry| (entry.transaction.clone(), entry.height));
        let all: Vec<_> = returning.chain(waiting).collect();
        self.entries.clear();
        self.by_arrival.clear();
        self.spenders.clear();
        (self.vbytes, self.fees) = (0, Amount::ZERO);
        for (transaction, height) in all {
            if self.check_minable(&transaction, &[], chain).is_ok() {
                self.insert(transaction, height);
            }
        }
    }

    /// Removes these transactions and all that spend from them.
    pub(crate) fn evict(&mut self, txids: Vec<Txid>) {
        self.with_descendants(txids).iter().for_each(|txid| self.remove(txid));
    }

    /// Checks that the next block could hold it, after its parents here or in `package`.
    fn check_minable(
        &self,
        transaction: &Verified,
        package: &[Arc<Verified>],
        chain: &Chain,
    ) -> Result<(), Rejection> {
        if chain.transaction(&transaction.txid).is_some() {
            return Err(Rejection::AlreadyMined);
        }
        if chain.is_dropped(&transaction.txid) {
            return Err(Rejection::Dropped);
        }
        let next = chain.tip().height + 1;
        let origin = |outpoint: &OutPoint| match self.unconfirmed(&outpoint.txid, package) {
            Some(parent) => parent.output(outpoint.vout).map(|_| Origin::ordinary(next)),
            None => chain.coin(outpoint).map(|(_, mined)| Origin::of(mined)),
        };
        let clock = |height| chain.at(height).map_or(0, |block| chain.median_time_s(block));
        check_maturity(transaction, next, origin, clock)
    }

    fn unconfirmed<'a>(
        &'a self,
        txid: &Txid,
        package: &'a [Arc<Verified>],
    ) -> Option<&'a Verified> {
        let member = || package.iter().find(|member| member.txid == *txid);
        self.get(txid).map(|entry| &entry.transaction).or_else(member).map(Arc::as_ref)
    }

    fn by_arrival(&self) -> Vec<&Entry> {
        let mut entries: Vec<_> = self.entries().collect();
        entries.sort_unstable_by_key(|entry| entry.arrival);
        entries
    }

    fn insert(&mut self, transaction: Arc<Verified>, height: u32) {
        self.arrivals += 1;
        self.by_arrival.insert(self.arrivals, transaction.txid);
        self.vbytes += transaction.vbytes();
        self.fees += transaction.fee;
        for outpoint in transaction.spent() {
            let rival = self.spenders.insert(outpoint, transaction.txid);
            assert!(rival.is_none(), "two waiting transactions spend {outpoint}");
        }
        self.entries
            .insert(transaction.txid, Entry { transaction, height, arrival: self.arrivals });
    }

    fn remove(&mut self, txid: &Txid) {
        if let Some(Entry { transaction, arrival, .. }) = self.entries.remove(txid) {
            self.by_arrival.remove(&arrival);
            self.vbytes -= transaction.vbytes();
            self.fees -= transaction.fee;
            for outpoint in transaction.spent() {
                self.spenders.remove(&outpoint);
            }
        }
    }
}

/// All that can be reached from `starts` by `neighbours`, the starts included.
pub(crate) fn reach<T: Ord + Copy, N: IntoIterator<Item = T>>(
    starts: impl IntoIterator<Item = T>,
    neighbours: impl Fn(T) -> N,
) -> BTreeSet<T> {
    let mut found = BTreeSet::new();
    let mut frontier: Vec<T> = starts.into_iter().collect();
    while let Some(next) = frontier.pop() {
        if found.insert(next) {
            frontier.extend(neighbours(next));
        }
    }
    found
}

/// Which rules the floor and the fee estimate follow.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Floor {
    /// Rates never rise along the ranking, and after each block the floor is no higher than half
    /// of the mempool's capacity pays.
    #[default]
    Sound,
    /// A child counts at its own rate once a sibling has paid for their parent, and the floor falls
    /// only while the mempool is half empty. So anyone can set a floor that nobody pays, for weeks.
    /// It is worse than any real node's, to test what must get through regardless.
    Hostile,
}
