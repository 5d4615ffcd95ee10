use bitcoin::{Amount, OutPoint};
use params::KeelHeight;
use quay_state::{
    Execution, InvalidBody, OutputKey, Slot,
    bridge::{Arrival, Facts},
    codec,
};
use testkit::world::World;

#[test]
fn facts_that_no_chain_could_give_make_a_block_invalid() {
    let mut world = World::new();
    world.keelchain.mine(world.time_ms);
    world.follow();
    let truth = world.view.news(&world.state).unwrap().unwrap();
    let (outpoint, key, height) = (OutPoint::null(), OutputKey([0; 32]), truth.tip.height);
    let arrival = Arrival { outpoint, key, height, value: Amount::MAX_MONEY };
    let verdict = |change: &dyn Fn(&mut Facts)| {
        let mut facts = truth.clone();
        change(&mut facts);
        let slot = Slot::new(quay_state::QuayHeight(1), 0, world.proposer);
        Execution::begin(&world.state, slot, Some(&codec::encode(&facts).into())).err()
    };
    assert_eq!(verdict(&|it| it.arrivals.push(arrival)), None);
    let impossible: [&dyn Fn(&mut Facts); 5] = [
        &|it| it.tip.height = KeelHeight(u32::MAX),
        &|it| it.tip.height = KeelHeight(0),
        &|it| it.buried = it.tip,
        &|it| it.arrivals.push(Arrival { height: height + 1u32, ..arrival }),
        &|it| it.arrivals.push(Arrival { value: Amount::MAX, ..arrival }),
    ];
    for change in impossible {
        assert_eq!(verdict(change), Some(InvalidBody::BadFacts));
    }
}

#[test]
fn stored_facts_that_end_before_the_newer_lists_still_decode() {
    let mut world = World::new();
    world.keelchain.mine(world.time_ms);
    world.follow();
    let facts = Facts { time_s: 7, ..world.view.news(&world.state).unwrap().unwrap() };
    let today = codec::encode(&facts);
    assert!(today.ends_with(&[7, 0, 0]), "two empty lists follow the time");
    for missing_lists in 0..=2 {
        assert_eq!(codec::decode(&today[..today.len() - missing_lists]), Ok(facts.clone()));
    }
}
