//! This Quay has one seat to spare where production has three, so its second replacement stands for the fourth.

use keelchain::Reorg;
use quay_state::{CommitteeRefusal, bridge::BridgeAction};
use testkit::{
    Cast,
    world::{By, World},
};
use tx_graph::{Claimant, DepositTerms, output::DepositOutput};

use crate::attacks::{stage::*, stranger::*};

#[derive(Clone, Copy, PartialEq)]
enum Payment {
    Stays,
    IsDoubleSpent,
    IsHeldBack,
}

/// A stranger deposits the least amount, and everyone signs. Then one sequencer is replaced, every
/// lot is migrated, and a month passes.
fn second_replacement(payment: Payment) -> Result<(), CommitteeRefusal> {
    second_replacement_in(World::new(), payment)
}

fn second_replacement_in(mut world: World, payment: Payment) -> Result<(), CommitteeRefusal> {
    let (value, refund_key) = (world.state.settings().deposit_min, world.terms().refund_key);
    let own = coins_of_stranger(&mut world, value + units(2_000), 1);
    let roster = world.state.roster_id();
    world.ask(By::Stranger, BridgeAction::OpenAddress { roster, refund_key, fast: false }).unwrap();
    let terms = DepositTerms::new(By::Stranger.key().id().0, refund_key);
    let mut deposit = spend(&own, &[], 0);
    deposit.output = vec![DepositOutput::new(world.state.latest_context(), &terms).holding(value)];
    world.send(&deposit);
    world.mine(1);
    world.sign_all();
    if payment != Payment::Stays {
        let conflict = (payment == Payment::IsDoubleSpent).then(|| spend(&own, &[value], 4));
        world.reorg(Reorg { depth: 1, conflicts: Vec::from_iter(conflict), ..Reorg::default() });
        world.keelchain.clear_mempool();
    }
    run(&mut world, 20);

    world.replace(0).unwrap();
    let (_, price) = world.state.donated_trees()[0];
    world.fund(world.state.donation_context().stake_script(Claimant::Quay).unwrap().into(), price);
    run(&mut world, 7);
    world.migration_fee(0);
    run(&mut world, 4_320);
    world.replace(1)
}

fn run(world: &mut World, blocks: u32) {
    for _ in 0..blocks {
        world.sign_all();
        world.store_unsweeps(0);
        world.mine_with_sequencers(1);
    }
}

#[test]
fn control_with_no_reorg_a_second_sequencer_is_replaced() {
    assert_eq!(second_replacement(Payment::Stays), Ok(()));
}

#[test]
fn a_deposit_that_was_double_spent_blocks_no_replacement() {
    assert_eq!(second_replacement(Payment::IsDoubleSpent), Ok(()));
}

/// Watching the payment's inputs would not cure this one.
#[test]
fn nor_does_one_that_is_held_back_after_a_reorg() {
    assert_eq!(second_replacement(Payment::IsHeldBack), Ok(()));
}

#[test]
fn control_a_second_sequencer_is_replaced_with_the_veto_on() {
    let world = World::of(Cast::new(4, 4, 1).unwrap(), |_| {});
    assert_eq!(second_replacement_in(world, Payment::Stays), Ok(()));
}

#[test]
#[should_panic(expected = "WouldStrand")] // Known issue N78.
fn a_vanished_deposit_blocks_no_replacement_with_the_veto_on() {
    let world = World::of(Cast::new(4, 4, 1).unwrap(), |_| {});
    assert_eq!(second_replacement_in(world, Payment::IsDoubleSpent), Ok(()));
}
