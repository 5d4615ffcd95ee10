//! What an operator asks of Quay's state where one signature and the seal move lots.

use std::{num::NonZero, sync::Arc};

use cosigner::{Answer, Call, Cosigner, Feed, Identity, Refusal};
use operator::{Breach, FactChecker, SigningLog};
use quay_state::{
    Forge, NetworkId,
    bridge::{BridgeAction, LotId, Member},
};
use testkit::world::{By, World};
use tx_graph::{OperatorId, RosterId};
use watcher::Mirror;

/// A newcomer has joined, and a founder is suspended.
fn due_for_a_rescue() -> World {
    let mut world = World::new();
    world.join();
    for accuser in (0..2).map(By::Sequencer) {
        let members = vec![Member::Operator(OperatorId(3))];
        world.ask(accuser, BridgeAction::Accuse { members }).unwrap();
    }
    world
}

#[test]
fn it_signs_lots_over_alone_only_for_a_plan_that_it_has_checked() {
    let mut world = due_for_a_rescue();
    let before = world.state.clone();
    let (migration_fee, _) = world.signed_migration(0);
    let (state, plan) = (&world.state, world.plan_of(migration_fee));
    let mut other = state.clone();
    other.plans.update(&plan, |it| Arc::make_mut(it).sweep.migrated.as_mut().unwrap().coins.pop());

    let disk = tempfile::tempdir().unwrap();
    let mirror = Mirror::open(disk.path(), NonZero::<u32>::MIN).unwrap();
    let signing_log = SigningLog::open(disk.path(), mirror).unwrap();
    let me = Identity::find(NetworkId([0; 32]), state, world.cast.operators[0]).unwrap();
    let founders = state.rosters.get(&RosterId(0)).unwrap().clone();
    let (signer, feed) =
        (Cosigner::new(me).guarding(founders, signing_log.clone()), Feed::new(state));
    feed.update(|view| *view = world.view.clone());
    let caller = Member::Sequencer(state.plans.get(&plan).unwrap().coordinator);
    let ask = |checked| {
        signing_log.trust(checked);
        signer.answer(state, &feed, caller, &Call::Rescue { plan })
    };
    // The migration fee, and the three lots.
    assert!(matches!(ask(Some(state)), Ok(Answer::Rescue(signatures)) if signatures.len() == 4));
    for checked in [None, Some(&before), Some(&other)] {
        assert_eq!(ask(checked), Err(Refusal::Unchecked), "it signed on Quay's word");
    }
}

#[test]
fn it_notices_a_rescue_that_its_side_of_a_fork_hides() {
    for is_hidden in [false, true] {
        let mut world = due_for_a_rescue();
        let (_, rescue) = world.signed_migration(0);
        if is_hidden {
            (world.must_be_solvent, world.checks_invariants) = (false, false);
            rescue.input.iter().for_each(|it| _ = world.state.watches.remove(&it.previous_output));
        }
        let mut fact_checker = FactChecker::new(world.state.clone());
        world.send(&rescue);
        for _ in 0..7 {
            world.mine(1);
            fact_checker.check(&world.view, &world.state);
        }
        let breach = Breach::HiddenSpend { lot: LotId(0), by: rescue.compute_txid() };
        assert_eq!(fact_checker.breach(), is_hidden.then_some(&breach));
    }
}
