//! An operator that has the coins pays in time and is repaid, whatever its pieces, the lots and the fees.

use bitcoin::Amount;
use crew::Crew;
use keelchain::{Reorg, Strangers};
use quay_state::bridge::WithdrawalId;
use testkit::{
    Cast,
    world::{Size, World, coins},
};
use tx_graph::OperatorId;

/// Operator 0 alone is at work, with this `wallet`.
fn lone(lots: Vec<Amount>, lanes: usize, wallet: Amount) -> Crew {
    let size = Size { stake_outputs: lots.len() as u32 + 32, lots, lanes };
    let mut crew = Crew::in_world(World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size));
    top_up(&mut crew, &[wallet]);
    crew.restart(0);
    crew.run(10);
    crew
}

fn with_wallet(wallet: Amount) -> Crew {
    lone(vec![coins(500); 8], 32, wallet)
}

/// Mines these coins for operator 0, which has no turn meanwhile.
fn top_up(crew: &mut Crew, values: &[Amount]) {
    let wallet = crew.world.cast.context.wallet(OperatorId(0)).unwrap();
    let outputs = Vec::from_iter(values.iter().map(|it| wallet.holding(*it)));
    crew.world.keelchain.faucet(&outputs).unwrap();
    crew.world.mine(1);
}

fn crowd(crew: &mut Crew, fee_times: f64) {
    crew.world.keelchain.set_strangers(Strangers::new(1.05, fee_times).unwrap());
}

fn is_paid(crew: &Crew, id: WithdrawalId) -> bool {
    crew.world.state.payout_of(id, crew.world.status(id)).is_some()
}

#[test]
fn rising_fees_hold_no_coins_in_a_split_while_a_withdrawal_needs_them() {
    for restarts in [false, true] {
        let mut crew = with_wallet(coins(10));
        top_up(&mut crew, &[coins(2_000)]);
        for block in 0..8 {
            crowd(&mut crew, 30.0 * 1.05_f64.powi(block));
            crew.run(1);
            if block == 1 {
                crew.world.withdraw(coins(50));
                restarts.then(|| crew.restart(0));
            }
        }
        assert_eq!(crew.paid(), coins(50), "with a restart: {restarts}");
    }
}

#[test]
fn fees_that_keep_rising_hold_up_no_payment_to_itself() {
    let mut crew = with_wallet(coins(10));
    top_up(&mut crew, &[coins(2_000)]);
    for block in 0..10 {
        crowd(&mut crew, 30.0 * 1.1_f64.powi(block));
        crew.run(1);
    }
    let wallet = crew.world.cast.context.wallet(OperatorId(0)).unwrap();
    let mut held = crew.world.keelchain.chain().coins_of(wallet.script_pubkey());
    assert!(held.all(|(_, output, _)| output.value < coins(2_000)), "its coin is still whole");
}

#[test]
fn a_coin_that_is_locked_behind_a_batch_that_a_reorg_undid_pays_that_batch() {
    let mut crew = lone(vec![coins(500); 8], 2, coins(200));
    let (first, funding) = (crew.batch(coins(100)), crew.world.operator_coin(1));
    crew.world.mine(1);
    let undone = crew.world.payout(1, crew.world.batch_of(first), funding).unwrap();
    crew.world.send(&undone);
    crew.world.mine(1);
    let second = crew.batch(coins(150));
    crew.world.mine(1);
    crew.is_sealing = false;
    crew.work();
    assert!(crew.world.state.attempts_at(crew.world.batch_of(second)).next().is_some());
    let depth = crew.world.state.tip().since(payout_height(&crew, first)) + 1;
    crew.world.reorg(Reorg { depth, drop: vec![undone.compute_txid()], ..Reorg::default() });
    crew.is_sealing = true;
    crew.run(2);
    assert!(is_paid(&crew, first));
    crew.assert_in_good_standing();
}

fn payout_height(crew: &Crew, id: WithdrawalId) -> params::KeelHeight {
    crew.world.state.payout_of(id, crew.world.status(id)).unwrap().height
}

#[test]
fn a_wallet_in_more_pieces_than_a_payout_takes_pays_what_it_holds() {
    let uneven = [[coins(36); 6], [coins(16); 6]].concat();
    let crumbs = vec![coins(9) / 100; 100];
    for (pieces, amount) in [(uneven, coins(250)), (crumbs, coins(14))] {
        let mut crew = with_wallet(coins(8));
        top_up(&mut crew, &pieces);
        crew.batch(amount);
        crew.run(6);
        assert_eq!(crew.paid(), amount);
    }
}

#[test]
fn one_coin_and_a_node_that_lags_two_blocks_keep_up_with_a_batch_in_each_block() {
    let mut crew = with_wallet(coins(200));
    crew.world.mine(2);
    crew.lag_blocks = 2;
    let ids = Vec::from_iter((0..24).map(|_| crew.batch(coins(1))));
    crew.run(24);
    let waits = Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)));
    assert!(waits.iter().all(|it| *it <= 10), "{waits:?}");
}

/// Quay leaves the other 6 blocks for a reorg.
#[test]
fn a_wallet_just_under_the_fullest_queue_pays_nearly_all_that_it_holds_in_six_blocks() {
    let mut crew = lone(vec![coins(500); 140], 96, coins(70_000));
    (crew.world.must_be_solvent, crew.world.checks_invariants) = (false, false);
    crew.world.withdraw_together(&[coins(250); 276]);
    crew.run(6);
    assert_eq!(crew.paid(), coins(69_000));
}

#[test]
fn new_coins_go_to_a_withdrawal_that_is_in_time_before_late_ones_and_those_with_no_deadline() {
    for has_deadline in [false, true] {
        let mut crew = with_wallet(coins(10));
        match has_deadline {
            true => crew.world.withdraw(coins(2_000)),
            false => crew.world.withdraw_without_deadline(coins(2_000)),
        };
        crew.run(if has_deadline { 12 } else { 1 });
        let id = crew.world.withdraw(coins(250));
        top_up(&mut crew, &[coins(510)]);
        crew.run(5);
        assert!(is_paid(&crew, id), "the others have a deadline: {has_deadline}");
        assert_eq!(crew.paid(), coins(500));
    }
}

#[test]
fn credit_is_repaid_from_lots_that_are_each_a_tenth_of_it() {
    for large_lots in [0, 1, 4] {
        let lots = [vec![coins(20); 14], vec![coins(500); large_lots]].concat();
        let mut crew = lone(lots, 12, coins(5_000));
        crew.batch(coins(200));
        crew.run(60);
        assert!(crew.balance(0) > coins(4_810), "beside {large_lots} that it can't afford");
    }
}

#[test]
fn many_small_receipts_are_merged_and_repaid_while_fees_stay_high() {
    let mut crew = lone(vec![coins(60); 3], 12, coins(5_000));
    crowd(&mut crew, 30.0);
    (0..20).for_each(|_| _ = crew.batch(coins(4)));
    crew.run(70);
    assert_eq!(crew.paid(), coins(80));
    assert!(crew.balance(0) > coins(4_950), "it has {}", crew.balance(0));
}

#[test]
fn receipts_that_wait_out_a_spike_then_claim_small_lots_side_by_side() {
    for fee_times in [15.0, 1_000.0] {
        let mut crew = lone([vec![coins(10); 20], vec![coins(500)]].concat(), 12, coins(5_000));
        crowd(&mut crew, fee_times);
        (0..20).for_each(|_| _ = crew.batch(coins(10)));
        crew.run(16);
        assert_eq!(crew.paid(), coins(200));
        crew.world.keelchain.set_strangers(Strangers::NONE);
        let blocks = (1..200).find(|_| {
            crew.run(1);
            crew.world.state.vault().free_worth(Amount::ZERO..=coins(10)).next().is_none()
        });
        assert!(blocks.is_some_and(|it| it <= 12), "the last was reserved after {blocks:?} blocks");
    }
}

#[test]
fn but_they_are_merged_for_a_larger_lot_if_fees_stay_high_or_coins_run_low() {
    for (wallet, blocks) in [(5_000, 150), (800, 70)] {
        let mut crew = lone(vec![coins(10), coins(200), coins(500)], 12, coins(wallet));
        crowd(&mut crew, 15.0);
        (0..20).for_each(|_| _ = crew.batch(coins(10)));
        crew.run(blocks);
        assert_eq!(crew.paid(), coins(200));
        assert!(crew.balance(0) > coins(wallet - 10), "it has {}", crew.balance(0));
    }
}

/// It has missed some blocks, so a young batch is open whenever its one coin comes back.
#[test]
fn a_trickle_of_young_batches_does_not_keep_one_coin_from_splitting_an_old_one() {
    for missed_blocks in 1..=3 {
        let mut crew = with_wallet(coins(60));
        let id = crew.world.withdraw_together(&[coins(200), coins(1)])[1];
        for block in 0..8 {
            crew.world.withdraw(coins(1) / 10);
            if block < missed_blocks { crew.world.mine(1) } else { crew.run(1) }
        }
        assert!(
            is_paid(&crew, id),
            "younger ones took its coin, after {missed_blocks} blocks away"
        );
    }
}

#[test]
fn behind_a_node_that_lags_a_trickle_does_not_starve_a_withdrawal_of_most_of_the_wallet() {
    for lag_blocks in [1, 2] {
        let mut crew = with_wallet(coins(40));
        top_up(&mut crew, &[coins(40); 5]);
        crew.world.mine(2);
        crew.lag_blocks = lag_blocks;
        let amounts = (0..24).map(|block| if block == 12 { coins(230) } else { coins(1) / 10 });
        let ids = Vec::from_iter(amounts.flat_map(|it| {
            crew.run(1);
            [it, coins(1) / 10].map(|amount| crew.world.withdraw(amount))
        }));
        crew.run(24);
        let waits = Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)));
        assert!(waits.iter().all(|it| *it <= 6), "{waits:?} behind by {lag_blocks}");
    }
}

/// Quay leaves the other 6 blocks for a reorg.
#[test]
fn one_coin_behind_a_node_that_lags_pays_within_six_blocks() {
    for lag_blocks in [1, 2] {
        let mut crew = with_wallet(coins(200));
        crew.world.mine(2);
        crew.lag_blocks = lag_blocks;
        let ids = Vec::from_iter((0..24).map(|_| crew.batch(coins(1))));
        crew.run(24);
        let waits = Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)));
        assert!(waits.iter().all(|it| *it <= 6), "{waits:?} behind by {lag_blocks}");
        crew.assert_in_good_standing();
    }
}

#[test]
fn one_coin_behind_a_node_that_lags_works_off_what_three_pauses_leave() {
    let mut crew = with_wallet(coins(200));
    crew.world.mine(2);
    crew.lag_blocks = 2;
    let mut ids = Vec::new();
    for block in 0..26 {
        ids.extend([(); 2].map(|()| crew.world.withdraw(coins(1) / 2)));
        let is_paused = (2..6).contains(&(block % 8));
        if is_paused { crew.world.mine(1) } else { crew.run(1) }
    }
    crew.run(40);
    let waits = Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)));
    assert!(waits.iter().all(|it| *it <= 12), "{waits:?}");
}

/// Each reorg undoes five Payouts that fund one another, and one coin redoes one a block.
#[test]
fn one_coin_pays_a_small_withdrawal_in_each_block_through_repeated_reorgs() {
    let (mut crew, mut ids) = (with_wallet(coins(20)), Vec::new());
    for block in 1..=45 {
        ids.push(crew.world.withdraw(coins(1) / 8));
        crew.run(1);
        if block % 9 == 7 {
            crew.world.reorg(keelchain::Reorg { depth: 5, ..Default::default() });
        }
    }
    crew.run(20);
    let waits = Vec::from_iter(ids.iter().map(|id| crew.wait_blocks(*id)));
    assert!(waits.iter().all(|it| *it <= 12), "{waits:?}");
    crew.assert_in_good_standing();
}

#[test]
fn a_payment_that_loses_one_coin_to_a_reorg_holds_up_no_other() {
    let mut crew = with_wallet(coins(10));
    top_up(&mut crew, &[coins(10); 6]);
    crew.run(6);
    let wallet = crew.world.cast.context.wallet(OperatorId(0)).unwrap().holding(coins(1));
    let gift = crew.world.keelchain.faucet(&[wallet]).unwrap()[0];
    crew.run(2);
    assert!(crew.mined_spender(gift).is_some(), "its eight coins are joined");
    crew.world.reorg(keelchain::Reorg { depth: 2, drop: vec![gift.txid], ..Default::default() });
    let id = crew.world.withdraw(coins(20));
    crew.run(18);
    assert!(crew.wait_blocks(id) <= 4, "it waited {} blocks", crew.wait_blocks(id));
}

/// Late batches of small and large withdrawals ask for more than its 30 coins, and two late ones of
/// next to nothing have an offer that nobody sends.
#[test]
fn a_swamped_operator_gives_its_coin_to_a_split_and_not_to_a_cut_or_a_small_batch() {
    let mut crew = with_wallet(coins(30));
    let small = [(); 2].map(|()| {
        let id = crew.world.withdraw(coins(1) / 10);
        crew.world.mine(1);
        id
    });
    crew.world.withdraw_together(&[vec![coins(200)], vec![coins(1); 40]].concat());
    crew.world.mine(5);
    for (vout, id) in (0..).zip(small) {
        let outpoint = bitcoin::OutPoint { vout, ..bitcoin::OutPoint::null() };
        let imaginary = tx_graph::Coin { outpoint, value: coins(300) };
        crew.world.payout(1, crew.world.batch_of(id), imaginary).unwrap();
    }
    crew.run(1);
    assert_eq!(crew.paid(), coins(29));
}

#[test]
fn coins_that_come_back_to_a_drained_operator_go_to_users_before_its_fee_reserve() {
    let mut crew = with_wallet(coins(20));
    crew.world.withdraw(coins(19));
    crew.run(2);
    crew.world.withdraw_together(&[vec![coins(200), coins(9) / 10], vec![coins(1); 8]].concat());
    crew.run(7);
    assert_eq!(crew.paid(), coins(199) / 10, "it has fronted its reserve");
    top_up(&mut crew, &[coins(11) / 2]);
    crew.run(1);
    assert_eq!(crew.paid(), coins(249) / 10);
}

#[test]
fn one_coin_that_returns_in_a_withdrawals_last_block_pays_it_before_it_is_cut() {
    let mut crew = with_wallet(coins(200));
    let ids = [(); 2].map(|()| {
        let id = crew.world.withdraw(coins(1));
        crew.world.mine(2);
        id
    });
    crew.world.mine(7);
    crew.run(12);
    assert_eq!(ids.map(|id| crew.wait_blocks(id)), [12, 11]);
}

/// So far behind it sends no payment to itself, so it must keep no coin for one.
#[test]
fn one_coin_three_blocks_behind_goes_on_paying_a_backlog() {
    let mut crew = with_wallet(coins(200));
    for _ in 0..5 {
        crew.world.withdraw(coins(1));
        crew.world.mine(1);
    }
    crew.lag_blocks = 3;
    crew.run(7);
    assert_eq!(crew.paid(), coins(5));
}

/// The waits of `count` withdrawals that another operator has offered for and never pays. Operator 0
/// comes back with just enough blocks left to pay one in each, and newer ones could take its coin.
fn waits_beside_a_split(count: u32) -> Vec<u32> {
    let mut crew = with_wallet(coins(30));
    let old = crew.world.withdraw_together(&[coins(1)]);
    let first = crew.world.state.tip();
    let mut ids = old;
    while ids.len() < count as usize {
        crew.world.mine(1);
        ids.push(crew.world.withdraw(coins(1)));
    }
    crew.world.mine(2);
    crew.world.withdraw_together(&[vec![coins(200)], vec![coins(1); 20]].concat());
    for (vout, id) in (0..).zip(&ids) {
        let outpoint = bitcoin::OutPoint { vout, ..bitcoin::OutPoint::null() };
        let imaginary = tx_graph::Coin { outpoint, value: coins(300) };
        crew.world.payout(1, crew.world.batch_of(*id), imaginary).unwrap();
    }
    crew.world.mine(11 - crew.world.state.tip().since(first) as u16);
    crew.run(12);
    assert_eq!(crew.paid(), coins(20 + u64::from(count)));
    ids.into_iter().map(|id| crew.wait_blocks(id)).collect()
}

#[test]
fn a_swamped_operator_pays_a_withdrawal_in_its_last_block_before_a_split_of_newer_ones() {
    assert_eq!(waits_beside_a_split(1), [12]);
    assert_eq!(waits_beside_a_split(2), [12, 12]);
}
