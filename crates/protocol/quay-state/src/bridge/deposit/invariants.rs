//! Checks that deposits, Sweep plans and advances agree.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    State,
    bridge::{
        DepositStatus, Row, Subject, UnsweepId,
        defect::{Checked, agrees, present, sum},
    },
};

impl State {
    /// A Sweep that could still be buried would be noticed, and has all that its mint needs.
    pub(crate) fn check_deposits(&self) -> Checked {
        for (&outpoint, deposit) in self.deposits.iter() {
            if deposit.status == DepositStatus::Waiting {
                self.check_watched(outpoint, Subject::Deposit)?;
            }
            for &id in &deposit.plans {
                present(self.plans.get(&id), Row::Plan(id))?;
            }
        }
        for (&id, plan) in self.plans.iter() {
            for outpoint in plan.sweep.deposits.iter().map(|it| it.coin.outpoint) {
                let deposit = present(self.deposits.get(&outpoint), Row::Deposit(outpoint))?;
                let is_waiting = deposit.status == DepositStatus::Waiting;
                agrees(is_waiting && deposit.plans.contains(&id), Row::Deposit(outpoint))?;
            }
            for &lot in &plan.lots {
                let row = present(self.lots.get(&lot), Row::Lot(lot))?;
                agrees(row.plan() == Some(id), Row::Lot(lot))?;
            }
            for &lot in plan.migration.iter().flat_map(|migration| &migration.lots) {
                let row = present(self.lots.get(&lot), Row::Lot(lot))?;
                agrees(row.migrations.contains(&id), Row::Lot(lot))?;
            }
            for outpoint in plan.sweep.escape_outputs.iter().map(|(_, coin)| coin.outpoint) {
                let row = present(self.escape_outputs.get(&outpoint), Row::EscapeOutput(outpoint))?;
                agrees(row.plans.contains(&id), Row::EscapeOutput(outpoint))?;
            }
        }
        for (&(outpoint, plan), _) in self.overdue_deposits.iter() {
            self.check_watched(outpoint, Subject::Deposit)?;
            present(self.unsweeps.get(&UnsweepId { plan, first_vout: 0 }), Row::Plan(plan))?;
        }
        for (&id, row) in self.unsweeps.iter() {
            let mut deposits = row.unsweep.sweep.deposits.iter().map(|it| it.coin.outpoint);
            agrees(!self.plans.contains(&id.plan), Row::Plan(id.plan))?;
            if row.is_swept {
                self.check_watched(row.first_lot(), Subject::OverdueLot(id))?;
            } else {
                let is_linked = deposits.all(|it| self.overdue_deposits.contains(&(it, id.plan)));
                agrees(is_linked, Row::Plan(id.plan))?;
            }
        }
        let queued = BTreeSet::from_iter(self.unplanned.iter().map(|((_, outpoint), _)| outpoint));
        for (outpoint, _) in self.over_fee_cap.iter() {
            agrees(queued.contains(outpoint), Row::Deposit(*outpoint))?;
        }
        self.check_stake_assignments()?;
        self.open_plans
            .iter()
            .try_for_each(|(id, _)| present(self.plans.get(id), Row::Plan(*id)).map(drop))
    }

    /// Stake outputs are assigned only while a plan's lot has them, so none is stranded.
    fn check_stake_assignments(&self) -> Checked {
        self.stake_assignments.iter().try_for_each(|(&first, all)| {
            let has_lot = |id, nth| {
                let plan = self.plans.get(id);
                plan.is_some_and(|it| it.first_deposit() == Some(first) && nth < it.lots.len())
            };
            let is_held = all.iter().enumerate().all(|(nth, it)| {
                !it.plans.is_empty() && it.plans.iter().all(|id| has_lot(id, nth))
            });
            agrees(is_held, Row::Deposit(first))
        })
    }

    /// Only a deposit whose owner asked is advanced, and lenders' limits are held against true totals.
    pub(crate) fn check_advances(&self) -> Checked {
        let mut totals = BTreeMap::new();
        for (&outpoint, deposit) in self.deposits.iter() {
            let is_sound =
                deposit.advance.is_none_or(|it| deposit.fast && it.paid <= deposit.value);
            agrees(is_sound, Row::Deposit(outpoint))?;
            if let Some((block, paid)) = deposit.at_risk() {
                let total = totals.entry(block).or_default();
                *total = sum([*total, paid].into_iter());
            }
        }
        let blocks = self.advanced.iter().map(|(block, _)| block).chain(totals.keys());
        blocks
            .into_iter()
            .try_for_each(|it| agrees(self.advanced.get(it) == totals.get(it), Row::Advanced(*it)))
    }
}
