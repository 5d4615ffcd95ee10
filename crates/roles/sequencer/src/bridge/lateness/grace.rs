//! How long a Sweep plan waits for a signer whose Keelchain node is behind Quay, or ahead of it.
//!
//! Lag can't be proved, so a cheat can plead it too. The wait is therefore bounded by Quay's own
//! clock and tip, and runs from the first plan that any of the deposits was in. If each plan began
//! it afresh, cheats could take turns to use it up, until the deposits timed out.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bitcoin::OutPoint;
use cosigner::Refusal;
use node_runtime::KEELCHAIN_LAG_BLOCKS_MAX;
use params::KeelHeight;
use quay_state::State;
use quay_state::bridge::{KeelBlockId, Member, PlanStage, SweepPlan, SweepPlanId, View};

/// The wait is `signing_ms` divided by this. A plan that takes half of its time narrows Quay's
/// signing window, which would let a pretender slow every other deposit too.
const GRACES_PER_DEADLINE: u64 = 3;

/// When each deposit that has no signed Sweep yet was first planned.
#[derive(Debug, Default)]
pub struct LagGrace {
    first_planned: HashMap<OutPoint, (u64, KeelHeight)>,
    signing: BTreeMap<SweepPlanId, Arc<SweepPlan>>,
}

impl LagGrace {
    /// Notes every coordinator's plans in a confirmed state.
    pub fn note(&mut self, state: &State) {
        let Self { first_planned, signing } = self;
        signing.retain(|id, plan| match state.open_plans.get(id) {
            Some(PlanStage::Signing { .. }) => true,
            Some(PlanStage::Sent { .. }) => {
                deposits(plan).for_each(|deposit| _ = first_planned.remove(&deposit));
                false
            }
            None => {
                first_planned.retain(|_, (_, height)| *height >= state.first_needed_block());
                false
            }
        });
        for (id, plan) in state.signing_plans().filter_map(|id| Some((id, state.plans.get(&id)?))) {
            if signing.insert(id, plan.clone()).is_none() {
                for deposit in deposits(plan) {
                    first_planned.entry(deposit).or_insert((plan.ordered_ms, plan.ordered));
                }
            }
        }
    }

    /// Whether an honest `member` might give this refusal for nothing worse than ordinary lag: its
    /// own, or that of the coordinator, whose `view` this is.
    pub fn excuses(
        &self,
        (state, view, now_ms): (&State, &View, u64),
        plan: &SweepPlan,
        member: Member,
        refusal: &Refusal,
    ) -> bool {
        match refusal {
            Refusal::Lagging => self.lasts(state, plan, now_ms) || must_await(state, plan, member),
            // A reorg took the plan's block, which a node that lagged will now never get.
            Refusal::Stale(lot) if plan.lots.contains(lot) => {
                state.lots.get(lot).map(|lot| lot.output.planned_at).is_some_and(|hash| {
                    let block = view.height_of(hash).map(|height| KeelBlockId { height, hash });
                    block.is_none_or(|block| !view.holds(block))
                })
            }
            // An earlier Sweep may be in a block that neither Quay nor the coordinator has yet.
            Refusal::NoDeposit(outpoint) if deposits(plan).any(|it| it == *outpoint) => {
                let seen = view.tip().map_or(state.tip(), |own| own.height.max(state.tip()));
                state.deposits.get(outpoint).is_some_and(|deposit| deposit.plans.len() > 1)
                    && seen.since(self.start(plan).1) < KEELCHAIN_LAG_BLOCKS_MAX
            }
            _ => false,
        }
    }

    fn start(&self, plan: &SweepPlan) -> (u64, KeelHeight) {
        let earlier = deposits(plan).filter_map(|it| self.first_planned.get(&it).copied());
        earlier.min().unwrap_or((plan.ordered_ms, plan.ordered))
    }

    /// Whether lag still excuses any signer of `plan`, at Quay's time `now_ms`.
    fn lasts(&self, state: &State, plan: &SweepPlan, now_ms: u64) -> bool {
        let (since_ms, since) = self.start(plan);
        state.tip().since(since) <= KEELCHAIN_LAG_BLOCKS_MAX
            && now_ms.saturating_sub(since_ms) <= state.settings().signing_ms / GRACES_PER_DEADLINE
    }
}

/// Whether no plan could do without this operator, and its node may truly lack a deposit. Listing
/// it would speed nothing up, and would end its plans for the deposits that it does see.
fn must_await(state: &State, plan: &SweepPlan, member: Member) -> bool {
    let (operators, needed) = (&plan.signers.operators, state.signers_needed(plan.signers.roster));
    matches!(member, Member::Operator(id) if operators.contains(&id))
        && needed.is_ok_and(|needed| operators.len() <= needed)
        && state.newest_deposit_height(&plan.sweep).is_some_and(|at| state.may_be_unseen(at))
}

fn deposits(plan: &SweepPlan) -> impl Iterator<Item = OutPoint> {
    plan.sweep.deposits.iter().map(|deposit| deposit.coin.outpoint)
}

#[cfg(test)]
mod tests {
    use quay_state::bridge::{BridgeAction, Member};
    use testkit::world::{By, World, coins};
    use tx_graph::{Coin, OperatorId};

    use super::*;

    fn noted_plan(grace: &mut LagGrace, world: &World, deposit: Coin) -> Arc<SweepPlan> {
        grace.note(&world.state);
        world.state.plans.get(&world.plan_of(deposit)).unwrap().clone()
    }

    #[test]
    fn pretenders_that_take_turns_hold_a_deposit_up_no_longer_than_one() {
        let (mut world, mut grace) = (World::new(), LagGrace::default());
        world.open().unwrap();
        let [deposit] = world.deposit([coins(2)]);
        let first = noted_plan(&mut grace, &world, deposit);
        let end_ms = first.ordered_ms + world.state.settings().signing_ms / 3;

        world.time_ms += 1_000;
        world.strike(first.coordinator.0, &[Member::Operator(OperatorId(0))]);
        let second = noted_plan(&mut grace, &world, deposit);
        assert!(second.ordered_ms > first.ordered_ms);
        for plan in [first, second] {
            assert!(grace.lasts(&world.state, &plan, end_ms));
            assert!(!grace.lasts(&world.state, &plan, end_ms + 1));
        }
    }

    const LAST: Member = Member::Operator(OperatorId(3));

    fn is_excused(grace: &mut LagGrace, world: &World, deposit: Coin, refusal: &Refusal) -> bool {
        let plan = noted_plan(grace, world, deposit);
        let late_ms = plan.ordered_ms + world.state.settings().signing_ms / 2;
        grace.excuses((&world.state, &world.view, late_ms), &plan, LAST, refusal)
    }

    #[test]
    #[should_panic(expected = "it is listed within the deposit's own block")] // Known issue U36.
    fn a_signer_that_is_one_block_behind_is_never_listed() {
        let (mut world, mut grace) = (World::new(), LagGrace::default());
        world.open().unwrap();
        let [deposit] = world.deposit([coins(2)]);
        let is_excused = is_excused(&mut grace, &world, deposit, &Refusal::Lagging);
        assert!(is_excused, "it is listed within the deposit's own block");
    }

    #[test]
    fn only_the_last_operator_is_awaited_for_as_long_as_it_may_lack_the_deposit() {
        for away in [2, 3] {
            let (mut world, mut grace) = (World::new(), LagGrace::default());
            world.open().unwrap();
            let members = Vec::from_iter((0..away).map(|id| Member::Operator(OperatorId(id))));
            world.list(0, &members);
            let [deposit] = world.deposit([coins(2)]);
            for expected in [away == 3, away == 3, false] {
                assert_eq!(is_excused(&mut grace, &world, deposit, &Refusal::Lagging), expected);
                world.mine(1);
            }
        }
    }

    #[test]
    fn a_signer_may_have_seen_an_earlier_sweep_mined_two_blocks_before_its_coordinator() {
        let (mut world, mut grace) = (World::new(), LagGrace::default());
        world.open().unwrap();
        let [deposit] = world.deposit([coins(2)]);
        let (plan, spent) = (world.plan_of(deposit), Refusal::NoDeposit(deposit.outpoint));
        assert!(!is_excused(&mut grace, &world, deposit, &spent), "it has had no Sweep");
        world.sign_plan(plan);
        world.ask(By::Sequencer(0), BridgeAction::SweepSent { plan }).unwrap();
        grace.note(&world.state);
        world.mine(2);
        for expected in [true, true, false] {
            assert_eq!(is_excused(&mut grace, &world, deposit, &spent), expected);
            world.mine(1);
        }
    }
}
