//! A small withdrawal is paid in time beside ones that nobody can afford.

use bitcoin::{Amount, OutPoint};
use crew::Crew;
use quay_state::bridge::{BridgeAction, ReclaimForm, WithdrawalId, WithdrawalStatus};
use testkit::world::{By, World, coins};
use tx_graph::Coin;

const SMALL: Amount = Amount::from_sat(60_000_000);

const CHEAT: u16 = 4;

pub(super) fn reclaim(world: &mut World, withdrawal: WithdrawalId, form: ReclaimForm) {
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
}

pub(super) fn is_paid(world: &World, id: WithdrawalId) -> bool {
    matches!(world.status(id), WithdrawalStatus::Paid(_))
}

/// Four honest operators have `each` coins. A withdrawal of 0.6 coin shares a batch with a large one.
/// The cheat's offer is funded by a coin that doesn't exist.
fn is_small_one_paid(each: u64, large: u64, cheat_offers: bool) -> bool {
    small_ones_wait(each, large, cheat_offers).is_some()
}

/// The blocks that it waited, if it was paid.
fn small_ones_wait(each: u64, large: u64, cheat_offers: bool) -> Option<u32> {
    let mut crew = Crew::new(5, 0, vec![coins(500); 12], coins(each));
    crew.keep_only(|id| id != CHEAT);
    let ids = crew.world.withdraw_together(&[coins(large), SMALL]);
    let batch = crew.world.batch_of(ids[1]);
    assert_eq!(crew.world.batch_of(ids[0]), batch);
    crew.run(1);
    if cheat_offers {
        let imaginary =
            Coin { outpoint: OutPoint { vout: 7, ..OutPoint::null() }, value: coins(300) };
        crew.world.payout(CHEAT, batch, imaginary).unwrap();
    }
    crew.run(40);
    is_paid(&crew.world, ids[1]).then(|| crew.wait_blocks(ids[1]))
}

#[test]
fn control_a_small_withdrawal_is_split_from_one_that_nobody_can_afford() {
    assert!(is_small_one_paid(200, 240, false));
}

#[test]
fn one_unsent_offer_doesnt_keep_a_small_withdrawal_from_being_paid() {
    assert!(is_small_one_paid(200, 240, true), "0.6 coin is unpaid after 41 blocks");
}

#[test]
fn nor_from_being_paid_in_time() {
    let wait = small_ones_wait(200, 240, true);
    assert!(wait.is_some_and(|blocks| blocks <= 12), "it waited {wait:?} blocks");
}

/// The cheat has tiny withdrawals in the batch too. It offers for every batch that they are in, and
/// reclaims one of them whenever it may.
#[test]
fn nor_do_a_cheats_own_withdrawals_in_the_batch() {
    let mut crew = Crew::new(5, 0, vec![coins(500); 12], coins(200));
    crew.keep_only(|id| id != CHEAT);
    let amounts = [[coins(240), SMALL].as_slice(), &[Amount::from_sat(10_000); 8]].concat();
    let mut ids = crew.world.withdraw_together(&amounts);
    for vout in 0..60 {
        crew.run(1);
        let (world, withdrawal) = (&mut crew.world, *ids.last().unwrap());
        let WithdrawalStatus::Batched(batch) = world.status(withdrawal) else { continue };
        if world.state.attempts_at(batch).next().is_none() {
            let outpoint = OutPoint { vout, ..OutPoint::null() };
            let _ = world.payout(CHEAT, batch, Coin { outpoint, value: coins(300) });
        }
        let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
        if world.ask(By::User, reclaim).is_ok() {
            ids.pop();
        }
    }
    assert!(is_paid(&crew.world, ids[1]), "0.6 coin is unpaid after 60 blocks");
    assert!(crew.wait_blocks(ids[1]) <= 12);
}

/// No honest operator can afford any of the large ones, and the cheat has offered for each.
#[test]
#[should_panic(expected = "it is still queued")] // Known issue N540.
fn unsent_offers_in_every_lane_dont_hold_up_a_small_withdrawal_in_the_queue() {
    let mut crew = Crew::new(5, 0, vec![coins(500); 12], coins(20));
    crew.keep_only(|id| id != CHEAT);
    let large = crew.world.withdraw_together(&[coins(130); 11]);
    crew.run(1);
    for (vout, id) in (0..).zip(large) {
        let imaginary = Coin { outpoint: OutPoint { vout, ..OutPoint::null() }, value: coins(300) };
        crew.world.payout(CHEAT, crew.world.batch_of(id), imaginary).unwrap();
    }
    let small = crew.world.withdraw(SMALL);
    crew.run(12);
    assert_ne!(crew.world.status(small), WithdrawalStatus::Queued, "it is still queued");
}

/// The old one can be reclaimed at once, and its Void then takes the new one's batch too.
#[test]
fn a_split_puts_no_new_withdrawal_with_one_that_can_be_reclaimed() {
    let mut crew = Crew::new(5, 0, vec![coins(500); 12], coins(20));
    crew.keep_only(|_| false);
    let old = crew.world.withdraw_together(&[coins(130); 12]);
    let stale = crew.world.withdraw(SMALL);
    crew.run(18);
    let new = crew.world.withdraw(SMALL);
    let split = BridgeAction::Split { batch: crew.world.batch_of(old[0]), most: SMALL * 2 };
    crew.world.ask(By::Operator(CHEAT), split).unwrap();
    assert_ne!(crew.world.status(new), crew.world.status(stale));
}
