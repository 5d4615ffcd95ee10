//! An operator that starts after a deep reorg checks facts about a branch that it never saw.

use crew::probe;
use keelchain::Reorg;
use operator::FactChecker;
use quay_state::bridge::{Aftermath, BridgeAction, Facts, LotId, View};
use quay_state::codec;
use testkit::world::{By, World, coins};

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
