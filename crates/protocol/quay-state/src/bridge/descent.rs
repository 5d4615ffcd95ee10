//! What a snapshot, or the result of an entry of the bridge log, must share with the state that it
//! replaces.
//!
//! A captured Quay can certify any state at all, and signers rely on rules that only execution
//! enforces. Above all, a Sweep plan's number is used once. A Sweep's txid commits to it, so a
//! reused number would get a second graph signed for a lot, with a Claim that no operator knows.

use std::sync::Arc;

use tx_graph::RosterId;

use super::{Counters, Lot, LotId, RosterVersion, SweepPlan, SweepPlanId};
use crate::{State, codec};

/// A bound on the counters that no honest Quay reaches. Far beyond it, two plans' numbers would
/// give the same Sweep txid.
const NUMBER_MAX: u64 = 1 << 48;

impl State {
    /// Whether the rows that graphs are derived from could have followed from `earlier` by
    /// executing blocks. Rows may have been added or removed, but none has changed or come back.
    ///
    /// Rows that the two states share are skipped, so a light replica can afford this for every block.
    pub fn could_descend_from(&self, earlier: &Self) -> bool {
        if self.settings.get(&()) != earlier.settings.get(&())
            || self.upgrades().version < earlier.upgrades().version
        {
            return false;
        }
        let [now, then] = [self, earlier].map(Self::next_numbers);
        let has_counted_on =
            |count: fn(&Counters) -> u64| (count(&then)..NUMBER_MAX).contains(&count(&now));
        let is_plan_sound = |id: &SweepPlanId, plan: &Arc<SweepPlan>| {
            (plan.sweep.plan, plan.migration.is_some()) == (id.0, plan.sweep.migrated.is_some())
                && ((then.plans..now.plans).contains(&id.0)
                    || earlier.plans.get(id).is_some_and(|old| is_same_plan(old, plan)))
        };
        let is_lot_sound = |id: &LotId, lot: &Lot| {
            lot.output.number == id.0
                && ((then.lots..now.lots).contains(&id.0) || self.keeps_lot(earlier, id, lot))
        };
        // A node's view of Keelchain begins no earlier than the founding height, so a snapshot that
        // raised it could hide every Claim.
        let founded = |state: &Self| state.keelchain.get(&()).map(|it| it.founded);
        !self.has_bridge()
            || (founded(self) == founded(earlier)
                && (!earlier.has_bridge() || self.stake_size() == earlier.stake_size())
                && has_counted_on(|it| it.plans)
                && has_counted_on(|it| it.lots)
                && (self.plans.changes_since(&earlier.plans))
                    .all(|(id, _, plan)| plan.is_none_or(|plan| is_plan_sound(id, plan)))
                && (self.lots.changes_since(&earlier.lots).map(|(id, ..)| id))
                    .chain(self.graphs.changes_since(&earlier.graphs).map(|(id, ..)| id))
                    .all(|id| self.lots.get(id).is_none_or(|lot| is_lot_sound(id, lot)))
                && self.extends_trees_of(earlier, now.trees)
                && self.extends_rosters_of(earlier))
    }

    /// Whether the stake trees are `earlier`'s and then new ones, numbered from 0 to `count`.
    fn extends_trees_of(&self, earlier: &Self, count: u64) -> bool {
        let end = self.stake_trees.iter().next_back().map_or(0, |(id, _)| id.0.saturating_add(1));
        (self.stake_trees.len() as u64, end) == (count, count)
            && self.stake_trees.changes_since(&earlier.stake_trees).all(|(_, old, _)| old.is_none())
    }

    fn keeps_lot(&self, earlier: &Self, id: &LotId, lot: &Lot) -> bool {
        let is_same = earlier.lots.get(id).is_some_and(|old| {
            (&old.output, &old.signers, &old.stake_outputs, old.stake_roster)
                == (&lot.output, &lot.signers, &lot.stake_outputs, lot.stake_roster)
        });
        is_same && earlier.graphs.get(id).is_none_or(|old| self.graphs.get(id) == Some(old))
    }

    fn extends_rosters_of(&self, earlier: &Self) -> bool {
        let is_lawful = |id: RosterId, roster_version: &RosterVersion| match earlier
            .roster_version(id)
        {
            Ok(known) => codec::encode(known) == codec::encode(roster_version),
            Err(_) => {
                let last =
                    id.0.checked_sub(1).and_then(|last| self.roster_version(RosterId(last)).ok());
                last.is_some_and(|last| roster_version.follows(last))
            }
        };
        let newest = self.rosters.iter().next_back().map(|(id, _)| id);
        newest == self.roster_id.get(&())
            && (self.rosters.is_clone_of(&earlier.rosters)
                || earlier.rosters.iter().all(|(id, _)| self.rosters.contains(id))
                    && self.rosters.iter().all(|(id, version)| is_lawful(*id, version)))
    }
}

/// Quay may replace the signers of a plan's Sweep. Neither its Sweep nor its graphs are derived from them.
fn is_same_plan(old: &SweepPlan, plan: &SweepPlan) -> bool {
    let (sealings, key_signings) = (old.sealings.clone(), old.key_signings.clone());
    *old == SweepPlan { sealings, key_signings, revision: old.revision, ..plan.clone() }
}
