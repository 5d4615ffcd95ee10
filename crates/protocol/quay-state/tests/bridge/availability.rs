//! The sequencers' lists of unavailable members. Four sequencers sit, so two lists leave a member out
//! of every plan.

use std::sync::Arc;

use quay_state::{
    CommitteeRefusal, SequencerIndex,
    bridge::{BridgeAction, BridgeRefusal, Member, SignerList, SweepPlan},
};
use testkit::world::{By, World, coins};
use tx_graph::{Coin, OperatorId, RosterId};

const fn operator(id: u16) -> Member {
    Member::Operator(OperatorId(id))
}

fn opened() -> World {
    let mut world = World::new();
    world.open().unwrap();
    world
}

fn plan_for(world: &World, deposit: Coin) -> Arc<SweepPlan> {
    world.state.plans.get(&world.plan_of(deposit)).unwrap().clone()
}

fn operators_in(plan: &SweepPlan) -> Vec<u16> {
    plan.signers.operators.iter().map(|id| id.0).collect()
}

/// The operators in the plan that sequencer 0 gets for a deposit that has missed a block, because
/// sequencer 3 let its first plan lapse.
fn operators_for_a_late_deposit(mut world: World) -> Vec<u16> {
    world.proposer = SequencerIndex(3);
    let [deposit] = world.deposit([coins(2)]);
    world.proposer = SequencerIndex(0);
    world.time_ms += 2 * world.state.settings().signing_ms;
    world.mine(1);
    let plan = plan_for(&world, deposit);
    assert_eq!(plan.coordinator, SequencerIndex(0));
    operators_in(&plan)
}

#[test]
fn a_member_is_in_the_next_plan_as_soon_as_it_is_unlisted() {
    let mut world = opened();
    world.make_unavailable(&[operator(2)]);
    world.mine(200);
    world.unlist(operator(2));
    assert!(world.state.lists.is_empty());
    let [deposit] = world.deposit([coins(2)]);
    assert_eq!(operators_in(&plan_for(&world, deposit)), [0, 1, 2, 3]);
}

#[test]
fn a_dead_sequencers_list_expires_and_no_longer_adds_to_a_cheats() {
    let mut world = opened();
    world.make_unavailable(&[operator(2)]);
    world.renews_lists = false;
    for is_unavailable in [true, true, false] {
        world.mine(1);
        world.list(0, &[operator(2)]);
        assert_eq!(world.state.is_unavailable(operator(2)), is_unavailable);
    }
}

#[test]
fn only_its_coordinator_ends_a_plan_for_want_of_a_signer() {
    let mut world = opened();
    let [deposit] = world.deposit([coins(2)]);
    let plan = world.plan_of(deposit);
    (1..4).for_each(|seat| world.list(seat, &[operator(2)]));
    assert_eq!(world.plan_of(deposit), plan);
    world.list(0, &[operator(2)]);
    assert_ne!(world.plan_of(deposit), plan);
}

#[test]
fn members_that_are_stopping_finish_their_plans_and_get_no_new_ones() {
    let mut world = opened();
    let [first] = world.deposit([coins(2)]);
    let (plan, stopping) =
        (world.plan_of(first), [operator(2), Member::Sequencer(SequencerIndex(0))]);
    (0..4).for_each(|seat| world.amend_list(seat, |list| list.stopping.extend(stopping)));
    let [second] = world.deposit([coins(2)]);
    assert_eq!(world.plan_of(first), plan);
    let next = plan_for(&world, second);
    assert!(
        next.coordinator != SequencerIndex(0) && !next.awaits().any(|id| stopping.contains(&id))
    );

    (1..3).for_each(|seat| world.list(seat, &stopping[1..]));
    assert_ne!(world.plan_of(first), plan, "its coordinator has gone");
}

#[test]
fn one_sequencers_list_keeps_an_operator_out_of_no_other_coordinators_timely_plan() {
    let mut world = opened();
    world.strike(1, &[operator(0)]);
    world.list(1, &[operator(0)]);
    let [deposit] = world.deposit([coins(2)]);
    assert_eq!(operators_in(&plan_for(&world, deposit)), [0, 1, 2, 3]);
}

#[test]
fn a_late_deposit_avoids_earlier_spoilers_only_while_plans_are_being_spoilt() {
    let mut world = opened();
    world.strike(1, &[operator(0)]);
    world.unlist(operator(0));
    assert_eq!(operators_for_a_late_deposit(world.clone()), [0, 1, 2, 3]);
    world.strike(2, &[operator(1)]);
    assert_eq!(operators_for_a_late_deposit(world), [2, 3]);
}

#[test]
fn a_cheat_that_doubts_every_operator_hides_no_known_spoiler() {
    let mut world = opened();
    world.strike(0, &[operator(0)]);
    world.unlist(operator(0));
    world.strike(1, &[0, 1, 2, 3].map(operator));
    assert_eq!(operators_for_a_late_deposit(world), [1, 2, 3]);
}

#[test]
fn a_replacement_does_not_count_on_a_dead_sequencer_once_the_lists_have_expired() {
    let mut world = World::new();
    world.make_unavailable(&[Member::Sequencer(SequencerIndex(3))]);
    world.renews_lists = false;
    world.mine(3);
    assert!(world.state.lists.is_empty());
    let candidacy = world.candidacy(0);
    let endorse = |world: &mut World, seat| world.endorse(By::Sequencer(seat), Some(&candidacy));
    let silent = CommitteeRefusal::WouldNeedTheSilent { roster: RosterId(0) };
    assert_eq!([0, 1, 2].map(|seat| endorse(&mut world, seat)), [Ok(1), Ok(2), Err(silent)]);
    world.ask(By::Sequencer(3), BridgeAction::ReportPresence).unwrap();
    assert_eq!(endorse(&mut world, 2), Ok(3));
}

#[test]
fn a_list_comes_from_a_sequencer_and_names_only_members() {
    let mut world = World::new();
    let naming = |member| {
        let list = SignerList { struck: [member].into(), ..SignerList::default() };
        BridgeAction::PublishList(Box::new(list))
    };
    assert_eq!(world.ask(By::Operator(0), naming(operator(1))), Err(BridgeRefusal::NotASequencer));
    for stranger in [operator(4), Member::Sequencer(SequencerIndex(4))] {
        assert_eq!(world.ask(By::Sequencer(0), naming(stranger)), Err(BridgeRefusal::Unknown));
    }
    let accusation = BridgeAction::FormerAccusation { members: vec![operator(1)] };
    assert_eq!(world.ask(By::Sequencer(0), accusation), Err(BridgeRefusal::Unknown));
}
