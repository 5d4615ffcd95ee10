//! Migrating lots. The world checks solvency after every block of these too.

use bitcoin::Amount;
use keelchain::Reorg;
use quay_state::bridge::{BridgeRefusal, DepositStatus, LotId, LotStatus, Member};
use testkit::Cast;
use testkit::world::{By, MIGRATION_FEE, Size, World, coins};
use tx_graph::{Claimant, OperatorId};

fn vault(world: &World) -> Vec<(LotId, Amount)> {
    let lots = world.state.lots.iter().filter(|(_, lot)| lot.plan().is_none());
    lots.map(|(id, lot)| (*id, lot.output.value)).collect()
}

/// Lets a signed migration's time run out, as when its coordinator holds it back.
fn outwait(world: &mut World) {
    world.mine(12);
    world.time_ms += 60_000;
    world.mine(1);
}

#[test]
fn a_newcomer_is_repaid_from_a_rolled_lot_and_the_fee_comes_out_of_the_fare() {
    let size = Size { lots: vec![coins(40), coins(60), coins(100)], lanes: 3, stake_outputs: 16 };
    let mut cast = Cast::new(4, 4, 0).unwrap();
    let params = params::Params { lot_max: coins(100), ..cast.context.params().clone() };
    cast.context = tx_graph::Context::new(cast.context.roster().clone(), params).unwrap();
    let mut world = World::sized(cast, |settings| settings.batch_max = coins(100), &size);
    assert_eq!(world.state.migrations_due(true), 0);
    let (newcomer, margin) = (world.join(), world.margin());
    assert_eq!(world.state.migrations_due(true), 1);
    world.migration(newcomer);
    let (lots, minted) = (vault(&world), world.balance(By::Operator(newcomer)));
    assert_eq!(lots.iter().map(|(_, value)| *value).sum::<Amount>(), coins(200) + minted);
    assert!(Amount::ZERO < minted && minted < MIGRATION_FEE);
    assert_eq!((world.margin(), world.state.migrations_due(true)), (margin, 0));

    let (lot, value) = lots[0];
    let receipt = world.earn(newcomer, value);
    let (graph, claim) = world.claim(newcomer, lot);
    let release = world.release(newcomer, lot, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(36);
    world.take(lot, &graph);
    world.mine(6);
    assert!(!world.state.lots.contains(&lot) && world.state.alarms.is_empty());
}

#[test]
fn a_lot_cant_be_reserved_while_quay_counts_on_its_roll_and_a_reserved_one_isnt_rolled() {
    let mut world = World::new();
    let (first, second) = (world.earn(0, coins(10)), world.earn(1, coins(90)));
    world.release(0, LotId(0), &[first]).unwrap();
    world.join();
    let (migration_fee, _) = world.signed_migration(2);
    let plan = world.state.plans.get(&world.plan_of(migration_fee)).unwrap();
    assert_eq!(plan.migration.as_ref().unwrap().lots, [LotId(1), LotId(2)]);
    assert_eq!(world.release(1, LotId(1), &[second]), Err(BridgeRefusal::LotUnavailable));
}

#[test]
fn a_withheld_roll_that_beats_a_released_claim_costs_the_claimant_no_credit() {
    let mut world = World::new();
    let receipt = world.earn(0, coins(10));
    let credit = world.credit(0);
    world.join();
    let (_, migration) = world.signed_migration(1);
    outwait(&mut world);
    let (_, claim) = world.claim(0, LotId(0));
    let release = world.release(0, LotId(0), &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(7);
    assert!(matches!(world.state.lots.get(&LotId(0)).unwrap().status, LotStatus::Released { .. }));

    world.send(&migration);
    world.mine(6);
    assert_eq!(world.balance(By::Operator(0)) + world.credit(0), credit);
    assert!(world.state.alarms.is_empty() && world.state.plans.is_empty());
    assert_eq!(vault(&world).len(), 1);
}

#[test]
fn a_take_that_beats_a_withheld_roll_voids_it_and_frees_its_other_lots() {
    let mut world = World::new();
    let receipt = world.earn(0, coins(10));
    world.join();
    let (migration_fee, _) = world.signed_migration(1);
    let plan = world.plan_of(migration_fee);
    outwait(&mut world);
    let (graph, claim) = world.claim(0, LotId(0));
    let release = world.release(0, LotId(0), &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(36);
    assert!(world.state.plans.contains(&plan));
    world.take(LotId(0), &graph);
    world.mine(6);
    assert!(!world.state.plans.contains(&plan) && world.state.alarms.is_empty());
    let lot = world.state.lots.get(&LotId(1)).unwrap();
    assert_eq!((&lot.status, lot.migrations.len()), (&LotStatus::Free, 0));
}

#[test]
fn a_roll_that_a_reorg_takes_changes_nothing_until_it_is_buried() {
    let mut world = World::new();
    world.leave(3).unwrap();
    let (before, (_, migration)) = (vault(&world), world.signed_migration(0));
    world.send(&migration);
    world.mine(5);
    world.reorg(Reorg { depth: 5, ..Reorg::default() });
    assert_eq!(vault(&world), before);
    let _back_in_the_mempool = world.keelchain.submit(migration);
    world.mine(6);
    assert_eq!(vault(&world).len(), 1);
}

#[test]
fn with_the_veto_on_a_lot_with_an_ejected_signer_stays_and_the_migration_fee_is_minted() {
    let mut world = World::of(Cast::new(4, 4, 2).unwrap(), |_| {});
    let (_, claim) = world.claim(3, LotId(0));
    world.mine_alone(&claim);
    world.mine(6);
    let (before, migration_fee) = (vault(&world), world.migration_fee(0));
    assert_eq!((world.state.migrations_due(true), world.row(migration_fee).plans.len()), (0, 0));
    world.mine(12);
    world.sweep(migration_fee);
    world.mine(6);
    assert!(matches!(world.row(migration_fee).status, DepositStatus::Minted { .. }));
    assert_eq!(vault(&world)[..3], before);
    assert!(
        world.state.lots.get(&LotId(1)).unwrap().is_free_for(Claimant::Operator(OperatorId(0)))
    );
}

#[test]
fn with_the_veto_on_no_lot_is_migrated_until_the_newcomer_has_stake_outputs() {
    let mut world = World::of(Cast::new(4, 4, 2).unwrap(), |_| {});
    let (id, newcomer) = world.newcomer();
    world.endow(id, coins(11));
    (0..3).for_each(|operator| _ = world.admit(operator, newcomer.key).unwrap());
    world.about_seat(id, quay_state::bridge::SeatAction::Join(newcomer)).unwrap();
    let migration_fee = world.migration_fee(0);
    assert_eq!((world.state.migrations_due(true), world.row(migration_fee).plans.len()), (0, 0));
}

/// The cause of simulated seed 4942. An exiting operator signs no new lot, so its accuser has as
/// many signers as any other coordinator, but with the veto on it can't spend the old lots.
#[test]
fn one_coordinator_that_has_suspended_an_old_signer_hides_no_migration() {
    for (is_exiting, veto_operators) in [(false, 0), (true, 0), (false, 1), (true, 1)] {
        for accuser in 0..4 {
            let mut world = World::of(Cast::new(4, 4, veto_operators).unwrap(), |_| {});
            world.join();
            if is_exiting {
                world.leave(3).unwrap();
            }
            let due = world.state.migrations_due(false);
            assert!(due > 0);
            world.list(accuser, &[Member::Operator(OperatorId(3))]);
            assert_eq!(world.state.migrations_due(false), due, "one accuser hides the migration");
        }
    }
}

#[test]
fn many_small_lots_are_gathered_into_one_and_a_few_are_left_alone() {
    for (small, lots_after) in [(15, None), (20, Some(2))] {
        let lots = [vec![coins(250)], vec![coins(1); small]].concat();
        let size = Size { lots, lanes: 3, stake_outputs: 48 };
        let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
        let gathered = (world.state.migrations_due(true) > 0).then(|| {
            world.migration(0);
            vault(&world).len()
        });
        assert_eq!(gathered, lots_after);
    }
}

#[test]
fn lots_of_under_half_the_largest_are_gathered_unless_they_are_few_in_a_large_vault() {
    for (full, lots_after) in [(1, Some(1 + 7)), (256, None)] {
        let lots = [vec![coins(500); full], vec![coins(200); 16]].concat();
        let size = Size { lots, lanes: 3, stake_outputs: 300 };
        let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
        let gathered = (world.state.migrations_due(true) > 0).then(|| {
            world.migration(0);
            vault(&world).len()
        });
        assert_eq!((gathered, world.state.migrations_due(true)), (lots_after, 0));
    }
}

/// With someone always absent, few lots have the same signers.
#[test]
fn small_lots_are_gathered_though_no_two_have_the_same_signers() {
    let size = Size { lots: vec![coins(500)], lanes: 3, stake_outputs: 64 };
    let mut world = World::sized(Cast::new(18, 4, 0).unwrap(), |_| {}, &size);
    world.open().unwrap();
    for absent in (1..=16).map(|id| Member::Operator(OperatorId(id))) {
        assert_eq!(world.state.migrations_due(true), 0);
        world.make_unavailable(&[absent]);
        let [deposit] = world.deposit([coins(10)]);
        world.sweep(deposit);
        world.mine(6);
        world.unlist(absent);
    }
    let mut migrations = 0;
    while world.state.migrations_due(true) > 0 {
        world.migration(0);
        migrations += 1;
        assert!(migrations <= 17, "lots go round in circles");
    }
    assert_eq!(vault(&world).len(), 2);
}

#[test]
fn rolls_that_keep_failing_leave_their_lots_free_most_of_the_time() {
    let mut world = World::new();
    world.join();
    let mut free_blocks = 0;
    for _ in 0..60 {
        world.time_ms += 4_000;
        world.migration_fee(0);
        free_blocks +=
            u32::from(world.state.lots.get(&LotId(0)).unwrap().status == LotStatus::Free);
    }
    assert!((45..60).contains(&free_blocks), "{free_blocks}");
}

#[test]
fn a_migration_that_nobody_signs_is_no_deposit_that_waits() {
    let mut world = World::new();
    world.leave(3).unwrap();
    let fee = world.migration_fee(0);
    world.mine(6);
    assert!(world.state.plans.get(&world.plan_of(fee)).unwrap().migration.is_some());
    assert_eq!(world.state.are_operators_signing(), None);
    assert_eq!(world.state.delays().unswept_blocks, 0);
}
