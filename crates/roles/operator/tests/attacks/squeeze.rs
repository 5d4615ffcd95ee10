//! Production's timeouts, and a mempool that stays full and takes nothing under ten times the normal rate.

use bitcoin::{FeeRate, OutPoint};
use keelchain::Strangers;
use quay_state::bridge::{BridgeAction, DepositStatus, LotStatus, ReclaimForm, WithdrawalStatus};
use testkit::world::{By, World, coins};
use tx_graph::{Claimant, OperatorId, Refund, output::DepositOutput};

use super::{stage::*, stranger::*};

const FILLER_VBYTES: u64 = 99_000;

/// Fills the mempool at `times` the normal rate. Strangers who pay more fill every block, so it stays full.
fn squeeze(world: &mut World, times: u32) {
    let own = coins_to_fill(world);
    squeeze_with(world, own, times);
}

fn coins_to_fill(world: &mut World) -> Vec<OutPoint> {
    let count = world.keelchain.rules().mempool_vbytes / FILLER_VBYTES + 8;
    coins_of_stranger(world, coins(1), count as usize)
}

fn squeeze_with(world: &mut World, own: Vec<OutPoint>, times: u32) {
    world.keelchain.set_strangers(Strangers::new(1.2, f64::from(times) * 1.2).unwrap());
    let kept = coins(1) - units(FILLER_VBYTES * 10 * u64::from(times));
    for coin in own {
        let _may_be_full = world.keelchain.submit(spend(&[coin], &[kept], 98_900));
    }
    world.mine(1);
    report_fees(world, world.keelchain.estimate_units_per_vbyte() as u32);
    assert_squeezed(world);
}

fn assert_squeezed(world: &World) {
    assert!(world.keelchain.mempool().floor_units_per_vbyte() >= 100);
}

/// Returns how many blocks it took.
fn run_until(stage: &mut AuditStage, blocks_max: u32, is_done: impl Fn(&World) -> bool) -> u32 {
    let blocks = (0..=blocks_max).find(|_| {
        let is_done = is_done(stage.world());
        stage.world().sign_all();
        stage.run(u32::from(!is_done));
        is_done
    });
    assert_squeezed(stage.world());
    blocks.expect("it never got through")
}

#[test]
fn a_claim_costs_a_block_for_each_level_of_its_branches() {
    let mut stage = AuditStage::new(vec![coins(100); 2]);
    squeeze(stage.world(), 10);
    stage.world().withdraw(coins(120));
    let is_reserved =
        |world: &World| world.state.lots.iter().any(|it| it.1.status != LotStatus::Free);
    run_until(&mut stage, 12, is_reserved);
    let blocks = run_until(&mut stage, 12, |world| {
        world.state.lots.iter().any(|(_, lot)| matches!(lot.status, LotStatus::Released { .. }))
    });
    assert_eq!(blocks, 2 + 6, "two levels more of three, and the Release's burial");
}

/// Each Release has a fee-reserve coin, and the branches had needed none.
#[test]
fn so_do_claims_that_took_every_petty_coin_just_before_fees_rose() {
    let values = [20, 18, 18, 18, 18, 18, 18, 18].map(coins);
    let mut stage = AuditStage::new([&values[..], &[coins(400)]].concat());
    stage.crew.keep_only(|id| id == 0);
    let own = coins_to_fill(stage.world());
    values.into_iter().for_each(|value| _ = stage.world().earn(0, value));
    stage.crew.ticks(40);
    let count = |world: &World, is_it: fn(&LotStatus) -> bool| {
        world.state.lots.iter().filter(|(_, lot)| is_it(&lot.status)).count()
    };
    assert_eq!(count(stage.world(), |it| matches!(it, LotStatus::Reserved(_))), 8);
    stage.world().keelchain.clear_mempool();
    squeeze_with(stage.world(), own, 10);
    run_until(&mut stage, 16, |world| {
        count(world, |it| matches!(it, LotStatus::Released { .. })) == 8
    });
}

#[test]
fn a_deposit_is_minted_as_soon_as_ever() {
    let mut stage = AuditStage::new(vec![coins(100)]);
    stage.world().open().unwrap();
    squeeze(stage.world(), 10);
    let world = stage.world();
    let address = DepositOutput::new(&world.cast.context, &world.terms());
    let deposit = world.fund(address.script_pubkey().into(), coins(2));
    let is_minted =
        |world: &World| matches!(world.row(deposit).status, DepositStatus::Minted { .. });
    assert_eq!(run_until(&mut stage, 12, is_minted), 6);
}

#[test]
fn a_refund_replaces_a_sweep_that_fees_left_behind() {
    let mut world = production_world(vec![coins(100)]);
    let address = DepositOutput::new(&world.cast.context, &world.terms());
    let deposit = world.fund(address.script_pubkey().into(), coins(2));
    world.mine(275);
    world.open().unwrap();
    world.pass();
    let sweep = world.sign_plan(world.plan_of(deposit));
    world.mine(12);
    squeeze(&mut world, 10);
    // Enough to get it just over the mempool's floor.
    let extra = bitcoin::SignedAmount::from_sat(90 * sweep.vsize() as i64);
    world.keelchain.prioritise(sweep.compute_txid(), extra).unwrap();
    world.send(&sweep);
    let fee_rate = FeeRate::from_sat_per_vb(world.keelchain.estimate_units_per_vbyte()).unwrap();
    let refund =
        Refund { deposit, terms: world.terms(), destination: world.user_script(), fee_rate };
    let refund = refund.draft(&world.cast.context).unwrap().sign(&world.cast.user).unwrap();
    world.send(&refund.finish().unwrap());
    world.mine(6);
    assert!(matches!(world.row(deposit).status, DepositStatus::Refunded { .. }));
    assert_squeezed(&world);
}

/// The migration needs its fee, and the new roster's announcement a payment, both out of operators'
/// wallets.
#[test]
fn a_leaver_is_rolled_out() {
    let mut stage = AuditStage::new(vec![coins(100); 2]);
    squeeze(stage.world(), 10);
    stage.world().leave(CHEAT).unwrap();
    run_until(&mut stage, 30, |world| world.state.exit_blockers_of(OperatorId(CHEAT)).lots == 0);
}

/// Fortyfold is more than an operator believes at first.
#[test]
fn operators_restock_their_seeds_at_fortyfold_fees() {
    let mut stage = AuditStage::new(vec![coins(100)]);
    stage.world().open().unwrap();
    squeeze(stage.world(), 40);
    let world = stage.world();
    let address = DepositOutput::new(&world.cast.context, &world.terms());
    world.fund(address.script_pubkey().into(), coins(500 * 40));
    let left = |world: &World| world.state.stake_outputs_left(Claimant::Operator(OperatorId(0)));
    let before = left(world);
    assert!(before < 48);
    run_until(&mut stage, 18, |world| left(world) > before);
}

/// A Void, Quay's branches, its claim, the Escape and an escape payout. Blocks are empty while the
/// Escape waits, which keeps this test small.
#[test]
fn a_user_is_paid_out_of_the_vault() {
    let mut world = production_world(vec![coins(100)]);
    let withdrawal = world.withdraw(coins(50));
    world.mine(18);
    squeeze(&mut world, 10);
    world
        .ask(By::User, BridgeAction::Reclaim { withdrawal, form: ReclaimForm::FromVault })
        .unwrap();
    world.mine_with_sequencers(8);
    assert_eq!(world.status(withdrawal), WithdrawalStatus::Escaping);
    let (_, lot) = world.state.lots.iter().next().unwrap();
    let claim = world.state.escape_graph(lot).unwrap().claim().txid();
    let claimed =
        world.keelchain.chain().transaction(&claim).expect("Quay's claim is mined").height;
    assert_squeezed(&world);

    world.keelchain.set_strangers(Strangers::NONE);
    world.keelchain.clear_mempool();
    while world.keelchain.chain().tip().height < claimed + 2_010 {
        world.mine(1);
    }
    squeeze(&mut world, 10);
    world.mine_with_sequencers(18);
    assert!(matches!(world.status(withdrawal), WithdrawalStatus::Paid(_)));
    assert_squeezed(&world);
}
