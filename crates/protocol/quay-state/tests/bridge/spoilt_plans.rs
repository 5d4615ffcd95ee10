//! What cheats gain by making Sweep plans fail, with production's timeouts.

use std::collections::BTreeSet;

use params::Params;
use quay_state::bridge::{BridgeAction, Member, Settings};
use testkit::{
    Cast,
    world::{Size, World, coins},
};
use tx_graph::{Context, output::DepositOutput};

const BLOCK_MS: u64 = 600_000;
const TURN_MS: u64 = 30_000;
/// Twice what a coordinator takes to give up on a silent signer, since two accusers suspend it here
/// and four in production.
const SILENCE_MS: u64 = 2_200;

fn production_world(operators: u16) -> World {
    let mut cast = Cast::new(operators, 4, 0).unwrap();
    cast.context = Context::new(cast.context.roster().clone(), Params::production()).unwrap();
    let size = Size { lots: vec![coins(500)], lanes: 3, stake_outputs: 256 };
    let mut world = World::sized(cast, |it| *it = Settings::new(Params::production()), &size);
    world.open().unwrap();
    world
}

#[test]
fn thirty_nine_signers_that_are_silent_in_turn_cost_a_deposit_no_block() {
    let mut world = production_world(40);
    let [deposit] = world.deposit([coins(1) / 100]);
    let mined_ms = world.time_ms;
    loop {
        let plan = world.state.plans.get(&world.plan_of(deposit)).unwrap().clone();
        let Some(cheat) = plan.signers.operators.get(1) else { break };
        world.time_ms += SILENCE_MS;
        world.proposer.0 = (world.time_ms / TURN_MS % 4) as u8;
        world.list(plan.coordinator.0, &[Member::Operator(*cheat)]);
        assert!(world.time_ms < mined_ms + BLOCK_MS, "the next block has no Sweep");
    }
    world.sweep(deposit);
}

/// Each pool that starts with another deposit takes stake outputs of its own.
#[test]
fn a_pool_of_least_deposits_that_keeps_failing_splits_off_one_pool_a_block() {
    let mut world = production_world(4);
    world.join();
    let least = world.state.settings().deposit_min;
    let payment = DepositOutput::new(world.state.founding_context(), &world.terms()).holding(least);
    world.keelchain.faucet(&vec![payment; 128]).unwrap();
    let mut pools = Vec::new();
    for _ in 0..100 {
        world.mine(1);
        while let Some(plan) = { world.state.signing_plans().next() } {
            let coordinator = world.holder(world.state.plans.get(&plan).unwrap().coordinator);
            let _never_mined = world.sign_plan(plan);
            world.ask(coordinator, BridgeAction::SweepSent { plan }).unwrap();
        }
        let firsts = world.state.plans.iter().map(|(_, plan)| plan.sweep.deposits[0].coin);
        pools.push(BTreeSet::from_iter(firsts).len());
    }
    assert!(pools.windows(2).all(|pair| pair[1] <= pair[0] + 1) && pools[99] > 16, "{pools:?}");
}
