//! Migrations that miners leave out, or that a coordinator sits on.

use std::{collections::BTreeSet, sync::Arc};

use bitcoin::{SignedAmount, Transaction};
use keelchain::Reorg;
use quay_state::bridge::{BridgeAction, DepositStatus, LotId, LotStatus, SweepPlan, SweepPlanId};
use testkit::world::{By, MIGRATION_FEE, World};

fn joined() -> World {
    let mut world = World::new();
    world.join();
    world
}

/// The plan that holds the first lot.
fn open_plan(world: &World) -> Option<Arc<SweepPlan>> {
    let LotStatus::Migrating(id) = world.state.lots.get(&LotId(0))?.status else { return None };
    world.state.plans.get(&id).cloned()
}

/// Signs the open plan and tells Quay that it is sent, without sending it.
fn sign(world: &mut World) -> (Arc<SweepPlan>, Transaction) {
    let plan = open_plan(world).expect("a migration is planned");
    let id = SweepPlanId(plan.sweep.plan);
    let sweep = world.sign_plan(id);
    world.ask(world.holder(plan.coordinator), BridgeAction::SweepSent { plan: id }).unwrap();
    (plan, sweep)
}

fn percent_of_going_rate(world: &World, plan: &SweepPlan) -> u64 {
    100 * plan.fee_rate.to_sat_per_kwu() / world.state.keelchain().fee_rate.to_sat_per_kwu()
}

/// The vault is this plan's lots alone, and its fee's owner was charged for it alone.
fn assert_settled_by(world: &World, plan: &SweepPlan) {
    let vault = world.state.lots.iter().filter(|(_, lot)| lot.plan().is_none());
    assert_eq!(Vec::from_iter(vault.map(|(id, _)| *id)), plan.lots);
    let fee = world.row(plan.sweep.deposits[0].coin).status;
    let DepositStatus::Minted { amount, sweep, .. } = fee else { panic!("{fee:?}") };
    assert_eq!((amount, sweep), (MIGRATION_FEE - plan.fee_each, plan.txid));
    assert!(world.state.plans.iter().all(|(_, it)| it.migration.is_none()));
    assert!(world.state.alarms.is_empty());
}

#[test]
fn a_migration_that_miners_leave_out_is_replaced_by_one_that_pays_more() {
    let mut world = joined();
    world.migration_fee(0);
    let (first, sweep) = sign(&mut world);
    world.send(&sweep);
    let bribe = SignedAmount::from_sat(-first.fee_each.to_sat().cast_signed());
    world.keelchain.prioritise(first.txid, bribe).unwrap();
    world.mine(2);
    let (second, sweep) = sign(&mut world);
    assert_eq!(second.sweep.deposits, first.sweep.deposits);
    assert_eq!(second.migration, first.migration);
    world.send(&sweep);
    world.mine(6);
    assert_settled_by(&world, &second);
}

#[test]
fn its_lots_rest_only_once_the_highest_rate_has_been_left_out() {
    let mut world = joined();
    world.migration_fee(0);
    let mut percents = Vec::new();
    for _ in 0..12 {
        if open_plan(&world).is_some() {
            let (plan, _) = sign(&mut world);
            percents.push(percent_of_going_rate(&world, &plan));
        }
        world.mine(1);
        world.migration_fee(0);
    }
    assert_eq!(percents, [125, 187, 281, 400]);
}

/// Two signed migrations of the same lots. With `is_new_fee`, the first one's fee has grown too old
/// to pay for the second.
fn rivals(is_new_fee: bool) -> (World, [(Arc<SweepPlan>, Transaction); 2]) {
    let mut world = joined();
    world.migration_fee(0);
    world.mine(if is_new_fee { 11 } else { 0 });
    let first = sign(&mut world);
    world.mine(2);
    if is_new_fee {
        world.migration_fee(1);
    }
    let second = sign(&mut world);
    assert_eq!(first.0.sweep.deposits != second.0.sweep.deposits, is_new_fee);
    (world, [first, second])
}

#[test]
fn a_new_fee_goes_on_from_the_rate_that_the_lots_had_reached() {
    let (world, rivals) = rivals(true);
    assert_eq!(rivals.map(|(plan, _)| percent_of_going_rate(&world, &plan)), [125, 187]);
}

#[test]
fn the_books_follow_whichever_is_buried_after_a_reorg_swaps_them() {
    for (is_new_fee, winner) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        for depth in 1..=5 {
            let (mut world, rivals) = rivals(is_new_fee);
            let ((plan, sweep), (_, loser)) = (&rivals[winner], &rivals[1 - winner]);
            let minted = |it: &World| it.balance(By::Operator(0)) + it.balance(By::Operator(1));
            let (margin, before) = (world.margin(), minted(&world));
            world.send(loser);
            world.mine(depth);
            let conflicts = vec![sweep.clone()];
            world.reorg(Reorg { depth: depth.into(), conflicts, ..Reorg::default() });
            world.mine(6);
            assert_settled_by(&world, plan);
            assert_eq!(minted(&world), before + MIGRATION_FEE - plan.fee_each);
            assert_eq!(world.margin(), margin);
        }
    }
}

#[test]
fn a_cheat_that_proposes_every_block_is_not_given_every_migration() {
    let mut world = joined();
    let mut coordinators = Vec::new();
    for _ in 0..12 {
        world.migration_fee(0);
        coordinators.push(open_plan(&world).unwrap().coordinator);
        world.time_ms += 2 * world.state.settings().signing_ms;
        world.mine(25);
    }
    assert_eq!(coordinators[0], world.proposer);
    assert!(BTreeSet::from_iter(&coordinators).len() > 1, "{coordinators:?}");
}
