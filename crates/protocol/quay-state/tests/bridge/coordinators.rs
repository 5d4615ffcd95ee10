//! Coordinators that sit on their Sweep plans, with production's turns and deadlines. A cheat leads
//! every fourth turn, as when three of twelve are evenly spaced, and one sequencer plays all three.

use quay_state::{
    SequencerIndex,
    bridge::{BridgeAction, Member, Settings},
};
use testkit::world::{By, World, coins};
use tx_graph::{Coin, OperatorId};

const TURN_MS: u64 = 30_000;
const CHEAT: SequencerIndex = SequencerIndex(0);

fn opened() -> World {
    let mut world = World::with(|it| it.signing_ms = Settings::least_signing_ms(12, TURN_MS));
    world.open().unwrap();
    world
}

fn coordinator(world: &World, deposit: Coin) -> SequencerIndex {
    world.state.plans.get(&world.plan_of(deposit)).unwrap().coordinator
}

fn accuse(world: &mut World, by: SequencerIndex, operator: u16) {
    let members = vec![Member::Operator(OperatorId(operator))];
    world.ask(By::Sequencer(by.0), BridgeAction::Accuse { members }).unwrap();
}

/// The cheat waits out the honest leaders' turns, and then ends its plan by an accusation.
fn sit_until_a_cheat_leads(world: &mut World, scapegoat: u16) {
    for honest in 1..4 {
        world.proposer = SequencerIndex(honest);
        world.time_ms += TURN_MS;
        world.pass();
    }
    world.proposer = CHEAT;
    accuse(world, CHEAT, scapegoat);
}

#[test]
fn a_coordinator_cant_keep_a_deposit_by_giving_up_its_plan_whenever_a_cheat_leads() {
    let mut generous = World::with(|it| it.signing_ms = 20 * TURN_MS);
    generous.open().unwrap();
    for mut world in [opened(), generous] {
        let [deposit] = world.deposit([coins(2)]);
        assert_eq!(coordinator(&world, deposit), CHEAT);
        sit_until_a_cheat_leads(&mut world, 0);
        assert_ne!(coordinator(&world, deposit), CHEAT);
    }
}

#[test]
fn nor_once_every_honest_coordinator_has_been_made_to_fail() {
    let mut world = opened();
    world.proposer = SequencerIndex(1);
    let [deposit] = world.deposit([coins(2)]);
    for honest in 1..4 {
        assert_eq!(coordinator(&world, deposit), SequencerIndex(honest));
        world.time_ms += world.state.settings().signing_ms;
        world.pass();
    }
    world.mine(1);
    assert_eq!(coordinator(&world, deposit), CHEAT);
    sit_until_a_cheat_leads(&mut world, 0);
    assert_ne!(coordinator(&world, deposit), CHEAT);
}

#[test]
fn a_coordinator_that_names_a_spoiler_promptly_keeps_the_deposit() {
    let mut world = opened();
    world.proposer = SequencerIndex(1);
    let [deposit] = world.deposit([coins(2)]);
    for spoiler in 0..3 {
        world.time_ms += 4_000;
        accuse(&mut world, SequencerIndex(1), spoiler);
        assert_eq!(coordinator(&world, deposit), SequencerIndex(1));
    }
}

/// The cause of simulated seeds 43482 and 53560.
#[test]
fn a_plan_of_many_lots_gets_more_time_only_as_its_graphs_are_stored() {
    let mut world = opened();
    let [burst] = world.deposit([coins(500 * 4)]);
    let (plan, signing_ms) = (world.plan_of(burst), world.state.settings().signing_ms);
    let is_open_after = |mut world: World, waited_ms| {
        world.time_ms += waited_ms;
        world.pass();
        world.state.open_plans.contains(&plan)
    };
    assert!(!is_open_after(world.clone(), signing_ms));
    world.sign_plan(plan);
    assert!(is_open_after(world.clone(), signing_ms + signing_ms / 4));
    assert!(!is_open_after(world, signing_ms + signing_ms / 2));
}

#[test]
fn a_deposit_whose_plan_lapses_keeps_its_place_ahead_of_newer_ones() {
    let mut world = World::with(|it| it.deposits_per_sweep = 1);
    world.open().unwrap();
    let half_ms = world.state.settings().signing_ms / 2;
    let [oldest] = world.deposit([coins(2)]);
    world.time_ms += half_ms;
    world.deposit([coins(2); 4]);
    world.time_ms += half_ms;
    world.pass();
    let newer = world.state.signing_plans().count();
    assert!(!world.row(oldest).plans.is_empty(), "it has no plan, and {newer} newer deposits do");
    let first = world.state.signing_plans().min_by_key(|id| world.state.signing_place(*id));
    assert_eq!(first, Some(world.plan_of(oldest)));
}

#[test]
fn while_every_plan_lapses_the_window_narrows_to_the_oldest_deposits() {
    let mut world = World::with(|it| it.deposits_per_sweep = 1);
    world.open().unwrap();
    let step_ms = world.state.settings().signing_ms / 10;
    let deposits = [(); 8].map(|()| {
        world.time_ms += step_ms;
        world.deposit([coins(2)])[0]
    });
    for _ in 0..40 {
        world.time_ms += step_ms;
        world.pass();
        assert!(!world.row(deposits[0]).plans.is_empty());
    }
    assert_eq!(deposits.map(|it| world.row(it).plans.len()), [1, 1, 1, 0, 0, 0, 0, 0]);
}

#[test]
#[should_panic(expected = "the older deposit begins again")] // Known issue R13.
fn an_older_deposit_is_swept_first_though_its_coordinators_accuse_signers() {
    let mut world = opened();
    let [older] = world.deposit([coins(2)]);
    world.proposer = SequencerIndex(1);
    let [newer] = world.deposit([coins(2)]);
    let plans = [older, newer].map(|it| world.plan_of(it));
    let members = vec![Member::Operator(OperatorId(3))];
    world.ask(By::Sequencer(0), BridgeAction::Accuse { members }).unwrap();
    let goes_on = plans.map(|id| world.state.open_plans.contains(&id));
    assert!(goes_on != [false, true], "the older deposit begins again, while the newer goes on");
}
