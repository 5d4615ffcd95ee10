//! Keeping the indexes of the lots up to date.
//!
//! The indexes are derived from the `lots` table, and are not rows. So they are neither hashed nor
//! stored, and a forged snapshot can't make them disagree with its lots. See
//! `journal/vault-index.md`.

use std::{cmp::Ordering, sync::Arc};

use bitcoin::{Amount, OutPoint};
use imbl::{OrdMap, OrdSet};
use tx_graph::Claimant;

use crate::Table;
use crate::bridge::{Lot, LotId, LotStatus};

/// The indexes of one version of the `lots` table. Forks share them, as they do tables.
#[derive(Clone, Default)]
pub struct VaultIndex {
    pub(super) indexed: Table<LotId, Arc<Lot>>,
    pub(super) by_outpoint: OrdSet<(OutPoint, LotId)>,
    pub(super) claimed: OrdSet<LotId>,
    pub(super) free: ByValue,
    pub(super) free_by_kind: OrdMap<Kind, ByValue>,
    /// Wide enough that no forged rows can overflow it.
    pub(super) value_units: u128,
}

pub(super) type ByValue = OrdSet<(Amount, LotId)>;

/// A lot, compared only by what the members of a [`LotGroup`](super::LotGroup) have in common.
#[derive(Clone)]
pub(super) struct Kind(pub(super) Arc<Lot>);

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
    pub(super) fn follow(&mut self, lots: &Table<LotId, Arc<Lot>>) {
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
