//! States that a captured Quay certifies and hands over whole.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use cosigner::{Call, Cosigner, Feed, Identity, Part};
use crew::{Crew, Trusted};
use operator::Mirrored;
use quay_proof::{Certificate, Run};
use quay_state::{
    Forge, Genesis, NetworkId, SequencerIndex, State,
    bridge::{LotId, LotStatus, Member, RosterVersion, SweepPlanId, TreeId},
};
use replica::{ConfirmError, Options, Replica, Restore};
use testkit::world::{By, World, coins};
use tx_graph::{Claimant, OperatorId, RosterId};

use crate::operator::guarding::LOT;

use crate::operator::guarding::{is_spent, steal};

const SEEDS: [[u8; 32]; 3] = [[0; 32], [1; 32], [2; 32]];

/// Whether a replica that holds `own` takes a certified snapshot of `offered`.
pub fn installs(own: &State, offered: &State) -> bool {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [victim, captor] = [(own, &folders[0]), (offered, &folders[1])].map(|(state, folder)| {
        let genesis = Genesis::new(state.rules().clone(), state);
        Replica::open(folder.path(), &genesis, Options::default()).unwrap()
    });
    // The first block's parent would give away that it is of another genesis.
    for view in 1..=2 {
        let built = captor.build(&captor.head().executed, 0, SequencerIndex(0), None, Vec::new());
        let block = built.unwrap().block;
        let certificate = Certificate::sign(captor.network(), &block.digest(), view, &SEEDS);
        captor.confirm(vec![Run { blocks: vec![block], certificate }]).unwrap();
    }
    let mut head = captor.snapshot().unwrap();
    head.certificate = Certificate::sign(victim.network(), &head.header.digest(), 2, &SEEDS);
    let (height, mut restore) = (head.header.height, Restore::new(victim.network(), head).unwrap());
    while !restore.is_complete() {
        restore.add(captor.snapshot_piece(height, restore.cursor()).unwrap()).unwrap();
    }
    match victim.install(restore.finish().unwrap()) {
        Err(ConfirmError::Rewritten(_)) => false,
        other => other.map(|()| true).unwrap(),
    }
}

#[test]
fn a_snapshot_cant_bring_back_a_plan_to_get_a_second_graph_for_its_lot() {
    let mut world = World::new();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(2)]);
    let (plan, mut forged) = (world.plan_of(deposit), world.state.clone());
    world.sweep(deposit);
    world.mine(6);
    assert!(installs(&forged, &world.state));

    // The same Sweep, so a lot that is in the vault, but with another stake output for Quay's
    // claim.
    let row = forged.plans.get(&plan).unwrap().clone();
    let (lot, coordinator) = (row.lots[0], Member::Sequencer(row.coordinator));
    forged.lots.update(&lot, |lot| {
        Arc::make_mut(lot).stake_outputs.get_mut(&Claimant::Quay).unwrap().index += 1;
    });
    let (feed, keypair) = (Feed::new(&forged), world.cast.operators[0]);
    feed.update(|view| *view = world.view.clone());
    let signer = Cosigner::new(Identity::find(NetworkId([0; 32]), &forged, keypair).unwrap());
    let call = Call::Nonces { plan, part: Part::Graph(lot) };
    assert!(signer.answer(&forged, &feed, coordinator, &call).is_ok(), "a signer takes it up");
    assert!(!installs(&world.state, &forged));
}

#[test]
fn nor_change_anything_else_that_a_graph_is_derived_from() {
    let mut world = World::new();
    let own = world.state.clone();
    world.join();
    let (migration_fee, _) = world.signed_migration(0);
    let (plan, honest) = (world.plan_of(migration_fee), world.state.clone());
    let new_lot = honest.plans.get(&plan).unwrap().lots[0];
    assert!(installs(&own, &honest));

    let refuses = |what: &str, own: &State, forge: &dyn Fn(&mut State) -> Option<()>| {
        let mut forged = honest.clone();
        forge(&mut forged).unwrap();
        assert!(!installs(own, &forged), "{what}");
    };
    refuses("the veto", &own, &|it| it.settings.update(&(), |it| it.params.veto_operators = 1));
    refuses("a migration that no signer keeps", &own, &|it| {
        it.plans.update(&plan, |plan| Arc::make_mut(plan).migration = None)
    });
    refuses("another plan's Sweep", &own, &|it| {
        it.plans.update(&plan, |plan| Arc::make_mut(plan).sweep.plan += 1)
    });
    refuses("a lot that overwrites another's copy", &own, &|it| {
        it.lots.update(&new_lot, |lot| Arc::make_mut(lot).output.number = 0)
    });
    refuses("a lot's stake outputs", &own, &|it| {
        it.lots.update(&LOT, |lot| Arc::make_mut(lot).stake_outputs.clear())
    });
    refuses("a founding that hides Keelchain", &own, &|it| {
        it.keelchain.update(&(), |it| it.founded = it.tip.height + 1_000u32)
    });
    refuses("a graph", &own, &|it| it.graphs.remove(&LOT).map(drop));
    refuses("a tree", &own, &|it| it.stake_trees.update(&TreeId(0), |tree| tree.root.vout += 1));
    refuses("a roster", &own, &|it| {
        let agreed = it.latest_roster_version();
        let unexplained = RosterVersion::new(agreed.roster().clone(), agreed.params().clone());
        it.rosters.insert(RosterId(1), Arc::new(unexplained)).map(drop)
    });
    refuses("a count that wraps", &own, &|it| it.counters.update(&(), |it| it.plans += 1 << 62));
    refuses("a count that goes back", &honest, &|it| {
        it.plans.remove(&SweepPlanId(0));
        it.counters.update(&(), |it| it.plans = 0)
    });
}

/// The crew stands for operators that were away while the balance was forged. The control shows
/// that they would otherwise take a lot for it.
#[test]
fn veto_off_a_forged_balance_that_is_fronted_in_quarantine_takes_no_lot() {
    let mut crew = Crew::with_veto(0, 4);
    (crew.world.must_be_solvent, crew.world.checks_invariants) = (false, false);
    let honest = crew.world.state.clone();
    crew.world.state.accounts.update(&By::User.key().id(), |it| it.balance += coins(202)).unwrap();
    assert!(installs(&honest, &crew.world.state));

    let has_lost_a_lot = |crew: &Crew| {
        honest.lots.iter().any(|(_, lot)| crew.mined_spender(lot.output.outpoint).is_some())
    };
    crew.trusted = Trusted::Nothing;
    crew.batch(coins(200));
    crew.run(60);
    assert!(crew.paid() >= coins(200) && !has_lost_a_lot(&crew));
    assert_eq!(crew.world.view.claims().count(), 0);

    crew.trusted = Trusted::Shown;
    crew.run(60);
    assert!(has_lost_a_lot(&crew), "the control");
}

#[test]
#[should_panic(expected = "operators lost coins")] // Known issue K45. Known issue K69.
fn a_forged_snapshot_costs_no_operator_its_own_coins() {
    let mut crew = Crew::with_veto(0, 4);
    (crew.world.must_be_solvent, crew.world.checks_invariants) = (false, false);
    crew.world.state.accounts.update(&By::User.key().id(), |it| it.balance += coins(3)).unwrap();
    crew.trusted = Trusted::Nothing;
    crew.batch(coins(2));
    crew.run(12);
    assert!(crew.paid() < coins(2), "operators lost coins");
}

/// A forged state could hold the same reservation.
#[test]
fn in_quarantine_it_signs_no_claim_for_a_lot_that_is_reserved_for_it() {
    signs_no_claim_while_it_trusts(|_| Trusted::Nothing);
}

#[test]
fn nor_while_the_attested_state_lacks_the_reservation() {
    signs_no_claim_while_it_trusts(|earlier| Trusted::Earlier(Box::new(earlier)));
}

fn signs_no_claim_while_it_trusts(trusted: fn(State) -> Trusted) {
    let mut crew = Crew::with_veto(0, 1);
    crew.batch(coins(200));
    let earlier = crew.world.state.clone();
    let is_reserved = |crew: &Crew| {
        crew.world.state.lots.iter().any(|(_, it)| matches!(it.status, LotStatus::Reserved(_)))
    };
    for tick in 1..2_000 {
        crew.act();
        if is_reserved(&crew) {
            break;
        } else if tick % 20 == 0 {
            crew.world.mine(1);
        }
    }
    assert!(is_reserved(&crew));
    crew.trusted = trusted(earlier);
    crew.run(8);
    assert_eq!(crew.world.view.claims().count(), 0, "it claimed on Quay's word");
    crew.trusted = Trusted::Shown;
    crew.run(8);
    assert!(crew.world.view.claims().count() > 0, "the control");
}

pub fn as_mirrored(state: &State, id: LotId) -> Mirrored {
    (state.clone(), state.lots.get(&id).unwrap().clone(), state.graphs.get(&id).unwrap().clone())
}

/// This is the case for the lots of a migration that it signs after it has stopped trusting Quay.
#[test]
fn veto_on_a_lot_that_only_the_mirror_holds_is_guarded_from_an_operators_claim() {
    let mut crew = Crew::with_veto(1, 1);
    let (mirrored, mut shown) = (crew.world.state.clone(), crew.world.state.clone());
    shown.lots.remove(&LOT);
    shown.graphs.remove(&LOT);
    let graph = steal(&mut crew, LOT);
    crew.mirror.insert(LOT, as_mirrored(&mirrored, LOT));
    crew.stale = Some(shown);
    crew.run(24);
    assert!(is_spent(&crew, graph.take_connector()));
}

/// No row of a lot's own is known to panic, so this one lacks the settings that its Veto is timed by.
#[test]
fn a_claim_whose_graph_panics_shields_no_other() {
    let (mut crew, absurd) = (Crew::with_veto(1, 1), LotId(1));
    let mut rows = State::default();
    rows.lots.insert(absurd, crew.world.state.lots.get(&absurd).unwrap().clone());
    rows.stake_trees = crew.world.state.stake_trees.clone();
    rows.rosters = crew.world.state.rosters.clone();
    rows.claim_graph(rows.lots.get(&absurd).unwrap(), OperatorId(3)).unwrap();
    assert!(catch_unwind(AssertUnwindSafe(|| rows.params().take_blocks)).is_err());

    steal(&mut crew, absurd);
    let take_connector = steal(&mut crew, LOT).take_connector();
    let (_, lot, signatures) = as_mirrored(&crew.world.state, absurd);
    crew.mirror.insert(absurd, (rows, lot, signatures));
    crew.run(2);
    assert!(is_spent(&crew, take_connector));
}

#[test]
fn every_configuration_flushes_every_block() {
    let example = include_str!("../../../../../config/operator.toml");
    let config: operator::Config = toml::from_str(example).unwrap();
    assert_eq!(config.replica.flush, replica::Flush::EveryBlock);
    for written in ["every_block", "lazily", "rarely"] {
        assert!(toml::from_str::<replica::Options>(&format!("flush = '{written}'")).is_err());
    }
}

#[test]
#[should_panic(expected = "they have fronted, and claim nothing")] // Known issue U35.
fn operators_that_all_missed_blocks_of_an_honest_quay_are_repaid() {
    let mut crew = Crew::with_veto(0, 4);
    crew.trusted = Trusted::Nothing;
    crew.batch(coins(100));
    crew.run(20);
    assert!(crew.paid() >= coins(100));
    assert!(crew.world.view.claims().count() > 0, "they have fronted, and claim nothing");
}
