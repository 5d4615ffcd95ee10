//! A lone operator fronts what it has, and is repaid a small credit.

use bitcoin::Amount;
use crew::Crew;
use testkit::{
    Cast,
    world::{Size, World, coins},
};
use tx_graph::OperatorId;

/// Operator 0 alone is at work, with `wallet` coins.
pub(super) fn lone_operator(mut world: World, wallet: Amount) -> Crew {
    let output = world.cast.context.wallet(OperatorId(0)).unwrap().holding(wallet);
    world.keelchain.faucet(&[output]).unwrap();
    world.mine(1);
    let mut crew = Crew::in_world(world);
    crew.restart(0);
    crew.run(8);
    crew
}

/// Operators are asked to hold 8 stake outputs of each size here.
fn are_6_of_10_coins_fronted(stake_outputs: u32) -> bool {
    let size = Size { lots: vec![coins(500)], lanes: 3, stake_outputs };
    let world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    let mut crew = lone_operator(world, coins(10));
    assert!(crew.balance(0) > coins(9), "it has the coins");
    crew.world.withdraw(coins(6));
    crew.run(12);
    crew.paid() == coins(6)
}

#[test]
fn control_a_poor_operator_with_ample_stake_outputs_fronts_what_it_has() {
    assert!(are_6_of_10_coins_fronted(32));
}

#[test]
fn a_poor_operator_with_just_enough_stake_outputs_fronts_what_it_has() {
    assert!(are_6_of_10_coins_fronted(12), "it kept the coins back");
}

/// With 1,000 coins it has the credit cashed: `operator/credit.rs` has that control.
#[test]
fn an_operator_with_700_coins_is_repaid_a_credit_of_one() {
    let mut crew = Crew::new(4, 0, vec![coins(500); 4], coins(700));
    crew.keep_only(|id| id == 0);
    crew.batch(coins(1));
    crew.run(12);
    assert!(crew.world.credit(0) > coins(1));
    let before = crew.balance(0);
    crew.world.mine(144);
    crew.run_signing(48);
    assert_eq!(crew.world.credit(0), Amount::ZERO, "it was not repaid in a day and a half");
    assert!(crew.balance(0) > before + coins(99) / 100, "it has {}", crew.balance(0));
    assert_eq!(crew.world.state.lots.len(), 4);
}
