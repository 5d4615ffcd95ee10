//! Taking another node's branch, in three steps so that no lock is held over the costly one:
//! `prepare_branch` reads the ledger, `Prepared::verify` checks signatures, and `plan_branch` checks
//! every other rule.

use super::Ledger;
use crate::Rejection;
use crate::chain::{Change, Draft};
use crate::gossip::{RawBlock, RawTransaction};
use crate::transaction::{Candidate, CheckStage, Prepared, Verified};
use bitcoin::block::Header;
use bitcoin::{OutPoint, Transaction, TxOut, Txid, Weight};
use std::collections::HashMap;
use std::sync::Arc;

/// A block that another node mined, with its transactions at some stage of their checks.
pub(crate) struct ForeignBlock<T> {
    pub header: Header,
    pub coinbase: Transaction,
    pub transactions: Vec<T>,
}

impl Ledger {
    /// Finds what each transaction spends, and leaves out the blocks that the best chain has. A
    /// transaction that this ledger has verified before is neither parsed nor verified again.
    pub(crate) fn prepare_branch(
        &self,
        blocks: &[RawBlock],
    ) -> Result<Vec<ForeignBlock<Prepared>>, Rejection> {
        let mut earlier: HashMap<Txid, Vec<TxOut>> = HashMap::new();
        let mut prepare = |raw: &RawTransaction| {
            if let Some(known) = self.known(&raw.txid).filter(|known| raw.is(known)) {
                return Ok(Prepared(CheckStage::Known(known.clone())));
            }
            let candidate = Candidate::new(raw.parse()?)?;
            let prevouts = candidate.prevouts(|OutPoint { txid, vout }| {
                let outputs = earlier.get(&txid).or_else(|| Some(&self.known(&txid)?.body.output));
                outputs?.get(vout as usize).cloned()
            })?;
            earlier.insert(candidate.txid, candidate.body.output.clone());
            Ok(Prepared(CheckStage::Unchecked(candidate, prevouts)))
        };
        let new = blocks.iter().skip_while(|it| self.chain.best(&it.header.block_hash()).is_some());
        new.map(|RawBlock { header, transactions }| {
            let (coinbase, rest) =
                transactions.split_first().ok_or(Rejection::Invalid("bad-cb-missing"))?;
            let transactions = rest.iter().map(&mut prepare).collect::<Result<_, Rejection>>()?;
            Ok(ForeignBlock { header: *header, coinbase: coinbase.parse()?, transactions })
        })
        .collect()
    }

    /// The change to a branch that is valid, and longer than the best chain.
    pub(crate) fn plan_branch(
        &self,
        blocks: &[ForeignBlock<Arc<Verified>>],
        mut dropped: Vec<Txid>,
        now_ms: u64,
    ) -> Result<Change, Rejection> {
        let fork = blocks.first().and_then(|first| self.chain.best(&first.header.prev_blockhash));
        let fork = fork.ok_or(Rejection::Invalid("prev-blk-not-found"))?;
        if fork.height as usize + blocks.len() <= self.chain.tip().height as usize {
            return Err(Rejection::Invalid("too-little-chainwork"));
        }
        let mut draft = Draft::new(&self.chain, fork, Weight::MAX_BLOCK, now_ms);
        for block in blocks {
            draft.push(&block.transactions)?;
            draft.close_as(&block.header, &block.coinbase)?;
        }
        dropped.retain(|txid| !self.chain.is_dropped(txid));
        Ok(draft.finish(dropped))
    }

    /// Makes this the ledger of a node that follows others. It takes its fee estimate from them, and
    /// a block that it mines is never the same as one of theirs.
    pub(crate) fn become_follower(&mut self) {
        (self.is_follower, self.miner) = (true, super::Purse::new("follower"));
    }

    pub(crate) fn hear_estimate(&mut self, units_per_vbyte: u64) {
        self.estimate_units_per_vbyte = units_per_vbyte.min(u32::MAX.into());
    }

    /// A transaction of the mempool or the best chain.
    pub(crate) fn known(&self, txid: &Txid) -> Option<&Arc<Verified>> {
        let waiting = self.mempool.get(txid).map(|entry| &entry.transaction);
        waiting.or_else(|| Some(&self.chain.transaction(txid)?.transaction))
    }
}
