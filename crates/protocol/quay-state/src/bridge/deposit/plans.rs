//! A Sweep plan's life: signed, sent, and then buried or beaten by a conflicting spend.
//!
//! Quay gives up *waiting* for a plan soon, and plans its deposits again. But once its graphs are
//! stored its Sweep may be signed and withheld, so the plan itself lives until a conflicting spend
//! is buried or the Sweep is overdue, and Quay mints for whichever Sweep gets there in time.

use std::sync::Arc;

use params::scale;
use tx_graph::{Draft, GraphSignatures, RosterId};

use crate::bridge::{
    BridgeRefusal, Cooldown, Lot, LotId, Member, Mined, PlanStage, RosterVersion, Row, Spend, Step,
    SweepPlan, SweepPlanId, Task,
};
use crate::budget::{Budget, READ, WRITE};
use crate::{SequencerIndex, State};

/// Each stored graph after a plan's first extends its deadline by `signing_ms` divided by this. So
/// an idle coordinator holds a plan of many lots no longer than a plan of one.
const LOTS_PER_DEADLINE: u64 = 8;
/// How long a sent Sweep has to be mined. One sent just as a block was being made misses that
/// block, but not the next.
const MINING_BLOCKS: u32 = 2;
/// Quay waits no longer for a sent Sweep once the going rate is over this share of what it pays. A
/// Sweep starts above the going rate, so only a jump in fees does that.
const OUTBID_PERCENT: u64 = 150;
/// How long a coordinator that missed a plan's deadline gets no new plan, if others are available.
const COOLDOWN_BLOCKS: u32 = 12;
/// The cooldown of a coordinator that held a plan for over a turn before it lost a signer or a
/// deposit. Otherwise cheats could pass a deposit among themselves, each ending its plan while
/// another of them leads.
const SHORT_COOLDOWN_BLOCKS: u32 = 1;
/// How long a coordinator may hold a plan without that cooldown, however short a turn is. An honest
/// one may need this long to find which signer is at fault.
const BLAMING_MS: u64 = 12_000;

impl State {
    /// Whether Quay holds every graph of the plan. Until then nobody may sign its Sweep.
    pub fn is_stored(&self, plan: &SweepPlan) -> bool {
        plan.lots.iter().all(|lot| self.graphs.contains(lot))
    }

    /// The plan's Sweep, unsigned.
    pub fn sweep_draft(&self, plan: &SweepPlan) -> Result<Draft, tx_graph::Error> {
        let covenant = self.covenant(&plan.signers)?;
        plan.sweep.draft(&covenant, |roster| self.context(roster).ok().map(Arc::as_ref))
    }

    /// Whether Quay has given up on a plan, and its deposits have timed out with its Sweep unmined.
    /// Its row may stay long after, since a deposit that a reorg took has no spend to bury. One that
    /// will need an Unsweep is not forlorn, since only its roster's operators can sign that.
    pub(crate) fn is_forlorn(&self, id: SweepPlanId) -> bool {
        self.plans.get(&id).is_some_and(|plan| {
            self.tip() > plan.ordered + self.params().refund_blocks
                && !self.open_plans.contains(&id)
                && !self.is_mined(plan)
                && self.mint_deadline(plan).is_none()
        })
    }

    /// Whether the Sweep needs the members of `roster`, who check the stored graphs before they
    /// sign. An older address may be under keys that all belong to cheats by now, who could sign
    /// the Sweep alone. One deposit that needs those members is enough. With the veto on every
    /// deposit must need them, since a captured Quay can make up all but one. With it off, any
    /// migration may be signed by one operator alone, so Quay relies on nobody's check of it.
    pub(crate) fn needs_an_honest_signer(&self, plan: &SweepPlan, roster: RosterId) -> bool {
        let mut guarded =
            plan.sweep.deposits.iter().map(|it| self.needs_every_member(it.roster, roster));
        match self.params().veto_is_on() {
            true => guarded.all(|it| it),
            false => plan.migration.is_none() && guarded.any(|it| it),
        }
    }

    /// Whether an address under the roster `then` is guarded by all the members of `now`.
    pub(crate) fn needs_every_member(&self, then: RosterId, now: RosterId) -> bool {
        let [then, now] =
            [then, now].map(|id| self.roster_version(id).ok().map(RosterVersion::roster));
        then.zip(now).is_some_and(|(then, now)| {
            then.sequencers == now.sequencers
                && now.operators.keys().all(|id| then.operators.contains_key(id))
        })
    }

    /// Whether a plan's graphs are stored and can be trusted, which its mint requires. Quay usually
    /// leaves verifying them to the Sweep's signers. It verifies them itself if the Sweep was
    /// withheld until those signers were no longer the present members.
    pub(super) fn has_sound_graphs(&self, id: SweepPlanId, plan: &SweepPlan) -> bool {
        self.is_stored(plan) && self.are_graphs_valid(self.unverified_lots(id, plan))
    }

    fn are_graphs_valid(&self, lots: &[LotId]) -> bool {
        lots.iter().all(|lot| {
            let graph = self.lots.get(lot).and_then(|row| self.lot_graph(row).ok());
            graph.zip(self.graphs.get(lot)).is_some_and(|(graph, it)| graph.verify(it).is_ok())
        })
    }

    /// The lots whose graphs Quay has yet to verify before it mints for the plan.
    pub(crate) fn unverified_lots<'a>(&self, id: SweepPlanId, plan: &'a SweepPlan) -> &'a [LotId] {
        let verified = self.verified_graphs.get(&id).map_or(0, |count| *count as usize);
        plan.lots.get(verified..).filter(|_| self.must_verify_graphs(id, plan)).unwrap_or_default()
    }

    /// If a buried spend is a Sweep with more graphs to verify than one block may: its plan, and the
    /// lots that are next.
    pub(crate) fn graphs_ahead_of(&self, spend: &Spend) -> Option<(SweepPlanId, &[LotId])> {
        let deposit = spend.outpoints.iter().find_map(|outpoint| self.deposits.get(outpoint))?;
        let mut plans = deposit.plans.iter().filter_map(|id| Some((*id, self.plans.get(id)?)));
        let (id, plan) = plans.find(|(_, plan)| plan.txid == spend.by.txid)?;
        let (lots, most) =
            (self.unverified_lots(id, plan), Budget::SPENDS.covers(self.graph_cost()));
        (lots.len() > most).then(|| (id, &lots[..most]))
    }

    fn must_verify_graphs(&self, id: SweepPlanId, plan: &SweepPlan) -> bool {
        !self.open_plans.contains(&id)
            && !self.needs_an_honest_signer(plan, self.roster_id())
            && self.needs_an_honest_signer(plan, plan.signers.roster)
    }

    fn is_outbid(&self, plan: &SweepPlan) -> bool {
        self.keelchain().fee_rate > scale(plan.fee_rate, OUTBID_PERCENT) && !self.is_mined(plan)
    }

    fn has_an_outbid_sweep(&self) -> bool {
        let sent = self.open_plans.iter().filter(|(_, it)| matches!(it, PlanStage::Sent { .. }));
        sent.filter_map(|(id, _)| self.plans.get(id)).any(|plan| self.is_outbid(plan))
    }

    fn is_mined(&self, plan: &SweepPlan) -> bool {
        self.mined_sweep(plan).is_some()
    }

    pub(crate) fn mined_sweep(&self, plan: &SweepPlan) -> Option<Mined> {
        let first = plan.sweep.deposits.first();
        first.and_then(|it| self.spender(&it.coin.outpoint)).filter(|by| by.txid == plan.txid)
    }

    /// The plan that waits for this coordinator to store the graph of `lot`, and the lot's row.
    pub(crate) fn plan_awaiting(
        &self,
        by: SequencerIndex,
        lot: LotId,
    ) -> Result<(SweepPlanId, &SweepPlan, &Lot), BridgeRefusal> {
        let row = self.lots.get(&lot).ok_or(BridgeRefusal::Unknown)?;
        let id = row.plan().ok_or(BridgeRefusal::Unknown)?;
        let plan = self.plan_being_signed(by, id)?;
        if self.graphs.contains(&lot) {
            return Err(BridgeRefusal::AlreadyDone);
        }
        Ok((id, plan, row))
    }

    fn plan_being_signed(
        &self,
        by: SequencerIndex,
        id: SweepPlanId,
    ) -> Result<&SweepPlan, BridgeRefusal> {
        match (self.plans.get(&id), self.open_plans.get(&id)) {
            (Some(plan), _) if plan.coordinator != by => Err(BridgeRefusal::NotYours),
            (Some(plan), Some(PlanStage::Signing { .. })) => Ok(plan),
            _ => Err(BridgeRefusal::Unknown),
        }
    }
}

impl Step<'_> {
    pub(crate) fn store_graph(
        &mut self,
        by: SequencerIndex,
        lot: LotId,
        signatures: &Arc<GraphSignatures>,
    ) -> Result<(), BridgeRefusal> {
        let (id, plan, row) = self.plan_awaiting(by, lot)?;
        let is_valid = || self.lot_graph(row).and_then(|graph| graph.verify(signatures)).is_ok();
        if self.needs_an_honest_signer(plan, plan.signers.roster) || is_valid() {
            let is_further = plan.lots.first() != Some(&lot);
            let earned_ms = u64::from(is_further) * self.settings().signing_ms / LOTS_PER_DEADLINE;
            self.graphs.insert(lot, signatures.clone());
            self.open_plans.update(&id, |stage| {
                if let PlanStage::Signing { until_ms } = stage {
                    *until_ms = until_ms.saturating_add(earned_ms);
                }
            });
        } else {
            // End the plan. A mere refusal would let its coordinator make every node verify one
            // invalid graph after another.
            self.start_cooldown(by, COOLDOWN_BLOCKS);
            self.discard_plan(id);
        }
        Ok(())
    }

    pub(crate) fn sweep_sent(
        &mut self,
        by: SequencerIndex,
        id: SweepPlanId,
    ) -> Result<(), BridgeRefusal> {
        let plan = self.plan_being_signed(by, id)?;
        if !self.is_stored(plan) {
            return Err(BridgeRefusal::Unbuildable);
        }
        let signers = plan.signers.clone();
        self.list_scripts_of_signers(&signers);
        if let Some(&PlanStage::Signing { until_ms }) = self.open_plans.get(&id) {
            self.resize_signing_window(until_ms);
        }
        let until = self.tip() + MINING_BLOCKS;
        self.open_plans.insert(id, PlanStage::Sent { until });
        Ok(())
    }

    /// Stops waiting for the plans that are late or outbid, or that have lost a signer or a deposit.
    pub(crate) fn review_plans(&mut self) {
        // Sequencers report a jump in fees just after the Keelchain block whose plans it outbids.
        if self.has_an_outbid_sweep() {
            self.schedule(Task::ReviewPlans);
        }
        self.walk(Task::ReviewPlans, |it| &it.open_plans, |step, id| step.review_plan(id, true));
        for id in self.signing_plans().collect::<Vec<_>>() {
            self.review_plan(id, false);
        }
    }

    /// Gives up on a plan that is late, or has lost a signer or a deposit. Returns the work's cost.
    fn review_plan(&mut self, id: SweepPlanId, new_tip: bool) -> Option<usize> {
        self.replace_lost_signers(id);
        let (Some(plan), Some(&stage)) = (self.plans.get(&id).cloned(), self.open_plans.get(&id))
        else {
            return Some(READ);
        };
        let tip = self.tip();
        let is_late = match stage {
            PlanStage::Signing { until_ms } => self.slot.time_ms >= until_ms,
            PlanStage::Sent { until } => tip >= until || self.is_outbid(&plan),
        };
        if self.is_mined(&plan) {
            // A reorg that takes the Sweep out leaves it one more block to get back in.
            self.open_plans.insert(id, PlanStage::Sent { until: tip + MINING_BLOCKS });
            return Some(WRITE);
        } else if is_late {
            if let PlanStage::Signing { until_ms } = stage {
                self.resize_signing_window(until_ms);
            }
            self.start_cooldown(plan.coordinator, COOLDOWN_BLOCKS);
            self.abandon_plan(id, &plan);
        } else if matches!(stage, PlanStage::Signing { .. })
            && (self.lacks_signer(&plan) || (new_tip && self.lacks_deposit(&plan)))
        {
            let held_ms = self.slot.time_ms.saturating_sub(plan.ordered_ms);
            if held_ms > self.rules().turn_ms.max(BLAMING_MS) {
                self.start_cooldown(plan.coordinator, SHORT_COOLDOWN_BLOCKS);
            }
            self.abandon_plan(id, &plan);
        }
        Some(match self.open_plans.contains(&id) {
            true => 2 * READ * plan.sweep.deposits.len(),
            false => self.plan_cost(&plan),
        })
    }

    fn start_cooldown(&mut self, coordinator: SequencerIndex, blocks: u32) {
        let earlier =
            self.cooldowns.get(&coordinator).map(|cooldown| cooldown.until).unwrap_or_default();
        let (since_ms, until) = (self.slot.time_ms, earlier.max(self.tip() + blocks));
        self.cooldowns.insert(coordinator, Cooldown { since_ms, until });
    }

    pub(crate) fn lacks_signer(&self, plan: &SweepPlan) -> bool {
        let sealers = plan.sealings.iter().flat_map(|it| &it.sequencers);
        self.is_silent(Member::Sequencer(plan.coordinator))
            || self.has_replaced_any(
                plan.signers.substitutes.iter().chain(sealers),
                plan.signers.roster,
            )
            || self.lacks_key_signer(plan)
            || plan.old_covenant().is_some_and(|signers| self.has_lost_a_substitute(signers))
            || self
                .awaited_beside_key_signers(plan)
                .iter()
                .any(|it| self.is_given_up_by(*it, plan.coordinator))
    }

    /// Whether one of a plan's deposits is spent, or no longer mined. No honest signer would sign
    /// its Sweep, so its other deposits needn't wait for the deadline.
    fn lacks_deposit(&self, plan: &SweepPlan) -> bool {
        plan.sweep.deposits.iter().map(|deposit| &deposit.coin.outpoint).any(|outpoint| {
            self.spender(outpoint).is_some()
                || self.deposits.get(outpoint).is_none_or(|deposit| deposit.mined.is_none())
        })
    }

    fn abandon_plan(&mut self, id: SweepPlanId, plan: &SweepPlan) {
        if !self.is_stored(plan) {
            return self.discard_plan(id);
        }
        self.open_plans.remove(&id);
        self.free_migrated(id, plan, false);
        plan.sweep.deposits.iter().for_each(|deposit| self.queue_deposit(deposit.coin.outpoint));
    }

    /// Forgets a plan whose Sweep can never be minted for, and frees what else was in it.
    pub(crate) fn discard_plan(&mut self, id: SweepPlanId) {
        let Some(plan) = self.remove_plan(id) else { return };
        self.unassign_stakes_of(&plan);
        self.free_migrated(id, &plan, true);
        for lot in &plan.lots {
            self.lots.remove(lot);
            self.graphs.remove(lot);
        }
        for outpoint in plan.sweep.deposits.iter().map(|deposit| deposit.coin.outpoint) {
            self.deposits.update(&outpoint, |deposit| deposit.plans.retain(|plan| *plan != id));
            self.queue_deposit(outpoint);
        }
        for (_, coin) in &plan.sweep.escape_outputs {
            self.escape_outputs.update(&coin.outpoint, |it| it.plans.retain(|plan| *plan != id));
        }
    }

    /// Verifies [`State::graphs_ahead_of`] a spend. Returns whether its verdict must wait for more.
    pub(crate) fn verify_graphs_ahead_of(&mut self, spend: &Spend) -> bool {
        let valid = self.graphs_ahead_of(spend).filter(|(_, lots)| self.are_graphs_valid(lots));
        let Some((id, count)) = valid.map(|(id, lots)| (id, lots.len() as u32)) else {
            return false;
        };
        self.verified_graphs.upsert(id, |verified| *verified += count);
        true
    }

    /// Settles a buried Sweep. This is the only place where coins are minted: exactly what the new
    /// lots gained from deposits.
    pub(super) fn bury_sweep(&mut self, id: SweepPlanId) {
        let Some(plan) = self.remove_plan(id) else { return self.miss(Row::Plan(id)) };
        self.settle_stakes_of(&plan);
        plan.lots.iter().for_each(|lot| self.admit_lot(*lot));
        plan.sweep
            .escape_outputs
            .iter()
            .for_each(|(_, coin)| self.sweep_escape_output(coin.outpoint));
        self.bury_migrated(&plan);
        for deposit in &plan.sweep.deposits {
            let amount = self.less(Row::Plan(id), deposit.coin.value, plan.fee_each);
            self.mint(deposit, amount, plan.txid);
        }
    }

    fn remove_plan(&mut self, id: SweepPlanId) -> Option<Arc<SweepPlan>> {
        self.open_plans.remove(&id);
        if self.verified_graphs.contains(&id) {
            self.verified_graphs.remove(&id);
        }
        self.plans.remove(&id)
    }
}
