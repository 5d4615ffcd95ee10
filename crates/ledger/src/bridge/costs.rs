//! What the larger changes to the state cost, worked out before they are made.

use std::collections::BTreeSet;

use bitcoin::OutPoint;

use super::{LotId, Mined, Plan, PlanId, Subject};
use crate::State;
use crate::budget::{DERIVE, WRITE};

impl State {
    /// What it costs to make a plan, to give it up or to settle it.
    pub(super) fn plan_cost(&self, plan: &Plan) -> usize {
        let lots = plan.lots.len() + plan.roll.as_ref().map_or(0, |roll| roll.lots.len());
        DERIVE + 4 * WRITE * plan.sweep.deposits.len() + lots * self.lot_cost()
    }

    /// A lot has a few rows, and a seed of each operator's.
    pub(super) fn lot_cost(&self) -> usize {
        WRITE * (4 + self.latest_sitting().seats())
    }

    /// What it costs to act on the buried spend of a watched output. A plan ends only once, so
    /// `ended` has those that earlier spends have paid for.
    pub(super) fn burial_cost(
        &self,
        (outpoint, subject): (OutPoint, Subject),
        by: Mined,
        ended: &mut BTreeSet<PlanId>,
    ) -> usize {
        let mut end = |plans: Option<&Vec<PlanId>>| -> usize {
            let new = plans.into_iter().flatten().filter(|id| ended.insert(**id));
            let cost = |(id, plan): (PlanId, &Plan)| {
                let is_verified = plan.txid == by.txid && self.must_verify_graphs(id, plan);
                self.plan_cost(plan)
                    + usize::from(is_verified) * plan.lots.len() * self.graph_cost()
            };
            new.filter_map(|id| Some((*id, &**self.plans.get(id)?))).map(cost).sum()
        };
        let rolls = |id: LotId| self.lots.get(&id).map(|lot| &lot.rolls);
        match subject {
            Subject::Deposit => end(self.deposits.get(&outpoint).map(|it| &it.plans)),
            Subject::Harbour => end(self.harbours.get(&outpoint).map(|it| &it.plans)),
            Subject::Lot(lot) => self.lot_cost() + end(rolls(lot)),
            Subject::Baton(lane) => {
                let batches = self.lanes.get(&lane).into_iter().flat_map(|lane| &lane.batches);
                let settled = batches.filter(|id| self.attempts.contains(&(**id, by.txid)));
                let rows = settled.map(|id| {
                    let withdrawals = self.batches.get(id).map_or(0, |it| it.withdrawals.len());
                    2 * withdrawals + 4 * self.attempts_at(*id).count()
                });
                WRITE * rows.sum::<usize>()
            }
            _ => 4 * WRITE,
        }
    }

    /// What it costs to derive a lot's graph and verify its signatures.
    pub(super) fn graph_cost(&self) -> usize {
        4 * DERIVE * self.latest_sitting().seats()
    }
}
