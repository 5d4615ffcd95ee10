//! A light operator executes nothing, so it trusts only the very state that was attested.

use operator::TrustRecord;
use quay_state::{
    Digest, Forge,
    bridge::{BridgeAction, Offer},
};
use testkit::world::{By, World, coins};

use super::node::{Node, attest, attest_afresh, world};

pub fn light(world: &mut World, id: u16) -> Node {
    let mut node = Node::new(world, id);
    node.replica.is_light = true;
    attest_afresh(world, 0);
    node.follow(world);
    assert!(!node.trust.wants_full());
    node
}

#[test]
fn a_light_operator_trusts_the_attested_state_and_nothing_newer() {
    let mut world = world(0);
    let mut node = light(&mut world, 7);
    let credit = |node: &Node| node.trust.trusted().unwrap().receipts.len();
    world.earn(7, coins(50));
    assert_eq!(node.request(&world, 5_000), None, "it attests to what it never executed");
    assert_eq!(credit(&node), 0, "it trusts what nobody executed");
    attest_afresh(&mut world, 0);
    node.follow(&world);
    assert_eq!(credit(&node), 1);
    assert_eq!(node.trust.vetoers_state().bridge_log(), node.trust.trusted().unwrap().bridge_log());
}

/// Captors show the attester the true entries, and the light operator others, under the same headers.
#[test]
fn a_true_attestation_covers_no_forged_entry() {
    let mut world = world(0);
    let mut node = light(&mut world, 7);
    let trusted = |node: &Node| (node.trust.foothold(), node.trust.trusted().unwrap().bridge_log());
    let before = trusted(&node);
    attest_afresh(&mut world, 0);
    for played in world.played.iter_mut().flatten() {
        played.state.bridge_log.insert((), Digest([1; 32]));
    }
    node.follow(&world);
    assert_eq!(trusted(&node), before, "it trusts a forged entry");
}

/// A forged snapshot can hold any rows beside the attested hash, and say that it is the target.
#[test]
fn nor_a_snapshot_that_poses_as_the_attested_state() {
    let mut world = world(0);
    let mut node = light(&mut world, 7);
    world.earn(7, coins(50));
    attest_afresh(&mut world, 0);
    node.replica.later_snapshot = Some(Digest([1; 32]));
    node.follow(&world);
    assert!(node.trust.vetoers_state().receipts.is_empty(), "it trusts a forged snapshot");
}

#[test]
fn after_a_restart_it_asks_for_an_attestation_once_and_its_vetoer_reads_only_the_genesis() {
    let mut world = world(0);
    let mut node = light(&mut world, 7);
    let record = TrustRecord { foothold: node.trust.foothold(), ..TrustRecord::default() };
    node.restart(&world, record);
    world.earn(7, coins(50));
    attest(&mut world, 0);
    node.replica.forgets_until = world.height();
    node.follow(&world);
    assert!(node.trust.trusted().is_none() && !node.trust.is_quarantined());
    assert!(node.trust.vetoers_state().receipts.is_empty());
    attest_afresh(&mut world, 0);
    node.replica.forgets_until = world.height();
    assert_eq!(node.request(&world, 0), Some(BridgeAction::AskForAttestation));
    assert_eq!(node.request(&world, 5_000), None);
    world.ask(By::Operator(7), BridgeAction::AskForAttestation).unwrap();
    attest(&mut world, 0);
    node.follow(&world);
    assert_eq!(node.trust.trusted().unwrap().receipts.len(), 1);
}

#[test]
fn one_that_fronts_steps_in_and_raises_an_alarm_though_captors_show_no_target() {
    let mut world = world(0);
    let mut node = light(&mut world, 7);
    let baton = world.state.lanes.iter().next().unwrap().1.baton;
    let offer = Offer {
        signatures: Default::default(),
        baton,
        funding: Vec::new(),
        receipt_value: coins(1),
        fee_rate: testkit::world::RATE,
    };
    node.pending.push(BridgeAction::Pay { batch: Default::default(), offer });
    world.pass();
    node.request(&world, 0);
    node.pending.clear();
    for block in 1..=24 {
        world.mine(1);
        assert_eq!(world.state.target_height(), None);
        assert_eq!(node.request(&world, 0).is_some(), block >= 2);
        assert_eq!(
            (node.trust.wants_full(), node.trust.is_quarantined()),
            (block >= 6, block >= 24)
        );
    }
}
