//! How long deposits have lately waited, for quotes. Nothing here moves money.
//!
//! Quay knows neither lenders' limits nor how fast its signers are, so it goes by what they did.

use bitcoin::Amount;
use params::KeelHeight;

use crate::State;
use crate::bridge::{Deposit, FastWaits, SizeClass, SweepPlan};

impl State {
    /// Whether advancing a deposit of `value` could earn a lender what the request costs.
    pub fn is_worth_advancing(&self, value: Amount) -> bool {
        self.settings().advance_fee(value, 1) >= self.rules().fee
    }

    /// After how many confirmations fast deposits of about `value` have lately become spendable.
    pub fn fast_wait_blocks(&self, value: Amount) -> Option<u32> {
        let rows = SizeClass::upwards_from(value).filter_map(|class| self.fast_waits.get(&class));
        FastWaits::expected_blocks(rows.copied(), self.tip())
    }

    /// For how many blocks deposits queue for signers or miners, beyond the one that a Sweep takes.
    ///
    /// The newest mined Sweep and the oldest unmined one must both show it. Either alone could be an
    /// outage that is over, or one coordinator that sits on its plan.
    pub fn sweep_queue_blocks(&self) -> u32 {
        let waited = |plan: &SweepPlan, swept: KeelHeight| {
            let newest = self.deposits.get(&plan.sweep.deposits.last()?.coin.outpoint)?;
            Some(swept.since(newest.mined? + 1u32))
        };
        let plans = || {
            let plans = self.open_plans.iter().filter_map(|(id, _)| self.plans.get(id));
            plans.filter(|plan| plan.migration.is_none())
        };
        let served = plans().rev().find_map(|plan| waited(plan, self.mined_sweep(plan)?.height));
        let mut unmined = plans().filter(|plan| self.mined_sweep(plan).is_none());
        served.min(unmined.find_map(|plan| waited(plan, self.tip() + 1u32))).unwrap_or(0)
    }

    /// Notes the wait of a deposit that is about to become spendable, if it is fast.
    pub(super) fn note_fast_wait(&mut self, outpoint: &bitcoin::OutPoint) {
        if let Some(&Deposit { fast: true, advance: None, mined: Some(mined), value, .. }) =
            self.deposits.get(outpoint)
            && self.is_worth_advancing(value)
        {
            let at = self.tip();
            self.fast_waits.upsert(SizeClass::of(value), |row| {
                if row.at != at {
                    *row = FastWaits { at, ..FastWaits::default() };
                }
                row.deposits += 1;
                row.total_blocks += u64::from(mined.depth_at(at));
            });
        }
    }
}
