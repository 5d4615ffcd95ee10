//! A snapshot that falls between the parts of a Keelchain block's facts.

use audit::Findings;
use audit::Promise::Earned;
use quay_state::bridge::Facts;
use quay_state::{Body, Forge, ForgeCoins, codec};
use testkit::world::{By, World, coins};
use tx_graph::OperatorId;

use crate::plays::begin;
use crate::story::{Story, assert_broke};

/// Mines a block, and gives Quay its facts with no spend in them.
fn learn_no_spends(world: &mut World, is_partial: bool) {
    world.keelchain.mine(world.time_ms);
    world.follow();
    let facts = world.view.news(&world.state).unwrap().unwrap();
    let facts = Facts { spends: Vec::new(), is_partial, ..facts };
    world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
}

/// The snapshot's block buries a Payout, and leaves its spend out.
fn with_a_payout_left_out(is_partial: bool) -> Findings {
    let mut world = begin();
    let (id, funding) = (world.withdraw(coins(6)), world.operator_coin(0));
    world.mine(1);
    let payout = world.payout(0, world.batch_of(id), funding).unwrap();
    world.send(&payout);
    world.mine(5);
    world.checks_invariants = false;
    learn_no_spends(&mut world, is_partial);
    assert!(world.state.receipts.is_empty());
    let findings = Story::of(&world).audit();
    if is_partial {
        world.learn();
        assert!(!world.state.receipts.is_empty(), "the rest of the facts credit it");
    }
    findings
}

#[test]
fn a_buried_payout_that_the_next_facts_will_credit_has_lost_nothing() {
    let findings = with_a_payout_left_out(true);
    assert!(findings.violations.is_empty(), "{findings}");
}

#[test]
fn one_that_whole_facts_leave_out_has() {
    assert_broke(&with_a_payout_left_out(false), &[Earned], "with no buried spend");
}

#[test]
fn partial_facts_excuse_the_loss_of_no_receipt_that_quay_had_credited() {
    let mut world = begin();
    let (receipt, credit) = (world.earn(0, coins(6)).outpoint, world.credit(0));
    world.state.receipts.remove(&(OperatorId(0), receipt));
    world.state.watches.remove(&receipt);
    world.state.credit(By::Operator(0).key().id(), credit);
    learn_no_spends(&mut world, true);
    assert_broke(&Story::of(&world).audit(), &[Earned], "with no buried spend");
}
