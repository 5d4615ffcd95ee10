//! Which operators get a Claim on a lot.

use std::collections::BTreeSet;

use bitcoin::Amount;
use quay_state::bridge::{LOT_CLAIMANTS, Lot, LotId};
use testkit::Cast;
use testkit::world::{Size, World, coins};
use tx_graph::{Claimant, Coin, OperatorId};

const OPERATORS: u16 = 20;
const FULL: Amount = coins(500);

fn world(operators: u16, veto_operators: u16, lots: Vec<Amount>) -> World {
    let size = Size { lots, lanes: 3, stake_outputs: 32 };
    World::sized(Cast::new(operators, 4, veto_operators).unwrap(), |_| {}, &size)
}

fn claimants(lot: &Lot) -> BTreeSet<OperatorId> {
    let operator = |claimant: &Claimant| match *claimant {
        Claimant::Operator(id) => Some(id),
        Claimant::Quay => None,
    };
    lot.stake_outputs.keys().filter_map(operator).collect()
}

fn counts(world: &World) -> Vec<usize> {
    world.state.lots.iter().map(|(_, lot)| claimants(lot).len()).collect()
}

/// The lot of the newest plan for a new deposit.
fn planned(world: &mut World, value: Amount) -> (Coin, LotId) {
    world.open().unwrap();
    let [deposit] = world.deposit([value]);
    (deposit, world.state.plans.get(&world.plan_of(deposit)).unwrap().lots[0])
}

#[test]
fn a_lot_that_is_an_eighth_full_has_eight_and_a_smaller_one_has_all() {
    let lots = vec![FULL, FULL / 8, FULL / 8 - Amount::ONE_SAT];
    assert_eq!(counts(&world(OPERATORS, 0, lots.clone())), [8, 8, 20]);
    assert_eq!(counts(&world(8, 0, lots.clone())), [8; 3]);
    assert_eq!(counts(&world(OPERATORS, 1, lots)), [20; 3], "with the veto on");
}

#[test]
fn a_small_lot_has_eight_only_after_a_large_one_of_the_same_block() {
    let size = Size { lots: vec![FULL], lanes: 3, stake_outputs: 32 };
    let cast = Cast::new(OPERATORS, 4, 0).unwrap();
    let mut world = World::sized(cast, |settings| settings.deposits_per_sweep = 1, &size);
    world.open().unwrap();
    world.deposit([coins(300), coins(10), coins(300), coins(10)]);
    let values = Vec::from_iter(world.state.lots.iter().map(|(_, lot)| lot.output.value));
    let first_large = values[1..].iter().position(|value| *value > coins(10)).unwrap();
    let expected = Vec::from_iter((0..4).map(|nth| if nth < first_large { 20 } else { 8 }));
    assert!(values[1 + first_large..].iter().any(|value| *value < coins(10)), "{values:?}");
    assert_eq!(counts(&world)[1..], expected);

    world.deposit([coins(10)]);
    assert_eq!(counts(&world)[5..], [20], "in the next block");
}

#[test]
fn every_operator_has_its_turn_and_can_be_repaid_from_every_lot() {
    let world = world(OPERATORS, 0, vec![FULL; 3]);
    let lots = || world.state.lots.iter().map(|(_, lot)| lot);
    for id in (0..OPERATORS).map(OperatorId) {
        assert!(lots().any(|lot| world.state.may_claim(lot, id)), "operator {id}");
        assert!(lots().all(|lot| world.state.is_open_to(lot, id)), "operator {id}");
    }
}

#[test]
fn every_operator_signs_the_smaller_graph_of_a_deposits_lot() {
    let mut world = world(OPERATORS, 0, vec![FULL]);
    let (deposit, id) = planned(&mut world, coins(300));
    world.sweep(deposit);
    let lot = world.state.lots.get(&id).unwrap();
    assert_eq!(lot.signers.operators.len(), usize::from(OPERATORS));
    assert_eq!(world.state.graphs.get(&id).unwrap().in_order().len(), 3 * LOT_CLAIMANTS + 6);
}

#[test]
fn one_with_no_stake_outputs_gives_its_turn_to_the_next() {
    let mut world = world(OPERATORS, 0, vec![FULL]);
    let (poor, next) = (OperatorId(8), OperatorId(16));
    quay_state::Forge::remove(&mut world.state.stake_stocks, &Claimant::Operator(poor));
    let (_, id) = planned(&mut world, coins(300));
    let claimants = claimants(world.state.lots.get(&id).unwrap());
    assert_eq!(claimants, (poor.0 + 1..=next.0).map(OperatorId).collect());
}

/// Otherwise cheats could spoil plans until every operator's stake outputs were tied up.
#[test]
fn the_rival_of_a_signed_plan_keeps_its_claimants_and_their_stake_outputs() {
    let mut world = world(OPERATORS, 0, vec![FULL]);
    let (deposit, first) = planned(&mut world, coins(300));
    let first = world.state.lots.get(&first).unwrap().clone();
    world.sign_plan(world.plan_of(deposit));
    world.time_ms += 2 * world.state.settings().signing_ms;
    world.mine(1);
    let second = world.state.plans.get(&world.plan_of(deposit)).unwrap().lots[0];
    let second = world.state.lots.get(&second).unwrap();
    assert_ne!(first.output.number, second.output.number);
    assert_eq!(first.stake_outputs, second.stake_outputs);
}
