//! A migration that Quay gave up on is mined after all, under a claim that Quay approved meanwhile.

use bitcoin::{OutPoint, Sequence, SignedAmount, Transaction, transaction::Version};
use keelchain::Reorg;
use quay_state::bridge::{BridgeAction, LotId, LotStatus, WithdrawalStatus};
use testkit::world::{By, MIGRATION_FEE, World, coins};
use tx_graph::{ClaimTag, Claimant, Coin, DepositTerms, output::DepositOutput};

use super::{stage::*, stranger::*};

/// Holds back a transaction by a side payment of twice the normal rate, or lets it go again.
fn hold_back(world: &mut World, transaction: &Transaction, sign: i64) {
    let payment = SignedAmount::from_sat(-20 * sign * transaction.vsize() as i64);
    world.keelchain.prioritise(transaction.compute_txid(), payment).unwrap();
}

/// One cheating operator, and no cheating sequencer. Returns whether a later withdrawal is paid.
fn is_paid_after_a_late_migration(has_impostor: bool) -> bool {
    let mut stage = AuditStage::new(vec![coins(250); 2]);
    let world = stage.world();
    let own = coins_of_stranger(world, units(10_000), 1);
    let receipt = world.earn(CHEAT, units(200_000));
    make_tiny_lots(world, "small", 16);
    world.mine(7);

    // It pays a migration fee to gather its 16 small lots, and keeps that migration out for two
    // blocks.
    let (migration_fee, migration) = world.signed_migration(CHEAT);
    let plan = world.state.plans.get(&world.plan_of(migration_fee)).unwrap().clone();
    let sent = BridgeAction::SweepSent { plan: world.plan_of(migration_fee) };
    world.ask(world.holder(plan.coordinator), sent).unwrap();
    hold_back(world, &migration, 1);
    assert!(world.keelchain.submit(migration.clone()).is_err());
    stage.run(2);
    // Nobody signs its retry.
    let world = stage.world();
    world.time_ms += 2 * world.state.settings().signing_ms;
    world.pass();

    // It claims one of them with true credit, and lets the migration be mined beside its Release.
    let (world, lot) = (stage.world(), plan.migration.as_ref().unwrap().lots[0]);
    let (_, claim) = world.claim(CHEAT, lot);
    let release = world.release(CHEAT, lot, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim.clone(), release]).unwrap();
    hold_back(world, &migration, -1);
    world.send(&migration);
    if has_impostor {
        // Any transaction may say that it is Quay's claim on that lot. It needs no key.
        let mut impostor = spend(&own, &[units(8_000)], 0);
        (impostor.version, impostor.lock_time) = (Version(3), claim.lock_time);
        impostor.input[0].sequence = Sequence(claim.input[0].sequence.0 | 0xFFFF);
        let tag = ClaimTag { lot: lot.0, claimant: Claimant::Quay };
        assert_eq!(ClaimTag::read(&impostor), Some(tag));
        world.send(&impostor);
    }
    stage.run(8);
    assert!(!stage.world().state.lots.contains(&lot) && !stage.world().seat(CHEAT).ejected);

    let withdrawal = stage.world().withdraw(coins(1));
    stage.run(30);
    for (id, operator) in &stage.crew.operators {
        println!("operator {id}: {:?}", operator.breach().map(ToString::to_string));
    }
    matches!(stage.world().status(withdrawal), WithdrawalStatus::Paid(_))
}

/// The control.
#[test]
fn a_late_roll_alone_stops_no_operator() {
    assert!(is_paid_after_a_late_migration(false));
}

#[test]
fn one_cheat_cant_make_every_honest_operator_stop_paying() {
    assert!(is_paid_after_a_late_migration(true));
}

fn reservation(stage: &AuditStage) -> Option<(LotId, OutPoint)> {
    stage.crew.world.state.lots.iter().find_map(|(id, lot)| match &lot.status {
        LotStatus::Reserved(held) => Some((*id, held.release_connector)),
        _ => None,
    })
}

/// This one passes today. It fails once a reservation outlives its receipts, unless those of a
/// cancelled reservation are cashed in: its sealed Release can still spend them.
#[test]
fn an_honest_operators_old_release_freezes_none_of_its_credit() {
    let mut stage = AuditStage::new(vec![coins(500); 2]);
    stage.crew.keep_only(|id| id == 0);
    let world = stage.world();
    let own = coins_of_stranger(world, MIGRATION_FEE + units(200), 1);
    world.join();

    // A reorg of one block takes the migration's fee, so its lots no longer look as if they might
    // go.
    let (roster, refund_key) = (world.state.roster_id(), world.key(CHEAT));
    world
        .ask(By::Operator(CHEAT), BridgeAction::OpenAddress { roster, refund_key, fast: false })
        .unwrap();
    let terms = DepositTerms::new(By::Operator(CHEAT).key().id().0, refund_key);
    let mut migration_fee = spend(&own, &[], 0);
    migration_fee.output =
        vec![DepositOutput::new(world.state.latest_context(), &terms).holding(MIGRATION_FEE)];
    world.send(&migration_fee);
    world.mine(1);
    let deposit =
        Coin { outpoint: OutPoint::new(migration_fee.compute_txid(), 0), value: MIGRATION_FEE };
    let migration = world.sign_plan(world.plan_of(deposit));
    world.reorg(Reorg { depth: 1, ..Reorg::default() });
    hold_back(world, &migration_fee, 1);
    world.earn(0, coins(250));
    world.earn(0, coins(250));

    // With the honest Claim and Release in the mempool, a reorg of five buries both the fee and the
    // migration.
    while {
        stage.work();
        reservation(&stage).is_none_or(|(_, release_connector)| {
            stage.crew.waiting_spender(release_connector).is_none()
        })
    } {
        stage.world().mine(1);
    }
    let (first, conflicts) = (reservation(&stage).unwrap().0, vec![migration_fee, migration]);
    stage.world().reorg(Reorg { depth: 5, conflicts, remine: true, ..Reorg::default() });
    assert!(!stage.world().state.lots.contains(&first));
    stage.run(200);
    let (held, credit) = (reservation(&stage), stage.world().credit(0));
    println!("200 blocks later it has {credit} in receipts, and this is reserved: {held:?}");
    assert_eq!(held, None);
}
