//! Migrating lots by the seal and one operator.

use std::sync::Arc;

use quay_state::bridge::{BridgeAction, LotId, LotStatus, Member, SweepPlan};
use testkit::Cast;
use testkit::world::{MIGRATION_FEE, Size, World, coins};
use tx_graph::{Coin, OperatorId};

fn plan(world: &World, migration_fee: Coin) -> Arc<SweepPlan> {
    world.state.plans.get(&world.plan_of(migration_fee)).unwrap().clone()
}

fn rescuer(world: &World, migration_fee: Coin) -> Option<u16> {
    plan(world, migration_fee).sweep.rescuer_of_lots().map(|it| it.0)
}

fn suspend(world: &mut World, operator: u16) {
    for accuser in 0..=world.state.cheats_max() as u8 {
        world.list(accuser, &[Member::Operator(OperatorId(operator))]);
    }
}

fn assert_moves(world: &mut World, migration_fee: Coin) {
    let margin = world.margin();
    world.sweep(migration_fee);
    world.mine(6);
    assert!(!world.state.lots.contains(&LotId(0)) && world.state.alarms.is_empty());
    assert_eq!(world.margin(), margin);
}

#[test]
fn an_ejection_moves_no_lot_and_keeps_none_from_a_newcomer() {
    let mut world = World::new();
    let (_, claim) = world.claim(0, LotId(0));
    world.mine_alone(&claim);
    world.mine(6);
    assert_eq!(world.state.migrations_due(true), 0);
    world.join();
    let migration_fee = world.migration_fee(1);
    assert_eq!(rescuer(&world, migration_fee), Some(1));
    assert_moves(&mut world, migration_fee);
}

#[test]
fn the_key_path_is_tried_first_and_each_refusal_brings_another_rescuer_at_once() {
    let mut world = World::new();
    let newcomer = world.join();
    let migration_fee = world.migration_fee(newcomer);
    assert_eq!(rescuer(&world, migration_fee), None);
    for cheat in 0..3 {
        let _withheld = world.sign_plan(world.plan_of(migration_fee));
        suspend(&mut world, cheat);
        assert_eq!(rescuer(&world, migration_fee), Some(cheat + 1));
    }
    assert_moves(&mut world, migration_fee);
}

#[test]
fn a_key_that_has_rotated_hands_its_lots_to_the_new_one_alone() {
    let mut world = World::new();
    let rotated_to = world.rotate(3);
    (0..3).for_each(|cheat| suspend(&mut world, cheat));
    let migration_fee = world.migration_fee(rotated_to);
    assert_eq!(rescuer(&world, migration_fee), Some(3));
    assert_moves(&mut world, migration_fee);
}

#[test]
fn a_rescuer_that_has_failed_before_is_asked_last() {
    let mut world = World::new();
    world.join();
    (0..2).for_each(|seat| world.strike(seat, &[Member::Operator(OperatorId(0))]));
    world.mine(4);
    world.unlist(Member::Operator(OperatorId(0)));
    suspend(&mut world, 3);
    let migration_fee = world.migration_fee(0);
    assert_eq!(rescuer(&world, migration_fee), Some(1));
}

#[test]
fn quay_ends_a_rescue_whose_new_graph_is_false() {
    let mut world = World::new();
    world.join();
    suspend(&mut world, 3);
    let migration_fee = world.migration_fee(0);
    assert_a_false_graph_ends(world, migration_fee);
}

/// Otherwise one side of a fork could hold a false graph, with no alarm, while the other showed the
/// true one to the lots' few signers.
#[test]
fn and_a_migration_by_the_key_path_of_lots_that_were_rescued() {
    let mut world = World::new();
    (1..4).for_each(|shut_out| suspend(&mut world, shut_out));
    for is_first in [true, false] {
        let newcomer = world.join();
        suspend(&mut world, newcomer);
        if is_first {
            world.migration(0);
        }
    }
    let migration_fee = world.migration_fee(0);
    assert_eq!(rescuer(&world, migration_fee), None);
    assert_a_false_graph_ends(world, migration_fee);
}

fn assert_a_false_graph_ends(mut world: World, migration_fee: Coin) {
    let (id, plan) = (world.plan_of(migration_fee), plan(&world, migration_fee));
    let (lot, covenant) = (plan.lots[0], world.state.covenant(&plan.signers).unwrap());
    let graph = world.state.lot_graph(world.state.lots.get(&lot).unwrap()).unwrap();
    let mut signatures = world.cast.sign_graph(&covenant, &graph).unwrap().in_order();
    signatures.swap(1, 2);
    let signatures = Arc::new(graph.assemble(&signatures).unwrap());
    let store = BridgeAction::StoreGraph { lot, signatures };
    world.ask(world.holder(plan.coordinator), store).unwrap();
    assert!(!world.state.plans.contains(&id) && !world.state.graphs.contains(&lot));
    let old = plan.migration.as_ref().unwrap().lots[0];
    assert_eq!(world.state.lots.get(&old).unwrap().status, LotStatus::Free);
}

#[test]
fn a_rescue_moves_as_many_lots_as_its_fee_pays_for_at_its_true_size() {
    let size = Size { lots: vec![coins(1); 64], lanes: 3, stake_outputs: 96 };
    let mut world = World::sized(Cast::new(4, 12, 0).unwrap(), |_| {}, &size);
    suspend(&mut world, 3);
    let (migration_fee, migration) = world.signed_migration(0);
    let plan = plan(&world, migration_fee);
    assert_eq!(plan.fee_each, params::fee_at(plan.fee_rate, migration.vsize() as u64));
    assert!((MIGRATION_FEE * 9 / 10..MIGRATION_FEE).contains(&plan.fee_each), "{}", plan.fee_each);
    world.send(&migration);
}
