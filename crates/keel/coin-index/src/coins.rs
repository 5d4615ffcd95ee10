//! The coins themselves, and what a block or the mempool does to them. Nothing here does I/O.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use bitcoin::hashes::Hash;
use bitcoin::{Amount, BlockHash, OutPoint, Script, Transaction, Txid, WScriptHash};
use keel_client::RpcBlockId;
use serde::{Deserialize, Serialize};

/// A deeper reorg than this has the index built again.
pub(crate) const UNDONE_BLOCKS_MAX: usize = 24;

/// An output that no block has spent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Coin {
    /// Where it is.
    pub outpoint: OutPoint,
    /// What it holds.
    pub value: Amount,
    /// Its block, unless it is in the mempool.
    pub block: Option<RpcBlockId>,
    /// Whether a coinbase made it.
    pub is_coinbase: bool,
    /// What spends it in the mempool.
    pub spender: Option<Txid>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Row {
    /// A hash has one size, however long a script a stranger pays.
    script: WScriptHash,
    value: Amount,
    height: Option<u32>,
    is_coinbase: bool,
}

/// A transaction in the mempool.
#[derive(Serialize, Deserialize)]
struct Waiting {
    inputs: Vec<OutPoint>,
    outputs: u32,
}

/// The rows that a block replaced, in order.
type Undo = Vec<(OutPoint, Option<Row>)>;

/// Every unspent output of the best chain and the mempool, at one moment.
#[derive(Default, Serialize, Deserialize)]
pub struct Coins {
    rows: HashMap<OutPoint, Row>,
    #[serde(skip)]
    by_script: BTreeSet<(WScriptHash, OutPoint)>,
    /// The best chain, from block 0.
    blocks: Vec<BlockHash>,
    undo: VecDeque<Undo>,
    waiting: HashMap<Txid, Waiting>,
    spenders: HashMap<OutPoint, Txid>,
    /// The scripts whose coins have changed since this was last emptied.
    #[serde(skip)]
    pub(crate) touched: HashSet<WScriptHash>,
}

impl Coins {
    /// The newest block that is counted.
    pub fn tip(&self) -> Option<RpcBlockId> {
        self.block_at(self.blocks.len().checked_sub(1)? as u32)
    }

    /// How many outputs there are, those in the mempool included.
    pub fn count(&self) -> usize {
        self.rows.len()
    }

    /// The coins of one script, by outpoint.
    pub fn of(&self, script: &Script) -> impl Iterator<Item = Coin> + use<'_> {
        let script = script.wscript_hash();
        let from = self.by_script.range((script, OutPoint::new(Txid::all_zeros(), 0))..);
        from.take_while(move |it| it.0 == script).map(|&(_, outpoint)| {
            let Row { value, height, is_coinbase, .. } = self.rows[&outpoint];
            let block = height.and_then(|height| self.block_at(height));
            let spender = self.spenders.get(&outpoint).copied();
            Coin { outpoint, value, block, is_coinbase, spender }
        })
    }

    fn block_at(&self, height: u32) -> Option<RpcBlockId> {
        Some(RpcBlockId { height, hash: *self.blocks.get(height as usize)? })
    }

    /// Works out again what a checkpoint leaves out.
    pub(crate) fn reindexed(self) -> Self {
        Self { by_script: self.rows.iter().map(|(at, row)| (row.script, *at)).collect(), ..self }
    }

    /// Forgets everything, and frees its memory.
    pub(crate) fn clear(&mut self) {
        let touched = self.by_script.iter().map(|(script, _)| *script).collect();
        *self = Self { touched, ..Self::default() };
    }

    pub(crate) fn connect(&mut self, block: BlockHash, transactions: &[Transaction]) {
        let (height, mut undo) = (self.blocks.len() as u32, Undo::new());
        for transaction in transactions {
            for spent in transaction.input.iter().map(|it| it.previous_output) {
                // That is this transaction, or one that has lost to it.
                if let Some(waiting) = self.spenders.get(&spent) {
                    self.forget_waiting(*waiting);
                }
                undo.push((spent, self.set(spent, None)));
            }
            for (outpoint, row) in rows_of(transaction, Some(height)) {
                undo.push((outpoint, self.set(outpoint, Some(row))));
            }
        }
        self.blocks.push(block);
        self.undo.push_front(undo);
        self.undo.truncate(UNDONE_BLOCKS_MAX);
    }

    /// Takes back the newest block, and returns whether it could.
    pub(crate) fn disconnect(&mut self) -> bool {
        let Some(undo) = self.undo.pop_front() else { return false };
        for (outpoint, row) in undo.into_iter().rev() {
            self.set(outpoint, row.filter(|it| it.height.is_some()));
        }
        self.blocks.pop();
        true
    }

    /// Forgets the transactions that have left the mempool, and returns those that are new in it.
    pub(crate) fn compare_mempool(&mut self, mempool: Vec<Txid>) -> Vec<Txid> {
        let mut unknown = HashSet::<Txid>::from_iter(mempool);
        let gone = Vec::from_iter(self.waiting.keys().filter(|it| !unknown.remove(*it)).copied());
        gone.into_iter().for_each(|txid| self.forget_waiting(txid));
        unknown.into_iter().collect()
    }

    pub(crate) fn add_waiting(&mut self, transaction: &Transaction) {
        let txid = transaction.compute_txid();
        let inputs = Vec::from_iter(transaction.input.iter().map(|it| it.previous_output));
        for spent in &inputs {
            self.spenders.insert(*spent, txid);
            self.touched.extend(self.rows.get(spent).map(|it| it.script));
        }
        rows_of(transaction, None)
            .for_each(|(outpoint, row)| self.set_waiting(outpoint, Some(row)));
        self.waiting.insert(txid, Waiting { inputs, outputs: transaction.output.len() as u32 });
    }

    fn forget_waiting(&mut self, txid: Txid) {
        let Some(Waiting { inputs, outputs }) = self.waiting.remove(&txid) else { return };
        for spent in &inputs {
            self.spenders.remove(spent);
            self.touched.extend(self.rows.get(spent).map(|it| it.script));
        }
        (0..outputs).for_each(|vout| self.set_waiting(OutPoint::new(txid, vout), None));
    }

    /// Only blocks change a mined row. The mempool may be that of a spare node, which lacks the block.
    fn set_waiting(&mut self, outpoint: OutPoint, row: Option<Row>) {
        if self.rows.get(&outpoint).is_none_or(|it| it.height.is_none()) {
            self.set(outpoint, row);
        }
    }

    /// Returns the row that was there.
    fn set(&mut self, outpoint: OutPoint, row: Option<Row>) -> Option<Row> {
        let old = self.rows.remove(&outpoint);
        if let Some(old) = old {
            self.by_script.remove(&(old.script, outpoint));
        }
        if let Some(row) = row {
            self.rows.insert(outpoint, row);
            self.by_script.insert((row.script, outpoint));
        }
        self.touched.extend(old.or(row).map(|it| it.script));
        old
    }
}

/// The outputs that could be spent.
fn rows_of(of: &Transaction, height: Option<u32>) -> impl Iterator<Item = (OutPoint, Row)> {
    let (txid, is_coinbase) = (of.compute_txid(), of.is_coinbase());
    let spendable = (0..).zip(&of.output).filter(|(_, it)| !it.script_pubkey.is_op_return());
    spendable.map(move |(vout, output)| {
        let script = output.script_pubkey.wscript_hash();
        (OutPoint::new(txid, vout), Row { script, value: output.value, height, is_coinbase })
    })
}
