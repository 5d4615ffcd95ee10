//! What the larger changes to the state cost, worked out before they are made.

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint};

use super::{
    BridgeAction, GROWN_WITHDRAWALS_MAX, LotId, Mined, SPLIT_COST, Subject, SweepPlan, SweepPlanId,
    settings::PARTS_MAX,
};
use crate::budget::{ARCHIVE, DERIVE, READ, WRITE};
use crate::{AccountId, State};

/// Parts of a withdrawal that can be priced in the time of one [`READ`].
const PARTS_A_READ: u64 = 16;
/// Checking that a withdrawal's taproot key is on the curve, which is done for its escrow and again
/// for its parts.
const POINT: usize = 2 * 16 * READ;
/// Bytes of a member's request that can be hashed and gone through in that time.
const BYTES_A_READ: usize = 8;

impl State {
    /// What an admitted request costs beyond the few rows that any does.
    pub(crate) fn action_cost(
        &self,
        from: AccountId,
        action: &BridgeAction,
        size_bytes: usize,
    ) -> usize {
        use BridgeAction::*;
        let parts = |amount: Amount| amount.to_sat() / self.settings().batch_max.to_sat();
        let own = match action {
            Reclaim { .. } | ReportClaim { .. } => return 0,
            Cancel { .. } => return 4 * WRITE + ARCHIVE,
            Withdraw { script, amount, .. } | WithdrawWithoutDeadline { script, amount, .. } => {
                // A withdrawal that the sender can't afford is charged only for pricing its parts.
                // Otherwise overdrafts could use up the block's budget.
                let priced = parts(*amount).min(PARTS_MAX);
                let made = if *amount <= self.balance(&from) { priced } else { 0 };
                let point = POINT * usize::from(script.is_p2tr());
                return point + READ * (priced / PARTS_A_READ) as usize + 4 * WRITE * made as usize;
            }
            StoreGraph { lot, .. } => {
                let plan = self.lots.get(lot).and_then(|lot| self.plans.get(&lot.plan()?));
                let is_verified =
                    plan.is_some_and(|it| !self.needs_an_honest_signer(it, it.signers.roster));
                usize::from(is_verified) * self.graph_cost()
            }
            Advance(offer) => {
                let each = 3 * WRITE + READ * self.latest_roster_version().seats();
                each * offer.deposits.len()
            }
            Split { batch: id, .. } => {
                let is_late = self.batches.get(id).is_some_and(|it| self.is_unoffered(*id, it));
                usize::from(is_late) * SPLIT_COST
            }
            PayPart { batch, .. } => {
                WRITE * self.batches.get(batch).map_or(0, |it| it.withdrawals.len())
            }
            PayMore { batch, .. } if self.growing_batch() == Some(*batch) => {
                let each_attempt = 2 * WRITE + READ * GROWN_WITHDRAWALS_MAX;
                let backlog = READ * (self.lanes.len() + self.batches.len());
                each_attempt * self.attempts_at(*batch).count()
                    + 2 * WRITE * self.queued.len().min(GROWN_WITHDRAWALS_MAX)
                    + backlog
            }
            PublishList(list) => {
                READ * (list.mentioned().count() + self.operators.len() * self.lists.len())
            }
            Redeem { redeem, .. } => DERIVE + WRITE * redeem.receipts.len(),
            StoreUnsweep { unsweep, .. } => {
                let unsigned = self.unsweeps.get(unsweep).filter(|it| it.signatures.is_none());
                unsigned.map_or(0, |row| {
                    let seals = self.rules().sequencers.len() * row.unsweep.lot_count();
                    DERIVE * (row.unsweep.sweep.deposits.len() + seals)
                })
            }
            RepairSealShare { .. } => WRITE * self.rules().sequencers.len(),
            SetAside(coins) => READ * coins.len(),
            Seat(_) | AddStakeOutputs(_) | GiveUpStakeTree(_) => DERIVE,
            MakeSealKey(_) | StoreTakeSeal { .. } => DERIVE * self.rules().sequencers.len(),
            _ => 0,
        };
        own + DERIVE + size_bytes / BYTES_A_READ
    }

    /// What it costs to make a plan, to give it up or to settle it.
    pub(super) fn plan_cost(&self, plan: &SweepPlan) -> usize {
        let lots =
            plan.lots.len() + plan.migration.as_ref().map_or(0, |migration| migration.lots.len());
        DERIVE + (4 * WRITE + ARCHIVE) * plan.sweep.deposits.len() + lots * self.lot_cost()
    }

    /// What it costs to forget a lot's Redeems, once the lot is spent.
    fn redeems_cost(&self, lot: LotId) -> usize {
        let spends = self.redeems_of(lot).filter_map(|key| self.receipt_spends.get(&key));
        spends.map(|spend| WRITE * (2 + spend.receipts().len())).sum()
    }

    /// What it costs to write a lot: a few rows, and a stake output for each operator.
    pub(super) fn lot_cost(&self) -> usize {
        WRITE * (4 + self.latest_roster_version().seats())
    }

    /// What it costs to act on the buried spend of a watched output. A Sweep plan ends only once,
    /// so `ended` has the plans that earlier spends were already charged for.
    pub(super) fn burial_cost(
        &self,
        (outpoint, subject): (OutPoint, Subject),
        by: Mined,
        ended: &mut BTreeSet<SweepPlanId>,
    ) -> usize {
        let overdue = self.overdue_plans_of(outpoint).filter(|id| ended.insert(*id));
        let overdue: usize = overdue.map(|id| self.overdue_cost(id)).sum();
        let mut end = |plans: Option<&Vec<SweepPlanId>>| -> usize {
            let new = plans.into_iter().flatten().filter(|id| ended.insert(**id));
            let cost = |(id, plan): (SweepPlanId, &SweepPlan)| {
                let graphs =
                    usize::from(plan.txid == by.txid) * self.unverified_lots(id, plan).len();
                self.plan_cost(plan) + graphs * self.graph_cost()
            };
            new.filter_map(|id| Some((*id, &**self.plans.get(id)?))).map(cost).sum()
        };
        let migrations = |id: LotId| self.lots.get(&id).map(|lot| &lot.migrations);
        match subject {
            Subject::Deposit => overdue + end(self.deposits.get(&outpoint).map(|it| &it.plans)),
            Subject::EscapeOutput => end(self.escape_outputs.get(&outpoint).map(|it| &it.plans)),
            Subject::Lot(lot) => {
                let prompt_takes = DERIVE * (1 + self.lapsed_on(lot).count());
                self.lot_cost() + prompt_takes + self.redeems_cost(lot) + end(migrations(lot))
            }
            Subject::Baton(lane) => {
                let batches = self.lanes.get(&lane).into_iter().flat_map(|lane| &lane.batches);
                let settled = batches.filter(|id| self.attempts.contains(&(**id, by.txid)));
                let costs = settled.map(|id| {
                    let withdrawals = self.batches.get(id).map_or(0, |it| it.withdrawals.len());
                    (2 * WRITE + ARCHIVE) * withdrawals + 4 * WRITE * self.attempts_at(*id).count()
                });
                costs.sum()
            }
            _ => 4 * WRITE,
        }
    }

    /// What it costs to derive a lot's graph and verify its signatures.
    pub(super) fn graph_cost(&self) -> usize {
        4 * DERIVE * self.latest_roster_version().seats()
    }
}
