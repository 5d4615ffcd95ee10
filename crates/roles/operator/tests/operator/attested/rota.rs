//! Who executes every block, and who steps in.

use quay_state::{
    Forge,
    bridge::{BridgeAction, Member},
};
use testkit::world::{By, World};
use tx_graph::OperatorId;

use super::{
    light::light,
    node::{Node, attest, attest_afresh, world},
};

/// One operator of the second group, and one of the third.
fn reserves(world: &mut World) -> [Node; 2] {
    let mut nodes = [3, 7].map(|id| light(world, id));
    nodes.iter_mut().for_each(|node| node.follow(world));
    nodes
}

fn want_full(world: &World, nodes: &mut [Node; 2]) -> [bool; 2] {
    nodes.each_mut().map(|node| {
        node.follow(world);
        node.trust.wants_full()
    })
}

fn ask(world: &mut World) {
    world.ask(By::Operator(0), BridgeAction::AskForAttestation).unwrap();
}

#[test]
fn every_operator_is_full_until_the_first_attestation_and_then_three() {
    let mut world = world(0);
    let count =
        |world: &World| (0..8).filter(|id| Node::new(world, *id).trust.wants_full()).count();
    assert_eq!(count(&world), 8);
    attest_afresh(&mut world, 0);
    assert_eq!(count(&world), 3);
}

#[test]
fn those_on_duty_ask_for_the_first_attestation_before_keelchain_has_made_a_block() {
    let mut world = world(0);
    let asks = |world: &World| {
        [2, 3].map(|id| {
            Node::new(world, id).request(world, 0) == Some(BridgeAction::AskForAttestation)
        })
    };
    assert_eq!(asks(&world), [true, false]);
    attest_afresh(&mut world, 0);
    assert_eq!(asks(&world), [false; 2]);
}

#[test]
fn one_that_comes_back_keeps_its_whole_state_while_quay_still_lists_it() {
    let mut world = world(0);
    attest_afresh(&mut world, 0);
    world.make_unavailable(&[1, 7].map(|id| Member::Operator(OperatorId(id))));
    world.mine(2);
    assert!(!world.state.is_on_attestation_duty(OperatorId(1)));
    assert!(Node::new(&world, 1).trust.wants_full());

    let mut was_light = light(&mut world, 7);
    was_light.follow(&world);
    assert!(!was_light.trust.wants_full());
}

#[test]
fn those_on_duty_attest_at_once_and_the_rest_a_second_later() {
    let mut world = world(0);
    let [mut on_duty, mut off_duty] = [2, 3].map(|id| Node::new(&world, id));
    ask(&mut world);
    assert!(on_duty.request(&world, 0).is_some());
    assert!(off_duty.request(&world, 999).is_none() && off_duty.request(&world, 1).is_some());
}

#[test]
fn the_next_three_step_in_after_three_blocks_and_everyone_after_six() {
    let mut world = world(0);
    let mut nodes = reserves(&mut world);
    ask(&mut world);
    for block in 0..8 {
        assert_eq!(want_full(&world, &mut nodes), [block >= 3, block >= 6], "block {block}");
        world.mine(1);
    }
}

#[test]
fn they_step_in_before_a_busy_quay_drops_the_attested_block() {
    let mut world = world(0);
    let mut nodes = reserves(&mut world);
    for (mib, expected) in [(900, [false; 2]), (1_100, [true, false]), (4_200, [true; 2])] {
        world.state.body_bytes.insert((), mib << 20);
        world.pass();
        assert_eq!(want_full(&world, &mut nodes), expected, "it waits until the blocks are gone");
    }
}

#[test]
fn neither_an_idle_quay_nor_a_stall_makes_anyone_step_in() {
    let mut world = world(0);
    let mut nodes = reserves(&mut world);
    for _ in 0..12 {
        world.mine(1);
        assert_eq!(want_full(&world, &mut nodes), [false; 2]);
    }
    ask(&mut world);
    for _ in 0..12 {
        assert_eq!(want_full(&world, &mut nodes), [false; 2], "a stall made it full");
        world.keelchain.mine(world.time_ms);
        world.follow();
    }
    while world.state.tip() < world.view.tip().unwrap().height {
        world.pass();
        assert_eq!(want_full(&world, &mut nodes), [false; 2], "a stall made it full");
    }
}

#[test]
fn one_that_has_stepped_in_stays_until_others_have_attested_in_ten_blocks() {
    let mut world = world(0);
    let mut nodes = reserves(&mut world);
    ask(&mut world);
    while want_full(&world, &mut nodes) != [true; 2] {
        world.mine(1);
    }
    nodes.iter_mut().for_each(|node| node.replica.is_light = false);
    attest(&mut world, 7);
    for _ in 0..20 {
        world.mine(1);
        assert_eq!(want_full(&world, &mut nodes), [true; 2]);
    }
    for block in 1..=10 {
        world.mine(1);
        for _ in 0..3 {
            attest_afresh(&mut world, 0);
            assert_eq!(want_full(&world, &mut nodes), [block < 9, block < 10], "block {block}");
        }
    }
}
