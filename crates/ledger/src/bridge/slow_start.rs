//! Starting slowly once the bench has stopped every plan.
//!
//! The signers that are let back then may be the very cheats that stopped them, and deposits have
//! queued meanwhile. Planning the whole queue would have everyone sign it in vain in every block. So
//! one plan goes first, and each that is signed makes room for two. See `journal/faults-at-peak.md`.

use super::Step;
use crate::State;

impl State {
    /// Only the plans of this Keelchain block count, so that a coordinator which sits on one holds
    /// up the others for a block at most.
    pub(super) fn slow_start_has_room(&self) -> bool {
        let plans = self.signing_plans().filter_map(|id| self.plans.get(&id));
        let new = plans.filter(|plan| plan.ordered == self.tip() && plan.roll.is_none());
        self.slow_start.get(&()).is_none_or(|most| new.count() < *most as usize)
    }
}

impl Step<'_> {
    pub(super) fn start_slowly(&mut self) {
        self.slow_start.insert((), 1);
    }

    /// Notes that a plan was signed.
    pub(super) fn gather_speed(&mut self) {
        let Some(most) = self.slow_start.get(&()).map(|most| most + 1) else { return };
        match most < self.settings().signing_plans_max {
            true => self.slow_start.insert((), most),
            false => self.slow_start.remove(&()),
        };
    }
}
