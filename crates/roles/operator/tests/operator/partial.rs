//! Payouts of a part of a late batch: what they let a poor operator do, and what they don't let a cheat.

use bitcoin::Amount;
use crew::Crew;
use keelchain::Reorg;
use quay_state::bridge::{
    BatchId, BridgeAction, BridgeRefusal, ReclaimForm, WithdrawalId, WithdrawalStatus,
};
use testkit::world::{By, coins};

const CHEAT: u16 = 4;

/// One honest operator holds `wallet`, and the cheat has offered to pay a batch of these amounts.
fn offered(wallet: u64, amounts: &[Amount]) -> (Crew, BatchId, Vec<WithdrawalId>) {
    let mut crew = Crew::new(5, 0, vec![coins(500); 12], coins(wallet));
    crew.keep_only(|_| false);
    let ids = crew.world.withdraw_together(amounts);
    let (batch, funding) = (crew.world.batch_of(ids[0]), crew.world.operator_coin(CHEAT));
    crew.run(1);
    crew.world.payout(CHEAT, batch, funding).unwrap();
    (crew, batch, ids)
}

/// The cheat has a partial Payout mined.
fn pay_part(crew: &mut Crew, batch: BatchId, count: u16) -> Result<(), BridgeRefusal> {
    let funding = crew.world.operator_coin(CHEAT);
    let payout = crew.world.payout_to(CHEAT, batch, funding, Some(count))?;
    crew.world.send(&payout);
    crew.world.mine(1);
    Ok(())
}

#[test]
fn the_small_ones_are_paid_in_time_through_a_reorg_and_the_large_one_is_reclaimed() {
    let (mut crew, _, ids) = offered(20, &[coins(3), coins(94), coins(2)]);
    crew.restart(0);
    crew.run(7);
    let world = &mut crew.world;
    let is_mined = |world: &testkit::world::World| {
        Vec::from_iter(ids.iter().map(|id| world.state.payout_of(*id, world.status(*id)).is_some()))
    };
    assert_eq!(is_mined(world), [true, false, true]);
    world.reorg(Reorg { depth: 5, ..Reorg::default() });
    assert_eq!(is_mined(world), [false; 3]);
    crew.run(9);
    assert!(crew.wait_blocks(ids[0]) <= 12 && crew.wait_blocks(ids[2]) <= 12);

    let reclaim = BridgeAction::Reclaim { withdrawal: ids[1], form: ReclaimForm::OnQuay };
    crew.world.ask(By::User, reclaim).unwrap();
    crew.world.mine_with_sequencers(8);
    assert!(matches!(crew.world.status(ids[1]), WithdrawalStatus::Reclaimed(_)));
    let fee = |nth: usize| crew.world.state.withdrawals.get(&ids[nth]).unwrap().fee;
    assert_eq!((crew.paid(), crew.world.credit(0)), (coins(5), coins(5) + fee(0) + fee(2)));
    crew.assert_in_good_standing();
}

#[test]
fn a_cheat_may_pay_a_part_only_of_a_late_batch_and_a_tiny_part_only_twice() {
    let (mut crew, batch, ids) = offered(1_000, &[coins(1); 12]);
    assert!(matches!(pay_part(&mut crew, batch, 1), Err(BridgeRefusal::TooEarly { .. })));
    crew.run(3);
    let counts = |crew: &Crew| {
        let baton = crew.world.state.baton_for(batch).unwrap();
        Vec::from_iter(
            (0..14).filter(|count| crew.world.state.divide(batch, baton, *count).is_ok()),
        )
    };
    assert_eq!(counts(&crew), Vec::from_iter(1..12));
    (0..2).for_each(|_| pay_part(&mut crew, batch, 1).unwrap());
    assert_eq!(counts(&crew), Vec::from_iter(5..10));

    // The rest don't wait for those parts to be buried.
    crew.restart(0);
    crew.run(1);
    assert_eq!(crew.paid(), coins(12));
    crew.run(6);
    assert!(ids.iter().all(|id| matches!(crew.world.status(*id), WithdrawalStatus::Paid(_))));
    assert!(crew.world.state.remainders.is_empty() && crew.world.state.mined_parts.is_empty());
}

#[test]
fn a_rich_operator_replaces_a_needless_part_with_the_whole() {
    let (mut crew, batch, _) = offered(1_000, &[coins(1); 12]);
    let funding = crew.world.operator_coin(CHEAT);
    crew.run(3);
    let part = crew.world.payout_to(CHEAT, batch, funding, Some(1)).unwrap();
    crew.world.send(&part);
    crew.restart(0);
    crew.run(1);
    assert_eq!(crew.paid(), coins(12));
}
