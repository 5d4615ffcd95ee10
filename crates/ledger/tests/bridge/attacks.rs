//! Attacks from `journal/security-review.md`. Each stays within the trust assumptions.

use graph::{Claimant, OperatorId};

use crate::{
    moves::RATE,
    world::{World, coins},
};

const THIEF: OperatorId = OperatorId(2);

impl World {
    fn let_plans_lapse(&mut self) {
        self.time_ms += 60_000;
        self.mine(1);
    }
}

/// The coordinator has a graph signed but keeps it from Quay, so no watcher has its Challenges.
#[test]
fn a_graph_that_was_signed_and_never_stored_takes_nothing_from_the_next_plan() {
    let mut world = World::new();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(400)]);
    let plan = world.state.plans.get(&world.plan_of(deposit)).unwrap().clone();
    let lot = world.state.lots.get(&plan.lots[0]).unwrap().clone();
    let (covenant, graph) =
        (world.state.covenant(&plan.signers).unwrap(), world.state.lot_graph(&lot).unwrap());
    let kept = world.cast.sign_graph(&covenant, &graph).unwrap().claims[&THIEF];
    let (graph, claim) = world.claim(THIEF.0, plan.lots[0]);

    world.let_plans_lapse();
    world.sweep(deposit);
    world.mine(6);
    world.mine_alone(&claim);
    world.mine(35);
    let take = graph.take(&kept, &world.user_script(), RATE).unwrap();
    let take = world.signed(take, THIEF.0).finish().unwrap();
    assert!(world.keelchain.submit(take).is_err(), "the thief took {}", lot.output.value);
}

/// Once the fee has reached its ceiling, nothing else tells one plan's Sweep from the next's.
#[test]
fn the_graph_that_quay_keeps_is_that_of_the_plan_whose_sweep_was_signed() {
    let mut world = World::new();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(2)]);
    for _ in 0..5 {
        world.sign_plan(world.plan_of(deposit));
        world.let_plans_lapse();
    }
    let signed = world.state.plans.get(&world.plan_of(deposit)).unwrap().lots[0];
    world.sweep(deposit);
    world.mine(6);
    assert!(world.state.lots.get(&signed).is_some_and(|it| it.is_free_for(Claimant::Quay)));
}
