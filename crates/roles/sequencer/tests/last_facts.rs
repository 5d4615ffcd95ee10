//! What a leader proposes after a block of its own has had too few votes.

use quay_state::{
    Blob, Forge,
    bridge::{BridgeAction, Upgrades, View},
    codec,
};
use sequencer::LastFacts;
use testkit::world::{By, World};

/// Quay has halted. One sequencer of its quorum is 3 Keelchain blocks past it, and the rest 18.
fn halted(has_notice: bool) -> (World, View) {
    let mut world = World::new();
    world.state.upgrades.insert((), Upgrades::at(1));
    for seat in (0..3).filter(|_| has_notice) {
        world.ask(By::Sequencer(seat), BridgeAction::Signal { version: 2 }).unwrap();
    }
    world.mine(1);
    let [stalled, _] = [3, 15].map(|blocks| {
        (0..blocks).for_each(|_| _ = world.keelchain.mine(world.time_ms));
        world.follow();
        world.view.clone()
    });
    (world, stalled)
}

/// For each of `leader`'s next four proposals, its facts and whether all of `voters` accept it.
fn proposals(world: &World, leader: &View, voters: [&View; 2]) -> [(bool, bool); 4] {
    let (last, news) = (LastFacts::default(), leader.news(&world.state).unwrap().unwrap());
    let is_agreed = voters.iter().all(|it| it.agrees(&world.state, &news) == Ok(true));
    let facts: Blob = codec::encode(&news).into();
    std::array::from_fn(|_| {
        let has_facts = last.offer(&world.state, Some(facts.clone())).is_some();
        (has_facts, is_agreed || !has_facts)
    })
}

#[test]
fn during_a_notice_a_quorum_that_agrees_on_no_facts_still_makes_blocks() {
    let (world, stalled) = halted(true);
    let voters = [&stalled, &world.view];
    for leader in voters {
        let by_turns = [(true, false), (false, true), (true, false), (false, true)];
        assert_eq!(proposals(&world, leader, voters), by_turns);
    }
}

#[test]
fn with_no_notice_a_leader_never_holds_back_its_facts() {
    let (world, stalled) = halted(false);
    assert_eq!(proposals(&world, &stalled, [&stalled, &world.view]), [(true, true); 4]);
}
