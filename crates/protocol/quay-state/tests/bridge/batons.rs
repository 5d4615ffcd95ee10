//! Draining batons with Voids, while no operator pays.

use bitcoin::Amount;
use quay_state::Forge;
use quay_state::bridge::{BridgeAction, LaneId, ReclaimForm, WithdrawalId, WithdrawalStatus};
use testkit::Cast;
use testkit::world::{By, Size, World, coins};
use tx_graph::RosterId;

/// Withdraws and reclaims, with a miner that holds each Void back until its fee is at its height.
fn reclaim_dearly(world: &mut World) -> WithdrawalId {
    let withdrawal = world.withdraw(coins(1));
    world.mine(18);
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay }).unwrap();
    world.mine(7);
    world.mine_with_sequencers(7);
    withdrawal
}

fn baton_value(world: &World, lane: LaneId) -> Amount {
    world.state.lanes.get(&lane).unwrap().baton.value
}

/// A small baton only shortens the attack.
fn drained() -> World {
    let mut world = World::with(|settings| settings.baton_value = Amount::from_sat(400_000));
    for round in 0..24 {
        let id = reclaim_dearly(&mut world);
        assert!(matches!(world.status(id), WithdrawalStatus::Reclaimed(_)), "in round {round}");
    }
    world
}

#[test]
fn a_withdrawal_can_be_reclaimed_however_many_voids_came_before() {
    let mut world = drained();
    let id = world.withdraw(coins(1));
    world.mine(2);
    assert_eq!(world.status(id), WithdrawalStatus::Queued);
}

#[test]
fn an_operator_that_returns_refills_a_baton_and_pays_in_the_next_block() {
    let mut world = drained();
    let (lane, id) = (LaneId(1), world.withdraw(coins(1)));
    let (first, second) = (world.operator_coin(0), world.operator_coin(0));
    let empty = world.state.lanes.get(&lane).unwrap().batches[0];
    let refill = world.payout(0, empty, first).unwrap();
    world.send(&refill);
    world.mine(2);
    let payout = world.payout(0, world.batch_of(id), second).unwrap();
    world.send(&payout);
    world.mine(6);
    assert!(matches!(world.status(id), WithdrawalStatus::Paid(_)));
    assert_eq!(baton_value(&world, lane), world.state.settings().baton_value);
    assert_eq!(world.state.receipts.len(), 1);
}

/// With no operator to pay them, some blocks after a sequencer is replaced.
fn assert_every_baton_leaves_the_earlier_seal(mut world: World) {
    assert!(world.state.batches.iter().any(|(_, it)| it.mined.is_none() && !it.is_reclaimed));
    world.replace(0).unwrap();
    world.mine_with_sequencers(48);
    let batches = world.state.batches.iter().map(|(_, it)| it.baton_roster);
    let mut rosters = batches.chain(world.state.lanes.iter().map(|(_, it)| it.roster));
    assert!(rosters.all(|it| it == RosterId(1)), "the old seal is in use");
}

#[test]
fn a_refill_that_nobody_pays_keeps_no_earlier_seal_in_use() {
    assert_every_baton_leaves_the_earlier_seal(drained());
}

#[test]
fn nor_do_openings_of_lanes_however_many() {
    for lanes in [3, 80] {
        let size = Size { lots: vec![coins(100)], lanes, stake_outputs: 16 };
        let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
        world.state.fixed_lanes.remove(&());
        world.mine(1);
        assert_every_baton_leaves_the_earlier_seal(world);
    }
}
