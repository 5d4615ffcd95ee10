//! Keelchain as a tree of blocks, with every transaction that touches the bridge or its users.

mod reading;

use std::collections::HashMap;

use bitcoin::{Amount, BlockHash, OutPoint, Script, ScriptBuf, SignedAmount, Txid};
use quay_state::AccountId;
use tx_graph::{ClaimTag, DepositTerms, OperatorId, RosterId};

/// A block's place in the order of mining.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct BlockIndex(pub usize);

/// A transaction's place in [`Chain`]. It is the same on every branch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransactionIndex(u32);

/// A script's number, which is smaller and quicker to compare.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ScriptIndex(u32);

pub struct Block {
    pub height: u32,
    pub parent: Option<BlockIndex>,
    pub connected_ms: u64,
    pub transactions: Vec<TransactionIndex>,
}

/// What an output is, going by its script and by what made it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Deposit,
    Lot,
    /// A lot of an overdue Sweep. It is its depositors', and no part of the vault.
    OverdueLot,
    EscapeOutput,
    Baton,
    TakeConnector,
    Wallet(OperatorId),
    Receipt(OperatorId),
    /// A stake output, a Release connector or an anchor.
    Fitting,
    Other,
}

#[derive(Debug, Clone, Copy)]
pub struct Output {
    pub value: Amount,
    pub script: ScriptIndex,
    pub role: Role,
}

/// A deposit that a Sweep spends.
#[derive(Debug, Clone, Copy)]
pub struct Swept {
    pub deposit: OutPoint,
    pub account: AccountId,
    pub value: Amount,
}

/// What a transaction does.
#[derive(Debug, Clone)]
pub enum Kind {
    /// Any spend of deposits but their depositor's. `lost` is what didn't reach the vault.
    Sweep {
        deposits: Vec<Swept>,
        lost: SignedAmount,
        /// Whether the outputs that hold nothing are just what it must have: a commitment to its
        /// deposits, unless it spends coins of the vault.
        is_committed: bool,
    },
    /// A Sweep of these deposits that the final chain has only after its deadline.
    OverdueSweep(Vec<Swept>),
    Refund,
    Payout(OperatorId),
    EscapePayout,
    /// It spends a baton, and names a Quay block.
    QuayCommitment(tx_graph::QuayCommitment),
    Claim(ClaimTag),
    /// It spends a lot: with the Take connector of this operator's Claim, or alone in a prompt Take.
    Take {
        operator: OperatorId,
        lot: u64,
        value: Amount,
    },
    /// It spends a lot and this operator's receipts, of which `receipt` is the first.
    Redeem {
        operator: OperatorId,
        receipt: OutPoint,
        value: Amount,
    },
    Other,
}

/// What a transaction's block space is spent on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A depositor's own payment, or its Refund.
    Deposits,
    Sweeps,
    Payouts,
    Commitments,
    /// A Claim, a Take, or any spend of a receipt: a Release, a Redeem, a Merge or a Cash.
    Claims,
    /// A Branch of a stake tree.
    Stakes,
    /// A Sweep that spends coins of the vault, as when it gathers small lots.
    Migrations,
    /// What else operators' wallets pay for: their reserves, stake trees, migration fees and bumps.
    Upkeep,
    /// Such as Voids, Challenges and Escapes.
    Other,
}

pub struct Transaction {
    pub txid: Txid,
    pub kind: Kind,
    pub purpose: Purpose,
    pub outputs: Box<[Output]>,
    /// The credit that it states, if it is a Payout.
    pub stated_credit: Option<Amount>,
    /// Its size if the bridge or a user sent it, and otherwise zero.
    pub vbytes: u64,
    /// What the vault gains by it.
    pub vault_change: SignedAmount,
    /// What each operator's wallet gains by it.
    pub wallet_changes: Vec<(OperatorId, SignedAmount)>,
    /// One, unless it was mined again after a reorg.
    blocks: Vec<BlockIndex>,
}

impl Transaction {
    /// Its outputs that an Unsweep must spend, with their values.
    pub fn overdue_lots(&self) -> impl Iterator<Item = (OutPoint, Amount)> {
        let lots = (0..).zip(&self.outputs).filter(|(_, output)| output.role == Role::OverdueLot);
        lots.map(|(vout, output)| (OutPoint::new(self.txid, vout), output.value))
    }
}

#[derive(Default)]
pub struct Chain {
    /// In the order of mining, so a parent comes before its children.
    pub blocks: Vec<Block>,
    /// The final chain, by height.
    best: Vec<BlockIndex>,
    by_hash: HashMap<BlockHash, BlockIndex>,
    transactions: Vec<Transaction>,
    by_txid: HashMap<Txid, TransactionIndex>,
    scripts: HashMap<ScriptBuf, ScriptIndex>,
    /// The terms of each deposit address that was paid.
    terms: HashMap<ScriptIndex, (RosterId, DepositTerms)>,
    /// What spends each deposit, Take connector, lot, receipt and user's coin on the final chain.
    spenders: HashMap<OutPoint, TransactionIndex>,
}

impl std::ops::Index<TransactionIndex> for Chain {
    type Output = Transaction;

    fn index(&self, index: TransactionIndex) -> &Transaction {
        &self.transactions[index.0 as usize]
    }
}

impl std::ops::Index<BlockIndex> for Chain {
    type Output = Block;

    fn index(&self, index: BlockIndex) -> &Block {
        &self.blocks[index.0]
    }
}

impl Chain {
    pub fn block(&self, hash: &BlockHash) -> Option<BlockIndex> {
        self.by_hash.get(hash).copied()
    }

    pub fn find(&self, txid: &Txid) -> Option<TransactionIndex> {
        self.by_txid.get(txid).copied()
    }

    pub fn output(&self, outpoint: &OutPoint) -> Option<Output> {
        self[self.find(&outpoint.txid)?].outputs.get(outpoint.vout as usize).copied()
    }

    /// The terms and value of a deposit, on any branch.
    pub fn deposit(&self, outpoint: &OutPoint) -> Option<(DepositTerms, Amount)> {
        let output = self.output(outpoint)?;
        Some((self.terms.get(&output.script)?.1, output.value))
    }

    /// Nothing, if no transaction of the bridge pays it.
    pub fn script(&self, script: &Script) -> Option<ScriptIndex> {
        self.scripts.get(script).copied()
    }

    fn is_final(&self, block: BlockIndex) -> bool {
        self.best.get(self[block].height as usize) == Some(&block)
    }

    /// The block at `height` on the branch that ends in `tip`.
    pub fn ancestor(&self, mut tip: BlockIndex, height: u32) -> Option<BlockIndex> {
        while self[tip].height > height {
            tip = if self.is_final(tip) { self.best[height as usize] } else { self[tip].parent? };
        }
        (self[tip].height == height).then_some(tip)
    }

    /// Where a transaction is on the branch that ends in `tip`.
    pub fn height_under(&self, tip: BlockIndex, transaction: TransactionIndex) -> Option<u32> {
        let is_under =
            |block: &&BlockIndex| self.ancestor(tip, self[**block].height) == Some(**block);
        self[transaction].blocks.iter().find(is_under).map(|block| self[*block].height)
    }

    /// Where a transaction is on the final chain.
    pub fn height_of(&self, transaction: TransactionIndex) -> Option<u32> {
        let block = self[transaction].blocks.iter().find(|block| self.is_final(**block));
        block.map(|block| self[*block].height)
    }

    /// The height of the block that makes an output on the final chain.
    pub fn height_making(&self, outpoint: &OutPoint) -> Option<u32> {
        self.height_of(self.find(&outpoint.txid)?)
    }

    /// What spends an output on the final chain, and at what height.
    pub fn spend_of(&self, outpoint: &OutPoint) -> Option<(TransactionIndex, u32)> {
        let spender = *self.spenders.get(outpoint)?;
        Some((spender, self.height_of(spender)?))
    }

    /// The height by which the final chain has spent every lot of an overdue Sweep.
    pub fn unswept_at(&self, sweep: TransactionIndex) -> Option<u32> {
        let heights = self[sweep].overdue_lots().map(|(lot, _)| Some(self.spend_of(&lot)?.1));
        heights.collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// The final chain's block at a height.
    pub fn at(&self, height: u32) -> Option<BlockIndex> {
        self.best.get(height as usize).copied()
    }

    /// The final chain's transactions, each after its height.
    pub fn mined(&self) -> impl Iterator<Item = (u32, TransactionIndex)> {
        let blocks = self.best.iter().map(|block| &self[*block]);
        blocks.flat_map(|block| block.transactions.iter().map(|index| (block.height, *index)))
    }

    /// The tip as it was at a moment, whether or not it was orphaned later.
    pub fn tip_at(&self, at_ms: u64) -> BlockIndex {
        BlockIndex(self.blocks.partition_point(|it| it.connected_ms <= at_ms).saturating_sub(1))
    }

    pub fn height_at(&self, at_ms: u64) -> u32 {
        self[self.tip_at(at_ms)].height
    }

    /// The height of the final chain.
    pub fn height(&self) -> u32 {
        self.best.len() as u32 - 1
    }
}
