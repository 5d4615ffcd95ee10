//! Rescues that the sequencers seal with their FROST key.

use cosigner::{Answer, Call, Part, Refusal, by_key, duties};
use quay_state::{
    Forge, SequencerIndex,
    bridge::{BridgeRefusal, Change, DepositStatus, Member},
};
use testkit::Cast;
use testkit::world::{By, World, coins};
use tx_graph::{Draft, RosterId};

use crate::cosigner::table::{Table, operator, sequencer};

const SEAL: Part = Part::Seal { sealing: 0, first: 0 };

fn with_frost() -> World {
    World::of(Cast::new(4, 4, 0).unwrap().with_frost().unwrap(), |_| {})
}

/// The plan's Sweep, sealed and signed by operator 1.
fn rescued(table: &Table) -> Draft {
    let (state, plan) = (&table.world.state, table.plan());
    let parts =
        Part::of_sweep(state, plan).map(|part| (plan.sealings[0].key, table.sign(part).unwrap()));
    let Ok(Answer::Rescue(own)) = table.ask(operator(1), &Call::Rescue { plan: table.id }) else {
        panic!("the rescuer refused")
    };
    let signed = by_key(parts.chain([(state.key_of(operator(1)).unwrap(), own)]));
    let sweep = state.sweep_draft(plan).unwrap();
    signed.iter().try_fold(sweep, |sweep, (key, it)| sweep.attach(key, it)).unwrap()
}

fn contribute(world: &mut World, index: u8) -> Option<Result<Option<u64>, BridgeRefusal>> {
    let keypair = world.cast.sequencers[usize::from(index)];
    let action = duties::seal_key_contribution(&world.state, &keypair)?.unwrap();
    Some(world.ask(By::Sequencer(index), action))
}

#[test]
fn no_share_of_a_seal_is_given_until_the_graph_is_stored_and_then_it_mints() {
    let mut table = Table::around(with_frost(), &[operator(0), sequencer(1)]);
    assert_eq!(table.plan().sealings[0].sequencers, table.plan().signers.substitutes);
    assert_eq!(table.sign(SEAL), Err(Refusal::GraphNotStored(table.lot)));
    table.store_graph(|_| {});
    table.restart_all();
    let sweep = rescued(&table).finish().unwrap();
    table.world.send(&sweep);
    table.world.mine(6);
    assert!(matches!(table.world.row(table.deposit).status, DepositStatus::Minted { .. }));
}

#[test]
fn a_wrong_graph_gets_no_seal() {
    let mut table = Table::around(with_frost(), &[operator(0)]);
    table.store_graph(|graph| graph.escapes.clear());
    assert_eq!(table.sign(SEAL), Err(Refusal::GraphInvalid(table.lot)));
}

#[test]
fn a_seals_nonces_sign_once_and_only_for_the_plans_own_parts() {
    let mut table = Table::around(with_frost(), &[operator(0)]);
    table.store_graph(|_| {});
    let (plan, (_, nonces)) = (table.id, table.first_round(SEAL));
    let mut other = nonces.clone();
    other.bytes = [&nonces.bytes[66..], &nonces.bytes[..66]].concat().into();
    let shares = |nonces| table.ask(sequencer(1), &Call::Shares { plan, part: SEAL, nonces });
    shares(nonces).unwrap();
    assert_eq!(shares(other), Err(Refusal::NoncesUsed));
    let part = Part::Seal { sealing: 0, first: 1 };
    assert_eq!(table.ask(sequencer(1), &Call::Nonces { plan, part }), Err(Refusal::NotMine));
    assert!(table.ask(operator(1), &Call::Nonces { plan, part: SEAL }).is_err());
}

#[test]
fn a_large_rescue_is_sealed_in_pieces() {
    let mut table = Table::around(with_frost(), &[operator(0)]);
    let deposits = table.world.deposit([coins(1); 70]);
    table.id = table.world.plan_of(deposits[0]);
    table.lot = table.plan().lots[0];
    assert_eq!(Part::of_sweep(&table.world.state, table.plan()).count(), 3);
    table.store_graph(|_| {});
    let sweep = rescued(&table).finish().unwrap();
    table.world.send(&sweep);
}

#[test]
fn the_sequencers_make_a_key_on_quay_and_only_then_do_new_addresses_use_it() {
    let mut world = World::new();
    for _round in 0..3 {
        (0..3).for_each(|index| assert_eq!(contribute(&mut world, index), Some(Ok(None))));
        assert_eq!((contribute(&mut world, 0), world.state.roster_id()), (None, RosterId(0)));
        let last = duties::seal_key_contribution(&world.state, &world.cast.sequencers[3]);
        let by_operator = world.ask(By::Operator(3), last.unwrap().unwrap());
        assert_eq!(by_operator, Err(BridgeRefusal::NotASequencer));
        assert_eq!(contribute(&mut world, 3), Some(Ok(None)));
    }
    let key = world.state.roster_version(RosterId(1)).unwrap().roster().seal_key.unwrap();
    assert_eq!((world.state.roster_id(), contribute(&mut world, 0)), (RosterId(1), None));
    let group = world.state.seal_groups.get(&key).unwrap();
    assert!(world.cast.sequencers.iter().all(|keypair| group.share(keypair).is_ok()));
}

#[test]
fn a_change_of_sequencers_retires_the_key() {
    let world = with_frost();
    let mut sequencers = world.cast.context.roster().sequencers.clone();
    sequencers[0] = world.cast.user.x_only_public_key().0;
    let next = world.state.latest_roster_version().amend(Change::Committee(sequencers)).unwrap();
    assert_eq!(next.roster().seal_key, None);
}

#[test]
fn with_the_setting_off_no_key_is_made() {
    let mut world = World::with(|settings| settings.frost_rescue = false);
    assert_eq!(contribute(&mut world, 0), None);
}

#[test]
fn a_sealer_that_is_accused_is_replaced_in_the_next_plan() {
    let mut table = Table::around(with_frost(), &[operator(0)]);
    table.world.list(0, &[Member::Sequencer(SequencerIndex(2))]);
    table.id = table.world.plan_of(table.deposit);
    assert_eq!(table.plan().sealings[0].sequencers, [0, 1, 3].map(SequencerIndex));
}

fn accuse_a_sealer(table: &mut Table) {
    table.world.list(0, &[sequencer(2)]);
}

#[test]
fn a_stored_plan_takes_another_sealer_and_a_late_call_spoils_nothing() {
    let mut table = Table::around(with_frost(), &[operator(0)]);
    table.store_graph(|_| {});
    let (plan, (_, nonces)) = (table.id, table.first_round(SEAL));
    accuse_a_sealer(&mut table);
    assert_eq!(table.world.plan_of(table.deposit), plan, "its graph is signed again");

    let parts = Vec::from_iter(Part::of_sweep(&table.world.state, table.plan()));
    let [part] = parts[..] else { panic!("{parts:?}") };
    assert_eq!(part.members(&table.world.state, table.plan()).unwrap(), [0, 1, 3].map(sequencer));
    table.first_round(part);
    let late = Call::Shares { plan, part: SEAL, nonces };
    assert_eq!(table.ask(sequencer(1), &late), Err(Refusal::NotMine));
    let sweep = rescued(&table).finish().unwrap();
    table.world.send(&sweep);
    table.world.mine(6);
    assert!(matches!(table.world.row(table.deposit).status, DepositStatus::Minted { .. }));
}

#[test]
fn a_snapshot_may_change_a_plans_sealers_but_not_its_sweep() {
    let mut table = Table::around(with_frost(), &[operator(0)]);
    table.store_graph(|_| {});
    let earlier = table.world.state.clone();
    accuse_a_sealer(&mut table);
    assert_eq!(table.plan().sealings.len(), 2);
    let state = &mut table.world.state;
    assert!(state.could_descend_from(&earlier), "an honest snapshot is refused");
    state.plans.update(&table.id, |plan| std::sync::Arc::make_mut(plan).sweep.day += 1);
    assert!(!state.could_descend_from(&earlier));
}

#[test]
fn a_stored_plan_that_loses_a_sealer_late_in_its_time_is_made_again() {
    let mut table = Table::around(with_frost(), &[operator(0)]);
    table.store_graph(|_| {});
    table.world.time_ms += table.world.state.settings().signing_ms / 2;
    accuse_a_sealer(&mut table);
    assert_ne!(table.world.plan_of(table.deposit), table.id);
    assert!(table.world.state.cooldowns.is_empty());
}

/// Runs the rounds of repairs that these seats can.
fn repair(world: &mut World, seats: &[u8]) {
    for seat in seats.repeat(4) {
        let keypair = world.cast.sequencers[usize::from(seat)];
        for message in Vec::from_iter(duties::seal_repair_messages(&world.state, &keypair)) {
            world.ask(world.holder(SequencerIndex(seat)), message.unwrap()).unwrap();
        }
    }
}

#[test]
fn a_quorum_and_an_operator_sweep_an_address_from_before_a_replacement() {
    let mut world = with_frost();
    world.open().unwrap();
    let address = tx_graph::output::DepositOutput::new(&world.cast.context, &world.terms());
    let script = address.script_pubkey().to_owned();
    world.replace(3).unwrap();
    repair(&mut world, &[0, 1, 2, 3]);
    for seat in 0..2 {
        world.list(seat, &[sequencer(2), operator(0)]);
    }
    let deposit = world.fund(script, coins(5));
    assert!(!world.row(deposit).plans.is_empty(), "the deposit gets no plan");

    let mut table = Table::at(world, deposit);
    assert_eq!(table.plan().sealings[0].sequencers, [0, 1, 3].map(SequencerIndex));
    table.store_graph(|_| {});
    table.restart_all();
    let sweep = rescued(&table).finish().unwrap();
    table.world.send(&sweep);
    table.world.mine(6);
    assert!(matches!(table.world.row(deposit).status, DepositStatus::Minted { .. }));
}

/// Seven seats, so that a repair can do without one of the six other holders. The cheat sends nothing,
/// and is not accused, since it answers heartbeats.
#[test]
fn a_repair_that_a_helper_spoils_begins_again_with_others() {
    let mut world = World::of(Cast::new(4, 7, 0).unwrap().with_frost().unwrap(), |_| {});
    let seven = (0..7).map(|seat| By::Sequencer(seat).key().id()).collect();
    world.state.rules.update(&(), |rules| rules.sequencers = seven);
    let candidacy = world.candidacy(6);
    (0..5).for_each(|seat| _ = world.endorse(By::Sequencer(seat), Some(&candidacy)).unwrap());
    world.cast.sequencers[6] = testkit::world::seal_keypair(6);
    for _ in 0..40 {
        repair(&mut world, &[1, 2, 3, 4, 5, 6]);
        if world.state.seal_repairs_due().next().is_none() {
            return;
        }
        world.mine(24);
    }
    panic!("the newcomer never gets its share");
}
