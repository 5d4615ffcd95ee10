//! On a quiet bridge, an operator with coins to spare leaves small lots to be gathered.

use bitcoin::Amount;
use crew::Crew;
use quay_state::bridge::BridgeAction;
use testkit::world::{By, coins};

/// Operator 0 is alone. The vault has six full lots, four of 3 coins and one of 60.
fn alone_with(wallet: Amount) -> Crew {
    let lots = [vec![coins(500); 6], vec![coins(3); 4], vec![coins(60)]].concat();
    let mut crew = Crew::new(4, 0, lots, wallet);
    crew.keep_only(|id| id == 0);
    crew
}

fn trickle(crew: &mut Crew, blocks: u32, each: Amount) {
    for _ in 0..blocks {
        crew.batch(each);
        crew.world.withdraw(each);
    }
}

fn claims(crew: &Crew) -> usize {
    crew.count(|action| matches!(action, BridgeAction::Release { .. }))
}

#[test]
fn credit_waits_for_a_larger_lot_while_withdrawals_trickle_in() {
    let mut crew = alone_with(coins(2_000));
    trickle(&mut crew, 30, coins(1));
    assert!(crew.world.credit(0) > coins(40));
    assert_eq!(claims(&crew), 0);
    trickle(&mut crew, 30, coins(1));
    assert_eq!(claims(&crew), 1);
    assert!(crew.world.state.lots.iter().all(|(_, lot)| lot.output.value != coins(60)));
}

#[test]
fn small_lots_are_claimed_once_the_trickle_ends() {
    let mut crew = alone_with(coins(2_000));
    trickle(&mut crew, 12, coins(1));
    assert_eq!(claims(&crew), 0);
    crew.run(20);
    assert!(claims(&crew) > 0);
}

#[test]
fn an_operator_that_needs_its_coins_does_not_wait() {
    let mut crew = alone_with(coins(400));
    trickle(&mut crew, 12, coins(1));
    assert!(claims(&crew) > 0);
}

#[test]
fn a_trickle_that_never_adds_up_is_cashed_after_a_day() {
    let mut crew = alone_with(coins(2_000));
    // A Merge may be under way when the day is over.
    trickle(&mut crew, 144 + 6 + 8, coins(1) / 20);
    assert_eq!(claims(&crew), 0);
    assert!(crew.world.balance(By::Operator(0)) > coins(10));
}
