//! Lots that no migration moves.

use std::sync::Arc;

use bitcoin::Amount;
use crew::Crew;
use quay_state::{
    Forge, ForgeCoins,
    bridge::{BridgeAction, LotId, OperatorStatus},
};
use testkit::world::{By, coins};
use tx_graph::OperatorId;

/// From a batch to its lot's burial as taken, by way of a Merge.
const REPAID_BLOCKS: u32 = 64;

/// Operator 3 is ejected, and the founders' lots rest for good, as if every rescue of them failed.
fn after_an_ejection(lots: Vec<Amount>) -> Crew {
    let mut crew = Crew::new(4, 0, lots, coins(2_000));
    let (_, claim) = crew.world.claim(3, LotId(0));
    crew.world.mine_alone(&claim);
    crew.world.mine(6);
    assert!(crew.world.seat(3).ejected);
    for id in Vec::from_iter(crew.world.state.lots.iter().map(|(id, _)| *id)) {
        crew.world.state.lots.update(&id, |lot| Arc::make_mut(lot).cooldown_until.0 = u32::MAX);
    }
    // Nobody could otherwise withdraw the share of the lots that backs the bonds.
    (crew.world.must_be_solvent, crew.world.checks_invariants) = (false, false);
    crew.world.state.credit(By::User.key().id(), coins(50));
    crew
}

fn start_with_coins(crew: &mut Crew, id: u16) {
    let wallet = crew.world.state.latest_context().wallet(OperatorId(id)).unwrap();
    crew.world.fund(wallet.script_pubkey().into(), coins(2_000));
    crew.restart(id);
    crew.run(3);
}

/// The only honest operator, which has rotated. Returns its new key.
fn rotated(is_retired: bool) -> (Crew, u16) {
    let mut crew = after_an_ejection(vec![coins(100); 3]);
    crew.keep_only(|id| id == 0);
    if is_retired {
        crew.policy.retired_keys.push(OperatorId(0));
    }
    let rotated_to = crew.world.rotate(0);
    start_with_coins(&mut crew, rotated_to);
    (crew, rotated_to)
}

fn merges_by(crew: &Crew, id: u16) -> usize {
    let own = crew.requests.iter().filter(|(by, ..)| *by == id);
    own.filter(|(_, action, _)| matches!(action, BridgeAction::Merge(_))).count()
}

#[test]
fn an_heir_is_repaid_from_every_lot_of_its_old_key_which_is_then_gone() {
    let (mut crew, rotated_to) = rotated(true);
    let before = crew.balance(rotated_to);
    for _ in 0..3 {
        crew.batch(coins(100));
        crew.run(8);
    }
    crew.run(REPAID_BLOCKS);
    assert!(crew.world.state.lots.iter().all(|(_, lot)| lot.plan().is_some()));
    assert_eq!(
        (crew.paid(), crew.world.seat(0).operator_status),
        (coins(300), OperatorStatus::Gone)
    );
    assert!(crew.balance(rotated_to) > before - coins(10), "the Takes pay the rotated-to key");
    crew.assert_in_good_standing();
}

#[test]
fn an_old_key_that_has_stopped_claiming_is_sent_one_lots_worth_and_no_more() {
    let (mut crew, rotated_to) = rotated(true);
    crew.keep_only(|id| id == rotated_to);
    for _ in 0..3 {
        crew.batch(coins(100));
        crew.run(14);
    }
    assert!((coins(100)..coins(101)).contains(&crew.world.credit(0)));
}

#[test]
fn an_old_key_is_sent_nothing_by_default() {
    let (mut crew, rotated_to) = rotated(false);
    crew.batch(coins(100));
    crew.run(14);
    assert_eq!(merges_by(&crew, rotated_to), 0);
}

#[test]
fn a_leaver_that_is_a_lots_last_honest_claimant_fronts_for_it_and_is_then_gone() {
    let mut crew = after_an_ejection(vec![coins(100)]);
    crew.keep_only(|id| id == 0);
    crew.world.leave(0).unwrap();
    crew.batch(coins(100));
    crew.run(REPAID_BLOCKS);
    assert_eq!(
        (crew.paid(), crew.world.seat(0).operator_status),
        (coins(100), OperatorStatus::Gone)
    );
}

#[test]
fn a_leaver_whose_lots_can_be_rolled_fronts_nothing() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    crew.world.leave(0).unwrap();
    crew.batch(coins(100));
    crew.run(3);
    assert_eq!(crew.offers(), 0);
}

#[test]
fn an_operator_saves_up_for_a_large_lot_that_holds_a_leavers_bond() {
    let mut crew = after_an_ejection(vec![coins(200)]);
    crew.keep_only(|id| id == 0);
    crew.world.leave(2).unwrap();
    let (roster, params) =
        (crew.world.state.latest_roster_version().roster(), crew.world.state.params());
    crew.world.cast.context = tx_graph::Context::new(roster.clone(), params.clone()).unwrap();
    crew.world.open().unwrap();
    // Each withdrawal earns enough for one of these, and there are more of them than withdrawals.
    for _ in 0..6 {
        let [deposit] = crew.world.deposit([coins(40)]);
        crew.world.sweep(deposit);
        crew.world.mine(1);
    }
    for _ in 0..5 {
        crew.batch(coins(41));
        crew.run(8);
    }
    crew.run(REPAID_BLOCKS);
    assert!(!crew.world.state.lots.contains(&LotId(0)));
    assert_eq!(crew.world.seat(2).operator_status, OperatorStatus::Gone);
}

/// Shared evenly between the two that sit, these withdrawals would earn neither of them a lot.
#[test]
fn light_traffic_worth_one_stuck_lot_gets_it_claimed() {
    let mut crew = after_an_ejection(vec![coins(500); 3]);
    crew.keep_only(|id| id < 2);
    crew.world.leave(2).unwrap();
    for _ in 0..12 {
        crew.batch(coins(50));
        crew.run(1);
    }
    crew.run(REPAID_BLOCKS);
    assert_eq!(crew.paid(), coins(600));
    assert_eq!(crew.world.state.lots.len(), 2, "no lot was claimed");
}

#[test]
fn a_small_straggler_is_claimed_while_a_large_one_is_saved_for() {
    let mut crew = after_an_ejection(vec![coins(200), Amount::from_sat(500_000)]);
    crew.keep_only(|id| id == 0);
    crew.world.leave(2).unwrap();
    crew.batch(coins(41));
    crew.run(REPAID_BLOCKS);
    assert!(!crew.world.state.lots.contains(&LotId(1)), "the small lot is still there");
}
