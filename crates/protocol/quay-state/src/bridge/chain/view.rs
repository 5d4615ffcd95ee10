//! One node's own copy of Keelchain's recent blocks, indexed to answer what Quay asks.

use std::collections::{HashMap, VecDeque};

use bitcoin::{Amount, Block, BlockHash, OutPoint, Transaction, Txid};
use params::KeelHeight;
use tx_graph::{ClaimTag, Coin, QuayCommitment, Refund};

use super::outputs::{Output, Outputs};
use crate::OutputKey;
use crate::bridge::{KeelBlockId, Mined, MinedCommitment};

/// The position of an input in the chain. Places sort in the chain's order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub(super) height: KeelHeight,
    pub(super) transaction: u32,
    pub(super) input: u32,
}

#[derive(Debug, Clone)]
pub(super) struct Summary {
    pub(super) hash: BlockHash,
    pub(super) time_s: u32,
    pub(super) txids: Vec<Txid>,
    /// For each transaction, whether an input takes a script path.
    by_script: Vec<bool>,
    /// The inputs that [take a Refund's path](Refund::is_path_of) if they spend deposits, in order.
    timelocked: Vec<Place>,
    spent: Vec<OutPoint>,
    /// All but the coinbase's.
    pub(super) outputs: Outputs,
    pub(super) coinbase: Outputs,
    /// Transactions that say they are Claims.
    pub(super) claims: Vec<(ClaimTag, Txid)>,
    /// Transactions that have the form of a Quay commitment.
    commitments: HashMap<Txid, MinedCommitment>,
}

/// A run of consecutive blocks. Start it at [`crate::State::first_needed_block`], feed it a
/// follower's connects and disconnects, and prune it to that height as Quay moves on.
#[derive(Debug, Clone)]
pub struct View {
    first: KeelHeight,
    blocks: VecDeque<Summary>,
    spends: HashMap<OutPoint, Place>,
    /// Blocks that reorgs took from it.
    orphans: Vec<KeelBlockId>,
}

impl View {
    /// An empty view, whose first block will be at `first`.
    pub fn starting_at(first: KeelHeight) -> Self {
        Self { first, blocks: VecDeque::new(), spends: HashMap::new(), orphans: Vec::new() }
    }

    /// The height of its first block.
    pub fn first(&self) -> KeelHeight {
        self.first
    }

    /// Its newest block.
    pub fn tip(&self) -> Option<KeelBlockId> {
        let hash = self.blocks.back()?.hash;
        Some(KeelBlockId { height: self.first + (self.blocks.len() as u32 - 1), hash })
    }

    /// Its block at `height`.
    pub fn block_id(&self, height: KeelHeight) -> Option<KeelBlockId> {
        Some(KeelBlockId { height, hash: self.block(height)?.hash })
    }

    /// What spends `outpoint` in these blocks.
    pub fn spender(&self, outpoint: &OutPoint) -> Option<Mined> {
        self.place_of_spend(outpoint).map(|place| self.mined_at(place))
    }

    /// The same, if an input of that transaction takes a script path.
    pub fn spender_by_script(&self, outpoint: &OutPoint) -> Option<Mined> {
        let place = self.place_of_spend(outpoint).filter(|place| self.is_by_script(*place));
        place.map(|place| self.mined_at(place))
    }

    /// The outputs that the blocks after `height` spend.
    pub fn spent_after(&self, height: KeelHeight) -> impl Iterator<Item = OutPoint> {
        let later = self.blocks.iter().skip((height + 1u32).since(self.first) as usize);
        later.flat_map(|block| &block.spent).copied()
    }

    /// Whether these blocks pay `coin` to `key`.
    pub fn pays(&self, key: OutputKey, coin: Coin) -> bool {
        self.blocks.iter().rev().any(|block| {
            let mut paid = block.outputs.paying(key).chain(block.coinbase.paying(key));
            paid.any(|output| block.coin(output) == coin)
        })
    }

    /// What the block at `height` pays to `key`, other than by its coinbase.
    pub fn payments(&self, height: KeelHeight, key: OutputKey) -> impl Iterator<Item = Coin> {
        self.block(height).into_iter().flat_map(move |block| block.coins_of(key))
    }

    /// Those payments that may be roots of stake trees. A Branch pays the same key, by a script path,
    /// and never a listed price.
    pub fn possible_roots(
        &self,
        height: KeelHeight,
        key: OutputKey,
        is_listed: impl Fn(Amount) -> bool,
    ) -> Vec<Coin> {
        let Some(block) = self.block(height) else { return Vec::new() };
        let may_be_one = |output: &&Output| !block.is_by_script(output) || is_listed(output.value);
        block.outputs.paying(key).filter(may_be_one).map(|output| block.coin(output)).collect()
    }

    /// The transactions that say they are Claims, oldest first.
    pub fn claims(&self) -> impl Iterator<Item = (ClaimTag, Mined)> {
        self.claims_from(self.first)
    }

    /// Those of them from `height` on.
    pub fn claims_from(&self, height: KeelHeight) -> impl Iterator<Item = (ClaimTag, Mined)> {
        let blocks = (self.first.0..).map(KeelHeight).zip(&self.blocks);
        blocks.skip(height.since(self.first) as usize).flat_map(|(height, block)| {
            block.claims.iter().map(move |(tag, txid)| (*tag, Mined { txid: *txid, height }))
        })
    }

    /// What a mined transaction says, if it has the form of a Quay commitment.
    pub fn commitment(&self, mined: Mined) -> Option<MinedCommitment> {
        self.block(mined.height)?.commitments.get(&mined.txid).copied()
    }

    /// Whether this block is on its branch.
    pub fn holds(&self, block: KeelBlockId) -> bool {
        self.block_id(block.height) == Some(block)
    }

    /// Where it saw this block, even if a reorg has taken it since.
    pub fn height_of(&self, hash: BlockHash) -> Option<KeelHeight> {
        let position = self.blocks.iter().rposition(|block| block.hash == hash);
        let orphan = || self.orphans.iter().find(|it| it.hash == hash).map(|it| it.height);
        position.map(|position| self.first + position as u32).or_else(orphan)
    }

    /// Adds the block after the tip.
    pub fn connect(&mut self, block: &Block) {
        let height = self.first + self.blocks.len() as u32;
        let mut summary = Summary {
            hash: block.block_hash(),
            time_s: block.header.time,
            txids: block.txdata.iter().map(|transaction| transaction.compute_txid()).collect(),
            by_script: block.txdata.iter().map(takes_a_script_path).collect(),
            timelocked: Vec::new(),
            spent: Vec::new(),
            outputs: Outputs::default(),
            coinbase: Outputs::default(),
            claims: Vec::new(),
            commitments: HashMap::new(),
        };
        let (mut coinbase, mut others) = (Vec::new(), Vec::new());
        for (transaction, body) in (0..).zip(&block.txdata) {
            let outputs = (0..).zip(&body.output).filter_map(|(vout, output)| {
                let key = OutputKey::of(&output.script_pubkey)?;
                Some(Output { key, transaction, vout, value: output.value })
            });
            if body.is_coinbase() {
                coinbase.extend(outputs);
                continue;
            }
            for (input, spend) in (0..).zip(&body.input) {
                let place = Place { height, transaction, input };
                self.spends.insert(spend.previous_output, place);
                summary.timelocked.extend(Refund::is_path_of(spend).then_some(place));
                summary.spent.push(spend.previous_output);
            }
            others.extend(outputs);
            summary.claims.extend(ClaimTag::read(body).map(|tag| (tag, summary.txid(transaction))));
            if let Some(says) = QuayCommitment::read(body)
                && let Some(key) = OutputKey::of(&body.output[0].script_pubkey)
            {
                let txid = summary.txid(transaction);
                summary.commitments.insert(txid, MinedCommitment { txid, says, key });
            }
        }
        (summary.outputs, summary.coinbase) = (others.into(), coinbase.into());
        self.blocks.push_back(summary);
    }

    /// Removes the tip. An empty view then starts one block earlier.
    pub fn disconnect(&mut self) {
        self.orphans.extend(self.tip());
        match self.blocks.pop_back() {
            Some(summary) => self.unindex(&summary),
            None => self.first = KeelHeight(self.first.0.saturating_sub(1)),
        }
    }

    /// Forgets the blocks before `first`, but never the tip.
    pub fn prune(&mut self, first: KeelHeight) {
        self.orphans.retain(|orphan| orphan.height >= first);
        while self.first < first && self.blocks.len() > 1 {
            let summary = self.blocks.pop_front().expect("there are at least two");
            self.unindex(&summary);
            self.first = self.first + 1u32;
        }
    }

    pub(super) fn block(&self, height: KeelHeight) -> Option<&Summary> {
        self.blocks.get(height.0.checked_sub(self.first.0)? as usize)
    }

    pub(super) fn place_of_spend(&self, outpoint: &OutPoint) -> Option<Place> {
        self.spends.get(outpoint).copied()
    }

    pub(super) fn mined_at(&self, place: Place) -> Mined {
        let block = self.block(place.height).expect("a spend is unindexed with its block");
        Mined { txid: block.txid(place.transaction), height: place.height }
    }

    /// Whether the input at `place`, which spends a deposit, is its Refund.
    pub(super) fn takes_refund_path(&self, place: Place) -> bool {
        self.block(place.height).is_some_and(|block| block.timelocked.binary_search(&place).is_ok())
    }

    fn is_by_script(&self, place: Place) -> bool {
        self.block(place.height).is_some_and(|block| block.by_script[place.transaction as usize])
    }

    fn unindex(&mut self, summary: &Summary) {
        summary.spent.iter().for_each(|outpoint| _ = self.spends.remove(outpoint));
    }
}

fn takes_a_script_path(transaction: &Transaction) -> bool {
    transaction.input.iter().any(|input| input.witness.taproot_leaf_script().is_some())
}

impl Summary {
    pub(crate) fn txid(&self, transaction: u32) -> Txid {
        self.txids[transaction as usize]
    }

    fn coins_of(&self, key: OutputKey) -> impl Iterator<Item = Coin> {
        self.outputs.paying(key).map(|output| self.coin(output))
    }

    /// Whether the transaction that makes `output` takes a script path.
    fn is_by_script(&self, output: &Output) -> bool {
        self.by_script[output.transaction as usize]
    }

    pub(super) fn coin(&self, output: &Output) -> Coin {
        let outpoint = OutPoint::new(self.txid(output.transaction), output.vout);
        Coin { outpoint, value: output.value }
    }
}
