//! How many stake outputs a claimant should hold, and when a plan waits for an operator's.
//!
//! With the veto off no plan does, since an operator that is left out of a lot redeems it. With it
//! on there is no Redeem, so a plan waits for each operator that still has time to buy more.
//! See `journal/one-small-stake.md`.

use bitcoin::OutPoint;
use tx_graph::{Claimant, OperatorId};

use crate::State;
use crate::bridge::{QUAY_STAKE_OUTPUTS_RESERVED, Settings, StakeShortage};

/// An operator's time to buy a tree, in multiples of `burial_blocks`. The root must be mined,
/// perhaps again after the deepest reorg, and then buried.
const LEAD_BURIALS: u32 = 3;
/// Lots stay planned for about one burial, so this is twice the traffic of a lead time.
const STOCK_PER_PLANNED_LOT: usize = 2 * LEAD_BURIALS as usize;
/// With the veto off stake outputs are cheap, so there are enough for the vault to grow at once by
/// one part in this many.
const LOTS_PER_SPARE: usize = 4;
/// Quay's cost thirteen times as much, and are bought within a burial and a few blocks. So it holds this
/// many for each planned lot,
const QUAY_STOCK_PER_PLANNED_LOT: usize = 3;
/// and one for every so many lots.
const LOTS_PER_QUAY_SPARE: u64 = 16;
/// A plan of more lots has one very large deposit, which says nothing of the traffic to come.
const PLANNED_LOTS_MAX: usize = 8;

/// How many unused stake outputs Quay wants while it has so many `lots`, and no deposits.
pub fn quay_stake_outputs_at_rest(settings: &Settings, lots: u64) -> u64 {
    let least = u64::from(settings.stake_stock_min).max(QUAY_STAKE_OUTPUTS_RESERVED + 1);
    least.max(lots / LOTS_PER_QUAY_SPARE)
}

impl State {
    /// How many unused stake outputs Quay should hold, or have been paid for.
    pub fn quay_stake_outputs_wanted(&self) -> u64 {
        let is_migration = |id| self.plans.get(id).is_some_and(|plan| plan.migration.is_some());
        let planned = self.stake_assignments.iter().map(|(_, all)| {
            let new = all.iter().filter(|it| !it.plans.iter().any(is_migration));
            new.take(PLANNED_LOTS_MAX).count()
        });
        let for_traffic = (QUAY_STOCK_PER_PLANNED_LOT * planned.sum::<usize>()) as u64;
        let at_rest = quay_stake_outputs_at_rest(self.settings(), self.lots.len() as u64);
        at_rest.max(for_traffic) + self.lots_held_back()
    }

    /// How many unused stake outputs an operator should hold, or have paid for.
    pub fn stake_outputs_wanted(&self) -> u64 {
        // A migration hands back as many as it takes, so it says nothing of the traffic to come.
        let is_migration = |id| self.plans.get(id).is_some_and(|plan| plan.migration.is_some());
        let assigned = self.stake_assignments.iter().flat_map(|(_, all)| all.iter());
        let planned = assigned.filter(|it| !it.plans.iter().any(is_migration)).count();
        let spare = if self.params().veto_is_on() { 0 } else { self.lots.len() / LOTS_PER_SPARE };
        let reserve = spare.max(STOCK_PER_PLANNED_LOT * planned) as u64;
        reserve.max(self.settings().stake_stock_min.into()) + self.lots_held_back()
    }

    /// Starts the clock of each operator that has fallen short. `migrating` counts the lots of a
    /// migration that waits, which are in no queue.
    pub(crate) fn note_stake_shortages(&mut self, migrating: usize) {
        if !self.params().veto_is_on() {
            return;
        }
        let (since, wanted) = (self.tip(), self.stake_outputs_wanted() + migrating as u64);
        for id in Vec::from_iter(self.sitting_operators()) {
            let lacking = wanted.saturating_sub(self.stake_outputs_left(Claimant::Operator(id)));
            if lacking == 0 {
                self.stake_shortages.remove(&id);
            } else if !self.stake_shortages.contains(&id) {
                self.stake_shortages.insert(id, StakeShortage { since, lacking });
            }
        }
    }

    /// Counts a new tree against its owner's shortage. One that has bought all it was asked for
    /// gets a whole lead time for whatever is wanted by then.
    pub(super) fn ease_stake_shortage(&mut self, operator: OperatorId, count: u64) {
        if let Some(it) = self.stake_shortages.remove(&operator).filter(|it| it.lacking > count) {
            self.stake_shortages
                .insert(operator, StakeShortage { lacking: it.lacking - count, ..it });
        }
    }

    /// Whether a plan of so many lots, whose first deposit is `first`, must wait for an operator's
    /// stake outputs. It leaves alone those that the deposits ahead of it are waiting for.
    pub(crate) fn awaits_stake_outputs(&self, first: OutPoint, lots: usize) -> bool {
        if !self.params().veto_is_on() {
            return false;
        }
        let lead_blocks = LEAD_BURIALS * u32::from(self.params().burial_blocks);
        let has_time = |id: &OperatorId| {
            self.stake_shortages.get(id).is_none_or(|it| self.tip() < it.since + lead_blocks)
        };
        let mined = self.deposits.get(&first).and_then(|it| it.mined).unwrap_or_default();
        let ahead = self.lots_held_back_before(Some((mined, first)));
        self.sitting_operators().filter(has_time).map(Claimant::Operator).any(|claimant| {
            let count = self.unshared_lots(claimant, first, lots);
            count > 0 && !self.has_stake_outputs(claimant, count + ahead)
        })
    }
}
