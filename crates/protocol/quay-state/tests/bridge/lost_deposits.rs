//! A deposit that is spent by neither its Refund nor a Sweep of Quay's.

use bitcoin::Transaction;
use quay_state::bridge::{Alarm, DepositStatus, UnburiedSpend};
use testkit::world::{By, OPENING_BALANCE, World, coins};
use tx_graph::{Coin, Draft, Input, OperatorId, RosterId, output::DepositOutput};

fn deposited<const N: usize>() -> (World, [Coin; N]) {
    let mut world = World::new();
    world.open().unwrap();
    let deposits = world.deposit([coins(2); N]);
    (world, deposits)
}

fn address(world: &World) -> DepositOutput<'_> {
    DepositOutput::new(&world.cast.context, &world.terms())
}

/// Spends `inputs` to operator 0, with every key that they ask for.
fn theft(world: &World, inputs: Vec<Input>) -> Transaction {
    let value = coins(2) * inputs.len() as u64 - coins(1) / 100;
    let loot = world.cast.context.wallet(OperatorId(0)).unwrap().holding(value);
    let draft = world.cast.sign_by_covenant(Draft::v2(inputs, vec![loot]).unwrap()).unwrap();
    let draft = world.signed(world.cast.seal(draft).unwrap(), 0);
    draft.sign(&world.cast.user).unwrap().finish().unwrap()
}

#[track_caller]
fn assert_lost(world: &World, deposit: Coin, theft: &Transaction) {
    let (by, at) = (theft.compute_txid(), world.state.tip());
    assert_eq!(world.row(deposit).status, DepositStatus::Lost { spend: by, at });
    let alarms = Vec::from_iter(world.state.alarms.iter().map(|(_, alarm)| alarm.clone()));
    assert_eq!(alarms, [Alarm::DepositLost { roster: RosterId(0), value: deposit.value, by }]);
    assert_eq!(world.balance(By::User), OPENING_BALANCE);
}

#[test]
fn a_theft_by_the_key_path_is_no_refund_and_raises_an_alarm() {
    let (mut world, [deposit]) = deposited();
    let theft = theft(&world, vec![address(&world).spend_by_covenant(deposit)]);
    world.send(&theft);
    world.mine(1);
    assert_eq!(world.state.unburied_spend(&deposit.outpoint).unwrap().1, UnburiedSpend::Unknown);
    world.mine(5);
    assert_lost(&world, deposit, &theft);
}

#[test]
fn nor_is_one_by_a_rescue_leaf_after_the_timeout_with_a_refunds_sequence() {
    let (mut world, [deposit]) = deposited();
    let timeout_blocks = world.state.params().refund_blocks;
    world.mine(timeout_blocks);
    let rescue = address(&world).spend_by_rescue(deposit, OperatorId(0)).unwrap();
    let theft = theft(&world, vec![rescue.after(timeout_blocks)]);
    world.send(&theft);
    world.mine(6);
    assert_lost(&world, deposit, &theft);
}

#[test]
fn one_transaction_can_refund_a_deposit_and_take_two_others_which_raises_one_alarm() {
    let (mut world, [refunded, first, second]) = deposited();
    world.mine(world.state.params().refund_blocks);
    let address = address(&world);
    let taken = [first, second].map(|deposit| address.spend_by_covenant(deposit));
    let theft = theft(&world, [&[address.spend_by_refund(refunded)][..], &taken].concat());
    world.send(&theft);
    world.mine(6);
    assert!(matches!(world.row(refunded).status, DepositStatus::Refunded { .. }));
    [first, second].into_iter().for_each(|deposit| assert_lost(&world, deposit, &theft));
}
