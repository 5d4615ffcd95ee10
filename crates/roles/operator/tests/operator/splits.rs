//! A withdrawal that no operator can afford holds up no other.

use bitcoin::{Amount, OutPoint};
use crew::Crew;
use quay_state::bridge::{
    BridgeAction, BridgeRefusal, ReclaimForm, WithdrawalId, WithdrawalStatus,
};
use testkit::world::{By, coins};
use tx_graph::Coin;

use crate::operator::payouts::rival;

const SMALL: Amount = Amount::from_sat(60_000_000);
/// The crew's lanes, less the escape lane.
const ROUND: usize = 11;

fn thin() -> Crew {
    Crew::new(5, 0, vec![coins(500); 12], coins(20))
}

fn split(crew: &mut Crew, id: WithdrawalId, most: Amount) -> Result<(), BridgeRefusal> {
    let batch = crew.world.batch_of(id);
    crew.world.ask(By::Operator(4), BridgeAction::Split { batch, most }).map(drop)
}

fn reclaim(crew: &mut Crew, withdrawal: WithdrawalId) {
    let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
    crew.world.ask(By::User, reclaim).unwrap();
}

/// The case of the scenario `thin-operators`.
#[test]
fn a_small_withdrawal_is_paid_in_time_though_it_shares_a_batch_that_nobody_can_afford() {
    let mut crew = thin();
    let ids = crew.world.withdraw_together(&[coins(94), SMALL]);
    assert_eq!(crew.world.batch_of(ids[0]), crew.world.batch_of(ids[1]));
    crew.run(18);
    assert_eq!(crew.wait_blocks(ids[1]), 5);
    reclaim(&mut crew, ids[0]);
    crew.world.mine_with_sequencers(7);
    assert!(matches!(crew.world.status(ids[0]), WithdrawalStatus::Reclaimed(_)));
    assert_eq!(crew.paid(), SMALL);
    crew.assert_in_good_standing();
}

/// With lanes to spare, each block's withdrawals have a batch of their own.
#[test]
fn late_batches_leave_a_poor_operator_the_coins_for_one_that_is_in_time() {
    let mut crew = thin();
    crew.keep_only(|_| false);
    for _ in 0..2 {
        crew.world.withdraw_together(&[SMALL / 2; 60]);
        crew.run(1);
    }
    crew.run(12);
    let id = crew.world.withdraw_together(&[coins(94), SMALL])[1];
    crew.run(1);
    crew.restart(0);
    crew.run(11);
    let is_paid = crew.world.state.payout_of(id, crew.world.status(id)).is_some();
    assert!(crew.paid() > coins(15));
    assert!(is_paid, "the late ones took every coin");
}

/// The end of that scenario. The late ones would take all of the operators' coins.
#[test]
fn a_withdrawal_that_is_still_in_time_is_paid_before_those_that_are_late() {
    for large in [0, ROUND] {
        let mut crew = thin();
        crew.keep_only(|_| false);
        crew.world.withdraw_together(&vec![coins(130); large]);
        crew.world.withdraw_together(&[SMALL / 2; 400]);
        crew.run(8);
        let id = crew.world.withdraw_together(&[coins(94), SMALL])[1];
        crew.run(5);
        crew.restart(0);
        crew.run(10);
        assert!(crew.wait_blocks(id) <= 7);
    }
}

/// Three batches, which are 3, 1 and 0 blocks old. The first two also hold one that nobody can afford.
fn scattered() -> (Crew, [WithdrawalId; 3]) {
    let mut crew = thin();
    crew.keep_only(|_| false);
    let small = [&[SMALL, coins(94)][..], &[SMALL, coins(94)], &[SMALL]].map(|amounts| {
        let id = crew.world.withdraw_together(amounts)[0];
        crew.run(1);
        id
    });
    (crew, small)
}

#[test]
fn one_split_takes_from_every_late_batch_and_the_others_keep_their_numbers() {
    let (mut crew, small) = scattered();
    crew.run(4);
    let [_, shrunk, emptied] = small.map(|id| crew.world.batch_of(id));
    assert_eq!(split(&mut crew, small[0], coins(2)), Ok(()));
    let batch = |id| crew.world.state.batches.get(&id);
    assert_eq!(*batch(crew.world.batch_of(small[0])).unwrap().withdrawals, small);
    assert_eq!((batch(shrunk).unwrap().amount, batch(emptied)), (coins(94), None));
    crew.restart(0);
    crew.run(8);
    assert_eq!(crew.paid(), SMALL * 3);
}

#[test]
fn but_nothing_from_a_batch_that_is_young_or_has_an_offer() {
    let (mut crew, small) = scattered();
    crew.run(3);
    let offered = crew.world.batch_of(small[1]);
    let funding = Coin { outpoint: OutPoint { vout: 7, ..OutPoint::null() }, value: coins(300) };
    crew.world.payout(4, offered, funding).unwrap();
    assert_eq!(split(&mut crew, small[0], coins(2)), Ok(()));
    let taken = crew.world.state.batches.get(&crew.world.batch_of(small[0])).unwrap();
    assert_eq!(*taken.withdrawals, small[..1]);
}

/// Its one coin stays locked to the lost race for 6 blocks.
#[test]
fn a_poor_operator_splits_a_batch_with_a_coin_that_has_just_lost_a_race() {
    let mut crew = thin();
    crew.keep_only(|id| id == 0);
    let ids = crew.world.withdraw_together(&[coins(245), coins(5), SMALL]);
    let (id, raced) = (ids[1], ids[2]);
    crew.world.mine(2);
    crew.work();
    let batch = crew.world.batch_of(raced);
    assert_eq!(crew.world.state.attempts_at(batch).count(), 1);
    let (winner, _) = rival(&mut crew, 4, batch, 2_000).unwrap();
    crew.world.send(&winner.finish().unwrap());
    crew.world.mine(1);
    crew.run(14);
    assert_eq!(crew.wait_blocks(id), 5);
}

#[test]
fn poor_operators_each_pay_a_split_of_their_own_and_race_for_none() {
    let mut crew = thin();
    crew.keep_only(|_| false);
    crew.world.withdraw_together(&[coins(240), coins(10)].repeat(5));
    crew.run(4);
    (0..5).for_each(|id| crew.restart(id));
    let earlier = crew.offers();
    crew.run(1);
    assert_eq!((crew.paid(), crew.offers() - earlier), (coins(50), 5));
}

/// It holds a coin, of which 0.4 is its fee reserve.
fn assert_its_last_coin_pays(amount: Amount) {
    let mut crew = thin();
    crew.keep_only(|id| id == 0);
    crew.batch(coins(19));
    crew.run(6);
    assert_eq!(crew.paid(), coins(19));
    crew.world.withdraw_together(&[coins(94), amount]);
    // Its credit is too little for any lot, so no coins come back.
    crew.run(12);
    assert_eq!(crew.paid(), coins(19) + amount, "it holds enough, but has not paid");
}

#[test]
fn an_operator_that_is_down_to_its_last_coin_pays_a_withdrawal_of_less() {
    assert_its_last_coin_pays(coins(3) / 4);
}

#[test]
fn and_one_that_leaves_too_little_for_a_full_batchs_fee() {
    assert_its_last_coin_pays(coins(93) / 100);
}

#[test]
#[should_panic(expected = "it holds enough, but has not paid")] // Known issue N878.
fn and_one_that_needs_its_last_coin_for_fees() {
    assert_its_last_coin_pays(coins(96) / 100);
}

#[test]
fn operators_share_a_batch_that_none_can_afford_alone() {
    let mut crew = thin();
    let ids = crew.world.withdraw_together(&[coins(4); 10]);
    crew.run(18);
    assert!(ids.iter().all(|id| crew.wait_blocks(*id) <= 8));
}

#[test]
fn a_small_withdrawal_gets_a_lane_though_large_ones_hold_them_all() {
    let mut crew = thin();
    crew.world.withdraw_together(&[coins(130); ROUND + 3]);
    let id = crew.batch(SMALL);
    assert_eq!(crew.world.status(id), WithdrawalStatus::Queued);
    crew.run(12);
    assert!(crew.wait_blocks(id) <= 5);
}

#[test]
fn a_new_withdrawal_is_not_batched_with_one_that_is_about_to_be_reclaimed() {
    let mut crew = thin();
    crew.keep_only(|_| false);
    let old = crew.world.withdraw_together(&[coins(130); ROUND + 1]);
    crew.run(18);
    old[..2].iter().for_each(|id| reclaim(&mut crew, *id));
    let new = crew.world.withdraw(SMALL);
    crew.world.mine_with_sequencers(2);
    assert_ne!(crew.world.batch_of(new), crew.world.batch_of(old[ROUND]));
}

#[test]
fn no_operator_can_have_an_offered_batch_voided() {
    let mut crew = thin();
    crew.keep_only(|_| false);
    let ids = crew.world.withdraw_together(&[coins(94), SMALL]);
    let (batch, funding) = (crew.world.batch_of(ids[0]), crew.world.operator_coin(4));
    crew.run(1);
    crew.world.payout(4, batch, funding).unwrap();
    for _ in 0..24 {
        assert_eq!(split(&mut crew, ids[1], SMALL), Err(BridgeRefusal::NotYours));
        crew.run(1);
    }
    assert_eq!(crew.world.state.own_approvals(), []);
}

#[test]
fn a_cheat_can_split_only_a_late_batch_that_has_no_offer_and_only_once_a_block() {
    let mut crew = Crew::new(5, 0, vec![coins(500); 12], coins(1_000));
    crew.keep_only(|_| false);
    let ids = crew.world.withdraw_together(&[SMALL; 4]);
    crew.run(3);
    assert_eq!(split(&mut crew, ids[3], SMALL), Err(BridgeRefusal::NotYours));
    crew.run(1);
    assert_eq!(split(&mut crew, ids[3], SMALL), Ok(()));
    assert_eq!(split(&mut crew, ids[3], SMALL), Err(BridgeRefusal::NotYours));

    // An honest operator may pay both halves at once, and after its offer nobody can split them.
    crew.is_sealing = false;
    crew.restart(0);
    crew.run(1);
    assert_eq!(split(&mut crew, ids[3], SMALL), Err(BridgeRefusal::NotYours));
    crew.is_sealing = true;
    crew.run(7);
    assert!(ids.iter().all(|id| crew.wait_blocks(*id) == 6));
    assert_eq!(crew.paid(), SMALL * 4);
}

/// Operator 4 is first to ask in each block. It makes any split that leaves the small withdrawal in a
/// new batch with one that nobody can afford.
#[test]
fn a_cheat_that_splits_first_cant_keep_a_small_withdrawal_beside_a_large_one() {
    let mut crew = thin();
    crew.keep_only(|id| id != 4);
    let ids = crew.world.withdraw_together(&[SMALL, coins(30), coins(94)]);
    for _ in 0..12 {
        let _may_be_refused = split(&mut crew, ids[2], coins(31));
        crew.run(1);
    }
    let is_paid = crew.world.state.payout_of(ids[0], crew.world.status(ids[0])).is_some();
    assert!(is_paid, "a cheat's splits kept it unpaid");
}

/// Its own small withdrawals go first, so each split leaves the victim with the large one.
#[test]
fn nor_can_one_that_splits_a_smaller_withdrawal_off_in_each_block() {
    let mut crew = thin();
    crew.keep_only(|id| id != 4);
    let least = Amount::from_sat(10_000);
    let ids = crew.world.withdraw_together(&[&[SMALL, coins(94)][..], &[least; 12]].concat());
    for _ in 0..12 {
        let _may_be_refused = split(&mut crew, ids[1], least);
        crew.run(1);
    }
    let is_paid = crew.world.state.payout_of(ids[0], crew.world.status(ids[0])).is_some();
    assert!(is_paid, "a cheat's splits kept it unpaid");
}

#[test]
fn a_small_withdrawal_with_no_deadline_gets_past_a_large_one_that_nobody_can_afford() {
    let mut crew = thin();
    crew.world.withdraw_without_deadline(coins(250 * ROUND as u64));
    crew.run(6);
    crew.world.withdraw_without_deadline(SMALL);
    crew.run(12);
    assert_eq!(crew.paid(), SMALL);
}
