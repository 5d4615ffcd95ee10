//! The end of a plan whose Sweep may have been signed, and is not mined by the time that it is due.
//! See `journal/unsweep.md`.
//!
//! Such a Sweep is never minted for, so its plan is discarded and its stake outputs are free. It can
//! still be mined. Quay therefore has its Unsweeps signed while the lots' seal still can be made, and
//! keeps them until Keelchain rules the Sweep out, or buries them.

use std::sync::Arc;

use bitcoin::{OutPoint, Transaction};
use params::KeelHeight;
use tx_graph::{Draft, OperatorId, RosterId, Sweep, Unsweep};

use crate::State;
use crate::bridge::{
    BridgeAction, BridgeRefusal, Deposit, Member, Mined, Overdue, Record, Step, Subject, SweepPlan,
    SweepPlanId, Task, UnsweepId, UnsweepSignatures,
};
use crate::budget::{READ, WRITE};

/// A deposit is not advanced when one of its Sweeps is due within this many blocks.
const ADVANCE_MARGIN_BLOCKS: u32 = 2 * Sweep::DAY_BLOCKS;

impl Overdue {
    /// The first of the lots that the Unsweep spends.
    pub fn first_lot(&self) -> OutPoint {
        OutPoint::new(self.txid, self.unsweep.first_vout)
    }
}

impl State {
    /// The last height at which a plan's Sweep is minted for, if there is one. With the veto on a
    /// lot has no path for an Unsweep.
    pub(crate) fn mint_deadline(&self, plan: &SweepPlan) -> Option<KeelHeight> {
        plan.sweep.due().filter(|_| !self.params().veto_is_on())
    }

    /// Whether a Sweep that is too late to be minted for could soon spend this deposit.
    pub(super) fn may_be_unswept(&self, outpoint: OutPoint, deposit: &Deposit) -> bool {
        let plans = deposit.plans.iter().filter_map(|id| self.plans.get(id));
        let mut deadlines = plans.filter_map(|plan| self.mint_deadline(plan));
        deadlines.any(|due| due < self.keelchain_height() + ADVANCE_MARGIN_BLOCKS)
            || self.overdue_plans_of(outpoint).next().is_some()
    }

    /// The discarded plans whose Sweeps could still spend this deposit.
    pub(crate) fn overdue_plans_of(&self, deposit: OutPoint) -> impl Iterator<Item = SweepPlanId> {
        let all = self.overdue_deposits.range((deposit, SweepPlanId(0))..);
        all.take_while(move |(key, _)| key.0 == deposit).map(|(key, _)| key.1)
    }

    pub(crate) fn unsweeps_of(
        &self,
        plan: SweepPlanId,
    ) -> impl Iterator<Item = (&UnsweepId, &Overdue)> {
        let all = self.unsweeps.range(UnsweepId { plan, first_vout: 0 }..);
        all.take_while(move |(id, _)| id.plan == plan)
    }

    /// What it costs to settle an overdue plan, once a spend of one of its deposits is buried.
    pub(crate) fn overdue_cost(&self, plan: SweepPlanId) -> usize {
        let rows = self.unsweeps_of(plan).map(|(_, it)| 1 + it.unsweep.sweep.deposits.len());
        2 * WRITE * rows.sum::<usize>()
    }

    /// The rosters whose seals an Unsweep still needs.
    pub(crate) fn rosters_of_unsigned_unsweeps(&self) -> impl Iterator<Item = RosterId> {
        let unsigned = self.unsweeps.iter().filter(|(_, it)| it.signatures.is_none());
        unsigned.map(|(_, it)| it.signers.roster)
    }

    /// The Unsweeps that lack their signatures, and that `operator` could sign.
    pub fn unsweeps_for(
        &self,
        operator: OperatorId,
    ) -> impl Iterator<Item = (&UnsweepId, &Overdue)> {
        self.unsweeps.iter().filter(move |(_, it)| {
            let roster_version = self.roster_version(it.signers.roster);
            it.signatures.is_none()
                && roster_version.is_ok_and(|it| it.roster().operators.contains_key(&operator))
        })
    }

    /// The row of an Unsweep that lacks its signatures, if `given` has just as many as it takes.
    pub(crate) fn unsweep_awaiting(
        &self,
        id: UnsweepId,
        given: &UnsweepSignatures,
    ) -> Result<&Overdue, BridgeRefusal> {
        let row = self.unsweeps.get(&id).ok_or(BridgeRefusal::Unknown)?;
        if row.signatures.is_some() {
            return Err(BridgeRefusal::AlreadyDone);
        }
        let quorum = self.context(row.signers.roster)?.sealer().quorum();
        let fits = [given.signatures.len(), given.seals.len()] == [row.unsweep.lot_count(); 2]
            && given.seals.iter().all(|seal| seal.0.len() == quorum);
        fits.then_some(row).ok_or(BridgeRefusal::BadSeal)
    }

    /// The Unsweep by `operator`'s path, unsigned.
    pub fn unsweep_draft(
        &self,
        row: &Overdue,
        operator: OperatorId,
    ) -> Result<Draft, tx_graph::Error> {
        let contexts = |roster| self.context(roster).ok().map(Arc::as_ref);
        row.unsweep.draft(&*self.covenant(&row.signers)?, contexts, operator)
    }

    /// The Unsweep with its stored signatures, which anyone may send.
    pub fn signed_unsweep(&self, row: &Overdue) -> Option<Transaction> {
        let (operator, UnsweepSignatures { signatures, seals }) = row.signatures.as_ref()?;
        let key = self.key_of(Member::Operator(*operator))?;
        let draft = self.unsweep_draft(row, *operator).ok()?.attach(&key, signatures).ok()?;
        draft.attach_input_seals(seals).ok()?.finish().ok()
    }

    /// The request that stores `draft`, which `operator` has signed and had sealed.
    pub fn store_unsweep_request(
        &self,
        (id, operator): (UnsweepId, OperatorId),
        draft: &Draft,
    ) -> Option<BridgeAction> {
        let signatures = draft.signatures_of(&self.key_of(Member::Operator(operator))?);
        let signatures = UnsweepSignatures { signatures, seals: draft.input_seals() };
        Some(BridgeAction::StoreUnsweep { unsweep: id, signatures })
    }
}

impl Step<'_> {
    /// Writes off the plans that are past their deadlines. Quay leaves a tip only when it has acted
    /// on all that this buries, so it has by then settled every Sweep that was on time.
    pub(crate) fn write_off_overdue_plans(&mut self) {
        let visit = |step: &mut Self, id| {
            let plan = step.plans.get(&id)?.clone();
            match step.mint_deadline(&plan) {
                Some(due) if step.keelchain().buried.height <= due => None,
                Some(_) if step.is_stored(&plan) => {
                    step.write_off_plan(id, &plan);
                    Some(step.plan_cost(&plan) + step.overdue_cost(id))
                }
                _ => Some(READ),
            }
        };
        self.walk(Task::WriteOffOverduePlans, |it| &it.plans, visit);
    }

    fn write_off_plan(&mut self, id: SweepPlanId, plan: &SweepPlan) {
        for unsweep in Unsweep::all_of(&plan.sweep) {
            let key = UnsweepId { plan: id, first_vout: unsweep.first_vout };
            let (txid, signers) = (plan.txid, plan.signers.clone());
            let row = Overdue { unsweep, txid, signers, signatures: None, is_swept: false };
            self.unsweeps.insert(key, row);
        }
        for deposit in &plan.sweep.deposits {
            self.overdue_deposits.insert((deposit.coin.outpoint, id), ());
        }
        self.discard_plan(id);
    }

    /// If the buried spend of a deposit is an overdue Sweep, makes its Unsweeps due.
    pub(super) fn bury_overdue_sweep(&mut self, deposit: OutPoint, by: Mined) {
        let plans = self.deposits.get(&deposit).into_iter().flat_map(|it| &it.plans);
        let late = plans.filter_map(|id| Some((*id, self.plans.get(id)?))).find(|(_, plan)| {
            plan.txid == by.txid
                && self.mint_deadline(plan).is_some_and(|due| by.height > due)
                && self.is_stored(plan)
        });
        if let Some((id, plan)) = late.map(|(id, plan)| (id, plan.clone())) {
            self.write_off_plan(id, &plan);
        }
        let rows = self.overdue_plans_of(deposit).flat_map(|plan| self.unsweeps_of(plan));
        let swept = rows.filter(|(_, it)| {
            it.txid == by.txid && it.unsweep.sweep.due().is_some_and(|due| by.height > due)
        });
        for (id, first_lot) in Vec::from_iter(swept.map(|(id, it)| (*id, it.first_lot()))) {
            self.unsweeps.update(&id, |it| it.is_swept = true);
            self.watch(first_lot, Subject::OverdueLot(id));
            self.keep_advances_of(id);
        }
    }

    /// Forgets the Unsweeps that a deposit's ending has ruled out, and lets their other deposits go.
    pub(super) fn end_overdue_plans_of(&mut self, deposit: OutPoint) {
        for plan in Vec::from_iter(self.overdue_plans_of(deposit)) {
            let rows = self.unsweeps_of(plan).take(1);
            let deposits = rows.flat_map(|(_, it)| &it.unsweep.sweep.deposits);
            for outpoint in Vec::from_iter(deposits.map(|it| it.coin.outpoint)) {
                self.overdue_deposits.remove(&(outpoint, plan));
                let next = self.tip() + 1u32;
                self.review_at(next, Record::Unfinished(outpoint));
            }
            let void = self.unsweeps_of(plan).filter(|(_, it)| !it.is_swept);
            for id in Vec::from_iter(void.map(|(id, _)| *id)) {
                self.unsweeps.remove(&id);
            }
        }
    }

    /// Verifies and stores an Unsweep's signatures. Only the first are kept.
    pub(crate) fn store_unsweep(
        &mut self,
        operator: OperatorId,
        id: UnsweepId,
        given: &UnsweepSignatures,
    ) -> Result<(), BridgeRefusal> {
        let row = self.unsweep_awaiting(id, given)?;
        let draft = self.unsweep_draft(row, operator)?;
        let key = self.key_of(Member::Operator(operator)).ok_or(BridgeRefusal::NotYours)?;
        let (sealer, sighashes) =
            (self.context(row.signers.roster)?.sealer(), draft.seal_sighashes());
        let is_valid = signing::verify(&key, &draft.messages(&key), &given.signatures).is_ok()
            && (sighashes.iter().zip(&given.seals))
                .all(|(sighash, seal)| sealer.verify_input(*sighash, seal).is_ok());
        if !is_valid {
            return Err(BridgeRefusal::BadSeal);
        }
        self.unsweeps.update(&id, |it| it.signatures = Some((operator, given.clone())));
        Ok(())
    }
}
