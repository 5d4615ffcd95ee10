//! Sequencers' reports of a reorg that removed a buried block.

use keelchain::Reorg;
use quay_state::Forge;
use quay_state::bridge::{Aftermath, BridgeAction, BridgeRefusal, LotId, Reburial, Unknown};
use quay_state::bridge::{ReclaimForm, WithdrawalStatus};
use testkit::world::{Answer, By, World, coins};

fn report(world: &mut World, by: By) -> Answer {
    let buried = world.state.keelchain().buried.hash;
    world.ask(by, BridgeAction::ReportDeepReorg { buried })
}

fn withdraw(world: &mut World) -> Answer {
    let script = world.user_script();
    world.ask(By::User, BridgeAction::Withdraw { script, amount: coins(1), fee_max: coins(1) })
}

#[test]
fn more_reports_than_cheats_stop_withdrawals_until_quay_learns_of_keelchain_again() {
    let mut world = World::new();
    let cheats = world.state.cheats_max() as u8;
    for seat in 0..cheats {
        report(&mut world, By::Sequencer(seat)).unwrap();
        assert_eq!(report(&mut world, By::Sequencer(seat)), Err(BridgeRefusal::AlreadyDone));
    }
    assert_eq!(report(&mut world, By::Operator(0)), Err(BridgeRefusal::NotASequencer));
    withdraw(&mut world).unwrap();

    report(&mut world, By::Sequencer(cheats)).unwrap();
    assert_eq!(withdraw(&mut world), Err(BridgeRefusal::DeepReorg));
    assert_eq!(world.state.withdrawals.len(), 1);
    assert_eq!(world.state.are_operators_paying(), Some(false));
    assert!(!world.state.is_following_keelchain(world.time_ms));

    world.mine(1);
    withdraw(&mut world).unwrap();
}

/// The reorg may have taken the Void that let it out of its batch, and a Payout could then be mined.
#[test]
fn a_withdrawal_that_a_void_let_out_is_not_returned_until_quay_learns_of_keelchain_again() {
    let reclaim = |world: &mut World, withdrawal, form| {
        world.ask(By::User, BridgeAction::Reclaim { withdrawal, form })
    };
    for status in [WithdrawalStatus::Queued, WithdrawalStatus::Escaping] {
        let mut world = World::new();
        let ids = world.withdraw_together(&[coins(1); 2]);
        world.mine(18);
        reclaim(&mut world, ids[0], ReclaimForm::OnQuay).unwrap();
        if status == WithdrawalStatus::Escaping {
            reclaim(&mut world, ids[1], ReclaimForm::FromVault).unwrap();
        }
        // Others take both lanes meanwhile.
        for _ in 0..2 {
            world.withdraw(coins(1));
            world.mine_with_sequencers(5);
        }
        assert_eq!(world.status(ids[1]), status);
        (0..2).for_each(|seat| _ = report(&mut world, By::Sequencer(seat)).unwrap());
        let answer = reclaim(&mut world, ids[1], ReclaimForm::OnQuay);
        assert_eq!(answer, Err(BridgeRefusal::DeepReorg));
        world.mine(1);
        reclaim(&mut world, ids[1], ReclaimForm::OnQuay).unwrap();
    }
}

#[test]
fn a_report_that_was_held_back_counts_for_no_later_block() {
    let mut world = World::new();
    let buried = world.state.keelchain().buried.hash;
    world.mine(6);
    let answer = world.ask(By::Sequencer(0), BridgeAction::ReportDeepReorg { buried });
    assert_eq!(answer, Err(BridgeRefusal::Outdated));
}

/// A world whose last 8 blocks, which hold a deposit, its buried Sweep and a buried Payout, are lost.
fn after_a_reorg(drops_the_sweep: bool) -> World {
    let mut world = World::with(|settings| settings.finished_blocks = 1);
    world.must_be_solvent = false;
    world.open().unwrap();
    let funding = world.operator_coin(0);
    world.mine(8);
    let (id, [deposit]) = (world.withdraw(coins(3)), world.deposit([coins(5)]));
    let sweep = world.sign_plan(world.plan_of(deposit));
    let payout = world.payout(0, world.batch_of(id), funding).unwrap();
    [&sweep, &payout].into_iter().for_each(|it| world.send(it));
    world.mine(7);
    assert!(world.credit(0) > coins(3) && world.state.deposits.is_empty());
    let drop = Vec::from_iter(drops_the_sweep.then(|| sweep.compute_txid()));
    world.reorg(Reorg { depth: 8, drop, ..Reorg::default() });
    world
}

fn report_reburial(world: &mut World) {
    let Aftermath::Reburied(report) = world.view.aftermath(&world.state) else { panic!() };
    for seat in 0..world.state.quorum() as u8 {
        assert_eq!(world.view.check(&world.state), Err(Unknown::DeepReorg));
        world.ask(By::Sequencer(seat), BridgeAction::ReportReburial(report.into())).unwrap();
    }
}

#[test]
fn quay_goes_on_once_a_quorum_has_seen_all_buried_again_and_settles_nothing_twice() {
    let mut world = after_a_reorg(false);
    let books = |it: &World| (it.balance(By::User), it.credit(0), it.state.archive().leaves);
    let before = books(&world);
    assert!(matches!(world.view.aftermath(&world.state), Aftermath::Missing(it) if it.len() == 2));
    world.mine(5);
    assert_eq!(world.view.aftermath(&world.state), Aftermath::Shallow);
    world.mine(1);
    world.must_be_solvent = true;
    report_reburial(&mut world);
    world.mine(8);
    assert_eq!(Some(world.state.keelchain().tip), world.view.tip());
    assert_eq!(books(&world), before);
    assert!(world.state.alarms.is_empty() && world.state.deposits.is_empty());
}

#[test]
fn it_stays_stopped_while_a_minted_sweep_is_gone() {
    let mut world = after_a_reorg(true);
    world.mine(20);
    assert!(matches!(world.view.aftermath(&world.state), Aftermath::Missing(it) if it.len() == 1));
}

#[test]
fn a_second_reorg_stops_it_again_though_it_spares_the_buried_block() {
    let mut world = after_a_reorg(false);
    world.mine(6);
    report_reburial(&mut world);
    world.reorg(Reorg { depth: 6, ..Reorg::default() });
    assert!(world.view.holds(world.state.keelchain().buried));
    world.mine(6);
    report_reburial(&mut world);
    world.mine(1);
    assert_eq!(Some(world.state.keelchain().tip), world.view.tip());
}

#[test]
fn a_buried_deposit_that_the_reorg_took_before_its_sweep_is_seen_to_be_gone() {
    let mut world = World::new();
    world.open().unwrap();
    world.mine(8);
    let [deposit] = world.deposit([coins(5)]);
    world.mine(7);
    world.reorg(Reorg { depth: 8, drop: vec![deposit.outpoint.txid], ..Reorg::default() });
    report_reburial(&mut world);
    world.learn();
    assert_eq!(world.row(deposit).mined, None);
}

#[test]
fn false_reports_short_of_a_quorum_move_nothing_and_hold_up_no_true_ones() {
    let mut world = after_a_reorg(false);
    world.mine(6);
    let Aftermath::Reburied(truth) = world.view.aftermath(&world.state) else { panic!() };
    let lie = BridgeAction::ReportReburial(Reburial { settled: truth.buried, ..truth }.into());
    assert_eq!(world.ask(By::Operator(0), lie.clone()), Err(BridgeRefusal::NotASequencer));
    let (before, seats) = (world.state.keelchain().buried, world.cast.sequencers.len() as u8);
    for seat in (0..seats).rev().take(world.state.quorum() - 1) {
        world.ask(By::Sequencer(seat), lie.clone()).unwrap();
    }
    assert_eq!(world.state.keelchain().buried, before);
    report_reburial(&mut world);
    assert_eq!(world.state.settled_block(), truth.settled);
    assert_eq!(world.ask(By::Sequencer(0), lie), Err(BridgeRefusal::Outdated));
}

#[test]
fn a_release_and_a_donation_that_are_read_again_count_once_and_eject_nobody() {
    let mut world = World::new();
    world.must_be_solvent = false;
    let receipt = world.earn(1, coins(12));
    let (graph, claim) = world.claim(1, LotId(0));
    world.mine(8);
    let start = world.state.tip();
    let release = world.release(1, LotId(0), &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim.clone(), release.clone()]).unwrap();
    world.donate(1);
    world.mine(2);
    let books = |it: &World| (it.credit(1), it.state.stake_trees.len(), it.state.owed());
    let before = books(&world);
    world.reorg(Reorg { depth: world.state.tip().since(start), ..Reorg::default() });
    let _may_be_there = world.keelchain.submit_package(vec![claim, release]);
    world.mine(7);
    report_reburial(&mut world);
    world.must_be_solvent = true;
    world.mine_with_sequencers(36);
    world.take(LotId(0), &graph);
    world.mine(6);
    assert_eq!(books(&world), before);
    assert!(world.state.alarms.is_empty() && !world.state.lots.contains(&LotId(0)));
    assert_eq!(world.state.sitting_operators().count(), 4);
}

/// Has a quorum report the reorg, and then ask for `action`.
fn vote(world: &mut World, action: BridgeAction) -> Answer {
    let mut seats = 0..world.state.quorum() as u8;
    seats.clone().for_each(|seat| _ = report(world, By::Sequencer(seat)));
    seats.try_fold(None, |_, seat| world.ask(By::Sequencer(seat), action.clone()))
}

fn missing(world: &World) -> Vec<bitcoin::Txid> {
    let Aftermath::Missing(txids) = world.view.aftermath(&world.state) else { panic!() };
    txids.into_iter().collect()
}

#[test]
fn a_quorum_can_give_up_a_lost_refund_but_no_minted_sweep() {
    let mut world = World::new();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(2)]);
    world.mine(world.state.params().refund_blocks);
    let (terms, destination, fee_rate) = (world.terms(), world.user_script(), testkit::world::RATE);
    let refund = tx_graph::Refund { deposit, terms, destination, fee_rate }
        .draft(&world.cast.context)
        .unwrap();
    let txid = refund.txid();
    world.send(&refund.sign(&world.cast.user).unwrap().finish().unwrap());
    world.mine(7);
    let give_up = BridgeAction::GiveUpSettled { txid };
    assert_eq!(world.ask(By::Sequencer(0), give_up.clone()), Err(BridgeRefusal::Outdated));
    world.reorg(Reorg { depth: 8, drop: vec![txid], ..Reorg::default() });
    assert_eq!(missing(&world), [txid]);
    vote(&mut world, give_up).unwrap();
    report_reburial(&mut world);
    world.mine(1);
    withdraw(&mut world).unwrap();

    let mut world = after_a_reorg(true);
    world.mine(6);
    let txid = missing(&world)[0];
    assert_eq!(
        vote(&mut world, BridgeAction::GiveUpSettled { txid }),
        Err(BridgeRefusal::Outdated)
    );
}

#[test]
fn a_donation_that_is_given_up_leaves_quays_stock() {
    let mut world = World::new();
    world.mine(8);
    let stock = |world: &World| world.state.stake_outputs_left(tx_graph::Claimant::Quay);
    let before = stock(&world);
    world.donate(1);
    assert!(stock(&world) > before);
    let txid = world.state.stake_trees.iter().next_back().unwrap().1.root.txid;
    world.reorg(Reorg { depth: 8, drop: vec![txid], ..Reorg::default() });
    assert_eq!(missing(&world), [txid]);
    vote(&mut world, BridgeAction::GiveUpSettled { txid }).unwrap();
    report_reburial(&mut world);
    world.mine(1);
    assert_eq!(stock(&world), before);
    withdraw(&mut world).unwrap();
}

#[test]
fn a_lot_whose_stake_tree_quay_gave_up_begins_no_escape_and_is_due_a_migration() {
    let mut world = World::new();
    let lot = world.state.lots.get(&LotId(0)).unwrap().clone();
    assert!(world.state.may_escape(&lot) && world.state.migrations_due(false) == 0);
    world.state.lost_stake_trees.insert(lot.stake_outputs[&tx_graph::Claimant::Quay].tree, ());
    assert!(!world.state.may_escape(&lot) && world.state.migrations_due(false) > 0);
}

#[test]
fn a_reorg_past_the_upgrade_from_rules_2_waits_for_what_the_orphaned_blocks_settled() {
    let mut world = World::with(|settings| settings.finished_blocks = 1);
    world.must_be_solvent = false;
    world.open().unwrap();
    let funding = world.operator_coin(0);
    world.mine(8);
    let (id, [deposit]) = (world.withdraw(coins(3)), world.deposit([coins(5)]));
    let sweep = world.sign_plan(world.plan_of(deposit));
    let payout = world.payout(0, world.batch_of(id), funding).unwrap();
    [&sweep, &payout].into_iter().for_each(|it| world.send(it));
    world.mine(7);
    let blocks = (0..).map_while(|height| world.keelchain.chain().at(height));
    let blocks =
        Vec::from_iter(blocks.map(|it| bitcoin::consensus::deserialize(&it.encode()).unwrap()));
    // Rules 2 kept no such rows.
    for height in Vec::from_iter(world.state.settled.iter().map(|(height, _)| *height)) {
        world.state.settled.remove(&height);
    }
    let books = |it: &World| (it.balance(By::User), it.credit(0), it.state.archive().leaves);
    let before = books(&world);
    world.reorg(Reorg { depth: 8, ..Reorg::default() });
    assert_eq!(world.view.aftermath(&world.state), Aftermath::TooDeep);
    while world.view.aftermath(&world.state) == Aftermath::TooDeep {
        let height = world.state.block_to_recall().unwrap().height;
        let report = world.state.recollection_of(&blocks[height.0 as usize]);
        vote(&mut world, BridgeAction::RecallSettled(report.into())).unwrap();
    }
    let lost = [&sweep, &payout].map(|it| it.compute_txid());
    assert_eq!(world.view.aftermath(&world.state), Aftermath::Missing(lost.into()));
    world.mine(6);
    world.must_be_solvent = true;
    report_reburial(&mut world);
    world.mine(8);
    assert_eq!(books(&world), before);
    assert!(world.state.alarms.is_empty() && world.state.deposits.is_empty());
    withdraw(&mut world).unwrap();
}
