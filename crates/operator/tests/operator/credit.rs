//! An operator gets its credit out, whatever becomes of its seat or of Quay's seal.

use bitcoin::{Amount, FeeRate};
use crew::Crew;
use graph::{Cash, OperatorId, Void};
use ledger::bridge::{APPROVALS_MAX, BridgeAction, LotId, Tenure};
use rehearsal::world::{BOND, By, RATE, coins};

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
    crew.world.roll(1);
    for _ in 0..10 {
        crew.run(1);
        crew.restart(0);
    }
    assert_eq!(crew.world.seat(0).tenure, Tenure::Gone);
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
    // A stopped operator makes no petty coins.
    let wallet = world.cast.context.wallet(OperatorId(0)).unwrap().script_pubkey().into();
    world.fund(wallet, Amount::from_sat(5_000_000));
    world.send(&world.cast.seal(void).unwrap().finish().unwrap());
    world.mine(6);
    crew.run(56);
    assert!(crew.operators[&0].breach().is_some());
    assert_eq!(crew.world.state.lots.len(), 1);
}
