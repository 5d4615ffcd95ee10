//! When Quay asks for an attestation, and which it takes.

use quay_state::{
    Action, Body, Digest, Forge,
    bridge::{BridgeAction, BridgeRefusal, LotId, Restart},
};
use testkit::world::{By, World, coins};
use tx_graph::OperatorId;

/// `operator`'s signature on the target, or on what `change` makes of it.
fn attestation(
    world: &World,
    operator: u16,
    change: fn(&mut quay_state::bridge::AttestationTarget),
) -> BridgeAction {
    let own_digest = Digest::of("world", &(world.height().0 + 1));
    let mut target = world.state.attestation_target(own_digest).unwrap();
    change(&mut target);
    let keypair = world.cast.operators[usize::from(operator)];
    let signature = target.sign(world.state.latest_roster_version(), &keypair);
    BridgeAction::Attest { height: target.height, signature }
}

/// Attests until Quay has no target.
fn settle(world: &mut World) {
    while world.state.target_height().is_some() {
        world.ask(By::Operator(1), attestation(world, 1, |_| {})).unwrap();
    }
}

fn attested_world() -> World {
    let mut world = World::new();
    world.mine(1);
    settle(&mut world);
    assert!(world.state.attestation.contains(&()));
    world
}

fn transfer(world: &mut World) {
    let (fee, action) =
        (world.state.rules().fee, Action::transfer(By::Stranger.key().id(), coins(1)));
    assert!(world.request(By::User, fee, action).is_accepted());
}

#[test]
fn an_attestation_is_no_activity_so_an_idle_quay_stays_idle() {
    let mut world = attested_world();
    for _ in 0..10 {
        assert_eq!(world.execute(Body::default()).writes.iter().len(), 0);
        world.mine(1);
        assert_eq!(world.state.target_height(), None);
    }
}

#[test]
fn activity_is_attested_at_the_next_keelchain_block_and_transfers_seldom_write_the_row() {
    let mut world = attested_world();
    transfer(&mut world);
    let row = world.state.attesting.get(&()).cloned();
    transfer(&mut world);
    assert_eq!((world.state.attesting.get(&()), world.state.target_height()), (row.as_ref(), None));
    world.mine(1);
    assert_eq!(world.state.target_height(), Some(world.height()));
}

/// A sequencer that lost its disk can offer no checkpoint until a later block is attested.
#[test]
fn a_block_that_reports_a_restart_is_the_target_though_quay_is_idle() {
    let mut world = attested_world();
    let restart = Restart { height: world.height(), time_ms: world.time_ms };
    world.ask(By::Sequencer(0), BridgeAction::ReportRestart(restart)).unwrap();
    assert_eq!(world.state.target_height(), Some(world.height()));
    settle(&mut world);
    world.mine(1);
    assert_eq!(world.state.target_height(), None);
}

#[test]
fn a_block_that_approves_a_draw_is_the_target() {
    let mut world = attested_world();
    let receipt = world.earn(0, coins(11));
    settle(&mut world);
    let (_, claim) = world.claim(0, LotId(0));
    let release = world.release(0, LotId(0), &[receipt]).unwrap();
    assert_eq!(world.state.target_height(), Some(world.height()));

    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(5);
    settle(&mut world);
    world.mine(1);
    assert_eq!(world.state.target_height(), Some(world.height()), "the claim is released");
}

#[test]
fn a_target_waits_for_its_attestation_and_what_came_meanwhile_is_next() {
    let mut world = attested_world();
    world.ask(By::Operator(0), BridgeAction::AskForAttestation).unwrap();
    let (first, slow) = (world.height(), attestation(&world, 1, |_| {}));
    let late = attestation(&world, 2, |_| {});
    for _ in 0..100 {
        world.ask(By::Operator(0), BridgeAction::AskForAttestation).unwrap();
    }
    world.ask(By::Operator(1), slow).unwrap();
    let second = world.height();
    world.ask(By::Operator(2), late).unwrap();
    assert_eq!((world.state.attested_height(), world.state.target_height()), (first, Some(second)));
    assert_eq!(world.state.attestation.get(&()).unwrap().operator, OperatorId(1));
}

#[test]
fn an_attestation_of_another_hash_or_by_another_key_is_refused() {
    let mut world = attested_world();
    let attested = world.state.attested_height();
    world.ask(By::Operator(0), BridgeAction::AskForAttestation).unwrap();
    let false_ones = [
        attestation(&world, 1, |target| target.bridge_log = Digest([1; 32])),
        attestation(&world, 1, |target| target.digest = Digest([1; 32])),
        attestation(&world, 2, |_| {}),
    ];
    for action in false_ones {
        let answer = world.ask(By::Operator(1), action);
        assert_eq!(answer, Err(BridgeRefusal::BadStatement), "Quay kept a false attestation");
    }
    let true_one = attestation(&world, 1, |_| {});
    assert_eq!(world.ask(By::Sequencer(0), true_one), Err(BridgeRefusal::NotAnOperator));
    assert_eq!(world.state.attested_height(), attested);
}

#[test]
fn an_ejected_operators_attestation_counts_for_nothing() {
    let mut world = attested_world();
    let (_, false_claim) = world.claim(2, LotId(0));
    world.mine_alone(&false_claim);
    world.mine(6);
    assert!(world.seat(2).ejected);
    settle(&mut world);
    let attested = world.state.attested_height();
    world.ask(By::Operator(0), BridgeAction::AskForAttestation).unwrap();
    assert_eq!(
        world.ask(By::Operator(2), attestation(&world, 2, |_| {})),
        Err(BridgeRefusal::NotSitting)
    );
    let relayed = attestation(&world, 2, |_| {});
    assert_eq!(world.ask(By::Operator(1), relayed), Err(BridgeRefusal::BadStatement));
    assert_eq!(world.state.attested_height(), attested);
}

/// The newcomer may be the only honest operator, and the leaver no longer counts.
#[test]
fn a_change_of_the_roster_replaces_the_target() {
    let mut world = attested_world();
    world.ask(By::Operator(0), BridgeAction::AskForAttestation).unwrap();
    let newcomer = world.join();
    world.leave(0).unwrap();
    assert_eq!(world.state.target_height(), Some(world.height()));
    let leavers = attestation(&world, 0, |_| {});
    assert_eq!(world.ask(By::Operator(0), leavers), Err(BridgeRefusal::NotSitting));
    world.ask(By::Operator(newcomer), attestation(&world, newcomer, |_| {})).unwrap();
}

#[test]
fn a_block_is_the_target_once_in_64_mib() {
    let mut world = attested_world();
    for (mib, is_target) in [(63, false), (64, true), (127, false), (128, true)] {
        world.state.body_bytes.insert((), mib << 20);
        world.pass();
        assert_eq!(world.state.target_height().is_some(), is_target, "{mib} MiB");
        settle(&mut world);
    }
}

#[test]
fn with_the_veto_on_quay_has_no_target_and_every_operator_is_full() {
    let mut world = World::of(testkit::Cast::new(4, 4, 1).unwrap(), |_| {});
    world.ask(By::Operator(0), BridgeAction::AskForAttestation).unwrap();
    transfer(&mut world);
    world.mine(1);
    assert!(world.state.target_height().is_none() && world.state.needs_every_operator_full());
}

#[test]
fn every_operator_is_full_for_an_upgrade_but_not_for_one_cheats_vote() {
    let mut world = attested_world();
    let version = world.state.upgrades().version + 1;
    for (by, are_full) in
        [(By::Operator(0), false), (By::Sequencer(0), false), (By::Sequencer(1), true)]
    {
        world.ask(by, BridgeAction::Signal { version }).unwrap();
        assert_eq!(world.state.needs_every_operator_full(), are_full);
    }
}

#[test]
fn three_are_on_duty_for_a_week_each_and_an_unavailable_one_is_skipped() {
    let mut world = World::of(testkit::Cast::new(8, 4, 0).unwrap(), |_| {});
    let on_duty = |world: &World| {
        Vec::from_iter((0..8).filter(|id| world.state.is_on_attestation_duty(OperatorId(*id))))
    };
    assert_eq!(on_duty(&world), [0, 1, 2]);
    let absent = [quay_state::bridge::Member::Operator(OperatorId(1))];
    for seat in 0..2 {
        world.list(seat, &absent);
    }
    world.mine(1);
    assert_eq!(on_duty(&world), [0, 1, 2], "a restart would take it off duty");
    world.mine(1);
    assert_eq!(on_duty(&world), [0, 2, 3]);
    world.state.keelchain.update(&(), |row| row.tip.height = params::KeelHeight(2 * 1_008));
    assert_eq!(on_duty(&world), [0, 6, 7]);
}

fn forty_operators() -> World {
    let lots = vec![testkit::world::coins(100); 5];
    let size = testkit::world::Size { lots, lanes: 3, stake_outputs: 16 };
    World::sized(testkit::Cast::new(40, 4, 0).unwrap(), |_| {}, &size)
}

#[test]
fn no_outage_of_a_third_of_the_roster_with_adjacent_ids_takes_all_who_are_on_duty() {
    let mut world = forty_operators();
    let mut weeks_on_duty = [0; 40];
    for week in 0..40 {
        world.state.keelchain.update(&(), |row| row.tip.height = params::KeelHeight(week * 1_008));
        let is_on_duty = |id: &u16| world.state.is_on_attestation_duty(OperatorId(*id));
        let on_duty = Vec::from_iter((0..40).filter(is_on_duty));
        assert!(on_duty.len() == 3 && on_duty[2] - on_duty[0] >= 14, "week {week}: {on_duty:?}");
        on_duty.into_iter().for_each(|id| weeks_on_duty[usize::from(id)] += 1);
    }
    assert_eq!(weeks_on_duty, [3; 40]);
}

#[test]
fn those_who_step_in_double_with_each_block_and_the_last_of_forty_waits_nine() {
    let mut world = forty_operators();
    let called = |world: &World, blocks| {
        (0..40).filter(|id| world.state.calls_on(OperatorId(*id), blocks)).count()
    };
    let counts = Vec::from_iter((0..10).map(|blocks| called(&world, blocks)));
    assert_eq!(counts, [3, 3, 3, 6, 6, 6, 9, 15, 27, 40]);

    let absent = [quay_state::bridge::Member::Operator(OperatorId(0))];
    world.make_unavailable(&absent);
    world.mine(2);
    assert_eq!([8, 9].map(|blocks| world.state.calls_on(OperatorId(0), blocks)), [false, true]);

    world.state.body_bytes.insert((), 4_200 << 20);
    world.pass();
    assert_eq!(called(&world, 0), 40, "the attested block's successors would be dropped");
}
