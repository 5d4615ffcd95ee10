//! Reclaiming at high fees and against bribes, with no honest operator live.

use bitcoin::{FeeRate, SignedAmount};
use keelchain::{Reorg, Strangers};
use quay_state::bridge::{
    Approval, BridgeAction, Offer, Payer, ReclaimForm, WithdrawalId, WithdrawalStatus,
};
use testkit::world::{By, Size, World, coins};
use tx_graph::{Draft, OperatorId};

use crate::attacks::{stage::*, stranger::*};

fn reclaim(world: &mut World, withdrawal: WithdrawalId) {
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay }).unwrap();
}

fn has_ended(world: &World, id: WithdrawalId) -> bool {
    matches!(world.status(id), WithdrawalStatus::Reclaimed(_) | WithdrawalStatus::Paid(_))
}

/// As `attacks::parked`: a cheat parks its Payout of a full batch, with the largest child. Returns the
/// world a day after the reclaim.
fn parked_at(fee_times: u32) -> (World, WithdrawalId) {
    parked_and_bumped_at(fee_times, false)
}

fn parked_and_bumped_at(fee_times: u32, user_bumps: bool) -> (World, WithdrawalId) {
    let mut world = production_world(vec![coins(100)]);
    let funding = vec![world.operator_coin(CHEAT)];
    let own = world.fund(world.user_script(), coins(2));
    let ids = world.withdraw_together(&[units(10_000); 209]);
    world.keelchain.set_strangers(Strangers::new(1.2, fee_times.into()).unwrap());
    report_fees(&mut world, 11 * fee_times);
    world.mine(1);

    let (batch, rate) = (world.batch_of(ids[0]), 85 * fee_times / 10);
    let offer = Offer {
        baton: world.state.baton_for(batch).unwrap(),
        funding,
        receipt_value: units(330),
        fee_rate: FeeRate::from_sat_per_vb_u32(rate),
        signatures: Vec::new(),
    };
    world.ask(By::Operator(CHEAT), BridgeAction::Pay { batch, offer: offer.clone() }).unwrap();
    let payer = Payer::Operator(OperatorId(CHEAT), offer);
    let draft = world.state.attempt_draft(world.state.batches.get(&batch).unwrap(), &payer);
    let payout = world.signed(world.cast.seal(draft.unwrap()).unwrap(), CHEAT);
    let change = payout.coin(payout.unsigned().output.len() as u32 - 1).unwrap();
    let wallet = world.cast.context.wallet(OperatorId(CHEAT)).unwrap();
    let outputs = vec![wallet.holding(change.value - units(1_000 * u64::from(rate))), padding(870)];
    let child = Draft::v3(vec![wallet.spend(change)], outputs).unwrap();
    for draft in [payout, world.signed(child, CHEAT)] {
        world.send(&draft.finish().unwrap());
    }
    world.mine(18);
    reclaim(&mut world, ids[0]);
    world.mine_with_bumps(144, user_bumps.then_some(own), fee_times);
    (world, ids[0])
}

#[test]
fn a_void_outbids_a_parked_payout_at_sixty_times_normal_fees() {
    for fee_times in [60, 600] {
        let (world, id) = parked_and_bumped_at(fee_times, true);
        assert!(has_ended(&world, id), "a day after the reclaim it is {:?}", world.status(id));
    }
}

#[test]
fn held_such_a_withdrawal_ends_once_fees_fall() {
    let (mut world, id) = parked_at(60);
    world.keelchain.set_strangers(Strangers::new(0.0, 1.0).unwrap());
    report_fees(&mut world, 10);
    world.mine_with_sequencers(12);
    assert!(has_ended(&world, id), "it is {:?}", world.status(id));
}

/// Seed 269776, at its worst: a reorg leaves as many batches unmined in one lane as it can, and a
/// miner is paid to leave out the first six Voids of each.
#[test]
fn held_voids_that_are_delayed_in_turn_end_in_7_blocks_for_each_batch() {
    let (batches, waited_blocks) = wait_behind_delayed_voids();
    assert!(batches == 6 && waited_blocks <= 7 * batches + 7);
}

#[test]
fn a_reclaim_waits_only_for_the_first_void_of_its_lane() {
    let (_, waited_blocks) = wait_behind_delayed_voids();
    assert!(waited_blocks <= 18, "it took {waited_blocks} blocks");
}

/// Returns how many batches there were, and how many blocks the last one's reclaim took.
fn wait_behind_delayed_voids() -> (u32, u32) {
    let size = Size { lots: vec![coins(100)], lanes: 2, stake_outputs: 16 };
    let mut world = World::sized(production_cast(), |_| {}, &size);
    let funding = Vec::from_iter((0..5).map(|_| world.operator_coin(CHEAT)));
    let ids = Vec::from_iter((0..6).map(|_| world.withdraw(coins(1))));
    let mut payouts = Vec::new();
    let mut asked = ids[..1].to_vec();
    for coin in funding {
        let batch = world.batch_of(*asked.last().unwrap());
        let assigned = world.state.batches.get(&batch).unwrap().assigned;
        for id in assigned.map_or(CHEAT, |it| it.0)..CHEAT {
            world.ask(By::Operator(id), BridgeAction::Pass { batch }).unwrap();
        }
        let payout = world.payout(CHEAT, batch, coin).unwrap();
        world.send(&payout);
        payouts.push(payout.compute_txid());
        asked.push(world.withdraw(coins(1)));
        world.mine(1);
    }
    world.reorg(Reorg { depth: 5, drop: payouts, ..Reorg::default() });
    let batches = world.state.batches.len() as u32;
    world.mine(18);
    let last = *asked.last().unwrap();
    reclaim(&mut world, last);

    let (began, mut bribed) = (world.state.tip(), Vec::new());
    while !has_ended(&world, last) && world.state.tip().since(began) < 200 {
        for approval in world.state.own_approvals() {
            let Approval::Attempt { batch, txid } = approval else { continue };
            if bribed.iter().filter(|(of, _)| *of == batch).count() < 6
                && !bribed.contains(&(batch, txid))
            {
                world.keelchain.prioritise(txid, -SignedAmount::ONE_BTC).unwrap();
                bribed.push((batch, txid));
            }
        }
        world.mine_with_sequencers(1);
    }
    let waited_blocks = world.state.tip().since(began);
    println!("behind {batches} batches, the reclaim took {waited_blocks} blocks");
    (batches, waited_blocks)
}

/// The second batch's Payout spends the baton that the first batch's Void makes.
#[test]
fn a_payout_that_follows_the_void_keeps_its_users_in_their_batch() {
    let size = Size { lots: vec![coins(100)], lanes: 2, stake_outputs: 16 };
    let mut world = World::sized(production_cast(), |_| {}, &size);
    let funding = [(); 2].map(|()| world.operator_coin(CHEAT));
    let first = world.withdraw(coins(1));
    world.mine(1);
    let payout = world.payout(CHEAT, world.batch_of(first), funding[0]).unwrap();
    world.send(&payout);
    let second = world.withdraw(coins(1));
    world.mine(1);
    world.reorg(Reorg { depth: 2, drop: vec![payout.compute_txid()], ..Reorg::default() });
    world.mine(18);
    reclaim(&mut world, second);
    world.mine(1);
    world.mine_with_sequencers(1);
    let withheld = world.payout(CHEAT, world.batch_of(second), funding[1]).unwrap();
    world.mine(8);
    assert!(!has_ended(&world, second));
    world.send(&withheld);
    world.mine(6);
    assert!(matches!(world.status(second), WithdrawalStatus::Paid(_)));
}

/// Not even a whole baton pays for a Void at these fees.
#[test]
fn a_batch_that_nobody_offered_to_pay_lets_its_users_out_though_no_void_is_mined() {
    let mut world = production_world(vec![coins(100)]);
    let ids = world.withdraw_together(&[coins(1); 2]);
    world.mine(18);
    let batch = world.batch_of(ids[0]);
    world.keelchain.set_strangers(Strangers::new(1.2, 6_000.0).unwrap());
    reclaim(&mut world, ids[0]);
    world.mine_with_sequencers(37);
    assert_eq!(world.state.batches.get(&batch).unwrap().mined, None);
    assert!(has_ended(&world, ids[0]), "it is {:?}", world.status(ids[0]));
    world.mine(1);
    assert_ne!(world.batch_of(ids[1]), batch);
}

#[test]
#[should_panic(expected = "a day after the reclaim it is Batched")] // Known issue K11.
fn a_user_with_no_coins_gets_past_a_parked_payout_at_sixty_times_normal_fees() {
    let (world, id) = parked_at(60);
    assert!(has_ended(&world, id), "a day after the reclaim it is {:?}", world.status(id));
}

#[test]
#[should_panic(expected = "60 blocks after the reclaim it is Batched")] // Known issue U22.
fn a_reclaim_ends_though_a_cheat_offers_and_bribes_against_every_void() {
    let mut world = production_world(vec![coins(100)]);
    let (coin, id) = (world.operator_coin(CHEAT), world.withdraw(coins(1)));
    world.mine(18);
    world.payout(CHEAT, world.batch_of(id), coin).unwrap();
    reclaim(&mut world, id);
    for _ in 0..60 {
        for approval in world.state.own_approvals() {
            let Approval::Attempt { txid, .. } = approval else { continue };
            world.keelchain.prioritise(txid, -SignedAmount::ONE_BTC).unwrap();
        }
        world.mine_with_sequencers(1);
    }
    assert!(has_ended(&world, id), "60 blocks after the reclaim it is {:?}", world.status(id));
}

/// The bribes end, but those that were paid stand, and no Void may cost more than the last.
#[test]
fn a_void_whose_highest_bid_is_left_out_is_mined_once_fees_fall() {
    let mut world = production_world(vec![coins(100)]);
    let (coin, id) = (world.operator_coin(CHEAT), world.withdraw(coins(1)));
    world.mine(18);
    world.payout(CHEAT, world.batch_of(id), coin).unwrap();
    report_fees(&mut world, 300);
    reclaim(&mut world, id);
    for _ in 0..12 {
        for approval in world.state.own_approvals() {
            let Approval::Attempt { txid, .. } = approval else { continue };
            world.keelchain.prioritise(txid, -SignedAmount::ONE_BTC).unwrap();
        }
        world.mine_with_sequencers(1);
    }
    report_fees(&mut world, 10);
    world.mine_with_sequencers(12);
    assert!(has_ended(&world, id), "it is still {:?}", world.status(id));
}
