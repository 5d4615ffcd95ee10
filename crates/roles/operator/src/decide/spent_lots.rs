//! Which of Quay's lots the view shows spent by a script path, worked out from what has changed.

use std::{collections::BTreeSet, fmt, sync::Arc};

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
    /// The first height and the tip of the view that it was worked out from.
    blocks: Option<(KeelHeight, KeelBlockId)>,
}

impl SpentLots {
    /// Looks at the lots that have changed and at the new blocks' spends. After a reorg it looks at
    /// every lot again.
    pub(super) fn follow(&mut self, state: &State, view: &View) {
        match self.blocks.filter(|(first, tip)| *first <= view.first() && view.holds(*tip)) {
            Some((_, tip)) => {
                let (vault, spent) = (state.vault(), view.spent_after(tip.height));
                let by_script = spent.filter(|it| view.spender_by_script(it).is_some());
                self.ids.extend(by_script.flat_map(|it| vault.at(it)).map(|(id, _)| id));
            }
            None => self.lots = Table::default(),
        }
        let is_spent = |lot: &Arc<Lot>| view.spender_by_script(&lot.output.outpoint).is_some();
        let changed = state.lots.changes_since(&self.lots);
        self.ids.extend(changed.filter(|(_, _, new)| new.is_some_and(is_spent)).map(|(id, ..)| id));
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
