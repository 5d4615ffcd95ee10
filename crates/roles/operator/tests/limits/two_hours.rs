//! Promise 3 with one honest operator that is live and has all the coins that it could need.

use std::collections::BTreeSet;

use bitcoin::{Amount, SignedAmount};
use crew::Crew;
use keelchain::{Reorg, Strangers};
use quay_state::bridge::{Approval, BridgeAction, Settings, WithdrawalId, WithdrawalStatus};
use testkit::Cast;
use testkit::world::{By, Size, World, coins};
use tx_graph::{Draft, OperatorId};

/// Each Payout draws a bribe of so many times the going rate as soon as Quay approves it. Returns
/// the sum of the bribes.
fn run_bribed(crew: &mut Crew, times: i64, blocks: u32) -> SignedAmount {
    let mut price = SignedAmount::ZERO;
    let mut bribed = BTreeSet::new();
    for _ in 0..blocks {
        for _ in 0..20 {
            crew.ticks(1);
            let attempts = Vec::from_iter(crew.world.state.attempts.iter().map(|(key, _)| *key));
            for (batch, txid) in attempts.into_iter().filter(|key| bribed.insert(*key)) {
                let payout = crew.world.state.approved(Approval::Attempt { batch, txid }).unwrap();
                let bribe = SignedAmount::from_sat(10 * times * payout[0].vbytes() as i64);
                crew.world.keelchain.prioritise(txid, -bribe).unwrap();
                price += bribe;
            }
        }
        crew.world.mine(1);
    }
    price
}

/// The blocks to one bribed payout, if it came within a day.
fn wait_under_a_bribe_of(times: i64) -> Option<u32> {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    let id = crew.batch(coins(5));
    run_bribed(&mut crew, times, 144);
    matches!(crew.world.status(id), WithdrawalStatus::Paid(_)).then(|| crew.wait_blocks(id))
}

#[test]
fn control_a_bribe_of_20_times_the_going_rate_is_outbid() {
    assert!(wait_under_a_bribe_of(20).is_some_and(|blocks| blocks <= 12));
}

/// That is 0.0016 coin, and the operator's ceiling is 1.
#[test]
fn so_is_one_of_40_times() {
    let wait = wait_under_a_bribe_of(40);
    assert!(wait.is_some_and(|blocks| blocks <= 12), "blocks to the payout: {wait:?}");
}

/// Only the operator's highest bid beats it, and that still comes in time.
#[test]
fn and_one_just_under_the_ceiling() {
    let wait = wait_under_a_bribe_of(9_000);
    assert!(wait.is_some_and(|blocks| blocks <= 12), "blocks to the payout: {wait:?}");
}

/// By its own node's tip the withdrawal has two blocks left, which would be worth its whole ceiling.
#[test]
fn an_operator_whose_node_lags_does_not_hurry_for_a_withdrawal_that_is_late_already() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    let id = crew.batch(coins(5));
    crew.world.mine(11);
    crew.lag_blocks = 2;
    run_bribed(&mut crew, 200, 30);
    let WithdrawalStatus::Paid(by) = crew.world.status(id) else { panic!("it is unpaid") };
    let fee = crew.world.keelchain.chain().transaction(&by.txid).unwrap().transaction.fee;
    assert!(fee < coins(1) / 10, "it paid {fee}");
}

fn fill_the_queue(crew: &mut Crew, most: usize) -> Vec<WithdrawalId> {
    let (script, amount) = (crew.world.user_script(), coins(130));
    let withdraw = BridgeAction::Withdraw { script, amount, fee_max: coins(10) };
    let confirm = || Some(WithdrawalId(crew.world.ask(By::User, withdraw.clone()).ok()??));
    std::iter::from_fn(confirm).take(most).collect()
}

fn lone_and_rich() -> Crew {
    let mut crew = Crew::new(4, 0, vec![coins(500); 40], coins(60_000));
    crew.keep_only(|id| id == 0);
    crew
}

#[test]
fn a_full_queue_is_paid_in_time_though_every_payout_draws_a_bribe_of_40_times() {
    let mut crew = lone_and_rich();
    let ids = fill_the_queue(&mut crew, usize::MAX);
    run_bribed(&mut crew, 40, 30);
    let waits = Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)));
    assert!(waits.iter().all(|blocks| *blocks <= 12), "the queue's waits were {waits:?}");
}

fn assert_a_full_queue_is_in_time_under(times: i64) {
    let mut crew = lone_and_rich();
    let ids = fill_the_queue(&mut crew, usize::MAX);
    run_bribed(&mut crew, times, 48);
    let waits = Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)));
    let (late, all) = (waits.iter().filter(|blocks| **blocks > 12).count(), waits.len());
    let longest = waits.iter().max().unwrap();
    assert!(late == 0, "at {times} times, {late} of {all} waited up to {longest} blocks");
}

#[test]
fn and_through_other_bribes_of_up_to_600_times() {
    [10, 150, 600].into_iter().for_each(assert_a_full_queue_is_in_time_under);
}

/// That is 0.1 coin against each Payout.
#[test]
#[should_panic(expected = "at 2500 times, 22 of 33 waited up to 32 blocks")] // Known issue N82. Known issue K68.
fn and_through_bribes_of_2500_times() {
    assert_a_full_queue_is_in_time_under(2_500);
}

#[test]
fn two_hours_of_those_bribes_cost_over_half_a_coin_a_lane() {
    let mut crew = lone_and_rich();
    fill_the_queue(&mut crew, usize::MAX);
    let price = run_bribed(&mut crew, 2_500, 12) / (crew.world.state.lanes.len() as i64 - 1);
    assert!(price > SignedAmount::ONE_BTC / 2, "each lane cost {price}");
}

/// Each bribe is 0.0016 coin, and the operator's ceiling is 1.
#[test]
fn small_bribes_against_a_full_queue_draw_only_small_fees() {
    let mut crew = lone_and_rich();
    let ids = fill_the_queue(&mut crew, usize::MAX);
    run_bribed(&mut crew, 40, 30);
    let fee = |id: &WithdrawalId| {
        let WithdrawalStatus::Paid(by) = crew.world.status(*id) else { panic!("it is unpaid") };
        crew.world.keelchain.chain().transaction(&by.txid).unwrap().transaction.fee
    };
    let fees = Vec::from_iter(ids.iter().map(fee));
    assert!(fees.iter().all(|fee| *fee < coins(1) / 20), "it paid {fees:?}");
}

#[test]
fn such_bribes_dont_turn_admission_off() {
    let mut crew = lone_and_rich();
    fill_the_queue(&mut crew, usize::MAX);
    run_bribed(&mut crew, 9_000, 6);
    assert_eq!(crew.paid(), Amount::ZERO, "these bribes hold every lane for that long");
    let more = fill_the_queue(&mut crew, 100).len();
    assert_eq!(more, 0, "Quay took the operator for gone");
}

#[test]
fn under_small_ones_quay_confirms_only_as_many_more_as_were_paid() {
    let mut crew = lone_and_rich();
    fill_the_queue(&mut crew, usize::MAX);
    run_bribed(&mut crew, 40, 6);
    let more = fill_the_queue(&mut crew, 100);
    assert!(coins(130) * more.len() as u64 <= crew.paid(), "Quay took the operator for gone");
    run_bribed(&mut crew, 40, 24);
    let waits = Vec::from_iter(more.iter().map(|id| crew.wait_blocks(*id)));
    assert!(waits.iter().all(|blocks| *blocks <= 12), "their waits were {waits:?}");
}

/// What the sequencers would send now.
fn voids(world: &World) -> Vec<Draft> {
    world.state.own_approvals().into_iter().flat_map(|it| world.sealed(it)).collect()
}

/// A sequencer has been replaced, so every lane holds an empty batch that moves its baton. Then a
/// withdrawal is confirmed.
fn behind_empty_batches() -> (Crew, WithdrawalId) {
    let mut crew = lone_and_rich();
    crew.world.replace(0).unwrap();
    crew.world.mine(1);
    let escape_lanes = voids(&crew.world).swap_remove(0);
    crew.world.send(&escape_lanes.finish().unwrap());
    crew.world.mine(1);
    assert_eq!(voids(&crew.world).len(), 11, "each of the operators' lanes is moving");
    let id = crew.world.withdraw(coins(5));
    (crew, id)
}

/// Each Void takes the Payout's place in the mempool. Just before the block, the miner is paid its fee
/// to leave it out.
#[test]
fn voids_that_are_held_back_dont_hold_up_the_queue_behind_them() {
    let (mut crew, id) = behind_empty_batches();
    for block in 0..30 {
        let voids = voids(&crew.world);
        for void in &voids {
            let _may_be_outbid = crew.world.keelchain.submit(void.clone().finish().unwrap());
        }
        crew.work();
        for void in voids.iter().filter(|_| block < 6) {
            let bribe = SignedAmount::from_sat(void.fee().to_sat() as i64);
            crew.world.keelchain.prioritise(void.txid(), -bribe).unwrap();
        }
        crew.world.mine(1);
        if block == 9 {
            crew.world.reorg(Reorg { depth: 5, ..Reorg::default() });
        }
    }
    let wait = crew.wait_blocks(id);
    assert!(wait <= 12, "it waited {wait} blocks");
}

/// No Void gets in, and each Payout draws a bribe.
#[test]
fn nor_do_bribes_against_the_payouts_of_empty_batches() {
    let (mut crew, id) = behind_empty_batches();
    run_bribed(&mut crew, 40, 24);
    assert!(matches!(crew.world.status(id), WithdrawalStatus::Paid(_)), "it is still unpaid");
    assert!(crew.wait_blocks(id) <= 12, "it waited {} blocks", crew.wait_blocks(id));
}

/// The operator has 0.3 coin more than the withdrawal, but 0.4 coin is its fee reserve.
#[test]
fn an_operator_that_holds_more_than_a_withdrawal_pays_it() {
    let mut crew = Crew::new(4, 0, vec![coins(100); 4], coins(100));
    crew.keep_only(|id| id == 0);
    crew.run(12);
    crew.world.withdraw(crew.balance(0) - coins(3) / 10);
    crew.run(12);
    assert!(crew.paid() > Amount::ZERO, "it is unpaid");
}

#[test]
fn and_can_still_claim_a_lot_for_it() {
    let mut crew = Crew::new(4, 0, vec![coins(50); 4], coins(100));
    crew.keep_only(|id| id == 0);
    crew.run(12);
    crew.world.withdraw(crew.balance(0) - coins(3) / 10);
    crew.run(70);
    assert!(crew.balance(0) > coins(49), "it has {}", crew.balance(0));
    crew.assert_in_good_standing();
}

/// It keeps one coin of its fee reserve, and what the Payout's fee may come to. The large wallet
/// has a bump reserve too.
#[test]
fn so_does_one_that_holds_a_tenth_of_a_coin_more() {
    for wallet in [100, 240] {
        let mut crew = Crew::new(4, 0, vec![coins(100); 4], coins(wallet));
        crew.keep_only(|id| id == 0);
        crew.run(12);
        crew.world.withdraw(crew.balance(0) - coins(1) / 10);
        crew.run(12);
        assert!(crew.paid() > Amount::ZERO, "it is unpaid, with {wallet} coins");
    }
}

/// What a Payout costs its operator if no seal is to be had for 10 blocks. Quay may halt as well,
/// once it has approved the first offer.
fn fee_after_no_seals(does_quay_halt: bool) -> Amount {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    let id = crew.batch(coins(5));
    crew.is_sealing = false;
    while crew.offers() == 0 {
        crew.run(1);
    }
    crew.takes_requests = !does_quay_halt;
    let requested = crew.world.state.withdrawals.get(&id).unwrap().requested;
    crew.run(11 - crew.world.state.tip().since(requested));
    (crew.is_sealing, crew.takes_requests) = (true, true);
    crew.run(1);
    let payout = crew.world.state.mined_payout(crew.world.batch_of(id)).unwrap();
    crew.world.keelchain.chain().transaction(&payout.txid).unwrap().transaction.fee
}

/// The top of the market's ladder is 35 times the going rate, or 0.0014 coin here.
#[test]
fn withheld_seals_raise_no_bid_above_what_the_market_asks() {
    let fee = fee_after_no_seals(false);
    assert!(fee < coins(1) / 500, "it paid {fee}");
}

#[test]
fn nor_does_a_halt_between_an_approval_and_its_seal() {
    let fee = fee_after_no_seals(true);
    assert!(fee < coins(1) / 500, "it paid {fee}");
}

/// On a quiet bridge users ask for as much as Quay will confirm. If `others_stop`, the other
/// operators then go silent. Returns how many withdrawals were confirmed, and how many were late.
fn late_of_a_burst(others_stop: bool, reorg_depth: u32) -> (usize, usize) {
    let mut crew = Crew::new(40, 0, vec![coins(500); 40], coins(60_000));
    crew.run(12);
    let ids = fill_the_queue(&mut crew, usize::MAX);
    crew.keep_only(|id| id == 39 || !others_stop);
    crew.run(5);
    if reorg_depth > 0 {
        crew.world.reorg(Reorg { depth: reorg_depth, ..Reorg::default() });
    }
    crew.run(30);
    let waits = Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)));
    println!("reorg of {reorg_depth}: the longest wait was {:?}", waits.iter().max());
    (ids.len(), waits.iter().filter(|blocks| **blocks > 12).count())
}

#[test]
fn control_a_full_queue_is_paid_in_time_while_all_operators_pay() {
    assert_eq!(late_of_a_burst(false, 3).1, 0);
}

#[test]
fn and_by_one_operator_if_the_others_stop_just_then() {
    let late = [0, 1, 3, 5].map(|depth| late_of_a_burst(true, depth));
    assert!(late.iter().all(|it| it.1 == 0), "confirmed and late, by the reorg's depth: {late:?}");
}

/// Strangers have paid 100 times the normal rate for `blocks`.
fn lone_in_a_spike(blocks: u32) -> Crew {
    let mut crew = lone_and_rich();
    crew.run(12);
    crew.world.keelchain.set_strangers(Strangers::new(1.2, 100.0).unwrap());
    (0..blocks).for_each(|_| crew.run(1));
    crew
}

/// The deepest reorg comes just after the last Payout is mined, or when that is 5 deep.
#[test]
fn a_full_queue_is_paid_in_time_through_a_spike_in_fees_and_a_reorg() {
    for reorg_after in [6, 9, 13] {
        let mut crew = lone_in_a_spike(1);
        let ids = fill_the_queue(&mut crew, usize::MAX);
        crew.run(reorg_after);
        crew.world.reorg(Reorg { depth: 5, ..Reorg::default() });
        crew.run(16);
        let waits = Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)));
        assert!(waits.iter().all(|it| *it <= 12), "reorg after {reorg_after}: waits of {waits:?}");
    }
}

/// Strangers begin to pay so many times the normal rate just as Quay accepts a full queue.
fn assert_in_time_through_a_fresh_spike_of(times: f64) {
    let size = Size { lots: vec![coins(500); 4], lanes: 12, stake_outputs: 20 };
    let small_batches = |settings: &mut Settings| settings.batch_max = coins(1);
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), small_batches, &size);
    let coin = world.cast.context.wallet(OperatorId(0)).unwrap().holding(coins(1_000));
    world.keelchain.faucet(&[coin]).unwrap();
    world.mine(1);
    let mut crew = Crew::in_world(world);
    crew.restart(0);
    crew.run(12);
    crew.world.keelchain.set_strangers(Strangers::new(1.2, times).unwrap());
    let script = crew.world.user_script();
    let withdraw = BridgeAction::Withdraw { script, amount: coins(1), fee_max: coins(1) };
    let confirm = || Some(WithdrawalId(crew.world.ask(By::User, withdraw.clone()).ok()??));
    let ids = Vec::from_iter(std::iter::from_fn(confirm));
    crew.run(11);
    crew.world.reorg(Reorg { depth: 5, ..Reorg::default() });
    crew.run(16);
    let waits = Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)));
    assert!(waits.iter().all(|it| *it <= 12), "at {times} times the waits were {waits:?}");
}

#[test]
fn control_a_fresh_spike_of_twice_the_normal_rate_and_a_reorg_make_nobody_late() {
    assert_in_time_through_a_fresh_spike_of(2.0);
}

#[test]
fn and_through_a_fresh_spike_of_2000_times() {
    assert_in_time_through_a_fresh_spike_of(2_000.0);
}

#[test]
fn and_through_smaller_and_larger_ones() {
    [100.0, 1_000.0, 5_000.0].into_iter().for_each(assert_in_time_through_a_fresh_spike_of);
}

#[test]
fn a_spike_that_has_lasted_costs_a_new_withdrawal_no_block() {
    let waits = [lone_and_rich(), lone_in_a_spike(8)].map(|mut crew| {
        let id = crew.batch(coins(5));
        crew.run(12);
        crew.wait_blocks(id)
    });
    assert!(waits[1] <= waits[0], "it waited {waits:?} blocks, without the spike and in it");
}
