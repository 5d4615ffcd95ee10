//! Payouts of a part of a late batch: what they let a poor operator do, and what they don't let a cheat.

use bitcoin::{Amount, FeeRate};
use crew::Crew;
use keelchain::Reorg;
use quay_state::bridge::{
    BatchId, BridgeAction, BridgeRefusal, Offer, Payer, ReclaimForm, WithdrawalId, WithdrawalStatus,
};
use testkit::world::{By, World, coins};
use tx_graph::{Coin, OperatorId};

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
    let is_mined = |world: &World| {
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
fn a_cheat_may_pay_a_part_only_of_a_late_batch() {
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
    assert_eq!(counts(&crew), Vec::from_iter(1..10));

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

/// One rich honest operator is at work, and another was assigned a batch of `count` withdrawals of a
/// coin. The cheat has these coins.
fn contested(count: usize) -> (Crew, BatchId, [Coin; 6]) {
    let mut crew = Crew::new(5, 0, vec![coins(500); 12], coins(1_000));
    crew.keep_only(|id| id == 2);
    let funding = [(); 6].map(|()| crew.world.operator_coin(CHEAT));
    let ids = crew.world.withdraw_together(&vec![coins(1); count]);
    let batch = crew.world.batch_of(ids[0]);
    assert_eq!(crew.world.batch_of(ids[count - 1]), batch);
    (crew, batch, funding)
}

/// The cheat sends a partial Payout at so many units a vbyte, if it may. Returns its fee.
fn send_part(
    world: &mut World,
    (batch, count): (BatchId, u16),
    coin: Coin,
    units: u32,
) -> Option<Amount> {
    let (baton, fee_rate) = (world.state.baton_for(batch)?, FeeRate::from_sat_per_vb_u32(units));
    let (funding, receipt_value) = (vec![coin], Amount::from_sat(20_000));
    let offer = Offer { baton, funding, receipt_value, fee_rate, signatures: Vec::new() };
    let (part, _) = world.state.divide(batch, baton, count).ok()?;
    let draft =
        world.state.attempt_draft(&part, &Payer::Operator(OperatorId(CHEAT), offer.clone()));
    world.ask(By::Operator(CHEAT), BridgeAction::PayPart { batch, offer, count }).ok()?;
    let payout = world.signed(world.cast.seal(draft.unwrap()).unwrap(), CHEAT);
    let fee = payout.fee();
    world.keelchain.submit(payout.finish().unwrap()).ok().map(|_| fee)
}

/// Each part is in the mempool before the honest operator looks, at over twice the top of its ladder.
#[test]
fn a_cheat_that_is_always_first_with_a_cheap_part_makes_nobody_late() {
    let (mut crew, batch, [first, funding @ ..]) = contested(10);
    let due = crew.world.state.tip() + 12u32;
    crew.run(1);
    let whole = crew.world.payout(CHEAT, batch, first).unwrap();
    crew.world.send(&whole);
    crew.run(5);
    crew.world.reorg(Reorg { depth: 5, drop: vec![whole.compute_txid()], ..Reorg::default() });
    let mut price = Amount::ZERO;
    for (count, coin) in [1, 1, 4, 2, 1].into_iter().zip(funding) {
        price += send_part(&mut crew.world, (batch, count), coin, 700).unwrap_or_default();
        crew.run(1);
    }
    assert!(price > Amount::ZERO && crew.world.state.tip() == due);
    assert_eq!(crew.paid(), coins(10), "the 2 hours cost {price}");
}

/// Miners are paid what each Payout offers for ten blocks, and two tiny parts take the dearest two.
#[test]
fn bribes_and_two_tiny_parts_dont_make_a_full_batch_late_for_under_half_a_coin() {
    let (mut crew, batch, funding) = contested(209);
    let (baton, mut price) = (crew.world.state.baton_for(batch).unwrap(), Amount::ZERO);
    let mut bribe = None;
    for _ in 0..10 {
        // The operator's own node doesn't show the bribes.
        bribe.take().map(|(txid, units)| crew.world.keelchain.prioritise(txid, units));
        crew.work();
        if let Some(txid) = crew.waiting_spender(baton.outpoint).map(|it| it.compute_txid()) {
            let fee = crew.world.keelchain.mempool().get(&txid).unwrap().transaction.fee;
            crew.world.keelchain.prioritise(txid, -fee.to_signed().unwrap()).unwrap();
            (bribe, price) = (Some((txid, fee.to_signed().unwrap())), price + fee);
        }
        crew.world.mine(1);
    }
    for (units, coin) in [5_200, 10_400].into_iter().zip(funding) {
        price += send_part(&mut crew.world, (batch, 1), coin, units).unwrap_or_default();
        crew.run(1);
    }
    let paid = crew.paid();
    assert!(
        paid == coins(209) || price > coins(1) / 2,
        "the 2 hours cost {price}, with {paid} paid"
    );
}

#[test]
fn two_tiny_parts_dont_keep_a_poor_operator_from_paying_a_third() {
    let (mut crew, batch, _) = offered(20, &[1, 1, 2, 90, 90].map(coins));
    crew.run(3);
    (0..2).for_each(|_| pay_part(&mut crew, batch, 1).unwrap());
    crew.restart(0);
    crew.run(4);
    assert_eq!(crew.paid(), coins(4), "the third is unpaid");
}

#[test]
fn a_part_is_as_large_as_the_whole_so_its_fee_rate_costs_as_much() {
    let (mut crew, batch, _) = offered(1_000, &[coins(1); 12]);
    let funding = crew.world.operator_coin(CHEAT);
    crew.run(3);
    let whole = crew.world.payout(CHEAT, batch, funding).unwrap().vsize();
    for count in 1..12 {
        let part = crew.world.payout_to(CHEAT, batch, funding, Some(count)).unwrap().vsize();
        assert!((whole - 2..=whole).contains(&part), "{count} take {part} vbytes of {whole}");
    }
}

/// The cheat's own withdrawals are the smallest, and it is first in every block with one of them.
#[test]
fn a_poor_operator_outbids_a_cheat_that_pays_fewer_in_every_block() {
    let amounts = [[coins(2), coins(90)].as_slice(), &[Amount::from_sat(10_000); 20]].concat();
    let mut crew = Crew::new(5, 0, vec![coins(500); 12], coins(20));
    crew.keep_only(|id| id == 2);
    let [first, funding @ ..] = [(); 12].map(|()| crew.world.operator_coin(CHEAT));
    let due = crew.world.state.tip() + 12u32;
    let ids = crew.world.withdraw_together(&amounts);
    let batch = crew.world.batch_of(ids[0]);
    crew.run(1);
    crew.world.payout(CHEAT, batch, first).unwrap();
    for coin in funding.into_iter().take(due.since(crew.world.state.tip()) as usize) {
        send_part(&mut crew.world, (batch, 1), coin, 700);
        crew.run(1);
    }
    assert!(crew.world.credit(CHEAT) > Amount::ZERO);
    assert!(crew.paid() > coins(2), "only {} is paid in time", crew.paid());
}

#[test]
fn no_part_puts_off_the_void_of_a_reclaimed_batch() {
    let (mut crew, batch, ids) = offered(20, &[coins(1); 12]);
    crew.run(18);
    pay_part(&mut crew, batch, 1).unwrap();
    let reclaim = BridgeAction::Reclaim { withdrawal: ids[11], form: ReclaimForm::OnQuay };
    crew.world.ask(By::User, reclaim).unwrap();
    assert_eq!(pay_part(&mut crew, batch, 1), Err(BridgeRefusal::AlreadyDone));
}
