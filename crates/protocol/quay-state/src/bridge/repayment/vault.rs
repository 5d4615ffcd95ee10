//! Finding lots without a pass over all of them.

use std::{borrow::Cow, collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use bitcoin::{Amount, OutPoint, Txid};

use super::vault_index::{ByValue, VaultIndex};
use crate::State;
use crate::bridge::{Lot, LotId};

impl State {
    /// The lots, indexed. It is right at any moment: within a block it first takes in the lots that
    /// the block has changed so far.
    pub fn vault(&self) -> Vault<'_> {
        let mut index = Cow::Borrowed(&*self.vault_index);
        if self.lots.changes_since(&index.indexed).next().is_some() {
            index.to_mut().follow(&self.lots);
        }
        Vault { state: self, index }
    }

    /// Takes the changed lots in for good, so that no later [`State::vault`] need do so.
    pub(crate) fn index_vault(&mut self) {
        Arc::make_mut(&mut self.vault_index).follow(&self.lots);
    }
}

/// A state's lots, by what is asked of them. Each answer costs about as much as its length.
pub struct Vault<'a> {
    state: &'a State,
    index: Cow<'a, VaultIndex>,
}

impl<'a> Vault<'a> {
    /// What all the lots hold, planned and claimed ones included.
    pub fn value(&self) -> Amount {
        Amount::from_sat(self.index.value_units.try_into().unwrap_or(u64::MAX))
    }

    /// The lots that have a claim, lapsed or not, oldest first.
    pub fn claimed(&self) -> impl Iterator<Item = (LotId, &'a Arc<Lot>)> + use<'a> {
        let lapsed = self.state.lapsed_claims.iter().map(|((id, _), _)| *id);
        rows(self.state, BTreeSet::from_iter(self.index.claimed.iter().copied().chain(lapsed)))
    }

    /// The free lots whose value is in `values`, smallest first.
    pub fn free_worth(
        &self,
        values: RangeInclusive<Amount>,
    ) -> impl Iterator<Item = (LotId, &'a Arc<Lot>)> {
        let from_least = self.index.free.range((*values.start(), LotId(0))..);
        let within = from_least.take_while(move |(value, _)| value <= values.end());
        rows(self.state, within.map(|(_, id)| *id))
    }

    /// All the free lots, in groups. A vault has few, since lots that were made together are alike.
    pub fn free_groups(&self) -> impl Iterator<Item = LotGroup<'_, 'a>> {
        let groups = self.index.free_by_kind.iter();
        groups.map(|(kind, members)| LotGroup { sample: &kind.0, state: self.state, members })
    }

    /// The lots at `outpoint`. Only a forged state has more than one.
    pub fn at(&self, outpoint: OutPoint) -> impl Iterator<Item = (LotId, &'a Arc<Lot>)> {
        self.between(outpoint, outpoint)
    }

    /// The lots that are outputs of `sweep`.
    pub fn made_by(&self, sweep: Txid) -> impl Iterator<Item = (LotId, &'a Arc<Lot>)> {
        self.between(OutPoint::new(sweep, 0), OutPoint::new(sweep, u32::MAX))
    }

    fn between(
        &self,
        first: OutPoint,
        last: OutPoint,
    ) -> impl Iterator<Item = (LotId, &'a Arc<Lot>)> {
        let found = self.index.by_outpoint.range((first, LotId(0))..=(last, LotId(u64::MAX)));
        rows(self.state, found.map(|(_, id)| *id))
    }
}

/// Free lots with the same `signers`, `stake_roster`, `cooldown_until`, `answered` and claimants,
/// whose Escapes hang from the same stake tree.
pub struct LotGroup<'v, 'a> {
    /// A lot that is alike in those. It may have left the vault.
    pub sample: &'v Lot,
    state: &'a State,
    members: &'v ByValue,
}

impl<'v, 'a> LotGroup<'v, 'a> {
    /// Its lots, smallest first.
    pub fn lots(&self) -> impl Iterator<Item = (LotId, &'a Arc<Lot>)> + use<'v, 'a> {
        rows(self.state, self.members.iter().map(|(_, id)| *id))
    }
}

fn rows(
    state: &State,
    ids: impl IntoIterator<Item = LotId>,
) -> impl Iterator<Item = (LotId, &Arc<Lot>)> {
    ids.into_iter().filter_map(|id| Some((id, state.lots.get(&id)?)))
}
