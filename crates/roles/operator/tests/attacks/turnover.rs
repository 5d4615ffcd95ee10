//! Lots, credit and bonds while operators come and go. Sequencer 3 cheats, and so do most operators.

use bitcoin::Amount;
use crew::Crew;
use quay_state::{
    CommitteeRefusal, SequencerIndex,
    bridge::{BridgeAction, Lot, LotId, LotStatus, Member, OperatorStatus},
};
use testkit::world::{BOND, By, MIGRATION_FEE, RATE, World, coins};
use tx_graph::{Claimant, DepositTerms, OperatorId, RosterId, output::DepositOutput};

use super::{stage::*, stranger::*};

const SLANDERER: SequencerIndex = SequencerIndex(3);
const BLOCK_MS: u64 = 600_000;
const WEEK_BLOCKS: u16 = 1_008;

fn wallet_of(world: &World, id: u16) -> bitcoin::ScriptBuf {
    world.state.latest_context().wallet(OperatorId(id)).unwrap().script_pubkey().into()
}

/// Operator 0 rotates to a key that has no stake outputs yet, as no new key has.
fn rotate_honestly(world: &mut World) -> u16 {
    let (id, rotated_to) = world.rotated_to(0);
    world.bequeath(0, rotated_to).unwrap();
    id
}

/// The cheat leads Quay, and pays a migration fee. Returns whether that moved any lot.
fn migrate_without(world: &mut World, slandered: u16) -> bool {
    world.list(SLANDERER.0, &[Member::Operator(OperatorId(slandered))]);
    world.proposer = SLANDERER;
    let migration_fee = world.migration_fee(CHEAT);
    let is_planned = !world.row(migration_fee).plans.is_empty();
    if is_planned {
        world.sweep(migration_fee);
        world.mine(6);
    }
    is_planned
}

/// What the vault holds in lots that none of these keys can claim.
fn closed_to(world: &World, keys: [u16; 2]) -> Amount {
    let is_open = |lot: &Lot| {
        keys.iter().any(|id| lot.stake_outputs.contains_key(&Claimant::Operator(OperatorId(*id))))
    };
    let closed = world.state.lots.iter().filter(|(_, lot)| lot.plan().is_none() && !is_open(lot));
    closed.map(|(_, lot)| lot.output.value).sum()
}

#[test]
fn a_key_that_a_migration_left_without_a_claim_can_redeem_every_new_lot() {
    let mut world = production_world(vec![coins(500); 7]);
    world.mine(20);
    let rotated_to = rotate_honestly(&mut world);
    assert!(migrate_without(&mut world, rotated_to));
    let state = &world.state;
    assert!(state.lots.iter().all(|(_, lot)| state.may_redeem(lot, OperatorId(rotated_to))));
}

/// With the veto on there is no Redeem.
#[test]
fn a_roll_takes_no_lot_from_an_honest_operator_that_has_just_rotated() {
    let mut world = production_world_with_veto(vec![coins(500); 7]);
    world.mine(20);
    let rotated_to = rotate_honestly(&mut world);
    migrate_without(&mut world, rotated_to);
    assert_eq!(closed_to(&world, [0, rotated_to]), Amount::ZERO);

    // Once the rotated-to key has bought its stake outputs the lots move, slandered or not.
    world.fund(wallet_of(&world, rotated_to), coins(1_000));
    let mut crew = Crew::in_world(world);
    crew.restart(rotated_to);
    crew.run(9);
    let plan = crew.world.state.signing_plans().next().unwrap();
    let migration = crew.world.sign_plan(plan);
    crew.world.send(&migration);
    crew.world.mine(6);
    assert!(!crew.world.state.lots.contains(&LotId(0)));
    assert_eq!(closed_to(&crew.world, [0, rotated_to]), Amount::ZERO);
}

/// All four founders cheat, so nobody else can spend an address of theirs. The honest operator has
/// joined, the lots have been migrated, and a cheat's rotation has made them due again.
fn with_an_honest_newcomer() -> (World, u16) {
    let mut world = production_world(vec![coins(480); 2]);
    let honest = world.join();
    world.migration(honest);
    world.earn(honest, coins(250));
    world.earn(honest, coins(250));
    world.rotate(CHEAT);
    (world, honest)
}

/// Pays a migration fee to an address of `roster`, and has its graphs stored. No Sweep of it is
/// ever sent.
fn withhold_a_migration(world: &mut World, roster: RosterId) {
    let refund_key = world.key(1);
    world
        .ask(By::Operator(1), BridgeAction::OpenAddress { roster, refund_key, fast: false })
        .unwrap();
    let terms = DepositTerms::new(By::Operator(1).key().id().0, refund_key);
    let address = DepositOutput::new(world.state.context(roster).unwrap(), &terms);
    let migration_fee = world.fund(address.script_pubkey().into(), MIGRATION_FEE);
    world.sign_plan(world.plan_of(migration_fee));
}

/// The lots can be put in another migration after 24 blocks.
#[test]
fn a_withheld_roll_leaves_time_to_claim_its_lots_however_late_its_fare_is_swept() {
    for is_founders in [true, false] {
        let (mut world, honest) = with_an_honest_newcomer();
        world.fund(wallet_of(&world, honest), coins(1_000));
        let roster = if is_founders { RosterId::default() } else { world.state.roster_id() };
        withhold_a_migration(&mut world, roster);
        let (mut crew, mut waited_blocks) = (Crew::in_world(world), 0);
        crew.restart(honest);
        while crew.count(|it| matches!(it, BridgeAction::Release { .. })) == 0
            && waited_blocks < 400
        {
            crew.world.time_ms += BLOCK_MS;
            crew.run(1);
            waited_blocks += 1;
        }
        assert!(waited_blocks < 24, "its credit bought no lot for {waited_blocks} blocks");
    }
}

#[test]
fn a_fare_that_only_cheats_can_sweep_ties_up_only_its_own_lots_stake_output() {
    let (mut world, honest) = with_an_honest_newcomer();
    let left =
        |world: &World| world.state.stake_outputs_left(Claimant::Operator(OperatorId(honest)));
    let before = left(&world);
    withhold_a_migration(&mut world, RosterId::default());
    world.time_ms += BLOCK_MS;
    world.mine(WEEK_BLOCKS);
    assert_eq!(left(&world), before - 1);
}

/// The cheat has paid for the smallest lot, and doesn't take it. `exiting_operator` leaves, and the
/// rest is migrated.
fn sit_on_a_tiny_lot(world: &mut World, exiting_operator: u16, is_released: bool) {
    let receipt = world.earn(CHEAT, units(200_000));
    let (_, claim) = world.claim(CHEAT, LotId(0));
    let release = world.release(CHEAT, LotId(0), &[receipt]).unwrap();
    if is_released {
        world.keelchain.submit_package(vec![claim, release]).unwrap();
    }
    world.leave(exiting_operator).unwrap();
    world.migration(exiting_operator);
}

fn vault_with_a_tiny_lot() -> Vec<Amount> {
    vec![units(100_000), coins(100), coins(100)]
}

#[test]
fn a_claim_that_is_never_finished_holds_a_leavers_bond_for_a_week_at_most() {
    for is_released in [false, true] {
        let mut world = production_world(vault_with_a_tiny_lot());
        sit_on_a_tiny_lot(&mut world, 0, is_released);
        world.mine(WEEK_BLOCKS - 20);
        assert_eq!(world.seat(0).operator_status, OperatorStatus::Leaving);
        world.mine(20);
        assert_eq!(world.seat(0).operator_status, OperatorStatus::Gone);
        assert!(world.balance(By::Operator(0)) >= BOND);
    }
}

/// Replaces a sequencer, and migrates all that can be. This Quay has one seat to spare where
/// production has three.
fn replace_one(world: &mut World) {
    world.replace(1).unwrap();
    let (tree, value) = world.state.donated_trees()[0];
    world.fund(world.state.latest_context().stake_script(tree.owner).unwrap().into(), value);
    world.mine_with_sequencers(20);
    world.migration(1);
    assert_eq!(
        world.replace(2),
        Err(CommitteeRefusal::WouldStrand { roster: RosterId::default() })
    );
}

#[test]
fn such_a_claim_keeps_its_lots_seal_in_use_for_a_week_at_most() {
    for is_released in [false, true] {
        let mut world = production_world(vault_with_a_tiny_lot());
        sit_on_a_tiny_lot(&mut world, 0, is_released);
        replace_one(&mut world);
        world.mine_with_sequencers(WEEK_BLOCKS);
        let receipt = world.earn(1, units(200_000));
        let (graph, claim) = world.claim(1, LotId(0));
        let release = world.release(1, LotId(0), &[receipt]).unwrap();
        world.keelchain.submit_package(vec![claim, release]).unwrap();
        world.mine(world.state.params().take_blocks);
        let had = world.credit(CHEAT) + world.balance(By::Operator(CHEAT));
        world.take(LotId(0), &graph);
        world.mine(6);
        let repaid = world.credit(CHEAT) + world.balance(By::Operator(CHEAT)) - had;
        assert_eq!(repaid, units(100_000 * u64::from(is_released)));
        assert_eq!(world.replace(2), Ok(()));
        assert!(world.state.alarms.is_empty() && world.state.lapsed_claims.is_empty());
    }
}

/// The cheat finishes its lapsed claim after all, once an honest operator has paid for the same lot.
#[test]
fn a_lapsed_claim_that_takes_its_lot_costs_nobody_anything_and_stops_no_operator() {
    let mut stage = AuditStage::new(vault_with_a_tiny_lot());
    stage.crew.keep_only(|id| id == 0);
    let world = stage.world();
    let receipt = world.earn(CHEAT, units(200_000));
    let (graph, claim) = world.claim(CHEAT, LotId(0));
    let release = world.release(CHEAT, LotId(0), &[receipt]).unwrap();
    let (mut late, package) = (world.clone(), vec![claim, release]);
    world.keelchain.submit_package(package.clone()).unwrap();
    world.mine(6);
    let signatures = world.state.graphs.get(&LotId(0)).unwrap().claims[&graph.operator()];
    let take = graph.take(&signatures, &world.user_script(), RATE).unwrap();
    let take = world.finish_take(take, CHEAT);
    replace_one(world);
    world.mine_with_sequencers(WEEK_BLOCKS);
    let (receipt, margin) = (world.earn(1, units(200_000)), world.margin());
    let (_, claim) = world.claim(1, LotId(0));
    let release = world.release(1, LotId(0), &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(6);
    let had = world.balance(By::Operator(1));
    world.send(&take);
    world.mine(6);
    assert_eq!(world.balance(By::Operator(1)), had + units(100_000));
    assert!(world.state.alarms.is_empty() && world.margin() == margin);

    // Or it sends its Release only then, which an operator must not take for a rogue seal.
    replace_one(&mut late);
    late.mine_with_sequencers(WEEK_BLOCKS);
    late.keelchain.submit_package(package).unwrap();
    stage.crew.world = late;
    stage.crew.restart(0);
    stage.crew.run(8);
    stage.crew.assert_in_good_standing();
    let lapsed = Vec::from_iter(stage.crew.world.state.lapsed_on(LotId(0)));
    assert!(matches!(lapsed[..], [(_, LotStatus::Released { .. })]), "{lapsed:?}");
}

#[test]
fn an_operator_that_was_away_for_a_week_still_takes_the_lot_that_it_paid_for() {
    let mut stage = AuditStage::new(vec![coins(100); 3]);
    stage.crew.keep_only(|id| id == 0);
    stage.world().earn(0, coins(100));
    stage.crew.seals_prompt_takes = false;
    stage.run(20);
    let world = stage.world();
    world.store_take_seals();
    replace_one(world);
    world.mine_with_sequencers(WEEK_BLOCKS);
    assert_eq!(world.state.lapsed_claims.len(), 1);
    let had = stage.crew.balance(0);
    stage.crew.restart(0);
    stage.crew.run(8);
    assert!(
        stage.crew.balance(0) > had + coins(90) && stage.world().state.lapsed_claims.is_empty()
    );
}

/// The cheats neither claim the lot nor sign its migration.
#[test]
fn one_whose_claim_was_not_mined_for_a_week_is_still_repaid() {
    let mut stage = AuditStage::new(vec![coins(100); 3]);
    stage.crew.keep_only(|id| id == 0);
    stage.world().earn(0, coins(100));
    stage.crew.is_sealing = false;
    stage.run(3);
    let world = stage.world();
    replace_one(world);
    world.mine_with_sequencers(WEEK_BLOCKS);
    assert_eq!(world.state.lapsed_claims.len(), 1);
    stage.crew.is_sealing = true;
    stage.crew.restart(0);
    stage.run(200);
    assert!(stage.world().state.lapsed_claims.is_empty(), "its credit and the lot are stuck");
}

/// Such a key holds no bond, and may be the lot's only honest claimant if the cheat gives it up.
#[test]
fn an_earlier_key_waits_for_such_a_lot_until_its_heir_leaves() {
    let mut world = production_world(vault_with_a_tiny_lot());
    let rotated_to = world.rotate(0);
    sit_on_a_tiny_lot(&mut world, 1, false);
    world.mine(WEEK_BLOCKS);
    assert_eq!(world.seat(0).operator_status, OperatorStatus::Leaving);
    world.leave(rotated_to).unwrap();
    world.migration(rotated_to);
    world.mine(WEEK_BLOCKS);
    assert_eq!([0, rotated_to].map(|id| world.seat(id).operator_status), [OperatorStatus::Gone; 2]);
}

#[test]
fn a_leaver_that_has_its_bond_back_cant_take_the_lot_that_an_accomplice_sits_on() {
    let mut stage = AuditStage::new(vec![coins(100); 3]);
    stage.crew.keep_only(|id| id == 0);
    let world = stage.world();
    let receipt = world.earn(2, coins(100));
    world.release(2, LotId(0), &[receipt]).unwrap();
    world.leave(CHEAT).unwrap();
    world.migration(CHEAT);
    world.mine(WEEK_BLOCKS);
    assert_eq!(world.seat(CHEAT).operator_status, OperatorStatus::Gone);
    let claims = stage.claim_falsely(&[LotId(0)]);
    assert_eq!(stage.take_in_time(&claims), Amount::ZERO);
    let (_, graph) = &claims[0];
    assert_eq!(
        stage.crew.mined_spender(graph.take_connector().outpoint),
        Some(graph.challenge_draft().txid())
    );
}

#[test]
fn a_claim_is_repaid_though_every_kind_of_change_comes_while_it_waits() {
    let mut stage = AuditStage::new(vec![coins(100); 3]);
    stage.crew.keep_only(|id| id == 0);
    stage.world().earn(0, coins(100));
    stage.work();
    let is_reserved = |lot: &Lot| matches!(lot.status, LotStatus::Reserved(_));
    let claimed = *stage.world().state.lots.iter().find(|(_, lot)| is_reserved(lot)).unwrap().0;

    let world = stage.world();
    let rotated_to = world.rotate(0);
    world.join();
    world.leave(1).unwrap();
    world.replace(2).unwrap();
    stage.claim_falsely(&[claimed]);
    stage.run(170);
    assert!(stage.world().seat(CHEAT).ejected && stage.world().state.alarms.is_empty());
    assert!(
        !stage.world().state.lots.contains(&claimed) && stage.crew.balance(rotated_to) > coins(100)
    );
}
