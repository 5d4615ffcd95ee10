//! What an operator asks of Quay's state where one signature and the seal move lots.

use std::{num::NonZero, sync::Arc};

use cosigner::{Answer, Call, Cosigner, Feed, Identity, Refusal};
use operator::{Breach, FactChecker, SigningLog};
use quay_state::{
    Forge, NetworkId, State,
    bridge::{LotId, Member, RosterVersion, SweepPlanId},
};
use testkit::world::World;
use tx_graph::{OperatorId, RosterId, SweepPath};
use watcher::Mirror;

/// A newcomer has joined, and a founder is suspended.
fn due_for_a_rescue() -> World {
    let mut world = World::new();
    world.join();
    suspend_a_founder(&mut world);
    world
}

fn suspend_a_founder(world: &mut World) {
    world.make_unavailable(&[Member::Operator(OperatorId(3))]);
}

/// Operator 0's answer in `state`, when asked for its own signatures on a plan's Sweep.
fn sign(
    world: &World,
    state: &State,
    checked: Option<&State>,
    plan: SweepPlanId,
) -> Result<Answer, Refusal> {
    let disk = tempfile::tempdir().unwrap();
    let mirror = Mirror::open(disk.path(), NonZero::<u32>::MIN).unwrap();
    mirror.keep_rows(&world.state, world.state.roster_id(), 0).unwrap();
    let signing_log = SigningLog::open(disk.path(), mirror).unwrap();
    signing_log.trust(checked);
    let me = Identity::find(NetworkId([0; 32]), state, world.cast.operators[0]).unwrap();
    let founders = world.state.rosters.get(&RosterId(0)).unwrap().clone();
    let (signer, feed) = (Cosigner::new(me).guarding(founders, signing_log), Feed::new(state));
    feed.update(|view| *view = world.view.clone());
    let caller = Member::Sequencer(state.plans.get(&plan).unwrap().coordinator);
    signer.answer(state, &feed, caller, &Call::Rescue { plan })
}

#[test]
fn it_signs_lots_over_alone_only_for_a_plan_that_it_has_checked() {
    let mut world = due_for_a_rescue();
    let before = world.state.clone();
    let (migration_fee, _) = world.signed_migration(0);
    let (state, plan) = (&world.state, world.plan_of(migration_fee));
    let mut other = state.clone();
    other.plans.update(&plan, |it| Arc::make_mut(it).sweep.migrated.as_mut().unwrap().coins.pop());

    let ask = |checked| sign(&world, state, checked, plan);
    // The migration fee, and the three lots.
    assert!(matches!(ask(Some(state)), Ok(Answer::Rescue(signatures)) if signatures.len() == 4));
    for checked in [None, Some(&before), Some(&other)] {
        assert_eq!(ask(checked), Err(Refusal::Unchecked), "it signed on Quay's word");
    }
}

/// Scripts hold operators' keys, and not their ids.
#[test]
fn nor_for_one_that_gives_its_key_another_id_in_the_old_roster() {
    let mut world = due_for_a_rescue();
    let (migration_fee, _) = world.signed_migration(0);
    let (mut forged, plan) = (world.state.clone(), world.plan_of(migration_fee));
    let mut roster = forged.roster_version(RosterId(0)).unwrap().roster().clone();
    roster.operators =
        roster.operators.iter().map(|(id, key)| (OperatorId(id.0 + 10), *key)).collect();
    let params = forged.params().clone();
    forged.rosters.insert(RosterId(0), Arc::new(RosterVersion::new(roster, params)));
    forged.plans.update(&plan, |it| {
        Arc::make_mut(it).sweep.migrated.as_mut().unwrap().path = SweepPath::Rescue(OperatorId(10));
    });
    assert_eq!(sign(&world, &forged, None, plan), Err(Refusal::ForeignRoster));
}

/// A leaver has no Veto on the new lots. One of their signers must sign for the migration fee, and
/// so save their graphs, but a snapshot can give the same Sweep other paths.
#[test]
fn a_leaver_that_signed_the_lots_over_signs_for_no_fee_in_a_snapshot() {
    let mut world = World::new();
    let migration_fee = world.migration_fee(1);
    suspend_a_founder(&mut world);
    world.leave(0).unwrap();
    world.mine(1);
    let plan = world.plan_of(migration_fee);
    let txid = world.sign_plan(plan).compute_txid();
    let of_lots = sign(&world, &world.state, Some(&world.state), plan);
    assert!(matches!(of_lots, Ok(Answer::Rescue(signatures)) if signatures.len() == 3));

    let mut forged = world.state.clone();
    forged.plans.update(&plan, |it| {
        let sweep = &mut Arc::make_mut(it).sweep;
        sweep.deposits[0].path = SweepPath::Rescue(OperatorId(0));
        sweep.migrated.as_mut().unwrap().path = SweepPath::Rescue(OperatorId(1));
    });
    assert_eq!(forged.sweep_draft(forged.plans.get(&plan).unwrap()).unwrap().txid(), txid);
    assert_eq!(sign(&world, &forged, None, plan), Err(Refusal::Unchecked));
}

#[test]
fn nor_does_a_snapshot_move_rescued_lots_on_by_their_key_path() {
    let mut world = due_for_a_rescue();
    world.migration(0);
    world.join();
    let (migration_fee, _) = world.signed_migration(0);
    let (state, plan) = (&world.state, world.plan_of(migration_fee));
    assert_eq!(state.plans.get(&plan).unwrap().sweep.rescuer_of_lots(), None);
    assert!(sign(&world, state, Some(state), plan).is_ok());
    assert_eq!(sign(&world, state, None, plan), Err(Refusal::Unchecked));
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
