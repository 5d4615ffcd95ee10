//! Coordinators that sit on their Sweep plans, with production's turns and deadlines. A cheat leads
//! every fourth turn, as when three of twelve are evenly spaced, and one sequencer plays all three.

use quay_state::{
    Forge, SequencerIndex,
    bridge::{Member, Settings},
};
use testkit::Cast;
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

fn list(world: &mut World, by: SequencerIndex, operator: u16) {
    world.list(by.0, &[Member::Operator(OperatorId(operator))]);
}

/// The cheat waits out the honest leaders' turns, and then ends its plan by listing a signer.
fn sit_until_a_cheat_leads(world: &mut World, scapegoat: u16) {
    for honest in 1..4 {
        world.proposer = SequencerIndex(honest);
        world.time_ms += TURN_MS;
        world.pass();
    }
    world.proposer = CHEAT;
    list(world, CHEAT, scapegoat);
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
        list(&mut world, SequencerIndex(1), spoiler);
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

/// Twelve sequencers, so that it takes four to make a member unavailable. Operator 0 is, so plans have
/// substitutes, and the last three sequencers have failed before.
fn with_twelve() -> World {
    let mut world = World::of(Cast::new(4, 12, 0).unwrap().with_frost().unwrap(), |_| {});
    let twelve = (0..12).map(|seat| By::Sequencer(seat).key().id()).collect();
    world.state.rules.update(&(), |rules| rules.sequencers = twelve);
    for spare in (9..12).map(SequencerIndex).map(Member::Sequencer) {
        (0..4).for_each(|seat| world.amend_list(seat, |list| _ = list.struck.insert(spare)));
    }
    world.open().unwrap();
    (0..4).for_each(|seat| list(&mut world, SequencerIndex(seat), 0));
    world
}

/// Three signers are absent. In each round, a plan that needs none of them is signed, and the
/// coordinator of any other lists one. The lead moves on with each listing. Some sequencers
/// list one already, so a newer deposit may begin with a better coordinator.
#[test]
fn an_older_deposit_falls_one_plan_behind_at_most_though_coordinators_accuse_different_signers() {
    let operator = |id| Member::Operator(OperatorId(id));
    let absent = [operator(2), operator(3), Member::Sequencer(SequencerIndex(8))];
    for (first_leader, stride) in (1..8).flat_map(|first| [(first, 1), (first, 3)]) {
        let mut world = with_twelve();
        let [older] = world.deposit([coins(2)]);
        for (member, listers) in absent.into_iter().zip([[1, 2], [1, 3], [2, 3]]) {
            for seat in listers {
                world.list(seat, &[member]);
            }
        }
        world.proposer = SequencerIndex(first_leader);
        let [newer] = world.deposit([coins(2)]);
        let mut signed_in = [None; 2];
        for round in 0..12 {
            let plans = [older, newer].map(|it| world.state.plans.get(&world.plan_of(it)).cloned());
            for (plan, signed_in) in plans.into_iter().flatten().zip(&mut signed_in) {
                match plan.awaits().find(|it| absent.contains(it)) {
                    Some(member) if signed_in.is_none() => {
                        world.proposer = SequencerIndex((world.proposer.0 + stride) % 8);
                        world.list(plan.coordinator.0, &[member]);
                    }
                    _ => _ = signed_in.get_or_insert(round),
                }
            }
        }
        let [older, newer] = signed_in.map(Option::unwrap);
        assert!(older <= newer + 1, "the older is signed in round {older}, the newer in {newer}");
    }
}

/// Each coordinator lists `absent` if its plan needs that, and then the next sequencer leads. Returns
/// how many plans a deposit that has missed a block loses, and whether a new deposit's plan still asks
/// `absent`.
fn plans_lost_to(absent: Member) -> (u8, bool) {
    let mut world = with_twelve();
    let [older] = world.deposit([coins(2)]);
    world.mine(1);
    let needs_it = |world: &World, deposit| {
        world.state.plans.get(&world.plan_of(deposit)).unwrap().awaits().any(|it| it == absent)
    };
    let mut lost = 0;
    while needs_it(&world, older) {
        let by = coordinator(&world, older);
        lost += 1;
        world.proposer = SequencerIndex(lost);
        world.list(by.0, &[absent]);
    }
    let [newer] = world.deposit([coins(2)]);
    let is_asked = needs_it(&world, newer);
    world.sweep(older);
    (lost, is_asked)
}

#[test]
fn an_absent_signer_costs_a_late_deposit_one_plan_and_one_accuser_keeps_it_from_no_new_one() {
    assert_eq!(plans_lost_to(Member::Operator(OperatorId(3))), (1, true));
}

#[test]
fn so_does_an_absent_substitute_whose_spares_have_worse_records() {
    assert_eq!(plans_lost_to(Member::Sequencer(SequencerIndex(8))).0, 1);
}

#[test]
fn a_plan_whose_graphs_are_stored_outlives_an_operator_that_its_sweep_does_not_need() {
    let mut world = opened();
    list(&mut world, CHEAT, 0);
    let [deposit] = world.deposit([coins(2)]);
    let plan = world.plan_of(deposit);
    let path = world.state.plans.get(&plan).unwrap().sweep.deposits[0].path;
    assert_eq!(path, tx_graph::SweepPath::Rescue(OperatorId(1)));
    world.sign_plan(plan);
    list(&mut world, CHEAT, 3);
    assert!(world.plan_of(deposit) == plan, "its graph is signed again");
    list(&mut world, CHEAT, 1);
    assert_ne!(world.plan_of(deposit), plan, "it waits for its rescuer");
}

#[test]
fn a_stored_plan_that_every_operator_must_sign_ends_with_any_of_them() {
    let mut world = opened();
    let [deposit] = world.deposit([coins(2)]);
    let plan = world.plan_of(deposit);
    world.sign_plan(plan);
    list(&mut world, CHEAT, 3);
    assert_ne!(world.plan_of(deposit), plan);
}

#[test]
#[should_panic(expected = "its graph is begun again")] // Known issue U7.
fn a_plan_outlives_one_of_its_nine_substitutes_before_its_graph_is_stored() {
    let mut world = with_twelve();
    let [deposit] = world.deposit([coins(2)]);
    let (plan, by) = (world.plan_of(deposit), coordinator(&world, deposit));
    world.list(by.0, &[Member::Sequencer(SequencerIndex(8))]);
    assert!(world.plan_of(deposit) == plan, "its graph is begun again");
}
