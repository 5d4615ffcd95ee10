//! Which of Quay's lots the view shows spent, worked out from what has changed.

use std::{
    collections::{BTreeSet, HashSet},
    fmt,
    sync::Arc,
};

use bitcoin::OutPoint;
use params::KeelHeight;
use quay_state::{
    State, Table,
    bridge::{KeelBlockId, Lot, LotId, View},
};

#[derive(Default)]
pub(super) struct SpentLots {
    ids: BTreeSet<LotId>,
    /// The lots that `ids` was worked out from.
    lots: Table<LotId, Arc<Lot>>,
    /// Their outpoints. Few of a block's inputs are lots, and this tells so sooner than the vault's index.
    outpoints: HashSet<OutPoint>,
    /// The first height and the tip of the view that it was worked out from.
    blocks: Option<(KeelHeight, KeelBlockId)>,
}

impl SpentLots {
    /// Looks at the lots that have changed and at the new blocks' spends. After a reorg it looks at
    /// every lot again.
    pub(super) fn follow(&mut self, state: &State, view: &View) {
        let vault = state.vault();
        match self.blocks.filter(|(first, tip)| *first <= view.first() && view.holds(*tip)) {
            Some((_, tip)) => {
                let lots = view.spent_after(tip.height).filter(|it| self.outpoints.contains(it));
                self.ids.extend(lots.flat_map(|it| vault.at(it)).map(|(id, _)| id));
            }
            None => *self = Self::default(),
        }
        let is_spent = |lot: &Arc<Lot>| view.spender(&lot.output.outpoint).is_some();
        for (id, old, new) in state.lots.changes_since(&self.lots) {
            // A forged state may have another lot at the same outpoint.
            let left = old.map(|lot| lot.output.outpoint).filter(|it| vault.at(*it).count() == 0);
            left.into_iter().for_each(|outpoint| _ = self.outpoints.remove(&outpoint));
            self.outpoints.extend(new.map(|lot| lot.output.outpoint));
            self.ids.extend(new.is_some_and(is_spent).then_some(id));
        }
        self.ids.retain(|id| state.lots.get(id).is_some_and(is_spent));
        self.lots = state.lots.clone();
        self.blocks = view.tip().map(|tip| (view.first(), tip));
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = &LotId> {
        self.ids.iter()
    }
}

impl fmt::Debug for SpentLots {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.ids.fmt(formatter)
    }
}
