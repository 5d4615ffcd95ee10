//! Bursts of deposits, while one operator has imaginary stake outputs and others may have none.
//! Only with the veto on does a deposit wait for them.

use quay_state::{
    Forge,
    bridge::{BridgeAction, Member, Settings, SweepPlanId},
};
use testkit::world::{By, World, coins};
use tx_graph::{Claimant, OperatorId, StakeTree, output::DepositOutput};

const HONEST: Claimant = Claimant::Operator(OperatorId(0));
/// The test world's 16 stake outputs less the three that its lots have.
const STOCK: u64 = 13;
const VETO_OFF: u16 = 0;
const VETO_ON: u16 = 1;
const LEAD_BLOCKS: u16 = 18;

/// Quay asks for no proof of a tree, so these needn't be on Keelchain.
fn add_stake_outputs(world: &mut World, operator: u16, count: u32) {
    let root = world.fund(world.user_script(), coins(1)).outpoint;
    let owner = Claimant::Operator(OperatorId(operator));
    let tree = StakeTree { owner, root, stake_size: world.state.stake_size(), count };
    world.ask(By::Operator(operator), BridgeAction::AddStakeOutputs(tree)).unwrap();
}

/// What an honest operator does, if it has the coins.
fn restock(world: &mut World) {
    let short =
        world.state.stake_outputs_wanted().saturating_sub(world.state.stake_outputs_left(HONEST));
    if short > 0 {
        add_stake_outputs(world, 0, short.max(12) as u32);
    }
}

fn lots_closed_to_the_honest(world: &World) -> usize {
    world.state.lots.iter().filter(|(_, lot)| !lot.stake_outputs.contains_key(&HONEST)).count()
}

/// Waits until the deposit has a plan, sweeps it, and returns how many blocks it waited.
fn sweep_when_planned(world: &mut World, deposit: tx_graph::Coin) -> u32 {
    while world.row(deposit).plans.is_empty() {
        restock(world);
        assert!(world.state.tip().since(world.row(deposit).mined.unwrap()) < 36);
        if world.row(deposit).plans.is_empty() {
            world.mine(1);
        }
    }
    world.sweep(deposit);
    world.state.tip().since(world.row(deposit).mined.unwrap())
}

/// Operators 1 and 3 never restock, and operator 2 has stake outputs without end.
fn with_cheats(veto_operators: u16) -> World {
    let mut world = World::of(testkit::Cast::new(4, 4, veto_operators).unwrap(), |_| {});
    world.donate(768);
    world.open().unwrap();
    add_stake_outputs(&mut world, 2, 1_000);
    world.mine(LEAD_BLOCKS);
    world
}

#[test]
fn a_burst_larger_than_an_operators_stock_waits_until_it_could_restock() {
    let mut world = with_cheats(VETO_ON);
    let [burst] = world.deposit([coins(500 * (STOCK + 2))]);
    let waited_blocks = sweep_when_planned(&mut world, burst);
    world.mine(6);
    assert_eq!(lots_closed_to_the_honest(&world,), 0);
    assert_eq!((waited_blocks, world.state.lots.len()), (LEAD_BLOCKS.into(), 3 + 15));
}

#[test]
fn a_burst_waits_no_longer_than_it_takes_everyone_to_restock() {
    let mut world = with_cheats(VETO_ON);
    let [burst] = world.deposit([coins(500 * (STOCK + 2))]);
    [0, 1, 3].into_iter().for_each(|operator| add_stake_outputs(&mut world, operator, 12));
    assert_eq!(sweep_when_planned(&mut world, burst), 4);
    assert_eq!(lots_closed_to_the_honest(&world,), 0);
}

#[test]
fn with_the_veto_off_no_burst_waits_though_no_operator_has_stake_outputs() {
    let mut world = World::new();
    world.donate(768);
    world.open().unwrap();
    for _ in 0..3 {
        let [burst] = world.deposit([coins(500 * (STOCK + 2))]);
        assert!(!world.row(burst).plans.is_empty());
        world.sweep(burst);
    }
    world.mine(6);
    assert_eq!(world.state.lots.len(), 3 + 3 * 15);
    for (_, lot) in world.state.lots.iter() {
        assert!(world.state.is_open_to(lot, OperatorId(0)) && lot.is_free_for(Claimant::Quay));
    }
}

#[test]
fn a_deposit_behind_a_burst_waits_no_longer_than_the_burst() {
    let mut world = with_cheats(VETO_ON);
    let [burst] = world.deposit([coins(500 * (STOCK + 2))]);
    let [other] = world.deposit([coins(400)]);
    sweep_when_planned(&mut world, burst);
    assert!(!world.row(other).plans.is_empty());
}

/// Everyone has stake outputs for the later deposit, which needs more than the reserve of 8.
#[test]
fn nor_does_a_later_deposit_make_it_start_its_wait_again() {
    let mut world = with_cheats(VETO_ON);
    let [burst] = world.deposit([coins(500 * (STOCK + 2))]);
    restock(&mut world);
    world.mine(9);
    let [later] = world.deposit([coins(500 * 10)]);
    assert_eq!(sweep_when_planned(&mut world, burst), u32::from(LEAD_BLOCKS));
    assert!(sweep_when_planned(&mut world, later) < 2 * u32::from(LEAD_BLOCKS));
    assert_eq!(lots_closed_to_the_honest(&world), 0);
}

/// A burst waits, and a second deposit uses up the reserve. Then come `later` deposits, a block apart.
/// Returns how many blocks the burst waited.
fn blocks_that_a_burst_waits_before(later: &[bitcoin::Amount]) -> u32 {
    let mut world = with_cheats(VETO_ON);
    let [burst] = world.deposit([coins(500 * (STOCK + 2))]);
    restock(&mut world);
    world.mine(5);
    for value in [coins(500 * 8)].iter().chain(later) {
        let [deposit] = world.deposit([*value]);
        if !world.row(deposit).plans.is_empty() {
            world.sweep(deposit);
        }
    }
    sweep_when_planned(&mut world, burst)
}

#[test]
fn control_a_burst_keeps_its_turn_while_it_alone_waits() {
    assert_eq!(blocks_that_a_burst_waits_before(&[coins(400)]), u32::from(LEAD_BLOCKS));
}

#[test]
fn a_burst_keeps_its_turn_while_another_waits_too() {
    let waited_blocks = blocks_that_a_burst_waits_before(&[coins(500 * 9), coins(400)]);
    assert_eq!(waited_blocks, u32::from(LEAD_BLOCKS), "its wait began again");
}

/// The price that the obvious cure would have had.
#[test]
fn operators_with_no_seeds_do_not_delay_steady_traffic() {
    let mut world = with_cheats(VETO_ON);
    for _ in 0..3 * STOCK {
        let [deposit] = world.deposit([coins(400)]);
        assert_eq!(sweep_when_planned(&mut world, deposit), 0);
        world.mine(1);
        restock(&mut world);
    }
    assert_eq!(world.state.stake_outputs_left(Claimant::Operator(OperatorId(1))), 0);
    assert_eq!(lots_closed_to_the_honest(&world,), 0);
}

/// The designed peak's 500 deposits and 600 coins a block, from a standing start.
#[test]
fn no_deposit_waits_for_seeds_at_the_peak_though_two_operators_have_none() {
    let mut world = World::with(|settings| {
        settings.stake_stock_min = Settings::new(settings.params.clone()).stake_stock_min;
    });
    world.donate(192);
    world.open().unwrap();
    add_stake_outputs(&mut world, 2, 1_000);
    restock(&mut world);
    for operator in [1, 3] {
        world.state.stake_stocks.remove(&Claimant::Operator(OperatorId(operator)));
    }
    world.mine(LEAD_BLOCKS);
    let deposit = DepositOutput::new(&world.cast.context, &world.terms()).holding(coins(6) / 5);
    for block in 0..2 * LEAD_BLOCKS + 4 {
        world.keelchain.faucet(&vec![deposit.clone(); 500]).unwrap();
        let first = world.state.counters.get(&()).unwrap().plans;
        restock(&mut world);
        if world.state.counters.get(&()).unwrap().plans == first {
            world.mine(1);
        }
        assert!(world.state.unplanned.is_empty(), "deposits wait in block {block}");
        for plan in first..world.state.counters.get(&()).unwrap().plans {
            let sweep = world.sign_plan(SweepPlanId(plan));
            world.send(&sweep);
        }
    }
    assert_eq!(world.state.counters.get(&()).unwrap().lots, 3 + 2 * 40);
    assert_eq!(lots_closed_to_the_honest(&world,), 0);
}

#[test]
fn a_second_burst_of_the_same_size_does_not_wait() {
    let mut world = with_cheats(VETO_ON);
    for expected_blocks in [LEAD_BLOCKS.into(), 0, 0] {
        let [burst] = world.deposit([coins(500 * (STOCK + 2))]);
        assert_eq!(sweep_when_planned(&mut world, burst), expected_blocks);
        for _ in 0..2 * LEAD_BLOCKS {
            world.mine(1);
            restock(&mut world);
        }
    }
    assert_eq!(lots_closed_to_the_honest(&world,), 0);
}

/// With no signer that has the stake outputs, only what Quay wants tells operators that the
/// deposit is there.
#[test]
fn a_deposit_that_needs_more_seeds_than_anyone_has_is_swept() {
    let mut world = World::of(testkit::Cast::new(4, 4, VETO_ON).unwrap(), |_| {});
    world.open().unwrap();
    let [burst] = world.deposit([coins(500 * (STOCK + 2))]);
    sweep_when_planned(&mut world, burst);
    assert_eq!(lots_closed_to_the_honest(&world,), 0);
}

/// Quay can't tell an operator with no coins from one that is stalling, so it makes the lots without
/// it. It can be repaid from them all the same.
#[test]
fn an_operator_that_does_not_heed_a_notice_is_left_out() {
    let mut world = with_cheats(VETO_OFF);
    let [burst] = world.deposit([coins(500 * (STOCK + 2))]);
    world.mine(LEAD_BLOCKS);
    world.sweep(burst);
    assert_eq!(lots_closed_to_the_honest(&world,), 2);
    world.mine(6);
    let lots = world.state.lots.iter().filter(|(_, lot)| !lot.stake_outputs.contains_key(&HONEST));
    for id in Vec::from_iter(lots.map(|(id, _)| *id)) {
        let receipts = [world.earn(0, coins(250)), world.earn(0, coins(250))];
        let redeem = world.redeem(0, id, &receipts).unwrap();
        world.send(&redeem);
        world.mine(6);
    }
    assert_eq!(lots_closed_to_the_honest(&world), 0);
    assert!(world.state.alarms.is_empty());
}

/// The cause of simulated seed 15118. The spoiled plan takes most of the honest operator's stock.
#[test]
fn a_spoiled_plans_seeds_count_for_the_next_plan_of_its_deposit() {
    let mut world = with_cheats(VETO_OFF);
    let [burst] = world.deposit([coins(500 * (STOCK - 2))]);
    let spoiled = world.plan_of(burst);
    let members = Vec::from_iter((1..4).map(|id| Member::Operator(OperatorId(id))));
    for sequencer in 0..2 {
        world.list(sequencer, &members);
    }
    world.mine(1);
    assert!(world.row(burst).plans.iter().any(|plan| *plan != spoiled), "it has no new plan");
    world.sweep(burst);
    assert_eq!(lots_closed_to_the_honest(&world), 0);
}
