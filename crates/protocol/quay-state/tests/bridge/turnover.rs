//! Attacks by way of seats.

use bitcoin::Amount;
use quay_state::{
    ForgeCoins,
    bridge::{BridgeRefusal, LotId, SeatAction},
};
use testkit::world::{BOND, By, World, coins};
use tx_graph::{Merge, OperatorId};

#[test]
fn one_operator_cant_fill_the_state_with_rosters_by_rotating() {
    let mut world = World::new();
    let (began, second) = (world.state.tip(), world.rotate(0));
    let third = world.rotate(second);
    let (id, rotated_to) = world.rotated_to(third);
    let until = began + 4_320u32;
    assert_eq!(world.bequeath(third, rotated_to.clone()), Err(BridgeRefusal::TooEarly { until }));
    world.mine(until.since(world.state.tip()) as u16);
    assert_eq!(world.bequeath(third, rotated_to), Ok(Some(id.into())));

    // Nor does it use up anyone else's turn.
    world.rotate(1);
}

/// Others have just seated keys at so many heights that new ones must rest.
fn resting() -> World {
    let mut world = World::new();
    for operator in [world.join(), 1, 2, 3] {
        world.mine(1);
        let second = world.rotate(operator);
        if operator != 3 {
            world.mine(1);
            world.rotate(second);
        }
    }
    world.mine(1);
    world
}

#[test]
fn the_rotations_of_others_keep_nobody_from_replacing_a_stolen_key() {
    let mut world = resting();
    let (id, owners) = world.rotated_to(0);
    assert_eq!(world.bequeath(0, owners.clone()), Ok(None));
    let (_, thiefs) = world.rotated_to(0);
    for _ in 0..2 {
        assert_eq!(world.leave(0), Err(BridgeRefusal::RotationPending));
        assert_eq!(world.bequeath(0, thiefs.clone()), Err(BridgeRefusal::RotationPending));
        world.mine(23);
    }
    assert_eq!(world.bequeath(0, owners), Ok(Some(id.into())));
    assert_eq!(world.state.operators.get(&OperatorId(id)).unwrap().bond, BOND);
    assert!(world.state.nominees.is_empty());
}

#[test]
fn a_seat_is_kept_for_a_nominee_for_a_day_after_the_rest_and_no_longer() {
    let mut world = resting();
    let (_, lost) = world.rotated_to(0);
    world.bequeath(0, lost).unwrap();
    let rest_ends = world.state.nominees.get(&OperatorId(0)).unwrap().from;
    world.mine(rest_ends.since(world.state.tip()) as u16 + 143);
    assert_eq!(world.leave(0), Err(BridgeRefusal::RotationPending));
    world.mine(1);
    world.leave(0).unwrap();
}

#[test]
fn nor_can_a_majority_by_joining_and_leaving() {
    let mut world = World::new();
    let price = BOND + world.state.rules().fee;
    let joined = (0..60).take_while(|nth| {
        if [8, 16, 24, 32].contains(nth) {
            world.mine(23);
        }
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
        let until = world.state.keelchain().founded + 144u32;
        assert!(answer.is_ok() || answer == Err(BridgeRefusal::TooEarly { until }), "{answer:?}");
        answer.is_ok()
    });
    assert_eq!(joined.count(), 40);
}

/// A rotated-to key falls with its earlier key, so a cheat that adopted a key could eject it at
/// will.
#[test]
fn a_cheat_cant_adopt_the_key_of_a_newcomer_or_of_anothers_heir() {
    let mut world = World::new();
    let ((_, rotated_to), (_, newcomer)) = (world.rotated_to(0), world.newcomer());
    for seen in [rotated_to.clone(), newcomer] {
        assert_eq!(world.bequeath(3, seen), Err(BridgeRefusal::BadStatement));
    }
    assert!(world.bequeath(0, rotated_to).is_ok());
}

#[test]
fn a_lot_that_isnt_rolled_is_claimed_by_the_old_key_with_its_heirs_credit() {
    let mut world = World::new();
    let rotated_to = world.rotate(0);
    let value = world.state.lots.get(&LotId(0)).unwrap().output.value;
    let receipt = world.earn(rotated_to, value);
    assert_eq!(world.release(rotated_to, LotId(0), &[receipt]), Err(BridgeRefusal::LotUnavailable));
    assert_eq!(world.hand_over(rotated_to, receipt, 1).err(), Some(BridgeRefusal::NotYours));

    let (earned, merge) =
        (world.credit(rotated_to), world.hand_over(rotated_to, receipt, 0).unwrap());
    let merged = merge.coin(Merge::RECEIPT_VOUT).unwrap();
    world.send(&merge.finish().unwrap());
    world.mine(5);
    assert_eq!(world.release(0, LotId(0), &[merged]), Err(BridgeRefusal::Unknown));
    world.mine(1);
    assert_eq!((world.credit(rotated_to), world.credit(0)), (Amount::ZERO, earned));

    world.claim_and_take(0, LotId(0), merged);
    assert!(!world.state.lots.contains(&LotId(0)) && world.state.alarms.is_empty());
    assert_eq!((world.seat(rotated_to).bond, world.credit(0)), (BOND, earned - value));
}

#[test]
fn a_key_that_has_rotated_fronts_nothing() {
    let mut world = World::new();
    world.rotate(0);
    let withdrawal = world.withdraw(coins(1));
    world.mine(2);
    let batch = world.state.batches.get(&world.batch_of(withdrawal)).unwrap();
    assert_eq!(world.state.may_pay(OperatorId(0), batch), Err(BridgeRefusal::NotSitting));
}

/// Wallets give out no address until the newest roster's announcement is buried.
#[test]
#[should_panic(expected = "no roster lasted 6 blocks in 40")] // Known issue U16.
fn rotations_keep_no_wallet_from_an_address_for_two_hours() {
    let mut world = World::new();
    let began = world.state.tip();
    for operator in 0..8 {
        let (_, heir) = world.rotated_to(operator);
        if !matches!(world.bequeath(operator, heir), Ok(Some(_))) {
            break;
        }
        world.mine(5);
    }
    let blocks = world.state.tip().since(began);
    assert!(blocks <= 12, "no roster lasted 6 blocks in {blocks}");
}
