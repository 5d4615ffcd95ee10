//! Replacing a Sweep whose small deposits a rise in fees has made not worth sweeping.

use bitcoin::{Amount, Transaction};
use keelchain::Reorg;
use quay_state::bridge::{BridgeAction, DepositStatus};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{Coin, FeeCap};

pub fn report_fees(world: &mut World, times: u64) {
    for seat in 0..4 {
        let report = BridgeAction::ReportFeeRate(params::scale(RATE, 100 * times));
        world.ask(By::Sequencer(seat), report).unwrap();
    }
}

/// Two deposits and 40 least ones share a Sweep, which is signed when fees jump. Blocks have room
/// here, so a test puts it in the mempool only just before its replacement.
fn stuck(values: [Amount; 2]) -> (World, [Coin; 2], Transaction) {
    let mut world = World::new();
    world.fee_cap = FeeCap::High;
    world.open().unwrap();
    report_fees(&mut world, 20);
    let mut all = [world.state.settings().deposit_min; 42];
    all[..2].copy_from_slice(&values);
    let [first, second, ..] = world.deposit(all);
    let plan = world.plan_of(first);
    let sweep = world.sign_plan(plan);
    let coordinator = world.holder(world.state.plans.get(&plan).unwrap().coordinator);
    world.ask(coordinator, BridgeAction::SweepSent { plan }).unwrap();
    report_fees(&mut world, 45);
    (world, [first, second], sweep)
}

fn fee_of(world: &World, deposit: Coin) -> Amount {
    world.state.plans.get(&world.plan_of(deposit)).unwrap().fee_each
}

#[test]
fn a_large_deposit_outbids_the_whole_sweep_that_it_shared_and_a_middling_one_pays_none_of_that() {
    let (mut world, [large, middling], shared) = stuck([coins(100), coins(1) / 100]);
    world.send(&shared);
    world.sweep(large);
    world.mine(1);
    assert_eq!(
        Ok(fee_of(&world, middling)),
        world.state.deposit_fee(middling.value, world.fee_cap)
    );
    world.sweep(middling);
    world.mine(6);
    for deposit in [large, middling] {
        assert!(matches!(world.row(deposit).status, DepositStatus::Minted { .. }));
    }
}

#[test]
fn smaller_deposits_outbid_it_only_once_they_have_waited_for_fees_to_fall() {
    let (mut world, [deposit, _], shared) = stuck([coins(1) / 5; 2]);
    assert!(
        fee_of(&world, deposit) < world.state.deposit_fee(deposit.value, world.fee_cap).unwrap()
    );
    for _ in 0..8 {
        world.time_ms += 60_000;
        world.mine(1);
    }
    assert!(fee_of(&world, deposit) < deposit.value / 50);
    world.send(&shared);
    world.sweep(deposit);
}

/// Quay can't tell whether the lost payment waits in the mempool, with that Sweep as its child.
#[test]
fn a_sweep_that_lost_a_deposit_in_a_reorg_is_outbid_only_once_it_has_kept_a_plain_one_out() {
    let (mut world, [large, middling], _) = stuck([coins(100), coins(1) / 100]);
    let outbidding = fee_of(&world, large);
    world.reorg(Reorg { depth: 1, drop: vec![middling.outpoint.txid], ..Reorg::default() });
    world.mine(1);
    assert!(world.row(large).mined.is_some() && world.row(middling).mined.is_none());
    let (plan, fee) = (world.plan_of(large), fee_of(&world, large));
    assert!(fee < outbidding / 4, "it pays {fee}, for a Sweep that can't be mined");

    world.sign_plan(plan);
    let coordinator = world.holder(world.state.plans.get(&plan).unwrap().coordinator);
    world.ask(coordinator, BridgeAction::SweepSent { plan }).unwrap();
    world.mine(2);
    assert!(fee_of(&world, large) >= outbidding);
}
