//! No Sweep charges a deposit more than the cap that its address commits to.

use bitcoin::Amount;
use quay_state::bridge::{BridgeAction, BridgeRefusal, DepositStatus, Member};
use testkit::world::{World, coins};
use tx_graph::{Coin, FeeCap, OperatorId, SweepPath};

use crate::bridge::{deposits::refund, stuck_sweeps::report_fees};

const LEAST: Amount = Amount::from_sat(100_000);

fn at_fees_of(times: u64) -> World {
    let mut world = World::new();
    world.open().unwrap();
    report_fees(&mut world, times);
    world
}

fn is_held(world: &World, deposit: Coin) -> bool {
    world.state.over_fee_cap.contains(&deposit.outpoint)
}

#[test]
fn a_small_deposit_waits_out_a_fee_spike_while_a_large_one_crosses() {
    let mut world = at_fees_of(30);
    let [small, large] = world.deposit([LEAST, coins(1)]);
    world.sweep(large);
    world.mine(8);
    assert!(is_held(&world, small) && world.row(small).plans.is_empty());
    assert_eq!(world.row(small).status, DepositStatus::Waiting);

    report_fees(&mut world, 1);
    world.mine(1);
    assert!(!is_held(&world, small));
    world.sweep(small);
    world.mine(6);
    let DepositStatus::Minted { amount, .. } = world.row(small).status else { panic!() };
    assert_eq!(amount, LEAST - Amount::from_sat(1_925));
}

#[test]
fn a_deposit_that_is_held_until_its_timeout_is_refunded() {
    let mut world = at_fees_of(10);
    let [deposit] = world.deposit([LEAST]);
    assert!(is_held(&world, deposit));
    world.mine(world.state.params().refund_blocks);
    refund(&mut world, deposit);
    world.mine(6);
    assert!(matches!(world.row(deposit).status, DepositStatus::Refunded { .. }));
    assert!(world.state.over_fee_cap.is_empty());
}

fn deposit_with(world: &mut World, fee_cap: FeeCap, value: Amount) -> Coin {
    world.fee_cap = fee_cap;
    let _may_be_open = world.open();
    world.deposit([value])[0]
}

/// Every plan that Quay has, whether or not it still waits for its Sweep.
#[track_caller]
fn assert_within_caps(world: &World) {
    for (_, plan) in world.state.plans.iter() {
        assert_eq!(plan.sweep.fee_each(), Ok(plan.fee_each));
        assert!(plan.sweep.deposits.iter().all(|deposit| plan.fee_each <= deposit.fee_max()));
    }
}

/// The coordinator signs the deposit's newest plan and says that its Sweep is sent, but no block takes it.
fn sign_in_vain(world: &mut World, deposit: Coin) -> bitcoin::Transaction {
    let plan = world.plan_of(deposit);
    let sweep = world.sign_plan(plan);
    let coordinator = world.holder(world.state.plans.get(&plan).unwrap().coordinator);
    world.ask(coordinator, BridgeAction::SweepSent { plan }).unwrap();
    sweep
}

#[test]
fn each_cap_holds_a_deposit_back_just_when_its_quote_says_so() {
    // At ten times normal fees, a Sweep of one deposit costs 19,250 units.
    for (fee_cap, least) in FeeCap::ALL.into_iter().zip([1_925_000, 192_500, 100_000]) {
        let (mut world, least) = (at_fees_of(10), Amount::from_sat(least));
        let fee = Amount::from_sat(19_250);
        if least > LEAST {
            let under = deposit_with(&mut world, fee_cap, least - Amount::ONE_SAT);
            let quote = world.state.deposit_fee(under.value, fee_cap);
            assert!(is_held(&world, under) && quote == Err(BridgeRefusal::FeeOverCap { fee }));
        }
        let enough = deposit_with(&mut world, fee_cap, least);
        assert_eq!(world.state.deposit_fee(least, fee_cap), Ok(fee));
        world.sweep(enough);
        world.mine(6);
        let DepositStatus::Minted { amount, .. } = world.row(enough).status else { panic!() };
        assert_eq!(amount, least - fee);
    }
}

#[test]
fn an_address_with_any_terms_is_swept_with_an_operator_away_and_can_be_refunded() {
    for terms in World::new().terms().variants() {
        let (mut world, members) = (World::new(), vec![Member::Operator(OperatorId(3))]);
        world.list(0, &members);
        world.fast = terms.fast;
        let swept = deposit_with(&mut world, terms.fee_cap, coins(1));
        let plan = world.state.plans.get(&world.plan_of(swept)).unwrap();
        assert!(matches!(plan.sweep.deposits[0].path, SweepPath::Rescue(_)));
        world.sweep(swept);
        world.mine(6);
        assert!(matches!(world.row(swept).status, DepositStatus::Minted { .. }));

        let [tiny] = world.deposit([LEAST / 2]);
        world.mine(world.state.params().refund_blocks);
        refund(&mut world, tiny);
        world.mine(6);
        assert!(matches!(world.row(tiny).status, DepositStatus::Refunded { .. }));
    }
}

#[test]
fn coordinators_that_withhold_sweeps_raise_a_fee_to_its_cap_and_no_further_and_it_still_crosses() {
    let mut world = at_fees_of(3);
    let [deposit] = world.deposit([LEAST]);
    for _ in 0..5 {
        sign_in_vain(&mut world, deposit);
        world.mine(2);
        assert_within_caps(&world);
    }
    let fee = world.state.plans.get(&world.plan_of(deposit)).unwrap().fee_each;
    assert!(fee > LEAST / 11 && !is_held(&world, deposit), "{fee}");
    world.sweep(deposit);
    world.mine(6);
    assert!(matches!(world.row(deposit).status, DepositStatus::Minted { .. }));
}

/// A large deposit and 40 least ones share a Sweep at five times normal fees, which then triple.
fn stuck(large: Amount) -> (World, Coin, Vec<Coin>, bitcoin::Transaction) {
    let mut world = at_fees_of(5);
    let mut values = [LEAST; 41];
    values[0] = large;
    let [large, small @ ..] = world.deposit(values);
    let sweep = sign_in_vain(&mut world, large);
    report_fees(&mut world, 15);
    (world, large, small.into(), sweep)
}

#[test]
fn when_a_stuck_sweeps_small_deposits_reach_their_caps_a_large_one_outbids_it_and_they_wait() {
    let (mut world, large, small, stuck) = stuck(coins(10));
    assert_within_caps(&world);
    world.send(&stuck);
    // The mempool takes this only if it pays the whole of the stuck Sweep's fee.
    world.sweep(large);
    world.mine(6);
    assert!(matches!(world.row(large).status, DepositStatus::Minted { .. }));
    assert!(small.iter().all(|deposit| is_held(&world, *deposit)));

    report_fees(&mut world, 1);
    world.mine(1);
    world.sweep(small[0]);
    world.mine(6);
    for deposit in small {
        let DepositStatus::Minted { amount, .. } = world.row(deposit).status else { panic!() };
        assert!(amount > LEAST - Amount::from_sat(1_000));
    }
}

#[test]
fn a_deposit_never_outbids_a_stuck_sweep_with_more_than_its_own_cap() {
    let mut world = at_fees_of(5);
    world.fee_cap = FeeCap::Low;
    world.open().unwrap();
    let mut values = [LEAST * 10; 41];
    values[0] = coins(1) / 20;
    let [large, ..] = world.deposit(values);
    let stuck = sign_in_vain(&mut world, large);
    report_fees(&mut world, 15);
    // The stuck Sweep pays 3% of the large deposit, which with the standard cap would do after 13 blocks.
    for _ in 0..20 {
        world.time_ms += 60_000;
        world.mine(1);
        assert_within_caps(&world);
    }
    world.send(&stuck);
    world.mine(6);
    assert!(matches!(world.row(large).status, DepositStatus::Minted { .. }));
}

#[test]
fn a_deposit_whose_company_would_take_it_over_its_cap_gets_a_sweep_of_its_own() {
    // Each can pay for a Sweep alone. But the large one adds three lots to a Sweep that they share.
    let mut world = at_fees_of(5);
    let [small, large] = world.deposit([LEAST, world.state.params().lot_max * 7 / 2]);
    world.mine(1);
    assert_within_caps(&world);
    assert_ne!(world.plan_of(small), world.plan_of(large));
}
