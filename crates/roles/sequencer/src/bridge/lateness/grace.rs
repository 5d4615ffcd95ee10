//! How long a Sweep plan waits for a signer whose Keelchain node lacks the plan's block.
//!
//! Lag can't be proved, so a cheat can plead it too. The wait is therefore bounded by Quay's own
//! clock and tip, and runs from the first plan that any of the deposits was in. If each plan began
//! it afresh, cheats could take turns to use it up, until the deposits timed out.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bitcoin::OutPoint;
use node_runtime::KEELCHAIN_LAG_BLOCKS_MAX;
use params::KeelHeight;
use quay_state::State;
use quay_state::bridge::{PlanStage, SweepPlan, SweepPlanId};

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

    /// Whether lag still excuses a signer of `plan`, at Quay's time `now_ms`.
    pub fn lasts(&self, state: &State, plan: &SweepPlan, now_ms: u64) -> bool {
        let earlier = deposits(plan).filter_map(|it| self.first_planned.get(&it).copied());
        let (since_ms, since) = earlier.min().unwrap_or((plan.ordered_ms, plan.ordered));
        state.tip().since(since) <= KEELCHAIN_LAG_BLOCKS_MAX
            && now_ms.saturating_sub(since_ms) <= state.settings().signing_ms / GRACES_PER_DEADLINE
    }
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
        let members = vec![Member::Operator(OperatorId(0))];
        world.ask(By::Sequencer(first.coordinator.0), BridgeAction::Accuse { members }).unwrap();
        let second = noted_plan(&mut grace, &world, deposit);
        assert!(second.ordered_ms > first.ordered_ms);
        for plan in [first, second] {
            assert!(grace.lasts(&world.state, &plan, end_ms));
            assert!(!grace.lasts(&world.state, &plan, end_ms + 1));
        }
    }
}
