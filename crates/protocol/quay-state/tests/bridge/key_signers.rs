//! Whom a plan names to sign with an address's shared keys, and how it goes on when one of them fails.

use std::sync::Arc;

use quay_state::SequencerIndex;
use quay_state::bridge::{BridgeAction, DepositStatus, Member, SweepPlan};
use testkit::world::{World, coins};
use tx_graph::{Coin, OperatorId, Refund, RosterId, SweepPath, output::DepositOutput};

fn sequencer(seat: u8) -> Member {
    Member::Sequencer(SequencerIndex(seat))
}

fn open() -> World {
    let mut world = World::with_deposit_keys(12);
    world.open().unwrap();
    world
}

fn plan_of(world: &World, deposit: Coin) -> Arc<SweepPlan> {
    world.state.plans.get(&world.plan_of(deposit)).unwrap().clone()
}

fn seats(plan: &SweepPlan) -> Vec<u8> {
    plan.key_signings[0].sequencers.iter().map(|seat| seat.0).collect()
}

fn store_graphs(world: &mut World, plan: &SweepPlan) {
    for &lot in &plan.lots {
        let graph = world.state.lot_graph(world.state.lots.get(&lot).unwrap()).unwrap();
        let covenant = world.state.covenant(&plan.signers).unwrap();
        let signatures = Arc::new(world.cast.sign_graph(&covenant, &graph).unwrap());
        let store = BridgeAction::StoreGraph { lot, signatures };
        world.ask(world.holder(plan.coordinator), store).unwrap();
    }
}

/// Sweeps and mints the deposit, and returns the size of its Sweep.
fn cross(world: &mut World, deposit: Coin) -> usize {
    let sweep = world.sign_plan(world.plan_of(deposit));
    world.send(&sweep);
    world.mine(6);
    assert!(matches!(world.row(deposit).status, DepositStatus::Minted { .. }));
    sweep.vsize()
}

#[test]
fn a_sweep_keeps_its_size_with_one_operator_left_and_a_sequencer_of_each_group_away() {
    let mut world = open();
    let [deposit] = world.deposit([coins(2)]);
    assert_eq!(seats(&plan_of(&world, deposit)), [0, 1, 2, 3, 4, 5, 6, 7, 8]);
    let all_up = cross(&mut world, deposit);

    let operators = [0, 1, 3].map(|id| Member::Operator(OperatorId(id)));
    world.make_unavailable(&[operators, [6, 7, 8].map(sequencer)].concat());
    let [deposit] = world.deposit([coins(2)]);
    let plan = plan_of(&world, deposit);
    assert_eq!(seats(&plan), [0, 1, 2, 3, 4, 5, 9, 10, 11]);
    assert_eq!(plan.signers.substitutes, plan.key_signings[0].sequencers);
    assert_eq!(plan.key_signings[0].operator, OperatorId(2));
    assert_eq!(cross(&mut world, deposit), all_up);
}

#[test]
fn with_two_of_a_group_away_the_deposit_is_rescued() {
    let mut world = open();
    world.make_unavailable(&[4, 7].map(sequencer));
    let [deposit] = world.deposit([coins(2)]);
    let plan = plan_of(&world, deposit);
    assert!(matches!(plan.sweep.deposits[0].path, SweepPath::Rescue(_)));
    assert!(plan.key_signings.is_empty() && plan.sealings.len() == 1);
    cross(&mut world, deposit);
}

#[test]
fn only_an_operator_that_has_acknowledged_the_key_is_named_and_the_others_rescue() {
    let mut world = World::with_frost(4);
    (0..4).for_each(|seat| world.post_pair_keys(seat));
    world.deal().unwrap();
    (0..3).for_each(|operator| world.acknowledge_dealings(operator));
    world.open().unwrap();
    let script =
        DepositOutput::new(world.state.latest_context(), &world.terms()).script_pubkey().to_owned();
    let mut named = Vec::new();
    for _ in 0..4 {
        let deposit = world.fund(script.clone(), coins(2));
        named.push(plan_of(&world, deposit).key_signings[0].operator.0);
        cross(&mut world, deposit);
    }
    assert_eq!(named, [0, 1, 2, 0], "the holders take turns");

    world.make_unavailable(&[0, 1, 2].map(|id| Member::Operator(OperatorId(id))));
    let deposit = world.fund(script, coins(2));
    assert_eq!(plan_of(&world, deposit).sweep.deposits[0].path, SweepPath::Rescue(OperatorId(3)));
    cross(&mut world, deposit);
}

#[test]
fn a_stored_plan_replaces_each_signer_that_fails_until_a_group_has_lost_two() {
    let mut world = open();
    let [deposit] = world.deposit([coins(2)]);
    let first = plan_of(&world, deposit);
    store_graphs(&mut world, &first);
    let earlier = world.state.clone();
    let operator = first.key_signings[0].operator;
    for (revision, lost) in (1..).zip([Member::Operator(operator), sequencer(4), sequencer(5)]) {
        world.list(first.coordinator.0, &[lost]);
        let plan = plan_of(&world, deposit);
        assert_eq!((plan.txid, plan.revision), (first.txid, revision));
        assert!(plan.key_signings[0].members().all(|member| member != lost));
        assert!(world.state.could_descend_from(&earlier), "an honest snapshot is refused");
    }

    // A signer of the graph alone is needed no more.
    let named = plan_of(&world, deposit).key_signings[0].operator;
    let bystander = (0..4).map(OperatorId).find(|id| ![operator, named].contains(id)).unwrap();
    world.list(first.coordinator.0, &[Member::Operator(bystander)]);
    assert_eq!(plan_of(&world, deposit).revision, 3);

    world.list(first.coordinator.0, &[sequencer(7)]);
    assert_ne!(plan_of(&world, deposit).txid, first.txid);
    cross(&mut world, deposit);
}

#[test]
fn a_sequencer_that_fails_while_the_graph_is_signed_costs_no_plan_unless_it_is_its_groups_second() {
    let mut world = open();
    let [deposit] = world.deposit([coins(2)]);
    let first = plan_of(&world, deposit);
    world.list(first.coordinator.0, &[sequencer(4)]);
    assert_eq!(plan_of(&world, deposit), first);

    let mut unlucky = world.clone();
    unlucky.list(first.coordinator.0, &[sequencer(10)]);
    assert!(!unlucky.state.plans.contains(&world.plan_of(deposit)));

    store_graphs(&mut world, &first);
    let plan = plan_of(&world, deposit);
    assert_eq!((plan.txid, seats(&plan)), (first.txid, vec![0, 1, 2, 3, 5, 6, 7, 8, 10]));
}

/// Each new coordinator would otherwise lose a plan to the same two cheats.
#[test]
fn a_deposit_that_has_missed_a_block_is_rescued_if_others_doubt_two_of_a_group() {
    let mut world = open();
    world.list(11, &[4, 7].map(sequencer));
    let [deposit] = world.deposit([coins(2)]);
    let first = plan_of(&world, deposit);
    assert_eq!(first.sweep.deposits[0].path, SweepPath::Covenant);
    world.mine(1);
    world.time_ms += 2 * world.state.settings().signing_ms;
    world.pass();
    let second = plan_of(&world, deposit);
    assert!(matches!(second.sweep.deposits[0].path, SweepPath::Rescue(_)));
    assert!(second.depends_on().all(|member| ![4, 7].map(sequencer).contains(&member)));
}

#[test]
fn addresses_from_before_the_keys_share_a_sweep_with_new_ones_while_an_operator_is_away() {
    let mut world = World::with_frost(12);
    world.open().unwrap();
    let old = DepositOutput::new(&world.cast.context, &world.terms()).holding(coins(2));
    world.make_deposit_keys();
    world.open().unwrap();
    let new = DepositOutput::new(&world.cast.context, &world.terms()).holding(coins(2));
    assert_ne!(old.script_pubkey, new.script_pubkey);
    for away in [vec![], vec![Member::Operator(OperatorId(0))]] {
        world.make_unavailable(&away);
        let outpoints = world.keelchain.faucet(&[old.clone(), new.clone()]).unwrap();
        world.mine(1);
        let deposit = Coin { outpoint: outpoints[0], value: coins(2) };
        let plan = plan_of(&world, deposit);
        let paths = plan.sweep.deposits.iter().map(|it| (it.roster.0, it.path));
        let old_path =
            if away.is_empty() { SweepPath::Covenant } else { SweepPath::Rescue(OperatorId(1)) };
        assert_eq!(Vec::from_iter(paths), [(0, old_path), (1, SweepPath::Covenant)]);
        assert_eq!((plan.key_signings.len(), plan.key_signings[0].inputs), (1, 1));
        cross(&mut world, deposit);
    }
}

#[test]
fn an_address_keeps_its_key_path_after_one_replacement_in_a_group_and_its_rescue_after_two() {
    let mut world = open();
    let script = DepositOutput::new(&world.cast.context, &world.terms()).script_pubkey().to_owned();
    world.replace(4).unwrap();
    let deposit = world.fund(script.clone(), coins(2));
    assert_eq!(seats(&plan_of(&world, deposit)), [0, 1, 2, 3, 5, 6, 7, 8, 10]);
    cross(&mut world, deposit);
    world.replace(7).unwrap();
    let deposit = world.fund(script, coins(2));
    let plan = plan_of(&world, deposit);
    assert!(matches!(plan.sweep.deposits[0].path, SweepPath::Rescue(_)));
    assert_eq!(plan.sealings[0].sequencers.len(), 9);
}

#[test]
fn a_deposit_that_nobody_sweeps_is_refunded_from_the_rosters_announcement_alone() {
    let mut world = open();
    let [deposit] = world.deposit([coins(2)]);
    world.mine(world.state.params().refund_blocks);
    let announcement = tx_graph::RosterAnnouncement::of(world.state.context(RosterId(1)).unwrap());
    let (terms, destination) = (world.terms(), world.user_script());
    let refund = Refund { deposit, terms, destination, fee_rate: testkit::world::RATE };
    let refund = refund.draft_by(announcement, world.state.params()).unwrap();
    world.send(&refund.sign(&world.cast.user).unwrap().finish().unwrap());
    world.mine(6);
    assert!(matches!(world.row(deposit).status, DepositStatus::Refunded { .. }));
}
