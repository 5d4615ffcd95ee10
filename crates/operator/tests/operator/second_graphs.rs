//! A captured Quay shows a restarted operator a history in which a lot has another graph.

use std::{num::NonZero, sync::Arc};

use cosigner::{Answer, Call, Collector, Cosigner, Feed, Identity, Part, Refusal};
use graph::{Claimant, Coin, RosterId};
use ledger::{
    NetworkId, State,
    bridge::{Member, PlanId, View},
};
use operator::Logbook;
use rehearsal::world::{World, coins};
use tempfile::{TempDir, tempdir};
use watcher::Mirror;

struct Captured {
    world: World,
    deposit: Coin,
    plan: PlanId,
    /// The same Sweep, with another seed for Quay's claim on its lot.
    forged: State,
}

impl Captured {
    fn new() -> Self {
        let mut world = World::new();
        world.open().unwrap();
        let [deposit] = world.deposit([coins(2)]);
        let (plan, mut forged) = (world.plan_of(deposit), world.state.clone());
        let lot = forged.plans.get(&plan).unwrap().lots[0];
        forged.lots.update(&lot, |lot| {
            Arc::make_mut(lot).seeds.get_mut(&Claimant::Quay).unwrap().index += 1;
        });
        Self { world, deposit, plan, forged }
    }

    /// Starts the honest operator on `disk`, and asks for its shares of the lot's graph in `state`.
    fn ask(&self, disk: &TempDir, state: &State, view: &View) -> Result<(), Refusal> {
        let mirror = Mirror::open(disk.path(), NonZero::<u32>::MIN).unwrap();
        let logbook = Logbook::open(disk.path(), mirror).unwrap();
        logbook.begin_at(self.world.view.tip().unwrap().height);
        let feed = Feed::new(state);
        feed.update(|own| *own = view.clone());
        let keypairs = &self.world.cast.operators;
        let start = |keypair: &_| {
            Cosigner::new(Identity::find(NetworkId([0; 32]), state, *keypair).unwrap())
        };
        let founders = state.rosters.get(&RosterId(0)).unwrap().clone();
        let mut signers = vec![start(&keypairs[0]).guarding(founders, logbook)];
        signers.extend(keypairs[1..].iter().map(start));

        let (plan, row) = (self.plan, state.plans.get(&self.plan).unwrap());
        let (part, caller) = (Part::Graph(row.lots[0]), Member::Sequencer(row.coordinator));
        let task = part.task(state, row, &state.sweep_draft(row).unwrap()).unwrap();
        let mut collector = Collector::new(task);
        for (signer, keypair) in signers.iter().zip(keypairs) {
            let answer = signer.answer(state, &feed, caller, &Call::Nonces { plan, part })?;
            let Answer::Nonces(nonces) = answer else { panic!("{answer:?}") };
            collector.add_nonces(&keypair.x_only_public_key().0, &nonces).unwrap();
        }
        let call = Call::Shares { plan, part, nonces: collector.aggregate_nonces().unwrap() };
        signers[0].answer(state, &feed, caller, &call).map(drop)
    }
}

#[test]
fn a_crash_does_not_make_it_forget_the_graph_of_a_sweep_that_is_held_back() {
    let (it, disk) = (Captured::new(), tempdir().unwrap());
    let (honest, view) = (&it.world.state, &it.world.view);
    assert_eq!(it.ask(&disk, honest, view), Ok(()));
    assert!(matches!(it.ask(&disk, &it.forged, view), Err(Refusal::SecondGraph(_))));
    assert_eq!(it.ask(&disk, honest, view), Ok(()));
}

#[test]
fn with_an_empty_disk_it_signs_no_graph_for_a_lot_that_is_in_the_vault() {
    let mut it = Captured::new();
    it.world.sweep(it.deposit);
    it.world.mine(1);
    let refusal = it.ask(&tempdir().unwrap(), &it.forged, &it.world.view);
    assert_eq!(refusal, Err(Refusal::NoDeposit(it.deposit.outpoint)));
}

#[test]
fn nor_while_its_view_is_still_passing_through_the_blocks_before_the_sweep() {
    let mut it = Captured::new();
    let early_view = it.world.view.clone();
    it.world.sweep(it.deposit);
    it.world.mine(1);
    assert_eq!(it.ask(&tempdir().unwrap(), &it.forged, &early_view), Err(Refusal::Behind));
}

/// What is left: nothing but its disk knew of the first graph.
#[test]
fn with_an_empty_disk_it_does_sign_a_second_graph_for_a_sweep_that_is_held_back() {
    let it = Captured::new();
    assert_eq!(it.ask(&tempdir().unwrap(), &it.world.state, &it.world.view), Ok(()));
    assert_eq!(it.ask(&tempdir().unwrap(), &it.forged, &it.world.view), Ok(()));
}
