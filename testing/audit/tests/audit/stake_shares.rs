//! One operator fronts a stake output for Quay, and another's fees repay it.

use audit::Promise::Earned;
use bitcoin::{Amount, TxOut};
use quay_state::{Forge, State, bridge::Tallied};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{Claimant, OperatorId, Payment};

use crate::plays::recorded;
use crate::story::{Story, assert_broke, assert_clean};

/// The tree is in operator 0's name, and `payer`'s wallet pays for it.
fn repaid(payer: u16) -> World {
    let mut world = recorded(|settings| settings.stake_stock_min = 48);
    let value = world.state.fronting_price(OperatorId(0), 1).unwrap();
    let script_pubkey = world.cast.context.stake_script(Claimant::Quay).unwrap().into();
    let (funding, outputs) =
        (vec![world.operator_coin(payer)], vec![TxOut { value, script_pubkey }]);
    let wallet = world.cast.context.wallet(OperatorId(payer)).unwrap();
    let payment = Payment { funding, outputs, fee_rate: RATE }.draft(wallet).unwrap();
    world.send(&world.signed(payment, payer).finish().unwrap());
    world.mine(7);
    world.earn(1, coins(12));
    world.mine(8);
    assert!(world.balance(By::Operator(0)) > Amount::ZERO);
    world
}

#[test]
fn that_is_no_gain_or_loss_that_breaks_a_promise() {
    assert_clean(&Story::of(&repaid(0)).audit(), &[("honest_operator_loss_coins", 0.0)]);
}

#[test]
fn a_repayment_of_what_the_operator_never_paid_is_caught() {
    assert_broke(&Story::of(&repaid(2)).audit(), &[Earned], "never fronted");
}

#[test]
fn so_is_a_charge_that_reaches_nobody_or_takes_over_half_of_the_fees() {
    let key = (By::Operator(1).key().id(), Tallied::StakesCharged);
    let story = Story::of(&repaid(0)).falsify(
        |state| state.tallies.contains(&key),
        |state: &mut State| {
            let receipt = *state.receipts.iter().next().unwrap().0;
            state.receipts.update(&receipt, |receipt| receipt.credit -= coins(1));
            state.tallies.update(&key, |tally| tally.amount += coins(1));
        },
    );
    let findings = story.audit();
    assert_broke(&findings, &[Earned], "over half of its fees");
    assert_broke(&findings, &[Earned], "units of fees, and repaid");
}
