//! An operator gets its credit out, whatever becomes of its seat or of Quay's seal.

use bitcoin::{Amount, FeeRate};
use crew::Crew;
use quay_state::bridge::{APPROVALS_MAX, BridgeAction, LotId, OperatorStatus};
use testkit::world::{BOND, By, RATE, coins};
use tx_graph::{Cash, OperatorId, Void};

/// Operator 0 has fronted too little for any lot. Returns its credit.
fn with_credit() -> (Crew, Amount) {
    let mut crew = Crew::new(4, 0, vec![coins(100); 2], coins(1_000));
    crew.world.earn(0, coins(5));
    crew.world.earn(0, coins(6));
    let credit = crew.world.credit(0);
    (crew, credit)
}

#[test]
fn a_leaver_cashes_its_receipts_through_restarts_and_goes() {
    let (mut crew, credit) = with_credit();
    crew.world.leave(0).unwrap();
    crew.world.migration(1);
    for _ in 0..10 {
        crew.run(1);
        crew.restart(0);
    }
    assert_eq!(crew.world.seat(0).operator_status, OperatorStatus::Gone);
    assert!(crew.world.balance(By::Operator(0)) >= BOND + credit);
    assert_eq!(crew.count(|it| matches!(it, BridgeAction::Cash(_))), 1);
}

#[test]
fn an_ejected_key_cashes_its_receipts() {
    let (mut crew, credit) = with_credit();
    let (_, claim) = crew.world.claim(0, LotId(0));
    crew.world.mine_alone(&claim);
    crew.run(16);
    assert!(crew.world.seat(0).ejected);
    assert_eq!(crew.world.balance(By::Operator(0)), credit);
}

#[test]
fn a_cash_that_has_used_up_its_approvals_is_bumped_with_a_child() {
    let (mut crew, credit) = with_credit();
    let (world, operator) = (&mut crew.world, OperatorId(0));
    let wallet = world.cast.context.wallet(operator).unwrap().script_pubkey().into();
    let funding = vec![world.fund(wallet, Amount::from_sat(5_000_000))];
    let receipts = Vec::from_iter(world.state.receipts_of(operator).map(|it| it.0));
    // None of them pays enough to be relayed.
    for nth in 0..APPROVALS_MAX as u64 {
        let (receipts, fee_rate) = (receipts.clone(), FeeRate::from_sat_per_kwu(2 * nth));
        let cash = Cash { operator, receipts, funding: funding.clone(), fee_rate };
        world.ask(By::Operator(0), BridgeAction::Cash(cash)).unwrap();
    }
    assert_eq!(world.state.receipt_spends.len(), APPROVALS_MAX);
    crew.run(8);
    assert_eq!(crew.world.balance(By::Operator(0)), credit);
}

#[test]
fn an_operator_that_a_rogue_seal_has_stopped_still_claims_what_it_earned_before() {
    let (mut crew, _) = with_credit();
    let world = &mut crew.world;
    world.earn(0, coins(100));
    let baton = world.state.lanes.iter().next_back().unwrap().1.baton;
    let void = Void { baton, fee_rate: RATE }.draft(&world.cast.context).unwrap();
    // A stopped operator makes no fee-reserve coins.
    let wallet = world.cast.context.wallet(OperatorId(0)).unwrap().script_pubkey().into();
    world.fund(wallet, Amount::from_sat(5_000_000));
    world.send(&world.cast.seal(void).unwrap().finish().unwrap());
    world.mine(6);
    crew.run(56);
    assert!(crew.operators[&0].breach().is_some());
    assert_eq!(crew.world.state.lots.len(), 1);
}

/// The wait for a lot, and then for a Cash to be mined and buried.
const SMALL_CREDIT_BLOCKS: u32 = 144 + 6;

/// Operator 0, alone, has just had a Payout of `amount` mined, on a bridge of full lots.
fn having_fronted(amount: Amount, wallet: Amount) -> Crew {
    let mut crew = Crew::new(4, 0, vec![coins(500); 4], wallet);
    crew.keep_only(|id| id == 0);
    crew.batch(amount);
    crew.run(1);
    assert_eq!(crew.paid(), amount);
    crew
}

fn cashed(crew: &Crew) -> Amount {
    crew.world.balance(By::Operator(0))
}

#[test]
fn one_coin_of_credit_on_a_quiet_bridge_comes_back_in_a_day_and_takes_no_lot_or_seed() {
    let mut crew = having_fronted(coins(1), coins(1_000));
    crew.run(143);
    let (credit, lots) = (crew.world.credit(0), crew.world.state.next_numbers().lots);
    assert!(credit > coins(1) && cashed(&crew) == Amount::ZERO);
    for _ in 143..SMALL_CREDIT_BLOCKS {
        crew.restart(0);
        crew.run(1);
    }
    assert_eq!((cashed(&crew), crew.world.credit(0)), (credit, Amount::ZERO));
    assert_eq!(crew.world.state.next_numbers().lots, lots);
    assert_eq!(crew.count(|it| matches!(it, BridgeAction::Cash(_))), 1);
}

#[test]
fn a_trickle_of_payouts_and_their_merges_do_not_start_the_wait_again() {
    let mut crew = having_fronted(coins(1), coins(1_000));
    // A Merge may be under way when the day is over.
    for _ in 0..SMALL_CREDIT_BLOCKS + 6 {
        crew.batch(coins(1) / 100);
    }
    assert!(crew.count(|it| matches!(it, BridgeAction::Merge(_))) > 0);
    assert!(cashed(&crew) > coins(2));
}

#[test]
fn credit_is_kept_if_it_is_dust_or_cashing_could_leave_the_operator_unable_to_earn_a_lot() {
    let mut unwithdrawn = having_fronted(coins(1), coins(1_000));
    let account = unwithdrawn.world.seat(0).account;
    let gift = quay_state::Action::transfer(account, coins(500));
    unwithdrawn.world.request(By::User, unwithdrawn.world.state.rules().fee, gift);
    let dust = having_fronted(coins(1) / 1_000, coins(1_000));
    for mut crew in [dust, having_fronted(coins(1), coins(700)), unwithdrawn] {
        crew.run(SMALL_CREDIT_BLOCKS + 6);
        assert!(crew.world.credit(0) > Amount::ZERO);
    }
}

/// Why K29 was not cured by cashing all idle credit: users can take the float before it is withdrawn.
#[test]
fn an_operator_with_few_coins_still_earns_a_lot_after_a_quiet_day() {
    let mut crew = having_fronted(coins(250), coins(700));
    crew.run(SMALL_CREDIT_BLOCKS + 6);
    let float = crew.balance(0) - coins(20);
    for _ in 0..2 {
        crew.batch(float / 2);
    }
    crew.run(60);
    assert!(crew.balance(0) > coins(500), "it has {} to front with", crew.balance(0));
}

/// Nor by a lower bar. With a lot's worth left and its credit cashed, it could front no third batch.
#[test]
fn and_so_does_one_that_has_a_lot_left_but_not_a_batch_more() {
    let mut crew = having_fronted(coins(150), coins(700));
    crew.run(SMALL_CREDIT_BLOCKS + 6);
    for _ in 0..3 {
        crew.batch(coins(200));
    }
    crew.run(70);
    assert_eq!(crew.paid(), coins(750));
}

#[test]
fn old_dust_does_not_get_credit_cashed_that_pays_for_a_lot() {
    let mut crew = having_fronted(coins(1) / 1_000, coins(2_000));
    crew.run(SMALL_CREDIT_BLOCKS);
    crew.batch(coins(250));
    crew.batch(coins(250));
    crew.run(20);
    assert_eq!(cashed(&crew), Amount::ZERO);
    assert!(crew.count(|it| matches!(it, BridgeAction::Release { .. })) > 0);
}

#[test]
fn a_small_lot_is_passed_over_when_the_next_block_completes_a_full_one() {
    let mut crew = Crew::new(4, 0, vec![coins(500), coins(500), coins(200)], coins(5_000));
    crew.keep_only(|id| id == 0);
    for _ in 0..2 {
        crew.batch(coins(250));
    }
    crew.run(20);
    let claimed =
        |lot| crew.count(|it| matches!(it, BridgeAction::Release { lot: id, .. } if id.0 == lot));
    assert_eq!((claimed(0) + claimed(1), claimed(2)), (1, 0));
}
