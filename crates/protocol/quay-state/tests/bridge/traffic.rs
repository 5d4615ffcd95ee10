//! When batches are cut, and what their withdrawals pay.

use bitcoin::{Amount, OutPoint};
use quay_state::codec;
use quay_state::{
    Forge,
    bridge::{BridgeAction, BridgeRefusal, WithdrawalId, WithdrawalStatus},
};
use testkit::{
    Cast,
    world::{By, Size, World, coins},
};
use tx_graph::Coin;

const ROUND: usize = 31;
const LEAST: Amount = Amount::from_sat(10_000);
/// What the least withdrawal pays if it pays for a whole Payout.
const WHOLE_FEE: Amount = Amount::from_sat(6_789);

fn idle() -> World {
    with_lots(vec![coins(500); 100])
}

fn with_lots(lots: Vec<Amount>) -> World {
    let size = Size { lots, lanes: ROUND + 1, stake_outputs: 116 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    world
}

/// A bridge whose operators have long been paying this many withdrawals in each block.
fn used_to(withdrawals: usize) -> World {
    accustom(idle(), withdrawals)
}

fn accustom(mut world: World, withdrawals: usize) -> World {
    let (so_far, recent, unpaid_blocks, capacity) = (0_usize, 8 * withdrawals, 0_u32, 209 * ROUND);
    let traffic =
        codec::decode(&codec::encode(&(so_far, recent, unpaid_blocks, capacity))).unwrap();
    world.state.traffic.insert((), traffic);
    world
}

fn fee_of(world: &World, id: WithdrawalId) -> Amount {
    world.state.withdrawals.get(&id).unwrap().fee
}

fn quote(world: &World, amount: Amount) -> Amount {
    let state = &world.state;
    let (rate, script) = (state.keelchain().fee_rate, world.user_script());
    state.settings().quote(rate, state.traffic(), &script, amount).unwrap()
}

/// Asks for withdrawals one at a time, with no Keelchain block between them. Each batch gets an
/// offer at once, which is never sent, and its operator won't let it grow.
fn trickle(world: &mut World, count: usize) {
    for _ in 0..count {
        let id = world.withdraw(LEAST);
        offer_for(world, id);
    }
}

/// The same, but each batch takes the queue in whenever that is enough for a batch of its own.
fn trickle_into_growing_batches(world: &mut World, count: usize) {
    for _ in 0..count {
        let id = world.withdraw(LEAST);
        let is_enough = world.state.queued.len() >= world.state.traffic().batch_withdrawals();
        let Some((&batch, row)) = world.state.batches.iter().next_back() else { continue };
        let outpoint = OutPoint { vout: batch.0 as u32, ..OutPoint::null() };
        let (operator, funding) = (row.assigned.unwrap().0, Coin { outpoint, value: coins(1_000) });
        if world.status(id) != WithdrawalStatus::Queued {
            world.payout(operator, batch, funding).unwrap();
        } else if is_enough {
            world.grown_payout(operator, batch, funding).unwrap();
        }
    }
}

fn offer_for(world: &mut World, id: WithdrawalId) {
    if let WithdrawalStatus::Batched(batch) = world.status(id) {
        let operator = world.state.batches.get(&batch).unwrap().assigned.unwrap();
        let outpoint = OutPoint { vout: batch.0 as u32, ..OutPoint::null() };
        world.payout(operator.0, batch, Coin { outpoint, value: coins(1_000) }).unwrap();
        if world.state.growing_batch() == Some(batch) {
            world.ask(By::Operator(operator.0), BridgeAction::CloseBatch { batch }).unwrap();
        }
    }
}

#[test]
fn a_lone_withdrawal_is_batched_at_once_and_pays_for_its_whole_payout() {
    let mut world = idle();
    let id = world.withdraw(LEAST);
    assert!(matches!(world.status(id), WithdrawalStatus::Batched(_)));
    assert_eq!(fee_of(&world, id), WHOLE_FEE);
}

#[test]
fn at_any_load_most_withdrawals_are_batched_before_the_block_and_those_batches_pay_their_way() {
    for (mut world, count) in [10, 100, 1_000].map(|count| (used_to(count), count)) {
        trickle_into_growing_batches(&mut world, count);
        assert!(world.state.queued.len() <= count / 6, "{count}");
        assert!(world.state.batches.len() <= 6, "{count}");
        for (_, batch) in world.state.batches.iter() {
            // A tenth over the normal rate for a Payout that 12 sequencers seal, and the receipt.
            let cost = 11 * (497 + 43 * batch.withdrawals.len() as u64) + 330;
            assert!((cost..cost * 4 / 3).contains(&batch.fees.to_sat()), "{batch:?}");
        }
    }
}

#[test]
fn a_block_of_several_grown_batches_pays_its_way_too() {
    for count in [20, 40, 60, 80, 96] {
        let mut world = used_to(count);
        trickle_into_growing_batches(&mut world, count);
        let batches = Vec::from_iter(world.state.batches.iter().map(|(_, it)| it));
        assert!(batches.len() <= count.div_ceil(16) && world.state.queued.len() <= count / 6);
        let costs = batches.iter().map(|it| 11 * (497 + 43 * it.withdrawals.len() as u64) + 330);
        let (cost, fees) = (costs.sum::<u64>(), batches.iter().map(|it| it.fees.to_sat()).sum());
        assert!((cost..cost * 3 / 2).contains(&fees), "{count} pay {fees} of {cost}");
    }
}

#[test]
fn with_no_history_batches_grow_with_the_blocks_withdrawals() {
    let mut world = idle();
    trickle(&mut world, 40);
    assert!(world.state.queued.len() < 7 && world.state.batches.len() <= ROUND / 2 + 1);
}

#[test]
fn tiny_withdrawals_waste_half_of_the_lanes_at_most_and_pay_for_each() {
    let mut world = idle();
    trickle(&mut world, 200);
    assert_eq!(world.state.batches.len(), ROUND - ROUND / 2);
    assert!(world.state.batches.iter().all(|(_, batch)| batch.fees >= WHOLE_FEE));
}

#[test]
fn no_batch_is_cut_early_while_another_has_no_offer_or_has_missed_two_blocks() {
    let (mut unoffered, mut unsent) = (idle(), idle());
    unoffered.withdraw(LEAST);
    trickle(&mut unsent, 1);
    unsent.mine(2);
    for mut world in [unoffered, unsent] {
        let id = world.withdraw(LEAST);
        assert_eq!(world.status(id), WithdrawalStatus::Queued);
    }
}

#[test]
fn the_room_that_an_early_batch_left_unused_is_not_promised_to_later_withdrawals() {
    let mut world = idle();
    trickle(&mut world, 2);
    let (settings, backlog) = (world.state.settings(), world.state.waiting());
    assert_eq!(backlog.withdrawal_room(settings), settings.batch_max * (3 * ROUND as u64 - 2));
}

#[test]
fn after_a_busy_spell_a_withdrawal_is_still_batched_with_the_next_block() {
    let mut world = used_to(1_000);
    let id = world.withdraw(LEAST);
    assert_eq!(world.status(id), WithdrawalStatus::Queued);
    world.mine(1);
    assert!(matches!(world.status(id), WithdrawalStatus::Batched(_)));
}

#[test]
fn a_batch_that_its_coins_fill_does_not_wait_for_more_withdrawals() {
    let mut world = used_to(1_000);
    world.withdraw(coins(500));
    assert!(world.state.queued.is_empty());
}

#[test]
fn as_traffic_dies_away_no_block_raises_a_fee_past_a_wallets_cap() {
    let mut world = used_to(1_000);
    assert_eq!(quote(&world, coins(1) / 5), Amount::from_sat(575 + 3_700));
    for _ in 0..60 {
        let before = quote(&world, LEAST);
        world.mine(1);
        assert!(quote(&world, LEAST) <= before + before / 7);
    }
    assert_eq!(quote(&world, LEAST), WHOLE_FEE);
}

#[test]
fn a_flood_that_fills_the_lanes_pays_for_a_whole_payout_with_each_withdrawal() {
    let mut world = used_to(1_000);
    let cheap = quote(&world, LEAST);
    let flood = world.withdraw_together(&vec![LEAST; 209 * ROUND + 1]);
    assert_eq!(fee_of(&world, flood[209 * ROUND / 2]), cheap);
    assert_eq!(fee_of(&world, flood[209 * ROUND]), WHOLE_FEE);
    let dear =
        BridgeAction::Withdraw { script: world.user_script(), amount: LEAST, fee_max: cheap };
    assert_eq!(world.ask(By::User, dear), Err(BridgeRefusal::FeeOverCap { fee: WHOLE_FEE }));
}

/// Some lanes are filled with the least withdrawals, and the others with just over half a batch.
#[test]
fn no_mix_of_small_and_large_withdrawals_fills_every_lane_cheaply() {
    for small in [0, 15, 20, 22, 25, ROUND] {
        let world = used_to(209 * small);
        let large = quote(&world, coins(126)) * (ROUND - small) as u64;
        let cost = quote(&world, LEAST) * 209 * small as u64 + large;
        assert!(cost > coins(35) / 100, "{small} lanes of small ones: {cost} a block");
    }
}

#[test]
fn withdrawals_lower_no_fee_once_nobody_has_paid_for_2_hours() {
    let mut world = idle();
    for _ in 0..13 {
        world.withdraw_together(&[LEAST; 100]);
        world.mine(1);
    }
    assert_eq!(quote(&world, LEAST), WHOLE_FEE + Amount::from_sat(41_250), "3,300 vbytes more");
    world.earn(0, coins(1));
    assert!(quote(&world, LEAST) < WHOLE_FEE / 2);
}

/// Asks for withdrawals of 30 coins, in batches of four, and returns what each operator is assigned.
fn assigned_coins(world: &mut World, count: usize) -> Vec<u64> {
    for _ in 0..count {
        let id = world.withdraw(coins(30));
        offer_for(world, id);
    }
    let mut assigned = vec![0; 4];
    for (_, batch) in world.state.batches.iter() {
        assigned[usize::from(batch.assigned.unwrap().0)] += batch.amount.to_btc() as u64;
    }
    assigned
}

/// Operator 0 has had its lot, and operator 1's turn has begun when a block comes.
fn in_a_second_turn(small_lots: usize) -> World {
    let mut lots = vec![coins(500); 50];
    lots.extend(vec![coins(100); small_lots]);
    let mut world = accustom(with_lots(lots), 24);
    assert_eq!(assigned_coins(&mut world, 21), [510, 120, 0, 0]);
    world.mine(1);
    world
}

#[test]
fn a_turn_ends_with_the_withdrawal_that_completes_a_lot_even_in_the_next_block() {
    assert_eq!(assigned_coins(&mut in_a_second_turn(40), 13), [510, 510, 0, 0]);
}

#[test]
fn turns_end_with_the_block_while_small_lots_pile_up() {
    assert_eq!(assigned_coins(&mut in_a_second_turn(41), 4)[1], 120);
}
