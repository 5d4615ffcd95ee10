//! A buried Release repays its claimant at once, and only once.

use bitcoin::Amount;
use quay_state::bridge::{Approval, BridgeRefusal, LotId, LotStatus, Traces};
use testkit::world::{By, RATE, Size, World, coins};
use tx_graph::{ClaimGraph, Draft, OperatorId, PromptTake};

const LOT: LotId = LotId(2);
const VALUE: Amount = coins(10);
const CLAIMANT: u16 = 1;

fn world(veto_operators: u16) -> World {
    let size = Size { lots: vec![coins(100), VALUE, VALUE], lanes: 3, stake_outputs: 16 };
    World::sized(testkit::Cast::new(4, 4, veto_operators).unwrap(), |_| {}, &size)
}

/// Mines a Claim with its Release, one block short of burial.
fn claim(world: &mut World, operator: u16) -> ClaimGraph {
    let receipt = world.earn(operator, VALUE);
    let (graph, claim) = world.claim(operator, LOT);
    let release = world.release(operator, LOT, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(5);
    graph
}

fn released() -> (World, ClaimGraph) {
    let mut world = world(0);
    let graph = claim(&mut world, CLAIMANT);
    world.mine(1);
    (world, graph)
}

fn recover_stake(world: &mut World, graph: &ClaimGraph) {
    world.mine(36);
    let stake = Draft::emptying(vec![graph.stake()], &world.user_script(), RATE).unwrap();
    world.send(&world.signed(stake, graph.operator().0).finish().unwrap());
    world.mine(6);
}

fn assert_taken_and_not_paid_on_quay(world: &World) {
    assert!(!world.state.lots.contains(&LOT) && world.state.alarms.is_empty());
    assert_eq!(world.balance(By::Operator(CLAIMANT)), Amount::ZERO);
}

#[test]
fn only_the_claimant_gets_one_and_only_once_its_release_is_buried() {
    let mut world = world(0);
    claim(&mut world, CLAIMANT);
    assert_eq!(world.prompt_take(CLAIMANT, LOT), Err(BridgeRefusal::Unknown));
    world.mine(1);
    assert_eq!(world.prompt_take(0, LOT), Err(BridgeRefusal::Unknown));
    world.send(&world.prompt_take(CLAIMANT, LOT).unwrap());
    world.mine(6);
    assert_taken_and_not_paid_on_quay(&world);
}

#[test]
fn with_the_veto_on_there_is_none() {
    let mut world = world(1);
    claim(&mut world, CLAIMANT);
    world.mine(1);
    assert!(world.state.approved(Approval::Take { lot: LOT }).is_ok());
    assert!(world.prompt_take(CLAIMANT, LOT).is_err());
}

#[test]
fn quay_recognises_every_one_that_it_would_seal() {
    let (world, _) = released();
    let (operator, lot) = (OperatorId(CLAIMANT), world.state.lots.get(&LOT).unwrap());
    let approved = (0..=u8::MAX).flat_map(|fee_step| {
        world.state.approved(Approval::PromptTake { lot: LOT, operator, fee_step })
    });
    let approved = Vec::from_iter(approved.flatten());
    assert_eq!(approved.len(), PromptTake::all(operator, lot.output.value).count());
    assert!(approved.is_sorted_by(|one, next| one.fee() < next.fee()));
    for draft in approved {
        assert_eq!(world.state.claim_with_prompt_take(lot, draft.txid()), Some(&lot.status));
    }
}

#[test]
fn the_stakes_row_is_kept_however_long_its_operator_is_away() {
    let (mut world, graph) = released();
    world.send(&world.prompt_take(CLAIMANT, LOT).unwrap());
    world.mine(3 * world.state.params().refund_blocks);
    assert_eq!(world.state.stakes_of(graph.operator()).count(), 1);
    recover_stake(&mut world, &graph);
    assert!(world.state.stakes.is_empty());
    assert_taken_and_not_paid_on_quay(&world);
}

#[test]
fn a_claimant_that_keeps_one_and_recovers_its_stake_first_is_repaid_once() {
    let (mut world, graph) = released();
    let kept = world.prompt_take(CLAIMANT, LOT).unwrap();
    recover_stake(&mut world, &graph);
    assert!(matches!(world.state.lots.get(&LOT).unwrap().status, LotStatus::Released { .. }));
    assert_eq!(world.balance(By::Operator(CLAIMANT)), Amount::ZERO);
    world.send(&kept);
    world.mine(6);
    assert_taken_and_not_paid_on_quay(&world);
    assert!(world.state.stakes.is_empty());
}

/// Sealing leaves no row, so the state before the Release was buried stands for a fork's other side.
#[test]
fn a_state_that_never_approved_one_settles_it_as_a_take() {
    let mut world = world(0);
    claim(&mut world, CLAIMANT);
    let other_side = world.state.clone();
    world.mine(1);
    let take = world.prompt_take(CLAIMANT, LOT).unwrap();
    assert_eq!(Traces::beyond(&world.state).read(&take), None);
    assert!(Traces::beyond(&other_side).read(&take).is_some());
    world.send(&take);
    world.state = other_side;
    world.mine(7);
    assert_taken_and_not_paid_on_quay(&world);
}

#[test]
fn after_a_lapse_either_of_two_claimants_takes_the_lot_and_the_other_gets_a_balance() {
    for (winner, loser) in [(0, CLAIMANT), (CLAIMANT, 0)] {
        let (mut world, _) = released();
        world.replace(3).unwrap();
        while !world.state.may_claim(world.state.lots.get(&LOT).unwrap(), OperatorId(0)) {
            world.mine(6);
        }
        claim(&mut world, 0);
        world.mine(1);
        world.prompt_take(loser, LOT).unwrap();
        world.send(&world.prompt_take(winner, LOT).unwrap());
        world.mine(6);
        assert!(!world.state.lots.contains(&LOT) && world.state.alarms.is_empty());
        let balances = [winner, loser].map(|id| world.balance(By::Operator(id)));
        assert_eq!(balances, [Amount::ZERO, VALUE]);
        assert_eq!(world.state.stakes.len(), 2);
    }
}
