//! Going on after a deep reorg, once the new branch has buried every transaction that Quay settled.
//!
//! Nothing is ever undone: the rows that those transactions led to are then true again. See
//! `journal/resuming-after-a-reorg.md`.

use std::collections::{BTreeSet, HashSet};

use bitcoin::Txid;
use params::KeelHeight;

use crate::bridge::{BridgeRefusal, Facts, KeelBlockId, Mined, Reburial, Settled, Step, View};
use crate::{SequencerIndex, State};

/// The deepest reorg that Quay can outlive: half a day of ten-minute blocks.
pub(super) const SETTLED_BLOCKS_MAX: u32 = 72;

/// How a view's branch stands to the transactions that Quay settled on another.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Aftermath {
    /// The branches part before the oldest block that Quay remembers, or the view lacks that block.
    TooDeep,
    /// The view's branch has not mined these.
    Missing(HashSet<Txid>),
    /// It has mined them all, and has yet to bury the last.
    Shallow,
    /// It has buried them all.
    Reburied(Reburial),
}

impl State {
    /// The block at or below which lies every transaction that Quay has settled. After a reburial it
    /// is above the buried block, until Quay has read that far.
    pub fn settled_block(&self) -> KeelBlockId {
        let ahead = self.settled_ahead().map(|(&height, it)| KeelBlockId { height, hash: it.hash });
        ahead.unwrap_or(self.keelchain().buried)
    }

    fn settled_ahead(&self) -> Option<(&KeelHeight, &Settled)> {
        self.settled.iter().next_back().filter(|(height, _)| !self.is_buried(**height))
    }

    /// Whether Quay settled this transaction on a lost branch, and is now reading it on the new one.
    pub(super) fn is_reburied(&self, by: Mined) -> bool {
        let last = self.settled.iter().next_back();
        last.is_some_and(|(height, it)| by.height <= *height && it.txids.contains(&by.txid))
    }

    /// The newest buried block that Quay has read on the present branch.
    pub(super) fn last_read_buried(&self) -> KeelHeight {
        self.common_ancestor.get(&()).copied().unwrap_or(self.keelchain().buried.height)
    }

    /// Checks that a report is news, and is about the block that Quay takes as buried now.
    pub fn may_report_reburial(
        &self,
        by: SequencerIndex,
        report: &Reburial,
    ) -> Result<(), BridgeRefusal> {
        let is_current = report.lost == self.settled_block().hash
            && report.buried.height == self.keelchain().buried.height
            && report.settled.height >= report.buried.height
            && report.ancestor <= report.buried.height
            && self.settled.contains(&report.ancestor);
        if !is_current {
            return Err(BridgeRefusal::Outdated);
        }
        let is_news = self.reburial_reports.get(&by) != Some(report);
        is_news.then_some(()).ok_or(BridgeRefusal::AlreadyDone)
    }
}

impl View {
    /// Compares this branch with what `state` settled. Every view of the branch gives the same report.
    pub fn aftermath(&self, state: &State) -> Aftermath {
        let mut blocks =
            state.settled.iter().map(|(&height, it)| KeelBlockId { height, hash: it.hash });
        let ancestor = blocks.rfind(|block| self.holds(*block)).map(|block| block.height);
        let buried = self.block_id(state.keelchain().buried.height);
        let (Some(ancestor), Some(buried), Some(tip)) = (ancestor, buried, self.tip()) else {
            return Aftermath::TooDeep;
        };
        let lost = state.settled.range(ancestor + 1u32..).flat_map(|(_, it)| &it.txids);
        let (mut missing, mut settled) = (HashSet::from_iter(lost.copied()), buried);
        for height in (self.first().0..=tip.height.0).map(KeelHeight) {
            let Some(block) = self.block(height) else { continue };
            if block.txids.iter().filter(|txid| missing.remove(*txid)).count() > 0
                && height > settled.height
            {
                settled = KeelBlockId { height, hash: block.hash };
            }
        }
        if !missing.is_empty() {
            Aftermath::Missing(missing)
        } else if settled.height.depth_at(tip.height) < state.params().burial_blocks.into() {
            Aftermath::Shallow
        } else {
            let lost = state.settled_block().hash;
            Aftermath::Reburied(Reburial { lost, ancestor, buried, settled })
        }
    }
}

impl Step<'_> {
    /// Records the transactions that `facts` settle, and forgets the oldest.
    pub(super) fn note_settled(&mut self, facts: &Facts) {
        let KeelBlockId { height, hash } = facts.buried;
        let spends = facts.spends.iter().map(|it| it.by).filter(|by| by.height <= height);
        let donations = facts.donated_roots().map(|root| root.outpoint.txid);
        let new = BTreeSet::from_iter(spends.map(|by| by.txid).chain(donations));
        self.note_dispensable(facts);
        if !self.settled.contains(&height) {
            self.settled.insert(height, Settled { hash, txids: new });
        } else if !new.is_empty() {
            self.settled.update(&height, |it| it.txids.extend(new));
        }
        while let Some(oldest) = self.oldest_settled()
            && height.since(oldest) > SETTLED_BLOCKS_MAX
        {
            for txid in self.settled.remove(&oldest).into_iter().flat_map(|it| it.txids) {
                if self.dispensable.contains(&txid) {
                    self.dispensable.remove(&txid);
                }
                if self.stake_shares.contains(&txid) {
                    self.stake_shares.remove(&txid);
                }
            }
        }
        if !facts.is_partial && self.common_ancestor.contains(&()) {
            self.common_ancestor.remove(&());
        }
        self.forget_reburial_reports();
    }

    fn oldest_settled(&self) -> Option<KeelHeight> {
        self.settled.iter().next().map(|(height, _)| *height)
    }

    /// Moves Quay to the new branch once a quorum reports the same, as it takes to vote for facts.
    /// The next facts then treat all above the common ancestor as a shallow reorg's blocks.
    pub(crate) fn report_reburial(&mut self, by: SequencerIndex, report: Reburial) {
        self.reburial_reports.insert(by, report);
        if self.reburial_reports.iter().filter(|(_, it)| **it == report).count() < self.quorum() {
            return;
        }
        let Reburial { ancestor, buried, settled, .. } = report;
        let first_lost = (ancestor + 1u32).min(settled.height);
        let lost = Vec::from_iter(self.settled.range(first_lost..).map(|(height, _)| *height));
        let rows = lost.iter().filter_map(|height| self.settled.remove(height));
        let txids = rows.flat_map(|it| it.txids).collect();
        self.settled.insert(settled.height, Settled { hash: settled.hash, txids });
        let ancestor = ancestor.min(self.last_read_buried());
        self.common_ancestor.insert((), ancestor);
        self.keelchain.update(&(), |it| it.buried = buried);
        self.forget_reburial_reports();
    }

    fn forget_reburial_reports(&mut self) {
        for seat in Vec::from_iter(self.reburial_reports.iter().map(|(seat, _)| *seat)) {
            self.reburial_reports.remove(&seat);
        }
    }
}
