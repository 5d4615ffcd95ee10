//! What a snapshot must share with the state that it replaces.
//!
//! A captured Quay can certify any state at all, and signers rely on rules that only execution
//! enforces. Above all, a Sweep plan's number is used once. A Sweep's txid commits to it, so a
//! reused number would get a second graph signed for a lot, with a Claim that no operator knows.

use tx_graph::RosterId;

use super::{Counters, Lot, LotId, RosterVersion, SweepPlan, SweepPlanId, TreeId};
use crate::{State, codec};

/// A bound on the counters that no honest Quay reaches. Far beyond it, two plans' numbers would
/// give the same Sweep txid.
const NUMBER_MAX: u64 = 1 << 48;

impl State {
    /// Whether the rows that graphs are derived from could have followed from `earlier` by
    /// executing blocks. Rows may have been added or removed, but none has changed or come back.
    pub fn could_descend_from(&self, earlier: &Self) -> bool {
        if self.settings.get(&()) != earlier.settings.get(&())
            || self.upgrades().version < earlier.upgrades().version
        {
            return false;
        }
        let [now, then] = [self, earlier].map(Self::next_numbers);
        let has_counted_on =
            |count: fn(&Counters) -> u64| (count(&then)..NUMBER_MAX).contains(&count(&now));
        let is_plan_sound = |id: &SweepPlanId, plan: &SweepPlan| {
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
                && self.plans.iter().all(|(id, plan)| is_plan_sound(id, plan))
                && self.lots.iter().all(|(id, lot)| is_lot_sound(id, lot))
                && self.stake_trees.iter().map(|(id, _)| *id).eq((0..now.trees).map(TreeId))
                && earlier
                    .stake_trees
                    .iter()
                    .all(|(id, old)| self.stake_trees.get(id) == Some(old))
                && self.extends_rosters_of(earlier))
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
            && earlier.rosters.iter().all(|(id, _)| self.rosters.contains(id))
            && self.rosters.iter().all(|(id, roster_version)| is_lawful(*id, roster_version))
    }
}

/// Quay may replace a plan's sealers. Neither its Sweep nor its graphs are derived from them.
fn is_same_plan(old: &SweepPlan, plan: &SweepPlan) -> bool {
    *old == SweepPlan { sealings: old.sealings.clone(), ..plan.clone() }
}
