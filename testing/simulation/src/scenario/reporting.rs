//! Scenarios in which Quay confirms a deadline only where operators have reported the coins for it.

use fastrand::Rng;

use super::{Scenario, USERS, Withdrawal, dice::between};

impl Scenario {
    /// The same scenario with operators that report their floats, and cheats that report false ones. A
    /// user whom those leave no room gives up the deadline. In half of the seeds with poor
    /// operators, users also ask for more than those may have.
    #[must_use]
    pub fn with_float_reports(mut self) -> Self {
        let dice = &mut Rng::with_seed(self.seed.rotate_left(24));
        if !self.is_liquid() && dice.bool() {
            let (first, batch_max) = (dice.u32(0..self.stormy_ticks()), self.settings.batch_max);
            // Out of a vault of tiny lots, that much would take longer to repay than a run may last.
            self.lots = Vec::from_iter((0..24).map(|_| between(dice, batch_max / 8, batch_max)));
            self.must_repay = false;
            self.withdrawals.extend((0..dice.u8(4..=12)).map(|_| Withdrawal {
                user: dice.usize(0..USERS),
                amount: between(dice, batch_max / 16, batch_max),
                tick: first + dice.u32(0..4 * self.ticks_per_block),
                reclaim: Some(quay_state::bridge::ReclaimForm::OnQuay),
            }));
        }
        // Until the first reports there is no limit.
        self.withdrawals.iter_mut().for_each(|it| it.tick = it.tick.max(self.ticks_per_block));
        Self { reports_floats: true, ..self }
    }

    /// Whether every deadline that Quay confirms must be kept, however few coins operators have.
    pub(crate) fn has_true_deadlines(&self) -> bool {
        self.reports_floats
            && self.cheats.is_empty()
            && self.faults.is_empty()
            && self.shifts.is_empty()
            && self.replacements.is_empty()
    }
}
