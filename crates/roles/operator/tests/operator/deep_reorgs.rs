//! An operator that starts after a deep reorg checks facts about a branch that it never saw.

use crew::{Crew, probe};
use keelchain::Reorg;
use operator::FactChecker;
use quay_state::bridge::{Aftermath, BridgeAction, Facts, LotId, View};
use quay_state::codec;
use testkit::world::{By, World, coins};
use tx_graph::{Claimant, OperatorId, StakeTree};

/// A Sweep and a false Claim are buried, and a reorg of 7 takes both. Returns Quay's facts so far.
fn reorged() -> (World, Vec<Facts>, bitcoin::Transaction) {
    let mut world = World::new();
    world.must_be_solvent = false;
    world.open().unwrap();
    world.mine(8);
    let (_, claim) = world.claim(3, LotId(0));
    let [deposit] = world.deposit([coins(5)]);
    world.played = Some(Vec::new());
    world.mine_alone(&claim);
    world.sweep(deposit);
    world.mine(6);
    let facts = world.played.take().unwrap().into_iter().filter_map(|it| it.body.facts);
    let facts = facts.map(|it| codec::decode(&it).unwrap()).collect();
    assert!(world.seat(3).ejected && !world.state.watches.contains(&deposit.outpoint));
    world.reorg(Reorg { depth: 7, ..Reorg::default() });
    (world, facts, claim)
}

fn rebury(world: &mut World, claim: &bitcoin::Transaction) {
    world.mine(1);
    world.mine_alone(claim);
    world.mine(6);
    report_reburial(world);
}

fn report_reburial(world: &mut World) {
    let Aftermath::Reburied(report) = world.view.aftermath(&world.state) else { panic!() };
    for seat in 0..3 {
        world.ask(By::Sequencer(seat), BridgeAction::ReportReburial(report.into())).unwrap();
    }
}

/// A new view, and a checker that has heard `facts` again.
fn restart(world: &mut World, facts: &[Facts]) -> FactChecker {
    world.view = View::starting_at(world.state.first_needed_block());
    world.follow();
    let mut checker = FactChecker::new(world.state.clone());
    facts.iter().for_each(|it| checker.hear(it.clone()));
    checker
}

/// Whether it would front.
fn trusts(world: &World, checker: &mut FactChecker) -> bool {
    probe::answer(&world.keelchain, &world.view, checker);
    checker.check(&world.view, &world.state);
    assert_eq!(checker.breach(), None);
    checker.is_level() && !checker.is_betrayed()
}

#[test]
fn one_that_restarts_during_a_deep_reorg_trusts_quay_once_all_is_buried_again() {
    let (mut world, facts, claim) = reorged();
    let mut checker = restart(&mut world, &facts);
    assert!(!trusts(&world, &mut checker));
    rebury(&mut world, &claim);
    assert!(trusts(&world, &mut checker));
}

#[test]
fn so_does_one_that_was_down_through_it_however_long() {
    let (mut world, facts, claim) = reorged();
    rebury(&mut world, &claim);
    for blocks in 0..60 {
        let mut checker = restart(&mut world, &facts);
        assert!(trusts(&world, &mut checker), "after {blocks} blocks");
        world.mine(1);
    }
}

#[test]
fn and_one_whose_keelchain_node_is_still_fetching_the_new_branch() {
    let (mut world, facts, claim) = reorged();
    let mut behind = world.clone();
    rebury(&mut world, &claim);
    world.mine(60);
    let mut checker = restart(&mut world, &facts);
    behind.state = world.state.clone();
    behind.view.prune(world.state.first_needed_block());
    assert!(!trusts(&behind, &mut checker));
    assert!(trusts(&world, &mut checker));
}

/// Operator 0 has bought a stake tree, which a deep reorg then took with the payment for it.
fn with_a_lost_tree(is_for_good: bool) -> (Crew, StakeTree, bitcoin::Transaction) {
    let (mut crew, me) =
        (Crew::new(4, 0, vec![coins(500)], coins(1_000)), Claimant::Operator(OperatorId(0)));
    crew.keep_only(|id| id == 0);
    crew.world.open().unwrap();
    crew.run(8);
    quay_state::Forge::remove(&mut crew.world.state.stake_stocks, &me);
    let wallet = operator::Wallet::new(&crew.world.cast.context, OperatorId(0)).unwrap();
    let (start, funds) = (crew.world.state.tip(), probe::scan(&crew.world.keelchain, &wallet));
    crew.work();
    let payment = funds.iter().find_map(|coin| crew.waiting_spender(coin.0)).unwrap();
    while crew.world.state.stake_outputs_left(me) == 0 {
        crew.run(1);
    }
    let mut trees = crew.world.state.stake_trees.iter().map(|(_, tree)| *tree);
    let tree = trees.find(|it| it.root.txid == payment.compute_txid() && it.owner == me).unwrap();
    drop(trees);
    let depth = crew.world.state.tip().since(start);
    let drop = Vec::from_iter(is_for_good.then_some(tree.root.txid));
    crew.world.reorg(Reorg { depth, drop, ..Reorg::default() });
    crew.world.keelchain.clear_mempool();
    report_reburial(&mut crew.world);
    (crew, tree, payment)
}

#[test]
fn an_operator_is_repaid_from_a_lot_whose_stake_output_a_deep_reorg_took() {
    let (mut crew, lost, _) = with_a_lost_tree(true);
    let tree_in_a_new_lot = |crew: &mut Crew, value| {
        let [deposit] = crew.world.deposit([coins(value)]);
        crew.world.sweep(deposit);
        let (_, lot) = crew.world.state.lots.iter().next_back().unwrap();
        *crew.world.state.stake_output_of(lot, lost.owner).unwrap().0
    };
    assert_eq!(tree_in_a_new_lot(&mut crew, 100), lost);
    crew.run(20);
    assert_ne!(tree_in_a_new_lot(&mut crew, 400), lost);
    crew.run(6);
    crew.batch(coins(110));
    crew.run(30);
    assert!(crew.balance(0) > coins(980), "it has {}", crew.balance(0));
}

#[test]
fn a_tree_that_is_soon_mined_again_is_kept() {
    let (mut crew, lost, _) = with_a_lost_tree(false);
    // With a new lot it needs more stake outputs, and makes the very same payment again.
    let [deposit] = crew.world.deposit([coins(100)]);
    crew.world.sweep(deposit);
    crew.run(20);
    assert_eq!(probe::spending(&crew.world.keelchain, &lost.root), operator::Spending::Unspent);
    assert!(crew.world.state.lost_stake_trees.is_empty());
}

#[test]
fn a_tree_that_is_mined_again_after_it_was_given_up_returns_to_the_wallet() {
    let (mut crew, lost, payment) = with_a_lost_tree(false);
    let (&id, _) = crew.world.state.stake_trees.iter().find(|(_, it)| **it == lost).unwrap();
    assert!(crew.world.ask(By::Operator(1), BridgeAction::GiveUpStakeTree(id)).is_err());
    crew.world.ask(By::Operator(0), BridgeAction::GiveUpStakeTree(id)).unwrap();
    crew.world.mine_alone(&payment);
    crew.run(3);
    assert!(crew.mined_spender(lost.root).is_some());
}
