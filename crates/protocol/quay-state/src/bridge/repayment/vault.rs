//! Finding lots without a pass over all of them.
//!
//! The indexes are derived from the `lots` table, and are not rows. So they are neither hashed nor
//! stored, and a forged snapshot can't make them disagree with its lots. See
//! `journal/vault-index.md`.

use std::{borrow::Cow, cmp::Ordering, collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use bitcoin::{Amount, OutPoint, Txid};
use imbl::{OrdMap, OrdSet};
use tx_graph::Claimant;

use crate::bridge::{Lot, LotId, LotStatus};
use crate::{State, Table};

/// The indexes of one version of the `lots` table. Forks share them, as they do tables.
#[derive(Clone, Default)]
pub struct VaultIndex {
    indexed: Table<LotId, Arc<Lot>>,
    by_outpoint: OrdSet<(OutPoint, LotId)>,
    claimed: OrdSet<LotId>,
    free: ByValue,
    free_by_kind: OrdMap<Kind, ByValue>,
    /// Wide enough that no forged rows can overflow it.
    value_units: u128,
}

type ByValue = OrdSet<(Amount, LotId)>;

/// A lot, compared only by what the members of a [`LotGroup`] have in common.
#[derive(Clone)]
struct Kind(Arc<Lot>);

impl Ord for Kind {
    fn cmp(&self, other: &Self) -> Ordering {
        let [one, another] = [&self.0, &other.0].map(|lot| {
            let signers = (lot.signers.roster, &lot.signers.operators, &lot.signers.substitutes);
            let quays_tree = lot.stake_outputs.get(&Claimant::Quay).map(|it| it.tree);
            (quays_tree, lot.stake_roster, lot.cooldown_until, &lot.answered, signers)
        });
        one.cmp(&another)
            .then_with(|| self.0.stake_outputs.keys().cmp(other.0.stake_outputs.keys()))
    }
}

impl PartialOrd for Kind {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Kind {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Kind {}

impl VaultIndex {
    fn follow(&mut self, lots: &Table<LotId, Arc<Lot>>) {
        let earlier = std::mem::replace(&mut self.indexed, lots.clone());
        for (id, old, new) in lots.changes_since(&earlier) {
            old.into_iter().for_each(|lot| self.remove(*id, lot));
            new.into_iter().for_each(|lot| self.add(*id, lot));
        }
    }

    fn add(&mut self, id: LotId, lot: &Arc<Lot>) {
        self.value_units += u128::from(lot.output.value.to_sat());
        self.by_outpoint.insert((lot.output.outpoint, id));
        if lot.status == LotStatus::Free {
            self.free.insert((lot.output.value, id));
            self.free_by_kind.entry(Kind(lot.clone())).or_default().insert((lot.output.value, id));
        } else if lot.status.take_connector().is_some() {
            self.claimed.insert(id);
        }
    }

    fn remove(&mut self, id: LotId, lot: &Arc<Lot>) {
        self.value_units -= u128::from(lot.output.value.to_sat());
        self.by_outpoint.remove(&(lot.output.outpoint, id));
        self.claimed.remove(&id);
        self.free.remove(&(lot.output.value, id));
        let kind = Kind(lot.clone());
        if let Some(group) = self.free_by_kind.get_mut(&kind) {
            group.remove(&(lot.output.value, id));
            if group.is_empty() {
                self.free_by_kind.remove(&kind);
            }
        }
    }
}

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
