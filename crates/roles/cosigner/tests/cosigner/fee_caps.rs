//! A signer checks each deposit's cap on the Sweep's fee itself, whatever a captured Quay has planned.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint};
use cosigner::{Call, Part, Refusal};
use quay_state::{
    Forge,
    bridge::{Approval, SweepPlan},
};
use testkit::world::{World, coins};
use tx_graph::FeeCap;

use crate::cosigner::table::{SWEEP, Table, operator, sequencer};

/// Rewrites the plan and its lot, consistently, so that the Sweep's one deposit pays `fee`. The
/// plan's own `fee_each` stays as low as it was.
fn charge(table: &mut Table, fee: Amount) {
    let mut plan = table.plan().clone();
    let value = plan.sweep.lots[0] + plan.sweep.fee_each().unwrap() - fee;
    plan.sweep.lots[0] = value;
    let state = &mut table.world.state;
    plan.txid = state.sweep_draft(&plan).unwrap().txid();
    state.lots.update(&table.lot, |lot| {
        let output = &mut Arc::make_mut(lot).output;
        (output.outpoint, output.value) = (OutPoint::new(plan.txid, 0), value);
    });
    state.plans.insert(table.id, Arc::new(plan));
    table.restart_all();
}

fn first_call(table: &Table) -> Result<(), Refusal> {
    table.ask(operator(0), &Call::Nonces { plan: table.id, part: Part::Graph(table.lot) }).map(drop)
}

#[test]
fn a_sweep_at_the_cap_is_signed_and_one_unit_more_gets_no_signature_of_any_kind() {
    let mut table = Table::new();
    let (cap, plan) = (table.deposit.value / 10, table.id);
    charge(&mut table, cap);
    table.store_graph(|_| {});
    table.sign(SWEEP).unwrap();

    charge(&mut table, cap + Amount::ONE_SAT);
    let refusal = Err(Refusal::OverFeeCap(table.deposit.outpoint));
    assert_eq!(first_call(&table), refusal.clone());
    for (signer, call) in [
        (operator(0), Call::Nonces { plan, part: SWEEP }),
        (operator(0), Call::Rescue { plan }),
        (sequencer(1), Call::Seal(Approval::Sweep { plan })),
    ] {
        assert_eq!(table.ask(signer, &call).map(drop), refusal);
    }
}

#[test]
fn a_higher_cap_in_the_plan_than_in_the_address_names_a_deposit_that_does_not_exist() {
    let mut table = Table::new();
    let forge = |plan: &mut Arc<SweepPlan>| {
        Arc::make_mut(plan).sweep.deposits[0].terms.fee_cap = FeeCap::High;
    };
    table.world.state.plans.update(&table.id, forge);
    charge(&mut table, coins(1) / 2);
    let refusal = Refusal::NoDeposit(table.deposit.outpoint);
    assert_eq!(table.sign(Part::Graph(table.lot)), Err(refusal));
}

#[test]
fn a_migration_may_use_up_an_operators_fee_but_no_users_deposit() {
    let mut world = World::new();
    world.leave(3).unwrap();
    let migration_fee = world.migration_fee(0);
    let mut table = Table::at(world, migration_fee);
    charge(&mut table, migration_fee.value / 2);
    assert_eq!(first_call(&table), Ok(()));

    let users = table.world.terms();
    let forge = |plan: &mut Arc<SweepPlan>| Arc::make_mut(plan).sweep.deposits[0].terms = users;
    table.world.state.plans.update(&table.id, forge);
    charge(&mut table, migration_fee.value / 2);
    assert_eq!(first_call(&table), Err(Refusal::OverFeeCap(migration_fee.outpoint)));
}
