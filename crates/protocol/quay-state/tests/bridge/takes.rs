//! The second lock: what Quay approves and keeps, and what a claim can take without it.

use quay_state::bridge::{Approval, BridgeAction, BridgeRefusal, LotId, LotStatus};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{ClaimGraph, Draft, InputSeal};

const LOT: LotId = LotId(2);
const CLAIMANT: u16 = 1;

/// Mines a Claim with its Release.
fn claim(world: &mut World) -> ClaimGraph {
    let receipt = world.earn(CLAIMANT, coins(100));
    let (graph, claim) = world.claim(CLAIMANT, LOT);
    let release = world.release(CLAIMANT, LOT, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(1);
    graph
}

fn take_of(world: &World, graph: &ClaimGraph) -> Draft {
    let signatures = world.state.graphs.get(&LOT).unwrap().claims[&graph.operator()];
    graph.take(&signatures, &world.user_script(), RATE).unwrap()
}

fn seal_of(world: &World, draft: &Draft) -> InputSeal {
    world.cast.seal(draft.clone()).unwrap().input_seal().unwrap().clone()
}

fn store(world: &mut World, by: By, seal: &InputSeal) -> Result<(), BridgeRefusal> {
    world.ask(by, BridgeAction::StoreTakeSeal { lot: LOT, seal: seal.clone() }).map(drop)
}

fn is_approved(world: &World) -> bool {
    world.state.approved(Approval::Take { lot: LOT }).is_ok()
}

#[test]
fn a_take_is_approved_only_once_its_release_is_buried() {
    let mut world = World::new();
    assert!(!is_approved(&world));
    let graph = claim(&mut world);
    world.mine(4);
    assert!(!is_approved(&world));
    let seal = seal_of(&world, graph.take_to_seal());
    assert_eq!(store(&mut world, By::Sequencer(0), &seal), Err(BridgeRefusal::Unknown));
    world.mine(1);
    assert!(is_approved(&world));
}

#[test]
fn a_claimant_that_is_ejected_still_gets_the_lot_that_it_paid_for() {
    let mut world = World::new();
    let graph = claim(&mut world);
    let (_, false_claim) = world.claim(CLAIMANT, LotId(0));
    world.mine_alone(&false_claim);
    world.mine(36);
    assert!(world.seat(CLAIMANT).ejected);
    world.take(LOT, &graph);
    world.mine(6);
    assert!(!world.state.lots.contains(&LOT) && world.state.alarms.is_empty());
}

#[test]
fn junk_from_one_sequencer_doesnt_displace_the_seal() {
    let mut world = World::new();
    let graph = claim(&mut world);
    world.mine(5);
    let seal = seal_of(&world, graph.take_to_seal());
    let other = world.state.claim_graph(world.state.lots.get(&LotId(0)).unwrap(), graph.operator());
    let other = seal_of(&world, other.unwrap().take_to_seal());
    let changed = |change: &dyn Fn(&mut InputSeal)| {
        let mut seal = seal.clone();
        change(&mut seal);
        seal
    };
    let junk = [
        other.clone(),
        changed(&|it| it.0.clear()),
        changed(&|it| _ = it.0.pop_last()),
        changed(&|it| it.0.extend(other.0.last_key_value().map(|(at, it)| (*at, *it)))),
        changed(&|it| _ = it.0.insert(3, seal.0[&0])),
        changed(&|it| _ = it.0.pop_last().map(|(_, last)| it.0.insert(u16::MAX, last))),
    ];
    for junk in junk {
        assert_eq!(store(&mut world, By::Sequencer(3), &junk), Err(BridgeRefusal::BadSeal));
    }
    assert_eq!(store(&mut world, By::Sequencer(0), &seal), Ok(()));
    assert_eq!(store(&mut world, By::Sequencer(3), &other), Err(BridgeRefusal::AlreadyDone));

    world.mine(30);
    let kept = world.state.lots.get(&LOT).unwrap().take_seal().unwrap();
    let take = take_of(&world, &graph).attach_input_seal(kept).unwrap();
    world.send(&world.signed(take, CLAIMANT).finish().unwrap());
}

#[test]
fn the_sequencers_that_still_sit_seal_a_lot_from_before_a_replacement() {
    let mut world = World::new();
    let graph = claim(&mut world);
    world.replace(3).unwrap();
    world.mine(36);
    world.store_take_seals();
    let kept = world.state.lots.get(&LOT).unwrap().take_seal().unwrap();
    let take = take_of(&world, &graph).attach_input_seal(kept).unwrap();
    world.send(&world.signed(take, CLAIMANT).finish().unwrap());
}

#[test]
fn with_the_veto_on_recovering_the_stake_frees_the_lot_and_repays_its_claimant_on_quay() {
    let mut world = World::of(testkit::Cast::new(4, 4, 1).unwrap(), |_| {});
    let graph = claim(&mut world);
    world.mine(36);
    world.store_take_seals();
    let stake = Draft::emptying(vec![graph.stake()], &world.user_script(), RATE).unwrap();
    world.send(&world.signed(stake, CLAIMANT).finish().unwrap());
    world.mine(6);
    assert_eq!(world.state.lots.get(&LOT).unwrap().status, LotStatus::Free);
    assert_eq!(world.balance(By::Operator(CLAIMANT)), coins(100));
}

#[test]
fn a_false_claim_that_nobody_challenges_takes_its_lot_only_with_the_sequencers_keys() {
    let takes = [World::new(), World::forging_take_seals()].map(|mut world| {
        let (graph, claim) = world.claim(CLAIMANT, LOT);
        world.mine_alone(&claim);
        world.mine(40);
        let take = world.finish_take(take_of(&world, &graph), CLAIMANT);
        world.keelchain.submit(take).is_ok()
    });
    assert_eq!(takes, [false, true]);
}
