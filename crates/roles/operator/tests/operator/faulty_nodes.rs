//! Nothing that an operator learns from a Keelchain node that lags, or is split off, is held against Quay.

use crew::{Crew, probe};
use operator::FactChecker;
use quay_state::codec;
use testkit::world::{World, coins};

use crate::operator::guarding::LOT;

fn checker_of(world: &mut World) -> FactChecker {
    world.played = Some(Vec::new());
    FactChecker::new(world.state.clone())
}

/// Has `checker` hear Quay's new blocks in `world`, and check them against the Keelchain of `node`.
fn check(checker: &mut FactChecker, world: &mut World, node: &World) {
    let played = world.played.replace(Vec::new()).into_iter().flatten();
    played.filter_map(|it| it.body.facts).for_each(|it| checker.hear(codec::decode(&it).unwrap()));
    probe::answer(&node.keelchain, &node.view, checker);
    checker.check(&node.view, &world.state);
    assert_eq!(checker.breach(), None);
}

/// Mines blocks that no other node has.
fn mine_apart(node: &mut World, blocks: u32) {
    (0..blocks).for_each(|_| _ = node.keelchain.mine(node.time_ms + 60_000));
    node.follow();
}

/// The node is mended, and its view catches up before Keelchain is asked anything more.
fn assert_trust_returns(checker: &mut FactChecker, world: &mut World) {
    checker.check(&world.view, &world.state);
    let mended = world.clone();
    check(checker, world, &mended);
    assert!(checker.is_level() && !checker.is_betrayed());
    assert_eq!(checker.checked().tip(), world.state.tip());
}

#[test]
fn a_split_nodes_word_that_an_output_is_unspent_is_dropped_with_its_branch() {
    let world = &mut Crew::with_veto(0, 0).world;
    let (mut checker, mut node) = (checker_of(world), world.clone());
    world.earn(0, coins(1));
    mine_apart(&mut node, 16);
    world.mine(80);
    check(&mut checker, world, &node);
    assert_trust_returns(&mut checker, world);
}

/// The Challenge's fact has the lot asked about too, and the node is right that it is unspent so far.
#[test]
fn a_lagging_nodes_word_that_a_lot_is_unspent_says_nothing_of_later_blocks() {
    let crew = &mut Crew::with_veto(0, 0);
    let mut watch = crew::Watch::new(&crew.world);
    let receipt = crew.world.earn(3, coins(100));
    let (graph, claim) = crew.world.claim(3, LOT);
    let _never_sent = crew.world.release(3, LOT, &[receipt]).unwrap();
    crew.world.mine_alone(&claim);
    let mut checker = checker_of(&mut crew.world);
    for _ in 0..80 {
        watch.round(crew);
        crew.world.mine(1);
    }
    assert!(crew.mined_spender(graph.take_connector().outpoint).is_some());
    let (node, world) = (crew.world.clone(), &mut crew.world);
    let receipt = world.earn(1, coins(100));
    world.claim_and_take(1, LOT, receipt);
    world.mine(80);
    check(&mut checker, world, &node);
    assert_trust_returns(&mut checker, world);
}

#[test]
fn a_take_that_only_a_split_node_mined_is_no_hidden_spend() {
    let world = &mut Crew::with_veto(0, 0).world;
    let receipt = world.earn(0, coins(100));
    let (graph, claim) = world.claim(0, LOT);
    let release = world.release(0, LOT, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(36);
    let (mut checker, mut node) = (checker_of(world), world.clone());
    node.take(LOT, &graph);
    mine_apart(&mut node, 8);
    for _ in 0..10 {
        world.mine(1);
        check(&mut checker, world, &node);
    }
    assert_trust_returns(&mut checker, world);
}
