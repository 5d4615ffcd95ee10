//! Repaying, out of withdrawals' fees, the operators that front Quay's stake outputs.

use bitcoin::Amount;
use testkit::Cast;
use testkit::world::{By, Size, World, coins};
use tx_graph::{Claimant, OperatorId};

/// What a Payout of 250 coins gives: half of its 185 millionths.
const SHARE: Amount = Amount::from_sat(2_312_500);

/// Quay wants 48 stake outputs, and has fewer.
fn short_world() -> World {
    let size = Size { lots: vec![coins(500); 4], lanes: 3, stake_outputs: 32 };
    World::sized(Cast::new(4, 4, 0).unwrap(), |settings| settings.stake_stock_min = 48, &size)
}

fn pay_quay(world: &mut World, value: Amount) {
    let script = world.state.donation_context().stake_script(Claimant::Quay).unwrap().into();
    world.fund(script, value);
    world.mine(6);
}

/// Returns what it paid.
fn front(world: &mut World, operator: u16, count: u32) -> Amount {
    let price = world.state.fronting_price(OperatorId(operator), count).unwrap();
    pay_quay(world, price);
    price
}

/// The credit that a Payout of 250 coins brings.
fn earn(world: &mut World, operator: u16) -> Amount {
    let before = world.credit(operator);
    world.earn(operator, coins(250));
    world.credit(operator) - before
}

fn owed(world: &World, operator: u16) -> (Amount, Amount) {
    world.state.owed_for_stakes(OperatorId(operator))
}

#[test]
fn anothers_fees_repay_the_whole_price_and_no_more_and_the_vault_gives_nothing() {
    let (mut world, mut control) = (short_world(), short_world());
    let price = front(&mut world, 0, 2);
    control.mine(7);
    let mut less = || earn(&mut control, 1) - earn(&mut world, 1);
    assert_eq!([less(), less(), less()], [SHARE, price - SHARE, Amount::ZERO]);
    assert_eq!(world.balance(By::Operator(0)), price);
    assert_eq!(world.balance(By::User), control.balance(By::User));
    assert_eq!((world.margin(), world.state.stake_debts.len()), (control.margin(), 0));
}

#[test]
fn an_operators_own_share_is_struck_off_and_leaves_its_credit_whole() {
    let mut world = short_world();
    let price = front(&mut world, 0, 2);
    assert!(earn(&mut world, 0) > coins(250) + SHARE * 2);
    assert_eq!(owed(&world, 0), (price - SHARE, Amount::ZERO));
    assert_eq!(world.balance(By::Operator(0)), Amount::ZERO);
}

#[test]
fn the_older_debt_is_paid_first_and_follows_a_rotation() {
    let mut world = short_world();
    let [older, _] = [0, 1].map(|operator| front(&mut world, operator, 1));
    let new_key = world.rotate(0);
    earn(&mut world, 2);
    assert_eq!([new_key, 1].map(|id| world.balance(By::Operator(id))), [older, SHARE - older]);
}

#[test]
fn one_that_buys_far_too_many_is_owed_only_for_those_that_quay_has_a_use_for() {
    let mut world = short_world();
    let lacking = 48 - world.state.stake_outputs_left(Claimant::Quay);
    let price = front(&mut world, 0, 1_000);
    let owed_for = |world: &World| owed(world, 0).0.to_sat() / (price.to_sat() / 1_000);
    assert_eq!(owed_for(&world), lacking);
    front(&mut world, 1, 12);
    assert!(owed(&world, 1).0.to_sat() < 12, "more is due than what its price rounds off");

    world.open().unwrap();
    let [deposit] = world.deposit([coins(500 * 10)]);
    world.sweep(deposit);
    world.mine(7);
    assert_eq!(owed_for(&world), lacking + 10);
    assert_eq!(owed(&world, 0).0 + owed(&world, 0).1, price);
}

#[test]
fn a_gift_or_a_payment_that_names_no_operator_is_owed_to_nobody() {
    let mut world = short_world();
    let stock = world.state.stake_outputs_left(Claimant::Quay);
    world.donate(12);
    front(&mut world, 77, 1);
    assert_eq!(world.state.stake_outputs_left(Claimant::Quay), stock + 13);
    assert!(world.state.stake_debts.is_empty());
}

#[test]
fn a_payouts_shares_are_kept_for_as_long_as_a_deep_reorg_could_be_told_to_have_undone_it() {
    let mut world = short_world();
    front(&mut world, 0, 2);
    let payout = world.earn(1, coins(250)).outpoint.txid;
    assert_eq!(world.state.stake_shares.len(), 1);
    while world.state.settled.iter().any(|(_, settled)| settled.txids.contains(&payout)) {
        assert_eq!(world.state.stake_shares.get(&payout), Some(&vec![(OperatorId(0), SHARE)]));
        world.mine(1);
    }
    assert!(world.state.stake_shares.is_empty());
}
