//! Whom a Sweep plan still needs once its graphs are stored.
//!
//! Graphs need every signer, and are most of a plan's work. Shared keys and rescues need one operator
//! and most of the sequencers. So a stored plan that spends its deposits in those ways outlives its
//! other signers, and replaces a sealer or a signer of shared keys that fails. The Sweep's txid and
//! size don't depend on who those are.

use std::{collections::BTreeSet, mem::take, sync::Arc};

use tx_graph::SweepPath;

use crate::State;
use crate::bridge::{KeySigning, Member, PlanStage, Sealing, Step, SweepPlan, SweepPlanId};

impl State {
    /// Whose answers the round for a plan's rescued inputs must have.
    pub fn needed_to_rescue(&self, plan: &SweepPlan) -> Vec<Member> {
        let everyone = || plan.sweepers().filter(|_| plan.sweep.has_rescue()).collect();
        self.sole_rescuers(plan).map_or_else(everyone, Vec::from_iter)
    }

    /// Everyone whose refusal would now cost the plan time, or end it.
    pub fn still_awaited(&self, plan: &SweepPlan) -> Vec<Member> {
        let key_signers = plan.key_signings.iter().flat_map(KeySigning::members);
        self.awaited_beside_key_signers(plan).into_iter().chain(key_signers).collect()
    }

    pub(super) fn awaited_beside_key_signers(&self, plan: &SweepPlan) -> Vec<Member> {
        match self.is_stored(plan).then(|| self.sole_rescuers(plan)).flatten() {
            Some(rescuers) => rescuers.into_iter().chain(plan.sealers()).collect(),
            None => plan.awaits().collect(),
        }
    }

    /// Whether a plan has lost a signer of its shared keys, and can't go on. While its graphs are
    /// being signed it can, if that signer could be replaced afterwards.
    pub(super) fn lacks_key_signer(&self, plan: &SweepPlan) -> bool {
        self.has_lost_a_key_signer(plan)
            && (self.is_stored(plan) || self.fresh_key_signings(plan).is_none())
    }

    /// The operators that rescue a Sweep's deposits, if it needs only them, a seal and shared keys. With the veto
    /// on, a rescue takes most of the operators.
    fn sole_rescuers(&self, plan: &SweepPlan) -> Option<BTreeSet<Member>> {
        (plan.migration.is_none() && !self.params().veto_is_on()).then_some(())?;
        let mut rescuers = BTreeSet::new();
        for deposit in &plan.sweep.deposits {
            match deposit.path {
                SweepPath::Rescue(operator) => _ = rescuers.insert(Member::Operator(operator)),
                SweepPath::Covenant => self.has_deposit_keys(deposit.roster).then_some(())?,
            }
        }
        Some(rescuers)
    }
}

impl Step<'_> {
    /// Replaces the Sweep's lost signers in a plan that is being signed. Late in its time the plan is
    /// left to end, or cheats could make it lapse in an honest coordinator's hands.
    pub(super) fn replace_lost_signers(&mut self, id: SweepPlanId) {
        let latest_ms = self.slot.time_ms.saturating_add(self.settings().signing_ms / 2);
        if let Some(&PlanStage::Signing { until_ms }) = self.open_plans.get(&id)
            && latest_ms < until_ms
            && let Some(plan) = self.plans.get(&id).and_then(|plan| self.with_other_signers(plan))
        {
            self.plans.insert(id, Arc::new(plan));
        }
    }

    /// The plan with other signers of its Sweep for those that are lost, if it can go on with them.
    fn with_other_signers(&self, plan: &SweepPlan) -> Option<SweepPlan> {
        let is_away = |seat: &_| self.is_given_up_by(Member::Sequencer(*seat), plan.coordinator);
        let is_lost = |sealing: &Sealing| sealing.sequencers.iter().any(is_away);
        let has_lost_a_key_signer = self.has_lost_a_key_signer(plan);
        let has_lost_any = has_lost_a_key_signer || plan.sealings.iter().any(is_lost);
        (has_lost_any && self.is_stored(plan)).then_some(())?;
        let (mut next, mut fresh) = (plan.clone(), Vec::new());
        next.revision += 1;
        if has_lost_a_key_signer {
            next.key_signings = self.fresh_key_signings(plan)?;
        }
        for lost in next.sealings.iter_mut().filter(|it| is_lost(it)) {
            let sequencers = self.sealers(lost.key, plan.coordinator)?;
            fresh.push(Sealing { key: lost.key, sequencers, inputs: take(&mut lost.inputs) });
            lost.sequencers.clear();
        }
        next.sealings.extend(fresh);
        (!self.lacks_signer(&next)).then_some(next)
    }
}
