//! What a signer asks of a migration before it signs its old lots away.

use std::sync::Arc;

use cosigner::{Call, Part, Refusal};
use quay_state::{
    Forge,
    bridge::{Change, Member, RosterVersion},
};
use testkit::world::World;
use tx_graph::{OperatorId, RosterId, SweptDeposit};

use crate::cosigner::table::{Table, operator};

/// Operator 3 has left, and the founders' lots are about to be migrated.
fn after_a_departure() -> Table {
    let mut world = World::new();
    world.leave(3).unwrap();
    let migration_fee = world.migration_fee(0);
    Table::at(world, migration_fee)
}

#[test]
fn old_lots_are_signed_away_only_once_the_new_graph_is_stored_and_valid() {
    let mut table = after_a_departure();
    let migration = Part::Migration(table.id);
    assert_eq!(table.sign(migration), Err(Refusal::GraphNotStored(table.lot)));
    table.store_graph(|_| {});
    assert_eq!(table.sign(migration).unwrap().len(), 3);

    // Quay stores no false graph for a migration, but a snapshot can hold one.
    let mut table = after_a_departure();
    table.store_graph(|_| {});
    let graphs = &mut table.world.state.graphs;
    graphs.update(&table.lot, |graph| Arc::make_mut(graph).claims.remove(&OperatorId(0)));
    assert_eq!(table.sign(Part::Migration(table.id)), Err(Refusal::GraphInvalid(table.lot)));
}

#[test]
fn an_operator_that_quay_left_out_keeps_its_old_lots() {
    // An unavailable newcomer gives the plan the substitutes that it would need after an ejection.
    let mut world = World::new();
    let newcomer = Member::Operator(OperatorId(world.join()));
    world.make_unavailable(&[newcomer]);
    world.leave(3).unwrap();
    let migration_fee = world.migration_fee(0);
    let mut table = Table::at(world, migration_fee);
    let call = Call::Nonces { plan: table.id, part: Part::Migration(table.id) };
    assert!(table.ask(operator(3), &call).is_ok());

    let state = &mut table.world.state;
    let ejected = Change::Ejected(vec![OperatorId(3)]);
    let without_its_word = state.roster_version(RosterId(1)).unwrap().amend(ejected).unwrap();
    state.rosters.insert(RosterId(2), Arc::new(without_its_word));
    table.restart_all();
    assert!(table.ask(operator(0), &call).is_ok());
    assert_eq!(table.ask(operator(3), &call), Err(Refusal::NotMine));
}

#[test]
fn nobody_signs_without_stand_ins_for_a_roster_that_an_ejection_made() {
    let mut table = after_a_departure();
    let call = Call::Nonces { plan: table.id, part: Part::Graph(table.lot) };
    assert!(table.ask(operator(0), &call).is_ok());

    let state = &mut table.world.state;
    let ejected =
        state.roster_version(RosterId(0)).unwrap().amend(Change::Ejected(vec![OperatorId(3)]));
    state.rosters.insert(RosterId(1), Arc::new(ejected.unwrap()));
    table.restart_all();
    assert_eq!(table.ask(operator(0), &call), Err(Refusal::WrongSigners));
}

#[test]
fn nobody_signs_for_a_roster_that_quay_wrote_into_a_snapshot() {
    let mut world = World::new();
    world.join();
    let migration_fee = world.migration_fee(0);
    let mut table = Table::at(world, migration_fee);
    let call = Call::Nonces { plan: table.id, part: Part::Graph(table.lot) };
    assert!(table.ask(operator(0), &call).is_ok());

    // The same newcomer and the same plan, but with nobody's consent.
    let agreed = table.world.state.latest_roster_version();
    let unexplained = RosterVersion::new(agreed.roster().clone(), agreed.params().clone());
    let disguised = unexplained.amend(Change::Ejected(Vec::new())).unwrap();
    for forged in [unexplained, disguised] {
        table.world.state.rosters.insert(RosterId(1), Arc::new(forged));
        table.restart_all();
        assert_eq!(table.ask(operator(0), &call), Err(Refusal::ForeignRoster));
    }
}

#[test]
fn deposits_of_two_rosters_with_the_same_operators_are_signed_in_one_session() {
    let table = Table::new();
    let (mut state, mut plan) = (table.world.state.clone(), table.plan().clone());
    let founders = state.roster_version(RosterId(0)).unwrap();
    let sequencers = founders.roster().sequencers.iter().rev().copied().collect();
    let next = founders.amend(Change::Committee(sequencers)).unwrap();
    state.rosters.insert(RosterId(1), Arc::new(next));
    plan.sweep.deposits.push(SweptDeposit { roster: RosterId(1), ..plan.sweep.deposits[0] });
    assert_eq!(Part::of_sweep(&state, &plan).count(), 1);
}
