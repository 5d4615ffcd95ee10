//! Whom a Sweep plan still needs once its graphs are stored.
//!
//! Graphs need every signer, and are most of a plan's work. A rescue needs one operator and any quorum
//! of sequencers. So a stored plan whose deposits are all rescued outlives its other signers, and
//! takes new sealers in place of one that fails.

use std::{collections::BTreeSet, mem::take, sync::Arc};

use tx_graph::SweepPath;

use crate::State;
use crate::bridge::{Member, PlanStage, Sealing, Step, SweepPlan, SweepPlanId};

impl State {
    /// Whose answers the round for a plan's rescued inputs must have.
    pub fn needed_to_rescue(&self, plan: &SweepPlan) -> Vec<Member> {
        let everyone = || plan.sweepers().filter(|_| plan.sweep.has_rescue()).collect();
        self.sole_rescuers(plan).map_or_else(everyone, Vec::from_iter)
    }

    /// Everyone whose refusal would end the plan now.
    pub fn still_awaited(&self, plan: &SweepPlan) -> Vec<Member> {
        match self.is_stored(plan).then(|| self.sole_rescuers(plan)).flatten() {
            Some(rescuers) => rescuers.into_iter().chain(plan.sealers()).collect(),
            None => plan.awaits().collect(),
        }
    }

    /// The operators that rescue a Sweep's deposits, if it needs only them and a seal. With the veto
    /// on, a rescue takes most of the operators.
    fn sole_rescuers(&self, plan: &SweepPlan) -> Option<BTreeSet<Member>> {
        (plan.migration.is_none() && !self.params().veto_is_on()).then_some(())?;
        let rescuers = plan.sweep.deposits.iter().map(|it| match it.path {
            SweepPath::Rescue(operator) => Some(Member::Operator(operator)),
            SweepPath::Covenant => None,
        });
        rescuers.collect()
    }
}

impl Step<'_> {
    /// Replaces the listed sealers of a plan that is being signed. Late in its time the plan is
    /// left to end, or cheats could make it lapse in an honest coordinator's hands.
    pub(super) fn replace_lost_sealers(&mut self, id: SweepPlanId) {
        let latest_ms = self.slot.time_ms.saturating_add(self.settings().signing_ms / 2);
        if let Some(&PlanStage::Signing { until_ms }) = self.open_plans.get(&id)
            && latest_ms < until_ms
            && let Some(plan) = self.plans.get(&id).and_then(|plan| self.with_other_sealers(plan))
        {
            self.plans.insert(id, Arc::new(plan));
        }
    }

    /// The plan with other sealers for those that its coordinator lists, if it can go on with them.
    fn with_other_sealers(&self, plan: &SweepPlan) -> Option<SweepPlan> {
        let is_away = |seat: &_| self.is_given_up_by(Member::Sequencer(*seat), plan.coordinator);
        let is_lost = |sealing: &Sealing| sealing.sequencers.iter().any(is_away);
        (plan.sealings.iter().any(is_lost) && self.is_stored(plan)).then_some(())?;
        let (mut next, mut fresh) = (plan.clone(), Vec::new());
        for lost in next.sealings.iter_mut().filter(|it| is_lost(it)) {
            let sequencers = self.sealers(lost.key, plan.coordinator)?;
            fresh.push(Sealing { key: lost.key, sequencers, inputs: take(&mut lost.inputs) });
            lost.sequencers.clear();
        }
        next.sealings.extend(fresh);
        (!self.lacks_signer(&next)).then_some(next)
    }
}
