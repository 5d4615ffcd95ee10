//! A captured Quay shows a restarted operator a history in which a lot has another graph.

use std::time::Duration;
use std::{num::NonZero, sync::Arc};

use cosigner::{Answer, Call, Collector, Cosigner, Feed, Identity, Part, Refusal};
use node_runtime::{Alarm, Monitor};
use operator::SigningLog;
use quay_state::{
    Forge, NetworkId, State,
    bridge::{LotId, Member, SweepPlanId, View},
};
use tempfile::{TempDir, tempdir};
use testkit::world::{World, coins};
use tx_graph::{Claimant, Coin, RosterId};
use watcher::{Mirror, Source, Watcher};

struct Captured {
    world: World,
    deposit: Coin,
    plan: SweepPlanId,
    /// The same Sweep, with another stake output for Quay's claim on its lot.
    forged: State,
}

impl Captured {
    fn new() -> Self {
        Self::depositing(2)
    }

    fn depositing(amount: u64) -> Self {
        let mut world = World::new();
        world.open().unwrap();
        let [deposit] = world.deposit([coins(amount)]);
        let (plan, mut forged) = (world.plan_of(deposit), world.state.clone());
        let lot = forged.plans.get(&plan).unwrap().lots[0];
        forged.lots.update(&lot, |lot| {
            Arc::make_mut(lot).stake_outputs.get_mut(&Claimant::Quay).unwrap().index += 1;
        });
        Self { world, deposit, plan, forged }
    }

    fn lot(&self) -> LotId {
        self.world.state.plans.get(&self.plan).unwrap().lots[0]
    }

    /// Every operator. The first is the honest one, on `disk`.
    fn start(&self, disk: &TempDir, state: &State, view: &View) -> (Vec<Cosigner>, Feed) {
        let mirror = Mirror::open(disk.path(), NonZero::<u32>::MIN).unwrap();
        let signing_log = SigningLog::open(disk.path(), mirror).unwrap();
        signing_log.begin_at(self.world.view.tip().unwrap().height);
        let feed = Feed::new(state);
        feed.update(|own| *own = view.clone());
        let keypairs = &self.world.cast.operators;
        let start = |keypair: &_| {
            Cosigner::new(Identity::find(NetworkId([0; 32]), state, *keypair).unwrap())
        };
        let founders = state.rosters.get(&RosterId(0)).unwrap().clone();
        let mut signers = vec![start(&keypairs[0]).guarding(founders, signing_log)];
        signers.extend(keypairs[1..].iter().map(start));
        (signers, feed)
    }

    /// Starts the honest operator on `disk`, and asks for its shares of the lot's graph in `state`.
    fn ask(&self, disk: &TempDir, state: &State, view: &View) -> Result<(), Refusal> {
        self.ask_for(Part::Graph(self.lot()), disk, state, view)
    }

    /// Has the lot's graph stored, and asks likewise for its shares of the Sweep.
    fn ask_for_the_sweep(&mut self, disk: &TempDir) -> Result<(), Refusal> {
        self.world.sign_plan(self.plan);
        self.ask_for(Part::Sweep(RosterId(0)), disk, &self.world.state, &self.world.view)
    }

    fn ask_for(
        &self,
        part: Part,
        disk: &TempDir,
        state: &State,
        view: &View,
    ) -> Result<(), Refusal> {
        let (signers, feed) = self.start(disk, state, view);
        let (plan, row) = (self.plan, state.plans.get(&self.plan).unwrap());
        let caller = Member::Sequencer(row.coordinator);
        let task = part.task(state, row, &state.sweep_draft(row).unwrap()).unwrap();
        let mut collector = Collector::new(task);
        for (signer, keypair) in signers.iter().zip(&self.world.cast.operators) {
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

/// The replica is flushed, and the mirror follows it, only some seconds later.
#[test]
fn a_crash_just_after_it_signed_a_sweep_does_not_cost_it_the_graph() {
    let (mut it, disk) = (Captured::new(), tempdir().unwrap());
    assert_eq!(it.ask_for_the_sweep(&disk), Ok(()));
    let mirror = Mirror::open(disk.path(), NonZero::<u32>::MIN).unwrap();
    let (lot, signatures) = mirror.graph(it.lot()).unwrap().unwrap();
    mirror.state().lot_graph(&lot).unwrap().verify(&signatures).unwrap();
}

#[test]
fn nor_if_it_signed_that_sweep_as_a_rescuer() {
    let (mut it, disk) = (Captured::new(), tempdir().unwrap());
    it.world.sign_plan(it.plan);
    let (state, call) = (&it.world.state, Call::Rescue { plan: it.plan });
    let caller = Member::Sequencer(state.plans.get(&it.plan).unwrap().coordinator);
    let (signers, feed) = it.start(&disk, state, &it.world.view);
    signers[0].answer(state, &feed, caller, &call).unwrap();
    drop(signers);
    let mirror = Mirror::open(disk.path(), NonZero::<u32>::MIN).unwrap();
    assert!(mirror.graph(it.lot()).unwrap().is_some());
}

/// The mirror holds one graph for each number, so it could guard only one of the two lots.
#[test]
fn after_a_crash_it_signs_no_sweep_whose_lot_has_the_number_of_another() {
    let (mut first, mut second) = (Captured::depositing(2), Captured::depositing(3));
    let disk = tempdir().unwrap();
    assert_eq!(first.lot(), second.lot());
    assert_eq!(first.ask_for_the_sweep(&disk), Ok(()));
    let refusal = second.ask_for_the_sweep(&disk).unwrap_err();
    assert!(refusal.to_string().contains("to a second lot"), "{refusal}");
}

#[test]
fn with_a_damaged_logbook_it_signs_no_graph_until_its_owner_accepts_the_loss() {
    let (it, disk) = (Captured::new(), tempdir().unwrap());
    let (honest, view) = (&it.world.state, &it.world.view);
    assert_eq!(it.ask(&disk, honest, view), Ok(()));
    let key = quay_state::codec::encode(&honest.lots.get(&it.lot()).unwrap().output.outpoint);
    let path = disk.path().join("logbook.v1.redb");
    let mut bytes = std::fs::read(&path).unwrap();
    while let Some(at) = bytes.windows(key.len()).position(|it| it == &key[..]) {
        bytes[at] ^= 1;
    }
    std::fs::write(&path, bytes).unwrap();
    for _restart in 0..2 {
        assert!(matches!(it.ask(&disk, &it.forged, view), Err(Refusal::Unkept(_))));
    }

    let consent = disk.path().join("accept-logbook-loss");
    std::fs::write(&consent, "").unwrap();
    assert_eq!(it.ask(&disk, honest, view), Ok(()));
    assert!(!consent.exists(), "the next loss needs a consent of its own");
}

#[test]
fn nor_with_a_logbook_that_was_deleted_while_it_was_down() {
    let (it, disk) = (Captured::new(), tempdir().unwrap());
    let (honest, view) = (&it.world.state, &it.world.view);
    assert_eq!(it.ask(&disk, honest, view), Ok(()));
    std::fs::remove_file(disk.path().join("logbook.v1.redb")).unwrap();
    for _restart in 0..2 {
        assert!(matches!(it.ask(&disk, &it.forged, view), Err(Refusal::Unkept(_))));
    }
    std::fs::write(disk.path().join("accept-logbook-loss"), "").unwrap();
    for _restart in 0..2 {
        assert_eq!(it.ask(&disk, honest, view), Ok(()));
    }
}

/// Runs a watcher on `disk` until it has all the graphs that `state` gives. Says whether it misses one.
async fn misses_a_graph(disk: &TempDir, state: &State) -> bool {
    const NOBODY: &str = "http://127.0.0.1:1";
    let (monitor, state) = (Monitor::new("watcher"), Arc::new(state.clone()));
    let rules = state.rules().clone();
    let network = quay_state::Genesis::funded(rules, []).network();
    let watcher = Watcher {
        keelchain: keel_client::Client::new(NOBODY),
        source: Source::Own(Arc::new(move || state.clone())),
        mirror: Mirror::open(disk.path(), NonZero::<u32>::MIN).unwrap(),
        quay: quay_client::Client::new(network, [NOBODY]).unwrap(),
        reporter: None,
    };
    let _it_runs_for_ever =
        tokio::time::timeout(Duration::from_secs(2), watcher.start(&monitor).0).await;
    monitor.is_raised(Alarm::GraphLost)
}

#[tokio::test]
async fn a_graph_that_damage_takes_raises_an_alarm_until_quay_gives_it_again() {
    let (mut it, disk) = (Captured::new(), tempdir().unwrap());
    it.world.sign_plan(it.plan);
    let (honest, mut withholding) = (&it.world.state, it.world.state.clone());
    assert!(!misses_a_graph(&disk, honest).await);

    let signature = withholding.graphs.remove(&it.lot()).unwrap().in_order()[0].serialize();
    withholding.lots.remove(&it.lot());
    let path = disk.path().join("mirror.v1.redb");
    let mut bytes = std::fs::read(&path).unwrap();
    while let Some(at) = bytes.windows(signature.len()).position(|it| it == signature) {
        bytes[at] ^= 1;
    }
    std::fs::write(&path, bytes).unwrap();
    for _restart in 0..2 {
        assert!(misses_a_graph(&disk, &withholding).await);
    }
    assert!(!misses_a_graph(&disk, honest).await);
}

/// The hole that remains: only the operator's disk knew of the first graph.
#[test]
#[should_panic(expected = "it signs a second graph")] // Known issue K51.
fn with_an_empty_disk_it_does_sign_a_second_graph_for_a_sweep_that_is_held_back() {
    let it = Captured::new();
    assert_eq!(it.ask(&tempdir().unwrap(), &it.world.state, &it.world.view), Ok(()));
    let second = it.ask(&tempdir().unwrap(), &it.forged, &it.world.view);
    assert!(second.is_err(), "it signs a second graph");
}

/// As after a founding with the veto on, which buys Quay no stake outputs.
#[tokio::test]
async fn a_mirror_copies_a_bridge_that_has_numbered_nothing_yet() {
    let (mut state, disk) = (World::new().state, tempdir().unwrap());
    state.counters.remove(&());
    misses_a_graph(&disk, &state).await;
    assert!(Mirror::open(disk.path(), NonZero::<u32>::MIN).unwrap().state().has_bridge());
}
