//! The coins that Quay confirms a deadline on exist, and go to nobody who has no deadline to meet.

use bitcoin::Amount;
use crew::Crew;
use params::Params;
use quay_state::bridge::{BridgeAction, BridgeRefusal, Float, WithdrawalId};
use quay_state::{Nonce, Outcome};
use testkit::world::{By, Size, World, coins};
use tx_graph::{Coin, OperatorId};

use super::floats::crew_with;

fn report(world: &mut World, operator: u16, held: Amount) {
    let float = Float { as_of: world.state.tip(), coins: held, ..Float::default() };
    world.ask(By::Operator(operator), BridgeAction::ReportFloat(float)).unwrap();
}

fn timely(world: &World, amount: Amount) -> BridgeAction {
    BridgeAction::Withdraw { script: world.user_script(), amount, fee_max: amount }
}

fn is_promised(world: &World, amount: Amount) -> bool {
    world.state.liquid().covers(world.state.settings(), amount)
}

/// Only operator 0 has reported, and it has 300 coins. Returns a coin to fund its Payouts.
fn with_one_wallet(lanes: u16) -> (World, Coin) {
    let size = Size { lots: vec![coins(500); 4], lanes: lanes.into(), stake_outputs: 16 };
    let mut world = World::sized(testkit::Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    let funding = world.operator_coin(0);
    report(&mut world, 0, coins(300));
    (world, funding)
}

#[test]
fn the_coins_of_a_mined_payout_that_its_batch_has_outgrown_are_promised_to_nobody() {
    let (mut world, funding) = with_one_wallet(8);
    let first = world.withdraw(coins(200));
    let batch = world.batch_of(first);
    let outgrown = world.payout(0, batch, funding).unwrap();
    world.withdraw(coins(1));
    world.grown_payout(0, batch, funding).unwrap();
    world.send(&outgrown);
    world.mine(1);
    assert!(!is_promised(&world, coins(100)), "spent coins are promised");
    assert!(is_promised(&world, coins(99)));
}

#[test]
fn a_batch_with_no_deadline_and_a_later_withdrawal_do_not_both_get_the_last_coins() {
    let (mut world, funding) = with_one_wallet(8);
    let patient = world.withdraw_without_deadline(coins(200));
    world.mine(1);
    world.withdraw(coins(250));
    let offered = world.payout(0, world.batch_of(patient), funding);
    assert_eq!(offered.err(), Some(BridgeRefusal::CoinsPromised));
}

#[test]
fn nor_do_they_if_the_offer_comes_first_in_the_same_block() {
    let (mut world, funding) = with_one_wallet(8);
    let patient = world.withdraw_without_deadline(coins(200));
    world.mine(1);
    let (batch, network) = (world.batch_of(patient), quay_state::NetworkId([0; 32]));
    let pay = BridgeAction::Pay { batch, offer: world.offer(batch, funding) };
    let (fee, nonce) = (world.state.rules().fee, Nonce(1 << 20));
    let outcomes = world.land(vec![
        By::Operator(0).key().sign(network, nonce, Amount::ZERO, pay.into()),
        By::User.key().sign(network, nonce, fee, timely(&world, coins(250)).into()),
    ]);
    assert!(matches!(outcomes[0], Outcome::Accepted { .. }));
    assert_eq!(outcomes[1], Outcome::Refused(BridgeRefusal::NoRoom.into()));
}

#[test]
fn nor_do_a_late_batch_and_a_later_withdrawal() {
    let (mut world, funding) = with_one_wallet(8);
    let late = world.withdraw(coins(200));
    world.mine(Params::PAYOUT_BLOCKS);
    world.withdraw(coins(250));
    let offered = world.payout(0, world.batch_of(late), funding);
    assert_eq!(offered.err(), Some(BridgeRefusal::CoinsPromised));
}

#[test]
fn a_split_gives_promised_coins_to_no_withdrawal_without_a_deadline() {
    let (mut world, _) = with_one_wallet(8);
    let patient = [30, 60, 150].map(|amount| world.withdraw_without_deadline(coins(amount)));
    world.mine(5);
    world.withdraw(coins(250));
    let taken = world.state.split_of(OperatorId(0), world.batch_of(patient[0]), coins(100));
    assert_eq!(taken.unwrap(), [patient[0]]);
}

#[test]
fn a_withdrawal_in_time_is_still_owed_once_a_split_has_put_one_with_no_deadline_behind_it() {
    let (mut world, _) = with_one_wallet(8);
    let owed = world.withdraw_together(&[coins(100), coins(140)]);
    world.mine(4);
    let patient = world.withdraw_without_deadline(coins(20));
    let split = BridgeAction::Split { batch: world.batch_of(owed[0]), most: coins(130) };
    world.ask(By::Operator(0), split).unwrap();
    assert_eq!(world.batch_of(owed[0]), world.batch_of(patient));
    for _ in 0..2 {
        assert!(is_promised(&world, coins(40)) && !is_promised(&world, coins(41)));
        world.mine(1);
    }
}

#[test]
fn coins_that_nobody_was_promised_may_go_to_a_batch_with_no_deadline_at_any_fee() {
    let (mut world, funding) = with_one_wallet(8);
    let patient = world.withdraw_without_deadline(coins(200));
    world.mine(1);
    let batch = world.batch_of(patient);
    world.withdraw(coins(100));
    world.payout(0, batch, funding).unwrap();
    report(&mut world, 0, coins(299));
    let mut offer = world.offer(batch, funding);
    offer.fee_rate = params::scale(offer.fee_rate, 200);
    world.ask(By::Operator(0), BridgeAction::Pay { batch, offer }).unwrap();
}

#[test]
fn late_batches_that_hold_every_lane_may_be_paid_for_the_queues_sake() {
    let (mut world, funding) = with_one_wallet(3);
    let late = world.withdraw(coins(140));
    world.withdraw(coins(140));
    world.mine(Params::PAYOUT_BLOCKS);
    world.withdraw(coins(250));
    assert_eq!(world.state.queued.len(), 1);
    world.payout(0, world.batch_of(late), funding).unwrap();
}

#[test]
fn a_false_report_keeps_no_operator_from_coins_that_could_not_keep_the_deadline() {
    let (mut world, funding) = with_one_wallet(8);
    report(&mut world, 0, coins(240));
    let patient = world.withdraw_without_deadline(coins(200));
    world.mine(1);
    report(&mut world, 1, coins(10_000));
    world.withdraw(coins(250));
    report(&mut world, 1, Amount::ZERO);
    world.payout(0, world.batch_of(patient), funding).unwrap();
}

/// Users ask for up to 750 coins just after each block, while operators' offers for a stream of
/// withdrawals with no deadline are on their way. Returns those that got a deadline.
fn ask_beside_a_flood(crew: &mut Crew, blocks: u32) -> Vec<WithdrawalId> {
    let mut accepted = Vec::new();
    for block in 0..blocks {
        crew.world.withdraw_without_deadline(coins(250));
        crew.run(1);
        crew.ticks(block % 3);
        for _ in 0..block % 4 {
            let asked = crew.world.ask(By::User, timely(&crew.world, coins(250)));
            accepted.extend(asked.ok().flatten().map(WithdrawalId));
        }
    }
    crew.run(18);
    accepted
}

#[test]
fn beside_a_flood_with_no_deadline_every_deadline_is_kept_and_operators_ask_for_nothing_twice() {
    let mut crew = crew_with(coins(1_100));
    let accepted = ask_beside_a_flood(&mut crew, 48);
    let waits = Vec::from_iter(accepted.iter().map(|id| crew.wait_blocks(*id)));
    assert!(waits.len() > 30 && waits.iter().all(|blocks| *blocks <= 12), "{waits:?}");
    let refused = crew.requests.iter().filter(|it| it.2 == Err(BridgeRefusal::CoinsPromised));
    assert!(refused.count() < 12);
    assert!(crew.paid() > coins(250) * (accepted.len() as u64 + 8), "the flood got nothing");
}
