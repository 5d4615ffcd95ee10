//! Attacks by way of seats.

use graph::OperatorId;
use ledger::bridge::{BridgeRefusal, LotId, SeatAction};

use crate::world::{BOND, By, World, coins};

#[test]
fn one_operator_cant_fill_the_state_with_rosters_by_rotating() {
    let mut world = World::new();
    let (began, second) = (world.state.tip(), world.rotate(0));
    let third = world.rotate(second);
    let (id, heir) = world.heir(third);
    let until = began + 4_320u32;
    assert_eq!(world.bequeath(third, heir.clone()), Err(BridgeRefusal::TooEarly { until }));
    world.mine(until.since(world.state.tip()) as u16);
    assert_eq!(world.bequeath(third, heir), Ok(Some(id.into())));

    // Nor does it use up anyone else's turn.
    world.rotate(1);
}

#[test]
fn nor_can_a_majority_by_joining_and_leaving() {
    let mut world = World::new();
    let price = BOND + world.state.rules().fee;
    let joined = (0..60).take_while(|_| {
        let (id, newcomer) = world.newcomer();
        world.endow(id, price);
        (0..3).for_each(|operator| _ = world.admit(operator, newcomer.key).unwrap());
        let answer = world.about_seat(id, SeatAction::Join(newcomer));
        if answer.is_ok() {
            world.leave(id).unwrap();
            world.mine(1);
            world.state.debit(By::Operator(id).key().id(), BOND).unwrap();
            world.state.credit(By::User.key().id(), BOND);
        }
        !matches!(answer, Err(BridgeRefusal::TooEarly { .. }))
    });
    assert_eq!(joined.count(), 40);
}

/// An heir falls with its earlier key, so a cheat that adopted a key could eject it at will.
#[test]
fn a_cheat_cant_adopt_the_key_of_a_newcomer_or_of_anothers_heir() {
    let mut world = World::new();
    let ((_, heir), (_, newcomer)) = (world.heir(0), world.newcomer());
    for seen in [heir.clone(), newcomer] {
        assert_eq!(world.bequeath(3, seen), Err(BridgeRefusal::BadStatement));
    }
    assert!(world.bequeath(0, heir).is_ok());
}

/// A known limit, which passes only while it stands: see finding 21 of the security review.
#[test]
fn a_lot_that_isnt_rolled_is_lost_to_an_operator_that_rotates() {
    let mut world = World::new();
    let heir = world.rotate(0);
    let receipt = world.earn(heir, coins(10));
    assert_eq!(world.release(heir, LotId(0), &[receipt]), Err(BridgeRefusal::LotUnavailable));
    let withdrawal = world.withdraw(coins(1));
    world.mine(2);
    let batch = world.state.batches.get(&world.batch_of(withdrawal)).unwrap();
    assert_eq!(world.state.may_pay(OperatorId(0), batch), Err(BridgeRefusal::NotSitting));
}
