//! What a node tells those who follow it, and what it makes of what it is told.

#[cfg(test)]
mod tests;

use super::Service;
use crate::gossip::{
    News, NewsRequest, PACKAGES_BYTES, Position, RawBlock, RawTransaction, Relayed,
    encode_packages, size_bytes,
};
use crate::ledger::ForeignBlock;
use crate::mempool::policy::MAX_PACKAGE_TRANSACTIONS;
use crate::{Candidate, NodeError, Prepared, Rejection, Verified};
use bitcoin::Txid;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// A message takes no more blocks once it has this much of them, and they make a longer chain.
const BLOCKS_BYTES: usize = 8 << 20;

/// Why a peer's blocks were not taken.
#[derive(Debug, thiserror::Error)]
pub(crate) enum BranchError {
    #[error("its blocks are refused: {0}")]
    Refused(#[from] Rejection),
    #[error(transparent)]
    Node(#[from] NodeError),
}

impl Service {
    pub fn has_blocks_for(&self, request: &NewsRequest) -> bool {
        self.tip.borrow().height.saturating_sub(request.lag_blocks) > request.height
    }

    /// It never waits for the ledger. Whoever holds that is likely to be adding transactions.
    pub fn may_have_packages_for(&self, request: &NewsRequest) -> bool {
        let arrival = self.ledger.try_read().map(|ledger| ledger.mempool().last_arrival());
        arrival.is_none_or(|arrival| request.heard != Some(Position { life: self.life, arrival }))
    }

    pub fn news(&self, request: &NewsRequest) -> News {
        let ledger = self.ledger.read();
        let (chain, mempool) = (ledger.chain(), ledger.mempool());
        let last = chain.tip().height.saturating_sub(request.lag_blocks);
        let fork = request.locator.iter().find_map(|hash| chain.best(hash));
        let (mut blocks, mut dropped, mut bytes) = (Vec::new(), Vec::new(), 0);
        if let Some(fork) = fork.filter(|_| last > request.height) {
            dropped = chain.dropped_since(fork);
            for block in (fork.height + 1..=last).filter_map(|height| chain.at(height)) {
                bytes += size_bytes(&block.transactions);
                blocks.push(block.clone());
                if bytes >= BLOCKS_BYTES && block.height > request.height {
                    break;
                }
            }
        }
        let has_more_blocks = blocks.last().is_some_and(|block| block.height < last);

        let heard = request.heard.filter(|it| it.life == self.life).map_or(0, |it| it.arrival);
        let (mut packages, mut arrival, mut bytes) = (Vec::new(), mempool.last_arrival(), 0);
        for (number, package) in mempool.arrivals_after(heard) {
            // A package may spend from any block, so it never overtakes one.
            if bytes >= PACKAGES_BYTES || has_more_blocks {
                arrival = number - 1;
                break;
            }
            bytes += size_bytes(&package);
            packages.push(package);
        }
        let units_per_vbyte = ledger.estimate_units_per_vbyte();
        drop(ledger);
        let blocks = blocks.iter().map(|block| RawBlock {
            header: block.header,
            transactions: RawTransaction::list(&block.transactions),
        });
        News {
            blocks: blocks.collect(),
            has_more_blocks,
            dropped,
            packages: encode_packages(&packages),
            position: Position { life: self.life, arrival },
            units_per_vbyte,
        }
    }

    /// Takes the news of a node that this one follows.
    pub fn hear(&self, news: News) -> Result<(), BranchError> {
        // Several peers bring each block at once, and only the first should cost anything.
        let _one_at_a_time = self.hearing.lock();
        let prepared = self.ledger.read().prepare_branch(&news.blocks)?;
        self.ledger.write().hear_estimate(news.units_per_vbyte);
        if !prepared.is_empty() {
            let blocks = prepared
                .into_iter()
                .map(|it| self.verify_block(it))
                .collect::<Result<Vec<_>, _>>()?;
            self.advance(|ledger, now_ms| {
                ledger.plan_branch(&blocks, news.dropped, now_ms).map_err(BranchError::from)
            })?;
        }
        self.admit_packages(&news.packages);
        self.has_caught_up.fetch_or(!news.has_more_blocks, Relaxed);
        Ok(())
    }

    /// Offers another node's packages to the mempool, and returns those that were new to it.
    pub fn admit_packages(&self, packages: &[Vec<RawTransaction>]) -> Vec<Relayed> {
        let verified = self.verify_unknown(packages);
        if verified.is_empty() {
            return Vec::new();
        }
        let mut ledger = self.ledger.write();
        let admit = |package: &Vec<RawTransaction>| {
            let child = verified.get(&package.last()?.txid)?;
            let spent = HashSet::<Txid>::from_iter(child.spent().map(|coin| coin.txid));
            let parents = package.iter().filter(|it| spent.contains(&it.txid));
            let parents = parents.take(MAX_PACKAGE_TRANSACTIONS - 1).filter_map(|it| {
                verified
                    .get(&it.txid)
                    .or_else(|| Some(&ledger.mempool().get(&it.txid)?.transaction))
            });
            let members = parents.chain([child]).cloned().map(Ok).collect();
            let admitted = ledger.admit_package(members).admitted();
            admitted.iter().any(|it| verified.contains_key(&it.txid)).then_some(admitted)
        };
        packages.iter().filter_map(admit).collect()
    }

    /// Sends all that waits to the nodes that this one follows.
    pub fn relay_mempool(&self) {
        self.ledger.read().mempool().arrivals_after(0).for_each(|(_, it)| self.relay(&it));
    }

    /// The valid transactions among those that the ledger lacks.
    fn verify_unknown(&self, packages: &[Vec<RawTransaction>]) -> HashMap<Txid, Arc<Verified>> {
        let (ledger, mut seen) = (self.ledger.read(), HashSet::new());
        let is_new =
            |it: &&RawTransaction| ledger.known(&it.txid).is_none() && seen.insert(it.txid);
        let unknown = Vec::from_iter(packages.iter().flatten().filter(is_new));
        drop(ledger);
        let bodies = unknown.into_iter().flat_map(RawTransaction::parse);
        let candidates = bodies.map(Candidate::new).collect();
        let prepared = self.ledger.read().prepare(candidates);
        let verified = self.caches.scripts.verify(prepared);
        verified.into_iter().flatten().map(|it| (it.txid, it)).collect()
    }

    fn verify_block(
        &self,
        block: ForeignBlock<Prepared>,
    ) -> Result<ForeignBlock<Arc<Verified>>, Rejection> {
        let ForeignBlock { header, coinbase, transactions } = block;
        let verdicts = self.caches.scripts.verify(transactions.into_iter().map(Ok).collect());
        let transactions = verdicts.into_iter().collect::<Result<_, _>>()?;
        Ok(ForeignBlock { header, coinbase, transactions })
    }
}
